"""A node learns who asked from a hub's next process, and no sooner."""

import shutil
from pathlib import Path

import pytest

from concordance.client.blocking import Client
from concordance.hub.nodes.name_keys import exchange, new_key
from concordance.wire.sealed_names import seal, unseal
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled
from tests.node.test_record import NODE, read


def test_a_process_gives_away_only_earlier_keys_which_open_none_of_its_own_names(tmp_path):
    shutil.copy(Path(__file__).parents[1] / "samples/name-keys-1", tmp_path / "name-keys")
    earlier = exchange(tmp_path, own := new_key())
    assert earlier == (b"b" * 32, b"a" * 32)
    names = ["ehr", "ehr", "spot check", "n" * 63 + "/"]
    seals = [seal(own, id, name) for id, name in enumerate(names)]
    assert len(set(seals)) == len(names)
    assert len(set(map(len, seals))) == 1
    assert {unseal(key, *each) for key in earlier for each in enumerate(seals)} == {None}
    given = exchange(tmp_path, new_key())[0]
    assert [unseal(given, *each) for each in enumerate(seals)] == names


@pytest.mark.long
def test_a_hub_that_dies_leaves_no_caller_unnamed(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    for _ in range(5):  # since one kill may come just after the names
        with Client.from_profile(cluster.profile) as client:
            for case in labelled(cluster)[:30]:
                client.ask(case.question, case.candidates)
            cluster.kill("hub-0")
        cluster.restart("hub-0")
    cluster.stop(NODE)
    lines = read(cluster.config(NODE).data_dir)
    assert {each.caller for each in lines if each.kind == "question"} == {"ask"}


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
