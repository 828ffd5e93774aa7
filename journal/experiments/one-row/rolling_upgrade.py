"""Upgrades a running consortium from another checkout, one process at a time, while asking.

    python rolling_upgrade.py OLD_PYTHON FOLDER HOSPITALS DOCUMENTS

Each node's `support_step` is raised too, so that it certainly loses its calibrated scorer. The next
node starts as soon as fewer than the budget are missing.
"""

import json
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from concordance import Client
from concordance.client.errors import Refusal, Unreachable
from concordance.lab.cluster.cluster import Cluster

old, folder, hospitals, documents = sys.argv[1], Path(sys.argv[2]), *sys.argv[3:]
workload, outcomes, done = folder / "workload", Counter(), threading.Event()


def run(python, *words):
    subprocess.run([python, "-P", "-m", "concordance", *map(str, words)], check=True)


def ask():
    with Client.from_profile(cluster.profile) as client:
        for line in (workload / "heldout.jsonl").read_text().splitlines() * 9:
            try:
                client.ask(json.loads(line)["question"])
                outcomes["answered"] += 1
            except (Refusal, Unreachable) as failure:
                outcomes[failure.code] += 1
            if done.wait(0.2):
                return


def until(condition):
    end_s = time.monotonic() + 120
    while not condition(status := cluster.status("hub-0")):
        assert time.monotonic() < end_s, status.alerts
        time.sleep(0.5)
    return status


run(old, "synth", workload, "--hospitals", hospitals, "--documents", documents, "--plain")
run(old, "cluster", "up", folder / "cluster", "--workload", workload, "--deadline-ms", 2000)
with Cluster(folder / "cluster") as cluster:
    cases = workload / "calibration.jsonl", "--catalogue", workload / "catalogue.jsonl"
    run(old, "calibrate", *cases, "--profile", cluster.profile)
    for hub in cluster.hubs:
        cluster.restart(hub)
    first = until(lambda now: now.epoch and now.epoch.rule == "whole-votes").epoch
    threading.Thread(target=ask, daemon=True).start()
    began_s = time.monotonic()
    for name in cluster.nodes:
        until(lambda now: now.budget_in_use < first.budget)
        cluster.configure(name, support_step=2)
        cluster.restart(name)
    last = until(lambda now: not now.budget_in_use).epoch
    done.set()
    print(f"{time.monotonic() - began_s:.0f} s, {dict(outcomes)}")
    for each in first, last:
        print(f"epoch {each.number}: rank {each.rank}, bound {each.size_bound}, muted {each.muted}")
