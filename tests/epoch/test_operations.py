"""The procedures of docs/operator.md, on real processes."""

import resource
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle

import pytest
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.errors import Refusal
from concordance.client.profile import read_profile
from concordance.hub.ledger.standing import StandingOrders
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import calibrate, concordance, eventually, labelled

pytestmark = pytest.mark.long


def epoch_served(cluster, hub):
    question = labelled(cluster)[0]
    eventually(lambda: cluster.status(hub).epoch)
    with Client(replace(read_profile(cluster.profile), hubs=[cluster.urls[hub]])) as client:
        return client.ask(question.question, question.candidates).epoch


def test_p3_each_replica_in_turn_is_replaced_by_an_empty_one(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 300)
    calibrate(cluster, 400)
    files = set()
    for hub in cluster.hubs:
        folder = cluster.processes[hub].data_dir
        files |= {path.name for path in folder.glob("epochs/*-*")}
        cluster.kill(hub)
        shutil.rmtree(folder)
        cluster.restart(hub)
        assert epoch_served(cluster, hub) == 2
        assert all((folder / "epochs" / name).exists() for name in files)
    assert len(files) == 4


def test_a_calibration_that_does_not_fit_on_one_disk_is_saved_by_the_others(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 300)
    full = cluster.processes["hub-0"]
    _, unlimited = resource.prlimit(full.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(full.pid, resource.RLIMIT_FSIZE, (50_000, unlimited))  # small files still fit
    known = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    with Client.from_profile(cluster.profile) as client:
        client._client._lanes._all[0].hubs._turn = -1  # so that hub-0 comes first
        report = client.calibrate(CalibrationRequest(questions=known[:400]))
    assert "calibrating on 400" in full.log.read_text()
    assert (report.outcome, report.questions) == ("acknowledged", 400)
    assert [cluster.status(hub).voting for hub in cluster.hubs] == [False, True, True]

    resource.prlimit(full.pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    eventually(lambda: cluster.status("hub-0").voting)
    eventually(lambda: cluster.status("hub-0").epoch.number == report.epoch)


def test_p4_backup_and_restore(make_cluster, tmp_path):
    cluster = make_cluster()
    calibrate(cluster, 300)
    config, old, new = cluster.config_path("hub-0"), tmp_path / "old.zip", tmp_path / "new.zip"
    assert "up to 1" in concordance("hub", "backup", config, old).stdout
    calibrate(cluster, 400)
    assert "up to 2" in concordance("hub", "backup", config, new).stdout
    refused = concordance("hub", "restore", config, old, check=False)
    assert refused.returncode != 0
    assert "a hub is running" in refused.stderr

    cluster.kill(*cluster.hubs)
    assert "is at epoch 2" in concordance("hub", "restore", config, old).stdout
    for hub in cluster.hubs:
        shutil.rmtree(cluster.processes[hub].data_dir)
    concordance("hub", "restore", config, new)
    cluster.restart(*cluster.hubs, *cluster.nodes)
    assert [epoch_served(cluster, hub) for hub in cluster.hubs] == [2, 2, 2]


def test_no_backup_lacks_a_revocation_without_saying_so(make_cluster, tmp_path):
    cluster = make_cluster()
    calibrate(cluster, 300)
    config, backup = cluster.config_path("hub-0"), tmp_path  # each makes a file in it
    done = concordance("hub", "backup", config, backup)
    assert ("0 standing orders" in done.stdout, done.stderr) == (True, "")
    with Client.from_profile(cluster.profile) as client:
        client.revoke_token(next(each.name for each in client.tokens() if each.role == "ask"))

    (cluster.processes["hub-0"].data_dir / "orders.sqlite").unlink()
    assert "would let revoked" in concordance("hub", "backup", config, backup, check=False).stderr
    cluster.kill(*cluster.hubs)
    cluster.restart("hub-0", wait=False)  # with no replica to give it the orders
    note = cluster.processes["hub-0"].data_dir / "behind"
    eventually(note.read_text)
    done = concordance("hub", "backup", config, backup, check=False)
    assert done.returncode == 1 or "may have been behind" in done.stderr
    eventually(lambda: StandingOrders(note.parent).of("revoked-token"))  # from the nodes
    assert "may have been behind" in concordance("hub", "backup", config, backup).stderr

    cluster.restart("hub-1", "hub-2")
    eventually(lambda: not note.read_text())
    done = concordance("hub", "backup", config, backup)
    assert ("5 standing orders" in done.stdout, done.stderr) == (True, "")

    cluster.kill("hub-1", "hub-2")
    eventually(note.read_text)
    backup = tmp_path / "last.zip"
    assert "may have been behind" in concordance("hub", "backup", config, backup).stderr
    cluster.kill("hub-0")
    assert "may have been behind" in concordance("hub", "restore", config, backup).stderr


def test_p3_a_wiped_replica_recovers_20000_questions_over_its_real_links(make_cluster):
    cluster = make_cluster()
    known = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    questions = [
        replace(each, question=f"{each.question} Visit {index}.")
        for index, each in zip(range(20_000), cycle(known))
    ]
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(questions=questions, rate_per_s=1000, force=True))
    before = eventually(lambda: cluster.status("hub-2").epoch)
    cluster.kill("hub-2")
    shutil.rmtree(cluster.processes["hub-2"].data_dir)
    cluster.restart("hub-2")
    assert epoch_served(cluster, "hub-2") == 1
    assert cluster.status("hub-2").epoch == before
    assert cluster.status("hub-2").table_checksum == cluster.status("hub-0").table_checksum


@pytest.mark.parametrize("lift", [False, True])
def test_a_calibration_under_way_does_not_undo_an_operators_mute_or_unmute(make_cluster, lift):
    cluster = make_cluster()
    node = cluster.nodes[0]
    calibrate(cluster, 300)  # too few for the calibration itself to mute a node

    def is_scored():
        progress = [cluster.status(hub).calibrating for hub in cluster.hubs]
        return any(each and 0 < each.total == each.done for each in progress)

    with Client.from_profile(cluster.profile) as client, ThreadPoolExecutor() as threads:
        if lift:
            client.mute(node)
        calibrating = threads.submit(calibrate, cluster, 400)
        eventually(is_scored)  # it now works on a draft, from the epoch that it has just read
        client.mute(node, lift=lift)
        assert calibrating.result().outcome == "acknowledged"
        question = labelled(cluster)[0]
        assert (node in client.ask(question.question, question.candidates).muted) != lift


@pytest.mark.parametrize("nodes_restart", [False, True])
def test_p4_after_an_older_backup_calibrating_serves_a_client_that_saw_a_lost_epoch(
    make_cluster, tmp_path, nodes_restart
):
    cluster = make_cluster()
    config, backup, question = cluster.config_path("hub-0"), tmp_path / "zip", labelled(cluster)[0]
    calibrate(cluster, 300)
    concordance("hub", "backup", config, backup)
    with Client.from_profile(cluster.profile) as client:
        client.mute(cluster.nodes[0])
        client.mute(cluster.nodes[0], lift=True)
        assert client.ask(question.question, question.candidates).epoch == 3
        cluster.kill(*cluster.hubs, *(cluster.nodes if nodes_restart else ()))
        for hub in cluster.hubs:
            shutil.rmtree(cluster.processes[hub].data_dir)
        concordance("hub", "restore", config, backup)
        cluster.restart(*cluster.hubs, *(cluster.nodes if nodes_restart else ()), wait=False)
        for hub in cluster.hubs:
            eventually(lambda hub=hub: counts_every_node(cluster, hub))
        report = client.calibrate(CalibrationRequest(if_changed=True))  # on the stored questions
        assert (report.outcome, report.epoch > 3) == ("acknowledged", True)
        assert client.ask(question.question, question.candidates).epoch == report.epoch


def test_p4_a_muting_that_was_lost_with_the_disks_is_told_of_until_a_calibration(
    make_cluster, tmp_path
):
    cluster = make_cluster()
    config, backup, question = cluster.config_path("hub-0"), tmp_path / "zip", labelled(cluster)[0]
    calibrate(cluster, 300)
    concordance("hub", "backup", config, backup)
    with Client.from_profile(cluster.profile) as client:
        client.mute(cluster.nodes[0])
        assert client.ask(question.question, question.candidates).epoch == 2
        cluster.kill(*cluster.hubs)
        for hub in cluster.hubs:
            shutil.rmtree(cluster.processes[hub].data_dir)
        concordance("hub", "restore", config, backup)
        cluster.restart(*cluster.hubs, wait=False)
        for hub in cluster.hubs:
            eventually(lambda hub=hub: counts_every_node(cluster, hub))
        eventually(lambda: "no sound copy of epoch 2" in str(cluster.status("hub-0").alerts))
        with pytest.raises(Refusal):
            client.ask(question.question, question.candidates)
        report = client.calibrate(CalibrationRequest())
        assert (report.outcome, report.epoch > 2) == ("acknowledged", True)
        assert client.ask(question.question, question.candidates).epoch == report.epoch


def counts_every_node(cluster, hub):
    with suppress(OSError):
        status = cluster.status(hub)
        return status.voting and not any(node.missing for node in status.nodes)


def test_a_revoked_token_is_logged_by_name_after_a_restart(make_cluster):
    cluster = make_cluster(hubs=1)
    with Client.from_profile(cluster.profile) as client:
        token = client.issue_token(TokenRequest("ward-7")).token
        client.revoke_token("ward-7")
        cluster.restart("hub-0")
        with pytest.raises(Refusal):
            client.ask("fever", token=token)
    assert "'the token ward-7 is revoked'" in cluster.processes["hub-0"].log.read_text()


def test_prune_frees_every_replicas_disk_and_keeps_the_epoch_in_use(make_cluster):
    cluster = make_cluster()
    for questions in (300, 350, 400):
        calibrate(cluster, questions)
    cluster.kill("hub-2")
    assert "epoch 3" in concordance("prune", "--keep", 1, "--profile", cluster.profile).stdout
    cluster.restart("hub-2")
    for hub in cluster.hubs:
        folder = cluster.processes[hub].data_dir / "epochs"
        eventually(lambda folder=folder: len(list(folder.glob("calibration-*"))) == 1)
        assert epoch_served(cluster, hub) == 3
