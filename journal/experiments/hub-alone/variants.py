"""benchmarks/path.py with one more case, `variants`, which tries other gaps and timers in turn."""

import json
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "benchmarks"))
import path

USUAL = {"_SPACING_FOR_A_NODE_S": 0.0001, "_LEAST_ALLOWANCE_SHARE": 1 / 40, "_LONGEST_S": 0.018}
VARIANTS = {
    "gap 10": ({"_SPACING_FOR_A_NODE_S": 0.00025}, {}),
    "gap 4": ({}, {}),
    "gap 0": ({"_SPACING_FOR_A_NODE_S": 0}, {}),
    "one hub": ({}, {"hub": "hub-0"}),
    "timer 10": ({}, {"slow": True}),
    "timer 4": ({"_LEAST_ALLOWANCE_SHARE": 1 / 100}, {"slow": True}),
    "gather 18": ({}, {"rate_per_s": 3000}),
    "gather 12": ({"_LONGEST_S": 0.012}, {"rate_per_s": 3000}),
}


def up(cluster, plain_up=path.Cluster.up):
    knobs = str(Path(__file__).resolve().with_name("knobs"))
    for hub in cluster.hubs:
        cluster.set_environment(hub, {"PYTHONPATH": knobs, "KNOBS": str(cluster.directory / hub)})
    plain_up(cluster)


def turn(cluster, knobs):
    for hub in cluster.hubs:
        (cluster.directory / hub).write_text(json.dumps(USUAL | knobs))
        os.kill(cluster.processes[hub].pid, signal.SIGUSR2)
    time.sleep(0.3)
    return (cluster.directory / "hub-0").read_text()


def variants(bench):
    for label, (knobs, traffic) in VARIANTS.items():
        turn(bench.cluster, knobs)
        bench.run(label, **traffic)
        print(turn(bench.cluster, {}))


if __name__ == "__main__":
    path.Cluster.up, path.CASES["variants"] = up, variants
    path.main()
