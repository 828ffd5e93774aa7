"""What a hub keeps only in memory, or shows when it is out of date."""

import json
from itertools import count

import pytest

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.hub.nodes.drift import DRIFTED
from concordance.measure.asked_questions import read_for_epoch
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import Condition
from tests.clusters import calibrate
from tests.hub.test_drift import verdicts_after


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first check is four questions")
def test_p1_a_restarted_hub_counts_no_node_that_is_wrong_on_one_call_in_five(tmp_path):
    calls = count(1)

    def sometimes_reversed(weights):
        return weights if next(calls) % 5 else weights[::-1]

    assert verdicts_after(tmp_path, [sometimes_reversed], 0, 1) == [DRIFTED]


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any hub's catalogue is taken")
def test_evaluate_labels_no_case_by_a_cut_off_hubs_catalogue(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster(hubs=1)
    coarse = [*read_catalogue(cluster.workload / "catalogue.jsonl"), Condition("dropsy", "I50")]
    calibrate(cluster, 200, catalogue=[*coarse, Condition("left dropsy", "I50.1")])
    monkeypatch.setattr(Client, "catalogue", lambda _: coarse)  # as such a hub gives it
    (file := tmp_path / "cases.jsonl").write_text('{"question": "puffy", "answer": "I50.1"}')
    with Client.from_profile(cluster.profile) as client:
        [case] = read_for_epoch(client, file, with_lists=True).questions
    assert case.answer == "left dropsy"


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="callers can't read the maps")
def test_evaluate_follows_a_map(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    common = read_catalogue(cluster.workload / "catalogue.jsonl")
    calibrate(cluster, 200, catalogue=[*common, Condition("dropsy")])
    renamed = {"catalogue": [*common, Condition("oedema")], "successors": {"dropsy": "oedema"}}
    rows = [{"question": "puffy", "answer": "dropsy"}]
    rows += [{"question": f"case {at}", "answer": each.text} for at, each in enumerate(common)]
    (file := tmp_path / "cases.jsonl").write_text("\n".join(map(json.dumps, rows)))
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(force=True, **renamed))
        assert read_for_epoch(client, file, with_lists=True, skips_lacking=True).lacking == 0
