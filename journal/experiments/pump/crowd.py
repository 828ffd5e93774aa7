"""One hub's cost and wait with 250 nodes, which share two processes so that four cores will do.

    crowd.py FOLDER [--tree TREE] RUN...

A RUN is a rate and letters: f puts thirds of the nodes 10, 35 and 65 ms away, and z stalls six at
a time. All questions go to one hub, on the first two cores. $TRIAL is as in stages.py.
"""

# ruff: noqa: E402

import argparse
import asyncio
import gc
import math
import os
import random
import signal
import subprocess
import sys
import time
from contextlib import nullcontext
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:0] = str(HERE), str(HERE.parents[2] / "benchmarks")

import national
import uvloop
from stages import stages_of, used_s

from concordance.client.profile import read_profile
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Traffic, schedule
from concordance.node import links, looking, process
from concordance.node.memory import Memory
from concordance.node.process import Node
from concordance.node.record.recorder import Recorder
from concordance.node.scorer import OpenScorer
from concordance.wire.channel import Channel

# Nodes that share a process are too slow for a calibration with the usual deadline, and for
# the replays after a restart.
LIVE_DEADLINE = """
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.nodes.outcome import Panel
from concordance.wire import channel
if "CALIBRATING" in os.environ:
    channel.DEAD_TICKS = channel.QUIET_TICKS = 400
@around(Panel, "__post_init__")
def shorten(plain, self):
    self.deadline_ms = 400 if self.epoch > 0 else self.deadline_ms
    self.replay_key = None
    plain(self)
DriftCheck._due = lambda *_: ()
"""


def remembered(scorer, texts, lists, at, plain=OpenScorer.next_replies, known={}):  # noqa: B006
    """Live questions' replies come from only eight scorers."""
    if "CALIBRATING" in os.environ:
        return plain(scorer, texts, lists, at)
    if (key := (texts[at], hash(scorer.fingerprint) % 8)) not in known:
        known[key] = plain(scorer, texts, lists, at)
    return known[key]


async def serve(folder, part):
    """Delays what each node writes, by the letters in a file."""
    cluster, loop, state = Cluster(folder), asyncio.get_running_loop(), {"word": ""}
    names, stalled_s, plain = cluster.nodes[part::2], {}, Channel.write

    def write(channel, data):
        seat = getattr(channel._handler, "seat", 0)
        at_s = loop.time() + ("f" in state["word"]) * (0.01, 0.035, 0.065)[seat % 3]
        at_s = max(at_s, stalled_s.get(seat, 0), getattr(channel, "last_s", 0) + 0.001)
        if at_s <= loop.time():
            plain(channel, data)
        else:
            channel.last_s = at_s
            loop.call_at(at_s, plain, channel, data)

    class Seated(Node):
        def wrap(self, links):
            links.seat = names.index(self._config.name)
            return links

    async def stall(dice):
        while True:
            span_s = math.exp(dice.uniform(math.log(0.05), math.log(2)))
            state["word"] = (folder / "word").read_text()
            if "z" in state["word"]:
                stalled_s[dice.randrange(len(names))] = loop.time() + span_s
            await asyncio.sleep(span_s)

    sys.modules[Channel.__module__].DEAD_TICKS = 400
    # So many nodes' threads would stop the process, so they store nothing.
    process.Memory, process._SWITCH_INTERVAL_S = lambda id, _: Memory(id), 0.005
    Recorder.running, Recorder.note = lambda _: nullcontext(), lambda *_: True
    links.verify, looking.until_next_look_s.__code__ = lambda *_: True, (lambda _: 5).__code__
    OpenScorer.next_replies = remembered
    gc.disable()
    Channel.write, never = write, asyncio.Event()
    nodes = [Seated(cluster.config(name)).run(never) for name in names]
    await asyncio.gather(*nodes, *(stall(random.Random(3 * part + lane)) for lane in range(3)))


def run(cluster, word, seconds, cases):
    (cluster.directory / "word").write_text(word)
    time.sleep(2)
    rate, pid, marks = int(word.rstrip("fz")), cluster.processes["hub-0"].pid, []

    def mark(done, total):
        if done in (0, total - 1) and len(marks) == bool(done):
            marks.append((time.monotonic(), used_s(pid)))

    arrivals = schedule(Traffic(rate, seconds, hot_share=0.3, seed=1), len(cases))
    url, profile = cluster.urls["hub-0"], read_profile(cluster.profile)
    got = run_load(profile, cases, arrivals, direct_url=url, sets_to_check=0, progress=mark)
    os.kill(pid, signal.SIGUSR2)
    time.sleep(0.5)
    span_s, hub_s = (b - a for a, b in zip(*marks, strict=False))
    print(
        f"{word} {got.p50_ms:.1f}/{got.p99_ms:.1f} ms lost {got.questions - got.answered}",
        f"size {got.mean_set_size:.1f} miss {got.mean_missing:.2f}",
        "hub cores {:.2f}+{:.2f} |".format(*hub_s / span_s),
        stages_of(cluster.directory),
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("runs", nargs="*")
    parser.add_argument("--tree", type=lambda text: Path(text).resolve(), default=HERE.parents[2])
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--part", type=int)
    options = parser.parse_args()
    workload, folder = options.folder / "workload", options.folder / "cluster"
    if options.part is not None:
        return uvloop.run(serve(folder, options.part))
    if is_new := not folder.exists():
        os.environ["CALIBRATING"] = "1"
        national.write_workload(workload, 250, 3_000, 5_000)
        Cluster.create(folder, Recipe(workload, scorer="national_scorer:Cheap")).down()
    (folder / "word").write_text("")
    path = options.tree / "src", HERE / "probe", HERE.parents[2] / "benchmarks"
    os.environ.update(PYTHONPATH=":".join(map(str, path)), PROBE_TO=str(folder))
    os.environ["TRIAL"] = f"{LIVE_DEADLINE}\n{os.environ.get('TRIAL', '')}"
    cores, crowds = sorted(os.sched_getaffinity(0)), []
    with Cluster(folder) as cluster:
        try:
            os.sched_setaffinity(0, cores[:2])
            cluster.restart(*cluster.hubs, wait=False)
            os.sched_setaffinity(0, cores[2:])
            with (folder / "crowd.log").open("w") as log:
                words = [sys.executable, __file__, options.folder, "--part"]
                crowds += [subprocess.Popen([*words, part], stderr=log) for part in "01"]
            cluster.wait_ready(*cluster.hubs, limit_s=120)
            time.sleep(15)
            if is_new:
                files = workload / "calibration.jsonl", "--catalogue", workload / "catalogue.jsonl"
                national.command(cluster, "calibrate", *files, "--deadline-ms", 30_000)
            while not all(cluster.status(hub).epoch for hub in cluster.hubs):
                time.sleep(1)
            time.sleep(5)
            cases = read_questions(workload / "heldout.jsonl", None).questions
            for word in options.runs:
                run(cluster, word, options.seconds, cases)
        finally:
            for each in crowds:
                each.kill()
    return None


if __name__ == "__main__":
    main()
