"""Times each stage of an answer, and the processor time of a question, on a cluster that is kept.

    stages.py WORKLOAD FOLDER [--tree TREE] [--cores HUB/OTHERS] RUN...

A RUN is a rate and letters: h sends all to one hub, z pauses 1 to 3 nodes, p pauses three
for the second half, and l has 8 liars. With t the least timer is 4 ms, and with g the gap is shorter.
TREE is another checkout's root, whose code then runs. $TRIAL is Python that each hub runs first.
"""

# ruff: noqa: E402, E501

import argparse
import json
import os
import signal
import sys
import threading
import time
from contextlib import nullcontext
from pathlib import Path

import numpy as np
from msgspec.structs import replace

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[2] / "benchmarks"))

from cluster import PRIVACY, Bench, children
from stalls import stalling

from concordance.client.profile import read_profile
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Traffic, schedule

STAGES = "in", "gap", "writes", "replies", "rule", "disks"


def used_s(pid):
    """By the loop, and by other threads and children."""
    tasks = {e.name: e / "schedstat" for e in Path(f"/proc/{pid}/task").iterdir()}
    spent = {name: int(path.read_text().split()[0]) / 1e9 for name, path in tasks.items()}
    return np.array(
        [spent.pop(str(pid)), sum([*spent.values(), *map(sum, map(used_s, children(pid)))])]
    )


def stages_of(folder):
    paths = list(folder.glob("*.stages"))
    dumps = [json.loads(path.read_text()) for path in paths]
    times = np.array([row for each in dumps for row in each])
    for path in paths:
        path.unlink()
    ms, count = 1000 * np.diff(times[np.argsort(times[:, -1] - times[:, 0])]), len(times)
    middle, slowest = ms[2 * count // 5 : 3 * count // 5].mean(0), ms[-count // 50 :].mean(0)
    size = count / (1 + (np.diff(np.sort(times[:, 2])) > 1e-4).sum())
    words = (f"{name} {a:.1f}/{b:.1f}" for name, a, b in zip(STAGES, middle, slowest, strict=False))
    return f"{' '.join(words)} batch {size:.1f}"


def run(bench, word, seconds):
    cluster, rate, bench.seed = bench.cluster, int(word.rstrip("hzlptg")), bench.seed + 1
    bench.set_liars(8 * ("l" in word))
    hubs, nodes = (
        [cluster.processes[e].pid for e in each] for each in (cluster.hubs, cluster.nodes)
    )
    marks = []
    (cluster.directory / "word").write_text(word)
    for pid in hubs:
        os.kill(pid, signal.SIGUSR1)

    def mark(done, total):
        if done in (0, total - 1) and len(marks) == bool(done):
            halves_s = [sum(map(used_s, nodes[at::2])).sum() for at in (0, 1)]
            marks.append((time.monotonic(), sum(map(used_s, hubs)), np.array(halves_s)))

    arrivals = schedule(Traffic(rate, seconds, hot_share=0.3, seed=bench.seed), len(bench.heldout))
    url = cluster.urls["hub-0"] if "h" in word else None
    paused = cluster.nodes[-3:] if "p" in word else ()
    threading.Timer(1 + seconds / 2, cluster.pause, paused).start()
    with stalling(nodes[len(bench.liars) :]) if "z" in word else nullcontext():
        profile = read_profile(cluster.profile)
        got = run_load(
            profile,
            bench.heldout,
            arrivals,
            direct_url=url,
            sets_to_check=bench.options.check,
            progress=mark,
        )
    cluster.resume(*paused)
    for pid in hubs:
        os.kill(pid, signal.SIGUSR2)
    time.sleep(0.3)
    span_s, hub_s, node_s = (b - a for a, b in zip(*marks, strict=False))
    print(
        f"{word} {got.p50_ms:.1f}/{got.p99_ms:.1f} ms lost {got.questions - got.answered}",
        f"wrong {len(got.wrong_sets)}/{got.sets_checked} size {got.mean_set_size:.1f} miss {got.mean_missing:.2f}",
        "hub ms {:.2f}+{:.2f}".format(*1000 * hub_s / span_s / rate),
        "nodes' us {:.0f} {:.0f}".format(*2e6 * node_s / span_s / rate / len(nodes)),
        f"cores {(hub_s.sum() + node_s.sum()) / span_s:.2f} |",
        stages_of(cluster.directory),
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--tree", type=lambda text: Path(text).resolve(), default=HERE.parents[2])
    parser.add_argument("--cores", help="such as 0/1,2: the first hub's, and all others'")
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--check", type=int, default=5)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()
    bench, workload, folder = Bench(options), options.workload, options.folder
    bench.heldout = [replace(each, candidates=None) for each in bench.heldout]
    is_new = not folder.exists()
    os.environ.update(PYTHONPATH=f"{options.tree / 'src'}:{HERE / 'probe'}", PROBE_TO=str(folder))
    with Cluster.create(folder, Recipe(workload)) if is_new else Cluster(folder) as bench.cluster:
        cluster = bench.cluster
        for name in cluster.nodes:
            cluster.configure(name, **PRIVACY)
        cluster.up()
        if is_new:
            cases = read_questions(workload / "calibration.jsonl").questions
            bench.calibrate(questions=cases, catalogue=read_catalogue(workload / "catalogue.jsonl"))
        print("bound", cluster.status("hub-0").epoch.size_bound)
        if options.cores:
            first, others = (set(map(int, each.split(","))) for each in options.cores.split("/"))
            os.sched_setaffinity(0, others)
            for name, process in cluster.processes.items():
                for task in Path(f"/proc/{process.pid}/task").iterdir():
                    os.sched_setaffinity(int(task.name), first if name == "hub-0" else others)
        run(bench, options.runs[0], 3)  # to warm up
        for word in options.runs:
            run(bench, word, options.seconds)


if __name__ == "__main__":
    main()
