"""Times the audit record alone, in three real hubs with no nodes, under made-up answers.

    python measure.py WORKLOAD FOLDER NODES RATE SECONDS ROUNDS DESIGN=SRC ...

The design `digests` is digests.py, `nothing` records nothing, and any other is just that source.
Run it with the oldest release's Python, so that every source can read the settings.
"""

import json
import shutil
import sys
import time
from pathlib import Path

from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe

HERE = Path(__file__).resolve().parent


def used(cluster):
    """Processor seconds."""
    return sum(time.clock_gettime(~cluster.processes[hub].pid << 3 | 2) for hub in cluster.hubs)


def take(path):
    while not path.exists():
        time.sleep(0.02)
    path.unlink()


workload, folder = Path(sys.argv[1]), Path(sys.argv[2])
nodes, rate, seconds, rounds = map(int, sys.argv[3:7])
with Cluster(folder) if folder.exists() else Cluster.create(folder, Recipe(workload)) as cluster:
    for design, _, source in (each.partition("=") for each in sys.argv[7:] * rounds):
        path = ":".join(map(str, (Path(source).resolve(), HERE, HERE / "hook")))
        for hub in cluster.hubs:
            shutil.rmtree(cluster.processes[hub].data_dir, ignore_errors=True)
            cluster.set_environment(
                hub, {"PYTHONPATH": path, "DESIGN": design, "ORDERS": str(folder)}
            )
        cluster.restart(*cluster.hubs, wait=False)
        time.sleep(5)
        (folder / "go").write_text(json.dumps([nodes, rate, seconds]))
        take(folder / "began")
        before = used(cluster)
        take(folder / "done")
        cpu_s = used(cluster) - before
        cluster.kill(*cluster.hubs)
        waits = json.loads((folder / "waits").read_text())
        p50, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
        print(
            f"{design:8} {nodes} nodes, {rate}/s: p50 {p50:.1f} p99 {p99:.1f} ms, hubs' time "
            f"{1e6 * cpu_s / len(waits):.0f} us",
            flush=True,
        )
    for hub in cluster.hubs:
        shutil.rmtree(cluster.processes[hub].data_dir)
