"""What the operator's own files remember, when they or the hubs come back from a backup."""

import shutil
import time
from contextlib import suppress
from functools import partial

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.cli.removed_cases import brought_back
from concordance.client.profile import read_profile
from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.provision.authority import Authority
from concordance.provision.joining import make_request, sign_request
from concordance.wire.addresses import FILE_NAME, AddressBook
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate, concordance, eventually, labelled

pytestmark = pytest.mark.long


def operate(cluster, *words, **options):
    return concordance(*words, "--profile", cluster.profile, **options)


def node_at_hub(cluster, name):
    with suppress(OSError):
        return next((n for n in cluster.status("hub-0").nodes if n.name == name), None)


def is_linked(cluster, name):
    return (node := node_at_hub(cluster, name)) and node.connected


def give_new_key(cluster, name, folder):
    sign_request(Authority(cluster.directory), make_request(folder, name), new_key=True)
    shutil.copy(folder / "tls.key", cluster.directory / "kits" / name)
    cluster.restart(name)


def back_up(cluster, folder):
    concordance("hub", "backup", cluster.config_path("hub-0"), folder / "backup.zip")


def lose_the_disk_and_restore(cluster, folder, nodes=None, *, waits=True):
    cluster.kill("hub-0")
    shutil.rmtree(cluster.processes["hub-0"].data_dir)
    concordance("hub", "restore", cluster.config_path("hub-0"), folder / "backup.zip")
    cluster.restart("hub-0", wait=False)
    if waits:
        eventually(lambda: all(is_linked(cluster, name) for name in nodes or cluster.nodes))


def lose_the_nodes_disks_too(cluster):
    """So that only the operator's own files know what was ordered."""
    cluster.kill("hub-0", *cluster.nodes)
    for name in cluster.nodes:
        for pattern in "pin", "removed-cases*":
            for path in cluster.processes[name].data_dir.glob(pattern):
                path.unlink()
    cluster.restart(*cluster.nodes, wait=False)


def list_at(cluster, name):
    return cluster.processes[name].data_dir / "removed-cases"


def forget_removals(cluster, names):
    forget_pins(cluster, names, "removed-cases")


def forget_pins(cluster, names, *other_files):
    cluster.kill(*names)
    for name in names:
        for file in "pin", *other_files:
            (cluster.processes[name].data_dir / file).unlink(missing_ok=True)
    cluster.restart(*names, wait=False)


