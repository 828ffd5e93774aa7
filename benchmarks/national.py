"""Runs a national consortium on one machine, with every hub and node as its own process.

    python benchmarks/national.py FOLDER calibrate loads changes [--nodes 250] [--services 2]

    calibrate  Gives each service its first epoch
    loads      Offers --rate, calm and then with liars and stalls, and with a burst of three times
    changes    Changes epoch while every hub is asked

Scorers are nearly free, unless a new FOLDER is given a --workload of notes. FOLDER keeps the
cluster and its logs, so that later steps can be run by themselves. It needs about 25 GB of memory
and 10 of disk. A refusal counts as an endless wait.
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
from contextlib import ExitStack, contextmanager
from itertools import cycle
from pathlib import Path

from cluster import PRIVACY, cpu_seconds
from msgspec.structs import replace
from national_giver import TABLE
from national_scorer import HIDES, LIKELY, chance
from path import reopened
from services import memory_mb
from stalls import stalling

from concordance.client.profile import read_profile
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Arrival, Traffic, schedule

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
BURST_S = 10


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
    return sum(cpu_seconds(cluster.processes[name].pid) for name in names)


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


@contextmanager
def on_cores(cluster, *, of_hubs):
    """Hubs get cores of their own. Among so many processes, each would get almost no share."""
    cores = sorted(os.sched_getaffinity(0))
    split = min(max(3 * len(cores) // 8, 1), 3 * len(cluster.hubs))
    os.sched_setaffinity(0, cores[:split] if of_hubs else cores[split:] or cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def start(cluster):
    for names in cluster.hubs, cluster.nodes:
        with on_cores(cluster, of_hubs=names is cluster.hubs):
            cluster.restart(*names, wait=False)
    cluster.wait_ready(*cluster.processes, limit_s=600)


def services_of(options):
    """The first has no name, so that a release with no services can be timed too."""
    return [None, *(f"service-{at}" for at in range(1, options.services))]


def calibrate(cluster, options):
    """Memory is the highest that one hub held with its children, as a proportional set size."""
    files = cluster.workload / "calibration.jsonl", "--catalogue"
    rows = list(map(json.loads, (cluster.workload / "catalogue.jsonl").read_text().splitlines()))
    pids = [cluster.processes[hub].pid for hub in cluster.hubs]
    for at, service in enumerate(services_of(options)):
        own = cluster.directory / f"catalogue-{at}.jsonl"
        write(own, rows + [{"text": f"another condition {each}"} for each in range(at)])
        words = *files, own, "--json", *["--guide"] * options.guide
        words += ("--service", service) if service else ()
        with ThreadPoolExecutor(1) as thread:
            calibrating, most_mb = thread.submit(command, cluster, "calibrate", *words), 0
            while not calibrating.done():
                most_mb = max(most_mb, *map(memory_mb, pids))
                time.sleep(0.5)
        report, spent_s = calibrating.result()
        print(f"calibration: {report['outcome']} in {spent_s:.0f} s and {most_mb:.0f} MB,", end=" ")
        bound = f"size_bound {report['size_bound']}"
        guide = [str(report["guide"])] if options.guide else []
        print(bound, *guide, *report["notes"], sep="\n  ", flush=True)


def arrivals_for(stages, questions):
    """Each stage is a rate and its seconds. Three questions in ten are hot."""
    found, from_s = [], 0
    for rate, seconds in stages:
        traffic = Traffic(rate, seconds, hot_share=0.3, seed=random.getrandbits(32))
        found += (Arrival(from_s + e.at_s, e.question_index) for e in schedule(traffic, questions))
        from_s += seconds
    return found


def offer(cluster, heldout, label, stages, services=(None,), checked=0):
    """The services share the rates evenly. Processor time is for each question that was offered."""
    shares = [(rate / len(services), seconds) for rate, seconds in stages]
    profile, groups = read_profile(cluster.profile), (cluster.hubs, cluster.nodes)
    before_s = [processor_s(cluster, each) for each in groups]

    def ask(service):
        own = replace(profile, service=service) if service else profile
        return run_load(own, heldout, arrivals_for(shares, len(heldout)), sets_to_check=checked)

    with ThreadPoolExecutor() as threads:
        loads = list(threads.map(ask, services))
    hubs_ms, nodes_ms = (
        1000 * (processor_s(cluster, names) - spent_s) / sum(each.questions for each in loads)
        for names, spent_s in zip(groups, before_s, strict=True)
    )
    for load in loads:
        assert not load.wrong_sets, load.wrong_sets
        figures = (
            f"{load.answered}/{load.questions}, p50 {load.p50_ms:.0f} p99 {load.p99_ms:.0f} ms,",
            f"size {load.mean_set_size:.1f} cover {load.coverage:.3f}",
            f"missing {load.mean_missing:.1f}, cpu {hubs_ms:.1f}+{nodes_ms:.0f} ms",
        )
        shown = [f"{load.sets_checked} sets are the rule's"] if checked else figures
        print(f"{label}:", *shown, *load.refusals, flush=True)


def loads(cluster, options):
    """A fifth of the nodes hide the answer. A twentieth are paused, half of them throughout."""
    rows = read_questions(cluster.workload / "heldout.jsonl", None).questions
    heldout, nodes = [replace(each, candidates=None) for each in rows], cluster.nodes
    steady = [(options.rate, options.seconds)]
    around = options.rate, options.seconds / 3
    burst = [around, (3 * options.rate, BURST_S), around]
    offer(cluster, heldout, "just started", [around])
    offer(cluster, heldout, "calm", steady)
    liars, dark = nodes[4::5], nodes[10::40]
    for liar in () if options.workload else liars:
        cluster.set_environment(liar, {HIDES: str(cluster.workload.resolve() / "heldout.jsonl")})
    with on_cores(cluster, of_hubs=False):
        cluster.restart(*liars, lie="hide" if options.workload else None, wait=False)
    cluster.wait_ready(*liars, limit_s=300)
    cluster.pause(*dark)
    others = [cluster.processes[name].pid for name in nodes if name not in {*liars, *dark}]
    with stalling(others, lanes=2 * len(dark) - 1):
        services = services_of(options)
        for label, stages in ("faults", steady), ("burst", burst):
            for count in sorted({1, len(services)}):
                offer(cluster, heldout, f"{label}, {count}", stages, services[:count])
        offer(cluster, heldout, "checked", [(50, 3)], services, options.check)
    cluster.resume(*dark)


def change_epoch(cluster, label, *words):
    with ThreadPoolExecutor() as threads:
        epoch = cluster.status(cluster.hubs[0]).epoch.number
        gaps_s = threads.map(lambda hub: longest_gap_s(cluster, hub, epoch), cluster.hubs)
        _, spent_s = command(cluster, *words)
        print(f"{label}: {spent_s:.0f} s; each hub's longest gap in seconds: {list(gaps_s)}")
    print("peak MB:", "; ".join(peaks_mb(cluster, hub) for hub in cluster.hubs), flush=True)


def changes(cluster, options):
    change_epoch(cluster, "a muting", "mute", cluster.nodes[0])
    cluster.configure(cluster.nodes[1], support_step=2)
    cluster.restart(cluster.nodes[1])
    change_epoch(cluster, "one changed hospital", "calibrate", "--if-changed")


STEPS = {"calibrate": calibrate, "loads": loads, "changes": changes}


def created(options):
    recipe = Recipe(options.workload or options.folder / "workload")
    if not options.workload:
        write_workload(recipe.workload, options.nodes, options.cases, options.conditions)
        recipe = replace(recipe, scorer="national_scorer:Cheap")
    cluster = Cluster.create(options.folder / "cluster", recipe)
    for hub in cluster.hubs:  # or a node that was left behind would be scored under the load
        cluster.configure(hub, automatic_rescoring=False)
    for node in cluster.nodes if options.workload else ():
        cluster.configure(node, **PRIVACY)
    return cluster


def lent_tables(nodes, kept):
    """Each node's environment, for national_giver.py."""
    tables = cycle(sorted(kept.resolve().glob("*.table")))
    return {node: {TABLE: str(table)} for node, table in zip(nodes, tables, strict=False)}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("steps", nargs="+", choices=STEPS)
    parser.add_argument("--workload", type=Path)
    parser.add_argument("--guide", action="store_true", help="calibrate with it")
    parser.add_argument("--tables", type=Path, help="nodes give those that harvest.py kept here")
    numbers = {"nodes": 250, "cases": 25_000, "conditions": 5_000, "services": 2}
    for name, default in (numbers | {"rate": 500, "seconds": 12, "check": 50}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = str(Path(__file__).parent.resolve())
    folder, ports = options.folder / "cluster", ExitStack()
    with ports, reopened(folder, ports) if folder.exists() else created(options) as cluster:
        if options.tables:
            cluster.set_node_program("national_giver")
            for node, variables in lent_tables(cluster.nodes, options.tables).items():
                cluster.set_environment(node, variables)
        started_s = time.monotonic()
        start(cluster)
        print(f"{len(cluster.nodes)} nodes up in {time.monotonic() - started_s:.0f} s", flush=True)
        for step in options.steps:
            STEPS[step](cluster, options)


if __name__ == "__main__":
    main()
