"""No newcomer or slow node spoils a calibration that nobody watches, and a stuck one says so."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import CalibrationRequest, ConfirmedRequest
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.faults.scorers import FACTORY, script

pytestmark = pytest.mark.long
NIGHTLY = CalibrationRequest(if_changed=True)


def test_a_member_that_has_never_run_gets_a_seat_only_from_an_operator(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 1_000)
    with Client.from_profile(cluster.profile) as client:
        client.add_member("newcomer")
        assert client.calibrate(NIGHTLY).outcome == "unchanged"
        assert client.calibrate(CalibrationRequest()).nodes[-1].name == "newcomer"


def test_the_one_node_that_changed_is_left_behind_if_it_dawdles(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    calibrate(cluster, 1_000, deadline_ms=3_000)
    script(cluster, slow := cluster.nodes[0], blocks_s=0.15)
    cluster.configure(slow, min_patients=2)
    cluster.restart(slow)
    with Client.from_profile(cluster.profile) as client:
        report = client.calibrate(CalibrationRequest(if_changed=True, force=True))
    assert [each.name for each in report.nodes if each.muted] == [slow]


def test_an_alert_says_why_a_changed_node_cannot_be_scored(make_cluster):
    cluster = make_cluster(hubs=1, start=False)
    cluster.configure("hub-0", automatic_rescoring=True)
    cluster.up()
    first = calibrate(cluster, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    live = [each for each in labelled(cluster) if each.group != "rare"]
    with Client.from_profile(cluster.profile) as client, ThreadPoolExecutor(4) as threads:

        def confirm(case):
            answer = client.ask(case.question)
            return answer.sampled and client.confirm(answer.answer_id, case.question, case.answer)

        period = ConfirmedRequest(newest=sum(map(bool, threads.map(confirm, live))))
        client.calibrate(CalibrationRequest(confirmed=period, cap=1, force=True))
        asked_s = int(time.time())
        eventually(lambda: int(time.time()) > asked_s)  # a snapshot's time is in whole seconds
        for name in (indexing := cluster.nodes[: first.budget + 1]):
            notes = cluster.workload / f"{name}.jsonl"
            concordance("node", "index", cluster.config_path(name), notes)
            cluster.configure(name, min_patients=2)
        cluster.restart(*indexing)
        eventually(
            lambda: any(
                "calibration_held_back" in each and "give a file of cases" in each
                for each in client.status().alerts
            ),
            limit_s=90,
        )
