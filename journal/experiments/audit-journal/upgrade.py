"""Upgrades a running cluster from 0.4.0 one process at a time, and looks for gaps in the record.

    OLD/.venv/bin/python upgrade.py NEW/src

The old release makes the cluster, and its client asks all along. Hubs are killed and not stopped,
so that each new one starts on an old journal. At the end one hub is killed and wiped.
"""

import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from concordance import Client, ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.chaos.sightings import client_of
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import CalibrationRequest


def keep_asking():
    with Client.from_profile(cluster.profile) as client:
        while not done.is_set():
            for each in cases[:50]:
                started_s = time.monotonic()
                try:
                    answer = client.ask(each.question)
                    given[answer.answer_id] = [kept.text for kept in answer.answers]
                    calls.append((stage, answer.answer_id[:5], time.monotonic() - started_s))
                except ConcordanceError as error:
                    calls.append((stage, str(error)[:70], time.monotonic() - started_s))
                time.sleep(0.02)


def held(hub):
    found, since_ms = {}, 0
    with client_of(cluster, hub) as client:
        while since_ms is not None:
            page = client.audit(since_ms=since_ms)
            found |= {e.answer_id: [kept.text for kept in e.answers] for e in page.answers}
            since_ms = page.next_ms
    return found


if __name__ == "__main__":
    new = {"PYTHONPATH": str(Path(sys.argv[1]).resolve())}
    given, calls, done, stage = {}, [], threading.Event(), "all old"
    with tempfile.TemporaryDirectory() as scratch:
        workload = Path(scratch, "workload")
        write_workload(workload, hospitals=7, documents=300, seed=0, plain=True)
        cases = read_questions(workload / "calibration.jsonl").questions
        cases = [each for each in cases if each.group != "rare"][:400]
        recipe = Recipe(workload, budget=2, deadline_ms=2000)
        with Cluster.create(Path(scratch, "cluster"), recipe) as cluster:
            cluster.up()
            with Client.from_profile(cluster.profile) as operator:
                catalogue = list(read_catalogue(workload / "catalogue.jsonl"))
                operator.calibrate(CalibrationRequest(cases, catalogue=catalogue))
            (asking := threading.Thread(target=keep_asking)).start()
            try:
                time.sleep(3)
                for stage in [*cluster.hubs, *cluster.nodes[:2]]:
                    cluster.kill(stage)
                    cluster.set_environment(stage, new)
                    cluster.restart(stage, wait=False)
                    time.sleep(10 if stage in cluster.hubs else 4)
                stage = "hub-0 destroyed"
                cluster.kill("hub-0")
                shutil.rmtree(cluster.processes["hub-0"].data_dir)
                cluster.restart("hub-0", wait=False)
                time.sleep(8)
            finally:
                done.set()
                asking.join()
            time.sleep(2)
            for name in dict.fromkeys(each for each, _, _ in calls):
                some = [each for each in calls if each[0] == name]
                longest = f"longest {max(each[2] for each in some):.2f} s"
                print(f"{name}: {dict(Counter(each[1] for each in some))}, {longest}")
            for hub in cluster.hubs:
                found = held(hub)
                lost = sum(found.get(key) != sets for key, sets in given.items())
                print(hub, cluster.status(hub).version, f"lacks {lost} of {len(given)}")
                print(" ", cluster.processes[hub].log.read_text().count("malformed"), "bad links")
