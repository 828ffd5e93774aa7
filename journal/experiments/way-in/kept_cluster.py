"""benchmarks/cluster.py on a cluster that is indexed and calibrated only once.

    kept_cluster.py make WORKLOAD CLUSTER
    kept_cluster.py run WORKLOAD CLUSTER RATE...

A rate such as 3000@hub-0 goes to one hub. 300+slow, 4000+kill and 4000+pause add that fault.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).parents[3] / "benchmarks"))
import cluster as timing

TENTH = f"""
import os, sys, time
for _ in range(50):
    os.kill(int(sys.argv[1]), {signal.SIGSTOP:d}); time.sleep(0.09)
    os.kill(int(sys.argv[1]), {signal.SIGCONT:d}); time.sleep(0.01)
"""


def threads_s():
    tasks = Path(f"/proc/{bench.cluster.processes['hub-1'].pid}/task").iterdir()
    ordered = sorted(tasks, key=lambda task: task.name != task.parent.parent.name)
    loop_s, *others_s = (int((each / "schedstat").read_text().split()[0]) / 1e9 for each in ordered)
    return loop_s, sum(others_s)


action, workload, folder, *rates = sys.argv[1:]
workload, folder = Path(workload).resolve(), Path(folder).resolve()
bench = timing.Bench(SimpleNamespace(workload=workload, seed=1, seconds=4, slow=False))
if action == "make":
    recipe = timing.Recipe(workload, deadline_ms=timing.DEFAULT_DEADLINE_MS, min_patients=5)
    with timing.Cluster.create(folder, recipe) as bench.cluster:
        for name in bench.cluster.nodes:
            bench.cluster.configure(name, **timing.PRIVACY)
        bench.cluster.up()
        timing.open_epoch(bench)
    sys.exit()
bench.heldout = [timing.replace(each, candidates=None) for each in bench.heldout]
with timing.Cluster(folder) as cluster:
    bench.cluster = cluster
    stages = {"PYTHONPATH": str(Path(__file__).resolve().with_name("stages"))}
    stages |= {"STAGES": str(folder / "stages")}
    stages |= {name: os.environ.get(name, "") for name in ("SWITCH_S", "SPACING_S")}
    for name in cluster.hubs:
        cluster.set_environment(name, stages)
    cluster.up()
    faults = {
        "kill": lambda: cluster.kill("hub-0"),
        "pause": lambda: cluster.pause("hub-0"),
        "slow": lambda: subprocess.run(
            [sys.executable, "-c", TENTH, str(cluster.processes["hub-0"].pid)], check=True
        ),
    }
    for each in rates:
        each, _, fault = each.partition("+")
        rate, _, hub = each.partition("@")
        terms = {"rate_per_s": int(rate), "hot_share": 0.3, "duration_s": 6 if fault else 4}
        before = threads_s()
        report = bench.run(hub + fault, hub=hub or None, event=faults.get(fault), **terms)
        loop_s, others_s = (now - then for then, now in zip(before, threads_s(), strict=True))
        os.kill(cluster.processes["hub-1"].pid, signal.SIGUSR2)
        time.sleep(0.3)
        if os.environ.get("STAGES"):
            print(f" loop {loop_s:.2f} threads {others_s:.2f}", (folder / "stages").read_text())
        elif report.refusals:
            print(f" senders' p99 lag {report.lag_p99_ms:.0f} ms")
        if fault == "kill":
            cluster.restart("hub-0")
        elif fault:
            cluster.resume("hub-0")
            cluster.wait_ready("hub-0")
