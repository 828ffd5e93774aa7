"""A removed case that an operator gives again."""

import shutil

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import InvalidRequest
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate, eventually
from tests.end_to_end.test_restoring import forget_pins, ids_of, is_linked


def test_a_case_that_returns_with_its_whole_file_stays(make_cluster):
    cluster = make_cluster(hubs=1)
    first = calibrate(cluster, 300).epoch
    with Client.from_profile(cluster.profile) as client:
        cases = client.cases(first)
        client.calibrate(CalibrationRequest(remove=[cases[0].id], force=True))
        calibrate(cluster, 300)
        last = client.calibrate(CalibrationRequest(force=True)).epoch
        assert [each.case for each in client.cases(last)] == [each.case for each in cases]


def test_nodes_lists_take_no_case_out_of_a_fresh_start(make_cluster):
    cluster = make_cluster(hubs=1)
    first = calibrate(cluster, 300).epoch
    with Client.from_profile(cluster.profile) as client:
        cases = client.cases(first)
        client.calibrate(CalibrationRequest(remove=[cases[0].id], force=True))
    cluster.kill("hub-0")
    forget_pins(cluster, cluster.nodes)
    shutil.rmtree(cluster.processes["hub-0"].data_dir)
    cluster.restart("hub-0")
    cluster.wait_ready(*cluster.nodes)
    eventually(lambda: all(is_linked(cluster, name) for name in cluster.nodes))
    assert calibrate(cluster, 300).epoch == first
    with Client.from_profile(cluster.profile) as client:
        assert client.calibrate(CalibrationRequest(if_changed=True)).outcome == "unchanged"
        assert client.cases(client.calibrate(CalibrationRequest(force=True)).epoch) == cases


def test_a_case_that_is_relabelled_by_a_removal_stays(make_cluster):
    cluster = make_cluster(hubs=1)
    first = calibrate(cluster, 300).epoch
    with Client.from_profile(cluster.profile) as client:
        wrong = client.cases(first)[0]
        right = replace(wrong.case, answer=min(set(wrong.case.candidates) - {wrong.case.answer}))
        right.lasting_id = None
        request = CalibrationRequest(questions=[right], add=True, remove=[wrong.id], force=True)
        client.calibrate(request)
        client.calibrate(CalibrationRequest(force=True))
        assert len(ids := ids_of(client, right)) == 1 and wrong.id not in ids


def test_an_export_from_before_a_removal_brings_no_case_back(make_cluster):
    cluster = make_cluster(hubs=1)
    first = calibrate(cluster, 300).epoch
    with Client.from_profile(cluster.profile) as client:
        gone, *others = export = [each.case for each in client.cases(first)]
        client.calibrate(CalibrationRequest(remove=[gone.lasting_id], force=True))
        for add in True, False:
            with pytest.raises(InvalidRequest, match=f"were removed.*{gone.lasting_id}"):
                client.calibrate(CalibrationRequest(export, add=add, force=True))
        assert client.calibrate(CalibrationRequest(others, add=True, force=True)).questions == 299