def test_a_revocation_reaches_certificates_that_the_folder_has_lost(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    renewed, rekeyed = cluster.nodes[:2]
    shutil.copytree(cluster.directory / "authority", tmp_path / "old" / "authority")
    Authority(cluster.directory).renew(renewed, 30)
    cluster.restart(renewed)
    give_new_key(cluster, rekeyed, tmp_path)

    operate(cluster, "member", "revoke", renewed, "--consortium", tmp_path / "old")
    assert not is_linked(cluster, renewed)
    cluster.stop(rekeyed)
    operate(cluster, "member", "revoke", rekeyed, "--consortium", tmp_path / "old")
    cluster.restart(rekeyed, wait=False)
    checked = concordance("doctor", cluster.config_path(rekeyed), check=False).stdout
    assert "turns this certificate away" in checked and not is_linked(cluster, rekeyed)

    give_new_key(cluster, rekeyed, tmp_path / "clean")
    assert is_linked(cluster, rekeyed)


def test_status_names_a_removed_hub_that_a_restore_lets_back_in(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, answering_hubs=1)
    calibrate(cluster, 200)
    back_up(cluster, tmp_path)
    cluster.stop(name := cluster.hubs[-1])
    operate(cluster, "hub", "remove", cluster.directory, name, "--force")
    lose_the_nodes_disks_too(cluster)
    lose_the_disk_and_restore(cluster, tmp_path)
    assert not cluster.status("hub-0").answering_hubs  # since kits and nodes have the statement
    cluster.kill("hub-0", *cluster.nodes)
    for path in list(cluster.directory.glob(f"*/*/{FILE_NAME}")):
        path.unlink()
    lose_the_nodes_disks_too(cluster)
    lose_the_disk_and_restore(cluster, tmp_path)
    assert f"accept the removed hub {name}" in operate(cluster, "status").stdout
    operate(cluster, "hub", "remove", cluster.directory, name)
    assert "revocation_lost" not in operate(cluster, "status").stdout


def test_a_revoked_member_is_missing_at_once_and_until_it_has_a_new_key(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300, force=True)
    name, case = cluster.nodes[0], labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        operate(cluster, "member", "revoke", name, "--consortium", cluster.directory)
        answer = client.ask(case.question, case.candidates)
        assert (answer.missing, answer.liars_tolerated) == ([name], 2)
        client.add_member(name)
        assert client.ask(case.question, case.candidates).missing == [name]


@pytest.mark.parametrize("again", [["--again"], []])
def test_a_lost_revocation_is_shown_and_given_again_for_the_old_key_alone(
    make_cluster, tmp_path, again
):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200)
    back_up(cluster, tmp_path)
    name = cluster.nodes[0]
    kit = cluster.directory / "kits" / name
    revoke = "member", "revoke", name, "--consortium", cluster.directory
    operate(cluster, *revoke)
    stolen = shutil.copytree(kit, tmp_path / "stolen")
    give_new_key(cluster, name, tmp_path)
    assert "revocation_lost" not in operate(cluster, "status").stdout

    lose_the_nodes_disks_too(cluster)
    lose_the_disk_and_restore(cluster, tmp_path)
    assert f"accept a revoked key of {name}" in operate(cluster, "status").stdout
    done = operate(cluster, *revoke, *again, check=False)
    assert done.returncode == (0 if again else 1), done.stderr
    assert "revocation_lost" not in operate(cluster, "status").stdout
    assert is_linked(cluster, name) and node_at_hub(cluster, name).next_member
    checked = concordance("doctor", stolen / "node.toml", check=False).stdout
    assert "turns this certificate away" in checked


def test_after_a_restore_orders_are_acknowledged_and_a_removed_case_stays_out(
    make_cluster, tmp_path
):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300)
    back_up(cluster, tmp_path)

    def stored(client):
        return {each.id for each in client.cases(client.status().epoch.number)}

    with Client.from_profile(cluster.profile) as client:
        removed = client.cases(1)[0]
    operate(cluster, "cases", "remove", removed.id)
    lose_the_disk_and_restore(cluster, tmp_path)
    operate(cluster, "token", "revoke", "ask")
    profile = cluster.profile.read_text().replace(cluster.token, cluster.admin_token)
    cluster.profile.write_text(profile)
    assert removed.id in operate(cluster, "cases", "list").stdout
    assert "1 removed cases had been restored" in operate(cluster, "calibrate").stdout
    with Client.from_profile(cluster.profile) as client:
        assert removed.id not in stored(client)
        client.calibrate(CalibrationRequest([replace(removed.case, lasting_id=None)], add=True))
        operate(cluster, "calibrate")
        assert removed.id in stored(client)


def remove_a_relabelled_case(cluster, folder):
    """Backs up, gives the answer of a case another wording, and removes it. Returns the case."""
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    calibrate(cluster, 300, catalogue=catalogue)
    back_up(cluster, folder)
    case = labelled(cluster, "calibration")[0]
    edition = [
        replace(each, text=f"{each.text}, unspecified", synonyms=(*each.synonyms, each.text))
        if each.text == case.answer
        else each
        for each in catalogue
    ]
    with Client.from_profile(cluster.profile) as client:
        before = ids_of(client, case)
        client.calibrate(CalibrationRequest(catalogue=edition))
        ids = ids_of(client, case)
    assert ids == before
    operate(cluster, "cases", "remove", *ids)
    return case


def ids_of(client, case):
    cases = client.cases(client.status().stored_epoch)
    return [each.id for each in cases if each.case.question == case.question]


