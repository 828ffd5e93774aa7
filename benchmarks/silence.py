"""Measures a live cluster of 43 processes while nodes stall, crash, fail and are swamped.

    python benchmarks/silence.py WORKLOAD calm absent liars crashes evidence timing swamped

Load is 300 questions a second through the client library, open loop, with the default deadline and
with live muting off. A refusal is an infinite wait. Coverage and size count each distinct question
once. During *stalls*, 1 to 3 honest nodes are paused at every moment, each for 50 ms to 2 s.
For comparison, it also runs with version 0.4.0 installed.
"""

import argparse
import json
import math
import os
import sys
import tempfile
import time
from collections import Counter
from contextlib import nullcontext
from pathlib import Path
from statistics import fmean

import numpy as np
from msgspec.structs import replace
from silence_scorer import ORDERS
from stalls import stalling

from concordance import Client
from concordance.files.questions import read_questions
from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.history import History
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.scoring import score_workload
from concordance.wire.api import DEFAULT_DEADLINE_MS, CalibrationRequest

PLUG_IN = "silence_scorer:Troubled"


class Bench:
    """One cluster, calibrated on the workload."""

    def __init__(self, options, cluster):
        self.options, self.cluster = options, cluster
        self.heldout = read_questions(options.workload / "heldout.jsonl").questions

    def calibrate(self):
        questions = read_questions(self.options.workload / "calibration.jsonl").questions
        with Client.from_profile(self.cluster.profile) as client:
            client.calibrate(CalibrationRequest(questions, force=True))

    def unmuted(self):
        muted = self.cluster.status("hub-0").epoch.muted
        return [name for name in self.cluster.nodes if name not in muted]

    def order(self, name, **orders):
        draft = self.cluster.processes[name].data_dir / "draft"
        draft.write_text(json.dumps(orders))
        draft.rename(draft.with_name(ORDERS))

    def stalls(self, nodes):
        return stalling([self.cluster.processes[name].pid for name in nodes])

    def run(self, label, during=None, event=None, rate_per_s=300):
        """`event` is called a third of the way in."""
        time.sleep(2)
        history = History(hubs=self.cluster.hubs, questions=self.heldout)
        with during or nullcontext(), calling(self.cluster, history, rate_per_s, ("library",)):
            time.sleep(self.options.seconds / 3)
            if event:
                event()
            time.sleep(self.options.seconds * 2 / 3)
        print(f"{label}:", *describe(history), f"load {os.getloadavg()[0]:.0f}", flush=True)


def describe(history):
    calls, answers = history.calls, [answer for _, answer in history.answers()]
    waits_ms = sorted(1000 * (c.returned_s - c.due_s) if c.answer else math.inf for c in calls)
    first = {call.question: answer for call, answer in reversed(history.answers())}
    yield f"{len(answers) / (calls[-1].due_s - calls[0].due_s):.0f} answered/s,"
    yield f"refused {dict(Counter(call.code for call in calls if not call.answer))},"
    p50_ms, p99_ms = np.quantile(waits_ms, (0.5, 0.99), method="inverted_cdf")
    yield f"p50 {p50_ms:.1f} p99 {p99_ms:.1f} ms,"
    if not answers:
        return
    yield f"deadline {fmean(DEFAULT_DEADLINE_MS <= ms < math.inf for ms in waits_ms):.2%},"
    yield f"cover {fmean(a.holds(history.questions[q].answer) for q, a in first.items()):.1%}"
    yield f"size {fmean(len(a.answers) for a in first.values()):.2f},"
    yield f"muted {len(answers[-1].muted)} missing {fmean(bool(a.missing) for a in answers):.2%}"
    yield f"firm {fmean(sum(not k.precaution for k in a.answers) for a in first.values()):.2f},"


