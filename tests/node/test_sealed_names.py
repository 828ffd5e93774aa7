"""A node learns who asked once it can no longer sway the answer, whatever has failed meanwhile."""

import shutil
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.hub.nodes.name_keys import NameKeys
from concordance.node.record.entries import Event, Named
from concordance.wire.sealed_names import Keyring, key_of_period, root_key, seal
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled
from tests.node.test_record import NODE, Files, batch, read
from tests.provision.test_invitations import await_votes

SAMPLES = Path(__file__).parents[1] / "samples"


def opened(keys, seals):
    (ring := Keyring()).add(keys)
    return [ring.unseal(*each) for each in enumerate(seals)]


def test_a_process_gives_away_only_earlier_keys_which_open_none_of_its_own_names(tmp_path):
    shutil.copy(SAMPLES / "name-keys-1", tmp_path / "name-keys")
    first = NameKeys(b"secret", "hub-0", tmp_path)
    key = first.begin_period()
    assert first.spent() == (root_key(b"b" * 32), root_key(b"a" * 32))
    names = ["ehr", "ehr", "spot check", "n" * 63 + "/"]
    seals = [seal(key, id, name) for id, name in enumerate(names)]
    assert len(set(seals)) == len(names)
    assert len(set(map(len, seals))) == 1
    assert opened(first.spent() + first.earlier([first.tree]), seals) == [None] * 4
    assert opened(NameKeys(b"secret", "hub-0").earlier([first.tree]), seals) == names
    for other in NameKeys(b"secret", "hub-1"), NameKeys(b"another", "hub-0"):
        assert set(opened(other.earlier([first.tree]), seals)).isdisjoint(names)


def test_the_spent_keys_open_every_closed_period_and_no_open_or_later_one():
    keys, dice, periods, closed, given = NameKeys(), Random(0), [], set(), []
    for _ in range(70):
        periods.append(keys.begin_period())
        for key in periods:
            if key not in closed and dice.random() < 0.6:
                closed.add(key)
                keys.close_period(key)
        given.append((keys.spent(), closed.copy()))
    seals = [seal(key, id, "ehr") for id, key in enumerate(periods)]
    for spent, by_then in given:
        assert opened(spent, seals) == ["ehr" if key in by_then else None for key in periods]
        assert len(spent) < 16


def write_sample(folder):
    files, root = Files(folder, 1 << 20), root_key(b"a" * 32)
    for id, key in enumerate([root, root_key(b"b" * 32)]):
        files.append([replace(batch(1, id=id), callers=[seal(key_of_period(key, 5), id, "ehr")])])
    files.append([Event(2, "stopped"), Event(9_000, "started")])
    Files(folder, 1 << 20, keeps_text=False).append([Named(90_000, "hub-0", {}, [root])])


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_key_that_comes_a_day_later_names_its_own_callers(tmp_path, is_saved):
    write_sample(tmp_path)
    lines = read(SAMPLES / "node-record-1-sealed" if is_saved else tmp_path)
    assert [each.caller for each in lines[:2]] == ["ehr", None]


def test_a_restarted_hubs_name_for_the_same_id_goes_to_no_earlier_question(tmp_path):
    root = root_key(b"a" * 32)
    asked = replace(batch(1), callers=[seal(key_of_period(root, 0), 1, "ehr")])
    (files := Files(tmp_path, 1 << 20)).append([asked, Named(5, "hub-0", {}, [root])])
    files.append([Named(6, "hub-0", {"other": [1]})])
    assert [each.caller for each in read(tmp_path)] == ["ehr"]


@pytest.mark.long
@pytest.mark.parametrize("dying", [["hub-0"], ["hub-0", NODE]], ids=" and ".join)
def test_a_process_that_dies_leaves_no_caller_unnamed(make_cluster, dying):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    for _ in range(5):  # since one kill may come just after the names
        with Client.from_profile(cluster.profile) as client:
            for case in labelled(cluster)[:30]:
                client.ask(case.question, case.candidates)
            cluster.kill(*dying)
        cluster.restart(*dying)
    cluster.stop(NODE)
    lines = read(cluster.config(NODE).data_dir, warn=print if NODE in dying else pytest.fail)
    assert {each.caller for each in lines if each.kind == "question"} == {"ask"}


@pytest.mark.long
def test_a_hub_that_dies_and_loses_its_disk_leaves_no_caller_unnamed(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200, deadline_ms=PATIENT_DEADLINE_MS)
    case = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: NODE not in client.ask(case.question, case.candidates).missing)
        cluster.kill("hub-0")
    shutil.rmtree(cluster.config("hub-0").data_dir)
    cluster.restart("hub-0", wait=False)
    await_votes(cluster)
    eventually(lambda: all(each.version for each in cluster.status("hub-0").nodes), 120)
    cluster.stop(NODE)
    lines = read(cluster.config(NODE).data_dir)
    assert {each.caller for each in lines if each.kind == "question"} == {"ask"}


@pytest.mark.long
def test_a_node_that_was_away_when_callers_were_named_learns_them_on_its_next_link(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200, deadline_ms=PATIENT_DEADLINE_MS)
    case = labelled(cluster)[0]

    def callers(name):
        lines = read(cluster.config(name).data_dir, warn=print)
        return {each.caller for each in lines if each.kind == "question"}

    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: not client.ask(case.question, case.candidates).missing)
        cluster.kill(NODE)
    eventually(lambda: callers("hospital-01") == {"ask"})
    cluster.restart(NODE)
    eventually(lambda: callers(NODE) == {"ask"})


@pytest.mark.long
def test_a_hub_that_is_stopped_names_its_last_callers_at_once(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    case, folder = labelled(cluster)[0], cluster.config(NODE).data_dir
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: NODE not in client.ask(case.question, case.candidates).missing)
    cluster.stop("hub-0")
    eventually(
        lambda: {e.caller for e in read(folder, warn=print) if e.kind == "question"} == {"ask"}
    )
