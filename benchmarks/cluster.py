"""Times a whole cluster on one machine, and prints one line for each run.

    concordance synth WORKLOAD --plain --documents 2000000 --indexed --jobs 30 --heldout 100000
    python benchmarks/cluster.py WORKLOAD honest ladder liars open honest ladder liars

Cases run in order. After `open`, questions have no list. Settings are production's defaults, and
with `--slow`, 1 to 3 honest nodes are paused at every moment.

Load is open loop and timed from the intended send time. A refusal is an infinite wait. No question
repeats within a run, except the hot ones. Each run checks coverage and 30 sampled sets.
"""

import argparse
import os
import sys
import tempfile
import threading
import time
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from msgspec.structs import fields, replace
from stalls import stalling

from concordance import Client
from concordance.client.profile import read_profile
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Traffic, schedule
from concordance.node.config import NodeConfig
from concordance.wire.api import DEFAULT_DEADLINE_MS, CalibrationRequest

LIMIT_MS = 100
# A test cluster turns these off.
PRIVACY = {
    each.name: each.default
    for each in fields(NodeConfig)
    if each.name in ("min_patients", "support_step")
}


def children(pid):
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    return [child for task in tasks for child in task.read_text().split()]


def cpu_seconds(pid):
    """A process's and its children's, or 0 if it has ended."""
    with suppress(OSError):
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        own_s = sum(map(int, stat[11:15])) / os.sysconf("SC_CLK_TCK")
        return own_s + sum(map(cpu_seconds, children(pid)))
    return 0


def resident_mb(pid):
    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") / 1e6


class Bench:
    def __init__(self, options):
        self.options = options
        self.heldout = read_questions(options.workload / "heldout.jsonl").questions
        self.seed = options.seed
        self.cluster = None
        self.liars = []

    @contextmanager
    def running(self, scorer=None):
        recipe = Recipe(self.options.workload, deadline_ms=self.options.deadline_ms, scorer=scorer)
        recipe = replace(recipe, answering_hubs=self.options.answering_hubs)
        folder = tempfile.TemporaryDirectory(dir=self.options.workload.parent)
        with folder, Cluster.create(Path(folder.name) / "cluster", recipe) as self.cluster:
            for name in self.cluster.hubs:
                self.cluster.configure(name, automatic_muting=self.options.muting)
                if not self.options.audit:
                    self.cluster.configure(name, audit=None)
            for name in self.cluster.nodes:
                self.cluster.configure(name, **PRIVACY)
            self.liars = []
            self.cluster.up()
            path = self.options.workload / "calibration.jsonl"
            self.calibrate(questions=read_questions(path).questions, force=True)
            yield

    def calibrate(self, **settings):
        with Client.from_profile(self.cluster.profile) as client:
            return client.calibrate(CalibrationRequest(**settings))

    def set_liars(self, count):
        """Hiding liars reply on time, and swell no set."""
        nodes = self.cluster.nodes
        if reformed := self.liars[count:]:
            self.cluster.restart(*reformed)
        if recruits := nodes[len(self.liars) : count]:
            self.cluster.restart(*recruits, lie="hide")
        self.liars = list(nodes[:count])

    def run(self, label, *, hub=None, event=None, slow=None, **traffic):
        """`event` is called a third of the way in."""
        cluster, self.seed = self.cluster, self.seed + 1
        traffic = Traffic(**{"duration_s": self.options.seconds, **traffic}, seed=self.seed)
        arrivals = schedule(traffic, len(self.heldout))
        honest = [name for name in cluster.nodes if name not in self.liars]
        groups = cluster.hubs, honest, self.liars
        hubs, nodes, liars = ([cluster.processes[name].pid for name in each] for each in groups)
        samples = []
        timer = threading.Timer(traffic.duration_s / 3, event or (lambda: None))

        def sample(done, total):
            if not samples:
                timer.start()
            if len(samples) == done:
                used_s = [sum(map(cpu_seconds, each)) for each in (hubs, nodes, liars)]
                samples.append((time.monotonic(), *used_s))

        slow = self.options.slow if slow is None else slow
        with stalling(nodes) if slow else nullcontext():
            report = run_load(
                read_profile(cluster.profile),
                self.heldout,
                arrivals,
                direct_url=cluster.urls[hub] if hub else None,
                sets_to_check=30,
                progress=sample,
            )
        timer.join()
        span_s, *used_s = (b - a for a, b in zip(samples[0], samples[-1], strict=True))
        words = [
            f"{label} {traffic.rate_per_s:g}/s:",
            f"p50 {report.p50_ms:.1f} p99 {report.p99_ms:.1f} ms,",
            f"{report.answered}/{report.questions} answered,",
            f"cover {report.coverage:.3f} size {report.mean_set_size:.2f}",
            f"missing {report.mean_missing:.3f},",
            f"wrong {len(report.wrong_sets)}/{report.sets_checked}",
        ]
        if event is None:
            cores = [each / span_s for each in used_s]
            parts = "hubs {:.2f} honest {:.2f} liars {:.2f}".format(*cores)
            words.append(f"cores {sum(cores):.2f} ({parts})")
        if len(report.epochs) > 1:
            words.append(f"epochs {len(report.epochs)}")
        if len(arrivals) > len(self.heldout):
            words.append("REPEATS")
        if report.refusals:
            words.append(f"answered p99 {report.answered_p99_ms:.0f}")
        for code, each in report.refusals.items():
            words.append(f"{code} {each.count} in {each.p50_ms:.1f}/{each.p99_ms:.1f} ms")
        print(*words, flush=True)
        return report

    def ladder(self, label, hub=None):
        """The highest rate with p99 within the limit, and then twice that rate."""
        highest, step_s = 0, min(10, self.options.seconds)
        for rate in self.options.rates:
            if self.run(label, hub=hub, rate_per_s=rate, duration_s=step_s).p99_ms > LIMIT_MS:
                break
            highest = rate
        print(f"{label}: highest {highest}/s", flush=True)
        if highest:
            self.run(f"{label} doubled", hub=hub, rate_per_s=2 * highest, duration_s=step_s)


