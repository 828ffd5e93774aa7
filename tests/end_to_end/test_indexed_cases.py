"""Confirmed patients whom hospitals have since indexed, at a privacy floor of 1."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from concordance import Client
from concordance.client.errors import Refusal
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import CalibrationRequest, ConfirmedRequest
from tests.clusters import calibrate, concordance, eventually, labelled


@pytest.mark.long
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

        def index(name, *options, visits=()):
            notes = (cluster.workload / f"{name}.jsonl").read_text()
            path = tmp_path / f"{name}.jsonl"
            path.write_text(notes + "\n".join(map(json.dumps, visits)))
            concordance("node", "index", cluster.config_path(name), path, *options)

        def index_visits(names):
            for name in names:
                own = sampled[cluster.nodes.index(name) :: len(cluster.nodes)]
                visits = [
                    {"id": id, "patient": id, "text": f"{question} Diagnosis: {answer}."}
                    for id, question, answer in own
                ]
                index(name, visits=visits)
            eventually(
                lambda: {e.name for e in client.status().nodes if e.new_snapshot} >= {*names}
            )

        def cutoff(report):
            """Of the group of all nodes: the total support for the answer, at the epoch's rank."""
            support = client.epoch(report.epoch).support
            return sorted(map(sum, zip(*support, strict=True)))[report.rank - 1]

        nightly, (first, *others) = CalibrationRequest(if_changed=True, force=True), cluster.nodes
        time.sleep(1)  # a snapshot's time is in whole seconds
        index_visits([first])
        after = client.calibrate(nightly)
        assert after.questions == before.questions and cutoff(after) <= cutoff(before)
        assert not any(client.epoch(after.epoch).support[0]) and not after.nodes[0].muted

        index_visits(others[: before.budget])
        with pytest.raises(Refusal, match=r"may have indexed those patients.*--lag-days"):
            client.calibrate(nightly)
        assert client.ask(live[0].question).epoch == after.epoch

        for name in first, *others[: before.budget]:
            index(name, "--lag-days", "30")
        lagged = eventually(lambda: calibrated_on_every_reply(client, nightly))
        assert (lagged.questions, cutoff(lagged)) == (before.questions, cutoff(before))

        calibrate(cluster, 200, force=True)
        with pytest.raises(Refusal, match="may have been erased"):
            client.calibrate(CalibrationRequest(back_to=lagged.epoch))


def calibrated_on_every_reply(client, request):
    """None until the hub has heard of the new snapshots."""
    with suppress(Refusal):
        report = client.calibrate(request)
        return None if any("--lag-days" in each for each in report.notes) else report