def calm(bench):
    cluster, stalls = bench.cluster, bench.stalls

    def kill_and_restart():
        cluster.kill("hub-0")  # the one that clients favour
        time.sleep(3)
        cluster.restart("hub-0", wait=False)

    bench.run("calm")
    bench.run("stalls", stalls(cluster.nodes))
    bench.run("stalls, new epoch", stalls(cluster.nodes), bench.calibrate)
    bench.run("stalls, hub killed", stalls(cluster.nodes), kill_and_restart)


def absent(bench):
    """The dead nodes are unmuted ones, since a muted node's absence changes nothing."""
    bench.run("nobody absent")
    for count, name in enumerate(bench.unmuted()[-3:], 1):
        bench.cluster.kill(name)
        bench.run(f"{count} absent")


def liars(bench):
    """They calibrate high and then hide the answer."""
    cluster = bench.cluster
    cluster.restart(*cluster.nodes[:8], lie="hide")
    bench.calibrate()
    bench.run("8 liars, calm")
    bench.run("8 liars, stalls", bench.stalls(cluster.nodes[8:]))


def crashes(bench):
    cluster = bench.cluster
    for count in (6, 8):
        cluster.restart(*cluster.nodes[:count], lie="hide")
        bench.calibrate()
        crashing = bench.unmuted()[-3:]
        cluster.kill(*crashing)
        bench.run(f"{count} liars, 3 crashes")
        cluster.restart(*crashing)


def evidence(bench):
    """Of the unmuted nodes, those with the most support for the right answer fail."""
    scores = score_workload(bench.options.workload, min_patients=bench.options.min_patients)
    unmuted = bench.unmuted()
    counted = scores.heldout.answer_support.T + 1.0
    informed = np.argsort(-counted * np.isin(scores.nodes, unmuted), kind="stable")
    bench.run("nobody fails")
    for count in (1, 3, 8):
        for seat, name in enumerate(scores.nodes):
            pairs = zip(scores.heldout.questions, informed[:, :count], strict=True)
            bench.order(name, only={asked.question: 1 for asked, best in pairs if seat in best})
        bench.run(f"the {count} best-informed fail")


def timing(bench):
    """Liars send true scores, and hold back half of them until just before the deadline."""
    *late, slow = bench.cluster.nodes[:9]
    for name in late:
        bench.order(name, delay_s=0.34, only={each.question: 1 for each in bench.heldout[::2]})
    bench.order(slow, delay_s=0.25)
    bench.run("8 liars vary their timing, and 1 node takes 250 ms")


def swamped(bench):
    for name in bench.cluster.nodes:
        bench.order(name, delay_s=0.01)
    bench.run("10 ms scorers, 70/s offered", rate_per_s=70)
    bench.run("10 ms scorers, 1,000/s offered", rate_per_s=1000)


# Each case, and how many calls its plug-in may take at once. None: the built-in scorer.
CASES = {
    "calm": (calm, None),
    "absent": (absent, None),
    "liars": (liars, None),
    "crashes": (crashes, None),
    "evidence": (evidence, 1),
    "timing": (timing, 128),
    "swamped": (swamped, 1),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--min-patients", type=int, default=5)
    options = parser.parse_args()
    import_path = [sys.path[0], *os.environ.get("PYTHONPATH", "").split(os.pathsep)]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, import_path))  # for the plug-in
    for case, concurrency in map(CASES.get, options.cases):
        recipe = Recipe(options.workload, scorer=concurrency and PLUG_IN)
        folder = tempfile.TemporaryDirectory(dir=options.workload.parent)
        with folder, Cluster.create(Path(folder.name) / "cluster", recipe) as cluster:
            for name in cluster.hubs:
                cluster.configure(name, automatic_muting=False)
            for name in cluster.nodes:
                scorer = replace(cluster.config(name).scorer, concurrency=concurrency or 1)
                cluster.configure(name, scorer=scorer, min_patients=options.min_patients)
            cluster.up()
            bench = Bench(options, cluster)
            bench.calibrate()
            case(bench)


if __name__ == "__main__":
    main()
