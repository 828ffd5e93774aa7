"""Strikes and wipes hubs under load, and looks for each answer in `audit`. Run with pytest -s."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import cycle

import pytest

from concordance.errors import ConcordanceError
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import one_way, two_way
from concordance.lab.chaos.sightings import client_of
from tests.clusters import calibrate, concordance, labelled
from tests.conftest import small_workload  # noqa: F401
from tests.faults.conftest import make_rig  # noqa: F401


@contextmanager
def asking(cluster):
    given, stop = {}, threading.Event()

    def ask(hub):
        with client_of(cluster, hub) as client:
            for case in cycle(labelled(cluster)[:200]):
                if stop.wait(0.01):
                    return
                try:
                    answer = client.ask(case.question, case.candidates)
                except ConcordanceError:
                    time.sleep(0.05)
                else:
                    given[answer.answer_id] = [e.text for e in answer.answers], time.time()

    with ThreadPoolExecutor(16) as threads:
        callers = [threads.submit(ask, hub) for hub in [*cluster.hubs] * 3]
        try:
            yield given
        finally:
            stop.set()
    for each in callers:
        each.result()


@pytest.mark.parametrize("victims", ["0,x,1,x", "x,2,x,0"])
def test_every_answer_is_listed(make_rig, victims):  # noqa: F811
    rig = make_rig(answering_hubs=1)
    cluster = rig.cluster
    calibrate(cluster, 300)
    names = cycle("answering-0" if v == "x" else f"hub-{v}" for v in victims.split(","))
    lost_all, end = set(), time.time() + 210
    with asking(cluster) as given:
        for how in cycle(
            ["twice", "paused-peer", "cut-pair", "wipe", "cut", "pause", "both", "deaf", "mute"]
        ):
            if time.time() > end:
                break
            hub = next(names)
            others = [e for e in cluster.hubs if e != hub]
            time.sleep(2)
            t0, first = time.time(), None
            if how in ("cut", "deaf", "mute", "cut-pair"):
                cuts = {
                    "cut": two_way([hub], others),
                    "deaf": one_way(others, [hub]),
                    "mute": one_way([hub], others),
                    "cut-pair": two_way([hub, others[-1]], others[:-1]),
                }[how]
                first = rig.inject(Fault("partition", cuts=cuts))
                time.sleep(4)
            elif how == "pause":
                first = rig.inject(Fault("pause", (hub,)))
                time.sleep(2)
            elif how == "paused-peer":
                first = rig.inject(Fault("pause", (others[0],)))
                time.sleep(1.5)
            if how == "both":
                cluster.kill(*cluster.hubs)
            wiped = rig.inject(Fault("wipe", (hub,)))
            t1 = time.time()
            if how == "twice":
                cluster.kill(*others)
                cluster.restart(*others, wait=False)
                time.sleep(2.5)
                cluster.kill(*others)
            if how in ("both", "twice"):
                cluster.restart(*others, wait=False)
            if first and how != "pause":
                rig.mend(first)
            rig.mend(wiped)
            cluster.wait_ready(*cluster.hubs)
            before = dict(given)
            done = concordance("audit", "--json", "--profile", cluster.profile)
            found = {
                e["answer_id"]: [k["text"] for k in e["answers"]]
                for e in json.loads(done.stdout)["answers"]
            }
            lost_all -= found.keys()
            lost = {
                id: round(t - t0, 2)
                for id, (s, t) in before.items()
                if found.get(id) != s and id not in lost_all
            }
            lost_all |= lost.keys()
            print(
                how,
                hub,
                "given",
                len(before),
                "lost",
                len(lost),
                len(lost_all),
                "wiped at",
                round(t1 - t0, 2),
                list(lost.items())[:2],
                list(lost.items())[-1:],
                done.stderr[:200],
                flush=True,
            )
    assert not lost_all
