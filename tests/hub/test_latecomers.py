"""Healthy nodes that are slow to start, to fit or to score, on real processes."""

import asyncio
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from concordance import Client
from concordance.client.asynchronous import AsyncClient
from concordance.files.catalogue import read_catalogue
from concordance.node.config import ScorerConfig
from concordance.node.search.scorer import open_scorer
from concordance.wire.api import CalibrationRequest
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled, node_status
from tests.faults.scorers import FACTORY, script


class Late:
    """Its fit succeeds once `gate` exists. Until its first list is scored, each call delays all."""

    def __init__(self, name, options):
        self._scorer, self._gate = open_scorer(name, options), options.get("gate")
        self._fails = options.get("fails")
        self._turn, self._is_warm = threading.Lock(), False
        self.fingerprint = self._scorer.fingerprint

    def score(self, question, candidates):
        if not self._is_warm:
            with self._turn:
                time.sleep(PATIENT_DEADLINE_MS / 1000 + 1)
            self._is_warm = True
        return self._scorer.score(question, candidates)

    def for_catalogue(self, conditions):
        while not Path(self._gate).exists():
            if self._fails:
                raise ConnectionRefusedError
            time.sleep(0.05)
        fitted = self._scorer.for_catalogue(conditions)
        Path(self._gate).with_name("fitted").touch()
        return fitted


def muted(cluster):
    return cluster.status("hub-0").epoch.muted


def test_a_scorer_whose_first_calls_are_slow_loses_no_replies(make_cluster):
    cluster = make_cluster(start=False, hubs=1, scorer=FACTORY)
    cluster.configure(cluster.nodes[0], scorer=ScorerConfig(f"{__name__}:Late", concurrency=8))
    cluster.up()
    assert calibrate(cluster, 200).nodes[0].answered > 0.95


@pytest.mark.long
def test_a_calibration_waits_for_a_node_that_is_still_fitting(make_cluster, tmp_path):
    cluster = make_cluster(start=False, hubs=1, scorer=FACTORY)
    scorer = ScorerConfig(f"{__name__}:Late", options={"gate": str(tmp_path / "gate")})
    cluster.configure(cluster.nodes[0], scorer=scorer)
    cluster.up()
    catalogue, log = (
        read_catalogue(cluster.workload / "catalogue.jsonl"),
        cluster.processes["hub-0"].log,
    )
    with ThreadPoolExecutor(1) as thread:
        report = thread.submit(calibrate, cluster, 200, catalogue=catalogue)
        try:
            waiting = f"waiting for {cluster.nodes[0]}"
            eventually(lambda: report.done() or waiting in log.read_text(), limit_s=120)
        finally:
            (tmp_path / "gate").touch()
    assert [each.name for each in report.result().nodes if each.muted] == []


@pytest.mark.long
@pytest.mark.parametrize("cases", [200, 400])
def test_a_node_whose_fit_fails_holds_up_nobody_and_is_taken_back(make_cluster, tmp_path, cases):
    cluster = make_cluster(start=False, hubs=1, scorer=FACTORY)
    options = {"gate": str(tmp_path / "gate"), "fails": True}
    cluster.configure(cluster.nodes[0], scorer=ScorerConfig(f"{__name__}:Late", options=options))
    cluster.up()
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    report = calibrate(cluster, cases, catalogue=catalogue)
    if cases > 200:
        assert "still preparing" in report.nodes[0].muted
        assert "calibrate again by itself" in report.notes[-1]
    else:  # which can't pay to leave it behind
        assert (report.nodes[0].answered, report.nodes[0].muted) == (0, None)
        assert any(cluster.nodes[0] in e and "until hubs have scored" in e for e in report.notes)
    assert "waiting for" not in cluster.processes["hub-0"].log.read_text()
    (tmp_path / "gate").touch()
    eventually((tmp_path / "fitted").exists, limit_s=120)  # the node's retries back off
    eventually(lambda: cluster.status("hub-0").epoch.number > report.epoch, limit_s=60)
    assert muted(cluster) == []
    with Client.from_profile(cluster.profile) as client:
        assert any(client.epoch(client.status().epoch.number).support[0])


@pytest.mark.long
def test_a_slow_node_holds_up_no_operator_and_is_taken_back_at_its_own_pace(make_cluster):
    cluster = make_cluster(start=False, hubs=1, scorer=FACTORY, deadline_ms=1000)
    cluster.configure(cluster.nodes[0], scorer=ScorerConfig(FACTORY, concurrency=1))
    cluster.up()
    script(cluster, cluster.nodes[0], delay_s=1 / 35)
    assert "too slow" in calibrate(cluster, 2_000).nodes[0].muted
    eventually(lambda: muted(cluster) == [], limit_s=200)


def test_a_node_is_taken_back_while_one_that_an_operator_muted_is_off(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    late, off = cluster.nodes[:2]
    calibrate(cluster, 500)
    with Client.from_profile(cluster.profile) as client:
        client.mute(off)
    cluster.stop(off)
    most = [each.question for at, each in enumerate(labelled(cluster, "calibration")) if at % 5]
    script(cluster, late, raises=True, only=most)
    cluster.configure(late, support_step=2)  # so that its scorer is new
    cluster.restart(late, wait=False)
    eventually(lambda: node_status(cluster, late).new_snapshot)
    assert calibrate(cluster, 500, force=True).nodes[0].muted
    script(cluster, late)
    eventually(lambda: muted(cluster) == [off], limit_s=120)


@pytest.mark.parametrize("cases", [200, 400])
def test_a_new_scorer_that_misses_most_of_the_calibration_is_taken_back(make_cluster, cases):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    most = [each.question for at, each in enumerate(labelled(cluster, "calibration")) if at % 5]
    script(cluster, cluster.nodes[0], raises=True, only=most)
    report = calibrate(cluster, cases, cap=1)
    assert bool(report.nodes[0].muted) == (cases > 200)  # which can't pay to leave it behind
    script(cluster, cluster.nodes[0])
    eventually(lambda: cluster.status("hub-0").epoch.number > report.epoch, limit_s=120)
    assert muted(cluster) == []


def test_a_calibration_whose_caller_leaves_after_the_scoring_is_not_saved(make_cluster):
    cluster = make_cluster(hubs=1)
    first = calibrate(cluster, 200).epoch
    log, scored = cluster.processes["hub-0"].log, "scored the questions"

    async def leave():
        async with AsyncClient.from_profile(cluster.profile) as client:
            request = CalibrationRequest(labelled(cluster, "calibration")[:1_000], force=True)
            call = asyncio.create_task(client.calibrate(request))
            await asyncio.to_thread(eventually, lambda: cluster.status("hub-0").calibrating)
            await asyncio.to_thread(eventually, lambda: log.read_text().count("calibrating on") > 1)
            with paused_children(cluster.processes["hub-0"].pid):
                await asyncio.to_thread(eventually, lambda: log.read_text().count(scored) > 1)
                call.cancel()
                with suppress(asyncio.CancelledError):
                    await call
                await asyncio.sleep(0.2)

    asyncio.run(leave())
    eventually(lambda: not cluster.status("hub-0").calibrating)
    assert cluster.status("hub-0").epoch.number == first


@contextmanager
def paused_children(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(each) for path in lists for each in path.read_text().split()]
    for child in children:
        os.kill(child, signal.SIGSTOP)
    try:
        yield
    finally:
        for child in children:
            os.kill(child, signal.SIGCONT)
