"""Runs a national consortium on one machine: real hubs and nodes, with nearly free scorers.

    python benchmarks/national.py FOLDER [--nodes 250] [--cases 25000] [--rates 100 500]

It calibrates, offers each rate, and then changes epoch while every hub is asked. It needs about
20 GB of memory and 7 of disk. FOLDER must be new, and keeps the logs.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from national_scorer import LIKELY, chance

from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def write(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))


def write_workload(folder, nodes, cases, conditions):
    folder.mkdir(parents=True)
    dice, chances = random.Random(0), list(map(chance, range(LIKELY)))
    words = ["".join(dice.choices("bdgklmnoprtu", k=8)) for _ in range(2000)]

    def case():
        first, [position] = dice.randrange(conditions), dice.choices(range(LIKELY), chances)
        findings = ", ".join(dice.sample(words, 10))
        answer = f"condition {(first + position) % conditions:05}"
        return {"question": f"{findings}, like {first}", "answer": answer}

    write(folder / "catalogue.jsonl", ({"text": f"condition {at:05}"} for at in range(conditions)))
    for part in "calibration", "heldout":
        write(folder / f"{part}.jsonl", (case() for _ in range(cases)))
    for node in range(nodes):
        write(folder / f"hospital-{node:03}.jsonl", [{"id": "1", "text": "A note."}])


def command(cluster, *words):
    words = [sys.executable, "-m", "concordance", *words, "--profile", cluster.profile]
    started_s = time.monotonic()
    output = subprocess.run(list(map(str, words)), stdout=subprocess.PIPE, check=False).stdout
    return json.loads(output) if "--json" in words else output, time.monotonic() - started_s


def family(pid):
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    return [pid, *(int(child) for path in tasks for child in path.read_text().split())]


def peaks_mb(cluster, hub):
    """Of the hub and each of its children."""
    texts = (Path(f"/proc/{pid}/status").read_text() for pid in family(cluster.processes[hub].pid))
    return " + ".join(str(int(re.search(r"VmHWM:\s*(\d+)", each)[1]) >> 10) for each in texts)


def processor_s(cluster, names):
    pids = (pid for name in names for pid in family(cluster.processes[name].pid))
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def longest_gap_s(cluster, hub, epoch):
    """The longest time without an answer from the hub, until it gives one in a later epoch."""
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    body = json.dumps({"question": "finding1, like 7"}).encode()
    request = urllib.request.Request(cluster.urls[hub] + "/v1/answers", body, headers)
    longest_s, last_s, served = 0.0, time.monotonic(), epoch
    limit_s = last_s + 300
    while served == epoch:
        assert time.monotonic() < limit_s, f"{hub} did not change epoch"
        time.sleep(0.1)
        try:
            served, answered_s = (
                json.load(DIRECT.open(request, timeout=5))["epoch"],
                time.monotonic(),
            )
        except OSError:
            answered_s = last_s
        longest_s, last_s = max(longest_s, time.monotonic() - last_s), answered_s
    return round(longest_s, 2)


def start(cluster):
    """Hubs get cores of their own. Among so many processes, each would get almost no share."""
    cores = sorted(os.sched_getaffinity(0))
    split = min(max(3 * len(cores) // 8, 1), 3 * len(cluster.hubs))
    for names, own in (cluster.hubs, cores[:split]), (cluster.nodes, cores[split:]):
        os.sched_setaffinity(0, own)
        cluster.restart(*names, wait=False)
    os.sched_setaffinity(0, cores)
    cluster.wait_ready(*cluster.processes, limit_s=600)


def offer(cluster, options, rate, label=""):
    """Hubs note every question in the file before the load, so it has no more than are asked."""
    lines = (cluster.workload / "heldout.jsonl").read_text().splitlines(keepends=True)
    some = random.sample(lines, min(rate * options.duration, len(lines)))
    (file := cluster.directory / "asked.jsonl").write_text("".join(some))
    before_s = [processor_s(cluster, each) for each in (cluster.hubs, cluster.nodes)]
    asked = file, "--rate", rate, "--duration", options.duration, "--hot-share", 0.3
    load, _ = command(cluster, "bench", *asked, "--check", options.check, "--json")
    hubs_ms, nodes_ms = (
        1000 * (processor_s(cluster, names) - spent_s) / load["questions"]
        for names, spent_s in zip((cluster.hubs, cluster.nodes), before_s, strict=True)
    )
    shown = "answered", "questions", "p50_ms", "answered_p99_ms", "coverage", "mean_set_size"
    figures = (f"{name} {load[name] or 0:.5g}," for name in (*shown, "mean_missing"))
    print(f"{rate} a second{label}:", *figures, end=" ")
    print(f"hubs {hubs_ms:.1f} ms and nodes {nodes_ms:.1f} ms for each", flush=True)


def offer_all(cluster, options):
    """Each rate. Then a twentieth of the nodes are paused, for the last and three times that."""
    for rate in options.rates:
        offer(cluster, options, rate)
    for rate in options.rates[-1:]:
        cluster.pause(*(paused := cluster.nodes[10::20]))
        for times in 1, 3:
            offer(cluster, options, times * rate, f", with {len(paused)} paused")
        cluster.resume(*paused)
        cluster.wait_ready(*paused, limit_s=60)


def change_epoch(cluster, label, *words):
    with ThreadPoolExecutor() as threads:
        epoch = cluster.status(cluster.hubs[0]).epoch.number
        gaps_s = threads.map(lambda hub: longest_gap_s(cluster, hub, epoch), cluster.hubs)
        _, spent_s = command(cluster, *words)
        print(f"{label}: {spent_s:.0f} s; each hub's longest gap in seconds: {list(gaps_s)}")
    print("peak MB:", "; ".join(peaks_mb(cluster, hub) for hub in cluster.hubs), flush=True)


def run(cluster, options):
    cases, catalogue = (cluster.workload / f"{each}.jsonl" for each in ("calibration", "catalogue"))
    report, spent_s = command(cluster, "calibrate", cases, "--catalogue", catalogue, "--json")
    print(f"calibration: {report['outcome']} in {spent_s:.0f} s,", end=" ")
    print(f"size_bound {report['size_bound']}", *report["notes"], sep="\n  ", flush=True)
    print("peak MB:", "; ".join(peaks_mb(cluster, hub) for hub in cluster.hubs), flush=True)
    offer_all(cluster, options)
    change_epoch(cluster, "a muting", "mute", cluster.nodes[0])
    cluster.configure(cluster.nodes[1], support_step=2)
    cluster.restart(cluster.nodes[1])
    change_epoch(cluster, "one changed hospital", "calibrate", "--if-changed")


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path)
    numbers = {"nodes": 250, "cases": 25_000, "conditions": 5_000, "duration": 10, "check": 0}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--rates", type=int, nargs="*", default=[100, 500])
    options = parser.parse_args()
    workload = options.folder / "workload"
    write_workload(workload, options.nodes, options.cases, options.conditions)
    os.environ["PYTHONPATH"] = str(Path(__file__).parent)
    recipe = Recipe(workload, scorer="national_scorer:Cheap")
    with Cluster.create(options.folder / "cluster", recipe) as cluster:
        for hub in cluster.hubs:  # or a node that was left behind would be scored under the load
            cluster.configure(hub, automatic_rescoring=False)
        started_s = time.monotonic()
        start(cluster)
        print(f"{options.nodes} nodes up in {time.monotonic() - started_s:.0f} s", flush=True)
        run(cluster, options)


if __name__ == "__main__":
    main()
