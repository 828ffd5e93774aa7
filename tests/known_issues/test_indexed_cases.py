"""Confirmed patients whom hospitals have since indexed, at a privacy floor of 1."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import CalibrationRequest, ConfirmedRequest
from tests.clusters import calibrate, concordance, eventually, labelled


@pytest.mark.long
@pytest.mark.xfail(raises=AssertionError, reason="the nightly calibration scores indexed patients")
def test_indexing_the_confirmed_patients_makes_no_cutoff_bolder(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, min_patients=1)
    calibrate(cluster, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    live = [each for each in labelled(cluster) if each.group != "rare"]
    with Client.from_profile(cluster.profile) as client, ThreadPoolExecutor(4) as threads:
        asked = zip(threads.map(lambda each: client.ask(each.question), live), live, strict=True)
        sampled = [
            (answer.answer_id, each.question, each.answer)
            for answer, each in asked
            if answer.sampled
        ]
        list(threads.map(lambda each: client.confirm(*each), sampled))
        period = ConfirmedRequest(newest=len(sampled))
        before = client.calibrate(CalibrationRequest(confirmed=period, cap=1, force=True))

        for seat, name in enumerate(cluster.nodes):
            visits = [
                {"id": id, "patient": id, "text": f"{question} Diagnosis: {answer}."}
                for id, question, answer in sampled[seat :: len(cluster.nodes)]
            ]
            notes = (cluster.workload / f"{name}.jsonl").read_text()
            (path := tmp_path / f"{name}.jsonl").write_text(
                notes + "\n".join(map(json.dumps, visits))
            )
            concordance("node", "index", cluster.config_path(name), path)
        eventually(lambda: all(each.new_snapshot for each in client.status().nodes))
        after = client.calibrate(CalibrationRequest(if_changed=True, force=True))

        def cutoff(report):
            """Of the group of all nodes: the total support for the answer, at the epoch's rank."""
            support = client.epoch(report.epoch).support
            return sorted(map(sum, zip(*support, strict=True)))[report.rank - 1]

        assert cutoff(after) <= 1.25 * cutoff(before)