def liars(bench):
    bench.set_liars(8)
    bench.run("8 liars, just begun", duration_s=15)  # the hubs may mute them, and build new tables
    bench.run("8 liars", slow=False)
    bench.run("8 liars, stalls", slow=True)
    bench.run("8 liars, hot, bursts", hot_share=0.3, burst_factor=3)
    nodes = [bench.cluster.processes[name].pid for name in bench.cluster.nodes[8:]]
    hub = bench.cluster.processes["hub-0"].pid
    node_mb = max(map(resident_mb, nodes))
    print(f"resident: largest honest node {node_mb:.0f}, hub {resident_mb(hub):.0f} MB")


def open_epoch(bench):
    bench.set_liars(0)
    workload = bench.options.workload
    cases = read_questions(workload / "calibration.jsonl").questions
    bench.calibrate(questions=cases, catalogue=read_catalogue(workload / "catalogue.jsonl"))
    bench.heldout = [replace(each, candidates=None) for each in bench.heldout]


def cut_off(bench):
    bench.set_liars(5)
    bench.cluster.pause(*bench.cluster.nodes[5:8])
    time.sleep(2)  # until their heartbeats are missed; each question before that takes the deadline
    bench.run("5 liars, 3 cut off")
    bench.cluster.resume(*bench.cluster.nodes[5:8])
    bench.cluster.wait_ready(*bench.cluster.nodes)


def hub_killed(bench):
    def kill_and_restart():
        bench.cluster.kill("hub-0")
        time.sleep(10)
        bench.cluster.restart("hub-0")

    bench.run("hub killed", duration_s=60, event=kill_and_restart)


def hub_paused(bench):
    def pause_and_resume():
        bench.cluster.pause("hub-0")
        time.sleep(20)
        bench.cluster.resume("hub-0")

    bench.run("hub paused", duration_s=60, event=pause_and_resume)
    bench.cluster.wait_ready("hub-0")


def recalibration(bench):
    bench.run("recalibration", duration_s=60, event=bench.calibrate)


def stragglers(bench):
    bench.set_liars(5)
    bench.run("5 liars, stragglers")


def memory(bench):
    """One hub's memory over an hour of questions, with a recalibration each minute."""
    hub = bench.cluster.processes["hub-0"]
    for minute in range(1, 61):
        bench.run(f"minute {minute}", hub="hub-0", duration_s=58, event=bench.calibrate)
        child_mb = sum(map(resident_mb, children(hub.pid)))
        print(f"resident: hub {resident_mb(hub.pid):.0f}, child {child_mb:.0f} MB", flush=True)


# Each case, and the scorer that its cluster needs.
CASES = {
    "honest": (lambda bench: bench.run("no liars"), None),
    "open": (open_epoch, None),
    "ladder": (lambda bench: bench.ladder(f"{len(bench.cluster.hubs)} hubs"), None),
    "hub-killed": (hub_killed, None),
    "hub-paused": (hub_paused, None),
    "recalibration": (recalibration, None),
    "liars": (liars, None),
    "cut-off": (cut_off, None),
    "stragglers": (stragglers, "scorers:Straggling"),
    "one-hub": (lambda bench: bench.ladder("1 hub, free scorers", "hub-0"), "scorers:Free"),
    "memory": (memory, "scorers:Free"),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--deadline-ms", type=int, default=DEFAULT_DEADLINE_MS)
    parser.add_argument("--answering-hubs", type=int, default=0, help="beside the 3 replicas")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--slow", action="store_true")
    parser.add_argument("--muting", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--audit", action=argparse.BooleanOptionalAction, default=True)
    rates = [500, 1000, 1500, 2000, 2500, 3000, 4000, 5000, 6000, 8000]
    parser.add_argument("--rates", type=int, nargs="+", default=rates)
    options = parser.parse_args()
    options.workload = options.workload.resolve()
    import_path = [sys.path[0], *os.environ.get("PYTHONPATH", "").split(os.pathsep)]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, import_path))  # for scorers.py
    os.environ["BENCHMARK_WORKLOAD"] = str(options.workload)
    bench = Bench(options)
    for scorer in dict.fromkeys(CASES[case][1] for case in options.cases):
        with bench.running(scorer):
            for case in options.cases:
                if CASES[case][1] == scorer:
                    CASES[case][0](bench)


if __name__ == "__main__":
    main()