def test_a_removed_case_stays_out_whoever_calibrates_after_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    case = remove_a_relabelled_case(cluster, tmp_path)
    lose_the_disk_and_restore(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        assert ids_of(client, case)
        client.calibrate(CalibrationRequest(if_changed=True))
        assert not ids_of(client, case)
        assert not any("replication" in alert for alert in client.status().alerts)
        client.calibrate(
            CalibrationRequest([replace(case, candidates=None, lasting_id=None)], add=True)
        )
        client.calibrate(CalibrationRequest())
        assert ids_of(client, case)


def test_a_profile_keeps_a_removed_case_out_when_the_nodes_have_forgotten_it(
    make_cluster, tmp_path
):
    cluster = make_cluster(hubs=1)
    case = remove_a_relabelled_case(cluster, tmp_path)
    cluster.kill("hub-0")
    forget_removals(cluster, cluster.nodes)
    lose_the_disk_and_restore(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: not any(node.missing for node in client.status().nodes))
        assert brought_back(client, cluster.profile) == ids_of(client, case) != []
        client.calibrate(CalibrationRequest())  # as from another profile
        assert brought_back(client, cluster.profile) == ids_of(client, case) != []
        client.calibrate(CalibrationRequest(remove=ids_of(client, case)))
        client.calibrate(
            CalibrationRequest([replace(case, candidates=None, lasting_id=None)], add=True)
        )
        operate(cluster, "calibrate")
        assert ids_of(client, case)


def test_a_node_that_was_down_at_calibration_is_not_said_to_have_a_new_snapshot(make_cluster):
    cluster = make_cluster(hubs=1)
    cluster.stop(name := cluster.nodes[0])
    calibrate(cluster, 200, force=True)
    cluster.restart(name, wait=False)
    eventually(lambda: node_at_hub(cluster, name).snapshot_made_s)
    assert not node_at_hub(cluster, name).new_snapshot


def test_a_removed_case_stays_out_after_a_restore_and_a_restart_of_every_node(
    make_cluster, tmp_path
):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300)
    back_up(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        removed = client.cases(1)[0]
    operate(cluster, "cases", "remove", removed.id)
    cluster.kill("hub-0")
    cluster.restart(*cluster.nodes, wait=False)
    lose_the_disk_and_restore(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: not any(node.missing for node in client.status().nodes))
        client.calibrate(CalibrationRequest())  # which reads no profile's list of removals
        assert not ids_of(client, removed.case)


@pytest.mark.parametrize("first", [("mute", "hospital-00"), ("calibrate", "--force")])
def test_a_removed_case_goes_once_the_only_witness_returns(make_cluster, tmp_path, first):
    cluster = make_cluster(hubs=1)
    with Client.from_profile(cluster.profile) as client:
        case = restore_with_one_late_witness(cluster, tmp_path, *first)
        client.calibrate(CalibrationRequest(force=True))
        assert not ids_of(client, case)


def restore_with_one_late_witness(cluster, folder, *command):
    """Loses the removal of a case, and runs a command before the node that knows returns."""
    calibrate(cluster, 300)
    back_up(cluster, folder)
    with Client.from_profile(cluster.profile) as client:
        removed = client.cases(1)[0]
        client.calibrate(CalibrationRequest(remove=[removed.id]))
    witness, *others = cluster.nodes
    eventually(lambda: all(list_at(cluster, name).exists() for name in cluster.nodes))
    cluster.pause(witness)
    cluster.kill("hub-0")
    forget_removals(cluster, others)
    shutil.rmtree(cluster.processes["hub-0"].data_dir)
    concordance("hub", "restore", cluster.config_path("hub-0"), folder / "backup.zip")
    cluster.restart("hub-0", wait=False)
    eventually(lambda: all(is_linked(cluster, name) for name in others))
    operate(cluster, *command)
    cluster.resume(witness)
    eventually(lambda: is_linked(cluster, witness))
    time.sleep(1)  # for it to show the list
    return removed.case


def test_addresses_that_were_copied_to_a_restored_hub_reach_an_empty_disk(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, answering_hubs=1)
    calibrate(cluster, 200)
    back_up(cluster, tmp_path)
    cluster.stop(cluster.hubs[-1])
    concordance("hub", "remove", cluster.directory, cluster.hubs[-1], "--force")
    newest = Authority(cluster.directory).book.number
    lose_the_nodes_disks_too(cluster)
    lose_the_disk_and_restore(cluster, tmp_path)
    cluster.stop("hub-0")
    shutil.copy(cluster.directory / "authority" / FILE_NAME, cluster.processes["hub-0"].data_dir)
    cluster.restart("hub-0", wait=False)
    eventually(lambda: all(is_linked(cluster, name) for name in cluster.nodes))
    calibrate(cluster, 200)

    node = cluster.config(cluster.nodes[0])
    cluster.stop(cluster.nodes[0])
    (node.data_dir / FILE_NAME).unlink()
    cluster.restart(cluster.nodes[0])
    book = partial(AddressBook, node.consortium, node.tls.authority, node.data_dir)
    eventually(lambda: book().number == newest)


def answers(cluster, hub):
    case, profile = labelled(cluster)[0], read_profile(cluster.profile)
    with Client(replace(profile, hubs=[cluster.urls[hub]])) as client, suppress(ConcordanceError):
        return client.ask(case.question, case.candidates)


def test_a_restore_ends_beside_an_answering_hub_that_has_a_lost_order(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, answering_hubs=1)
    calibrate(cluster, 300)
    back_up(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        removed = client.cases(1)[0]
    operate(cluster, "cases", "remove", removed.id)
    operate(cluster, "token", "issue", "late")
    lose_the_disk_and_restore(cluster, tmp_path)
    assert "late" in operate(cluster, "token", "list").stdout
    assert "1 removed cases had been restored" in operate(cluster, "calibrate").stdout
    eventually(lambda: all(answers(cluster, hub) for hub in cluster.hubs))


def test_a_restore_ends_beside_an_answering_hub_after_members_have_left(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, answering_hubs=1, budget=1)
    calibrate(cluster, 300, force=True)
    back_up(cluster, tmp_path)
    gone, staying = cluster.nodes[:2], cluster.nodes[2:]
    operate(cluster, "member", "remove", *gone)
    operate(cluster, "calibrate", "--force")
    cluster.stop(*gone)
    lose_the_disk_and_restore(cluster, tmp_path, waits=False)
    resume = "hub", "resume", cluster.directory
    eventually(lambda: "hub-0 goes on" in operate(cluster, *resume, check=False).stdout)
    eventually(lambda: all(is_linked(cluster, name) for name in staying))
    operate(cluster, "calibrate", "--force")
    eventually(lambda: all(answers(cluster, hub) for hub in cluster.hubs))


def test_a_confirmation_that_only_an_absent_answering_hub_holds_is_erased(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, answering_hubs=1)
    calibrate(cluster, 200)
    back_up(cluster, tmp_path)
    case, extra = labelled(cluster)[0], cluster.hubs[-1]

    def is_held():
        files = (cluster.processes[extra].data_dir / "confirmations").glob("orders.sqlite*")
        return any(b"quokkapox" in path.read_bytes() for path in files)

    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(case.question, case.candidates)
        client.confirm(answer.answer_id, case.question, "quokkapox")
    eventually(is_held)
    cluster.stop(extra)
    lose_the_disk_and_restore(cluster, tmp_path)
    done = operate(cluster, "confirm", answer.answer_id, "--erase", check=False)
    assert f"stays on the disk of {extra}" in done.stdout + done.stderr
    cluster.restart(extra, wait=False)
    eventually(lambda: not is_held())


def test_a_restore_that_loses_nothing_keeps_no_node_from_being_taken_back(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    cluster.stop(name := cluster.nodes[0])
    calibrate(cluster, 1000, force=True)
    back_up(cluster, tmp_path)
    cluster.stop("hub-0")
    concordance("hub", "restore", cluster.config_path("hub-0"), tmp_path / "backup.zip")
    cluster.restart("hub-0")
    assert eventually(lambda: cluster.status("hub-0").epoch).muted
    cluster.restart(name)
    eventually(lambda: not cluster.status("hub-0").epoch.muted, 90)
