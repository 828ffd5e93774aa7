"""benchmarks/path.py, with a second line for each load that says where the hubs' time went.

It gives each stage's mean ms, for the middle fifth of the answers and then the slowest fiftieth.
`early` is the share of those slowest that came in the first second.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "benchmarks"))
import path

STAGES = "in", "gap", "send", "nodes", "turn", "rule", "disks"


def up(cluster, plain_up=path.Cluster.up):
    hook = str(Path(__file__).resolve().with_name("timeline"))
    for hub in cluster.hubs:
        file = str(cluster.directory / f"{hub}.timeline")
        cluster.set_environment(hub, {"PYTHONPATH": hook, "TIMELINE": file})
    plain_up(cluster)


def turn(cluster, knobs):
    files = {hub: cluster.directory / f"{hub}.timeline" for hub in cluster.hubs}
    for hub, file in files.items():
        file.write_text(json.dumps(knobs))
        os.kill(cluster.processes[hub].pid, signal.SIGUSR2)
    while not all(file.read_text().endswith("]]") for file in files.values()):
        time.sleep(0.05)
    return [json.loads(file.read_text()) for file in files.values()]


def run(bench, label, plain_run=path.HotBench.run, knobs=None, **traffic):
    turn(bench.cluster, knobs or {})
    report = plain_run(bench, label, **traffic)
    hubs = turn(bench.cluster, {})
    times = np.array([row for rows, *_ in hubs for row in rows])
    times = times[np.argsort(times[:, -1] - times[:, 0])]
    stages, count = 1000 * np.diff(times), len(times)
    middle, slowest = stages[2 * count // 5 : 3 * count // 5], stages[-count // 50 :]
    means = zip(STAGES, middle.mean(0), slowest.mean(0), strict=True)
    pauses = [1000 * each for _, gc, _ in hubs for each in np.diff(gc)[::2]]
    print(
        f"  hub {middle.sum(1).mean():.1f}/{slowest.sum(1).mean():.0f}:",
        *(f"{name} {usual:.1f}/{slow:.1f}" for name, usual, slow in means),
        f"gc {len(pauses)}x{max(pauses, default=0):.0f} batch {count / len(set(times[:, 2])):.1f}",
        "sync {:.1f}/{:.0f}".format(*1000 * np.quantile(hubs[0][2], [0.5, 0.99])),
        f"early {np.mean(times[-count // 50 :, 0] < times[:, 0].min() + 1):.0%}",
        flush=True,
    )
    return report


path.Cluster.up, path.HotBench.run = up, run
if __name__ == "__main__":
    path.main()
