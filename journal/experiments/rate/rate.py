"""Loads one hub of a cluster that `../pump/stages.py` has made, on as few as four cores.

    rate.py WORKLOAD FOLDER RATE... [--tree TREE] [--cores HUB/PEERS/NODES/SENDER]

Empty `import_path` in FOLDER/cluster.toml first, or the hubs run the tree that made it.

Nodes are stand_ins.py. The sender never retries, and does little. Load is open loop, with 30% hot
questions. A RATE that ends in `a` is dealt to all hubs. $TRIAL is as in stages.py.
"""

# ruff: noqa: E501

import argparse
import asyncio
import gc
import json
import os
import secrets
import signal
import subprocess
import sys
import time
from collections import Counter, deque
from itertools import islice
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import uvloop
from msgspec.structs import replace

from concordance.lab.cluster.cluster import Cluster
from concordance.measure.load.schedule import Traffic, schedule
from concordance.wire.service import raise_descriptor_limit

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "pump"))
from stages import children, stages_of, used_s  # noqa: E402


class Connection(asyncio.Protocol):
    def __init__(self, free, waiting, ended):
        self.free, self.waiting, self.ended, self.data = free, waiting, ended, b""

    def connection_made(self, transport):
        self.transport = transport

    def ask(self, due_s, request):
        self.due_s = due_s
        self.transport.write(request)

    def data_received(self, data):
        self.data += data
        head, _, body = self.data.partition(b"\r\n\r\n")
        if body and len(body) >= int(head.split(b"content-length: ")[1].split(b"\r")[0]):
            self.ended.append((head[9:12].decode(), time.monotonic() - self.due_s, len(body)))
            self.data = b""
            self.ask(*self.waiting.popleft()) if self.waiting else self.free.append(self)

    def connection_lost(self, error):
        if self in self.free:
            self.free.remove(self)


def request(token, text):
    body = json.dumps({"question": text}).encode()
    ids = (
        f"concordance-question: {secrets.token_hex(16)}\r\nconcordance-call: {secrets.token_hex(8)}"
    )
    head = f"POST /v1/answers HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {token}\r\n{ids}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


async def load(cluster, word, seconds, seed):
    rate, loop, ended = int(word.rstrip("a")), asyncio.get_running_loop(), []
    lanes = [([], deque()) for _ in range(len(cluster.hubs) if "a" in word else 1)]
    arrivals = schedule(Traffic(rate, seconds, hot_share=0.3, seed=seed), len(TEXTS))
    requests = [request(cluster.token, TEXTS[each.question_index]) for each in arrivals]
    for (free, waiting), hub in zip(lanes, cluster.hubs, strict=False):
        url = urlsplit(cluster.urls[hub])
        for _ in range(min(30 + rate // 5, 1500) // len(lanes)):
            _, each = await loop.create_connection(lambda: Connection(free, waiting, ended), url.hostname, url.port)  # noqa: B023  # fmt: skip
            each.ask(0, request(cluster.token, " "))
            await asyncio.sleep(0.001 * (len(ended) % 2))
    await asyncio.sleep(0.3)
    ended.clear()
    pids = [cluster.processes[each].pid for each in cluster.hubs]
    before, start_s = [used_s(pid) for pid in pids], time.monotonic()

    def ask(at):
        (free, waiting), asked = lanes[at % len(lanes)], (start_s + arrivals[at].at_s, requests[at])
        free.pop().ask(*asked) if free else waiting.append(asked)

    for at, each in enumerate(arrivals):
        while (early_s := start_s + each.at_s - time.monotonic()) > 0:
            if early_s < 0.001:  # the loop's timers are too coarse
                time.sleep(min(early_s, 0.0001))  # noqa: ASYNC251
            await asyncio.sleep(early_s - 0.001 if early_s > 0.002 else 0)
        ask(at)
        if at % 16 == 0:
            await asyncio.sleep(0)
    in_time = sum(code == "200" for code, *_ in ended)
    spent = [1e6 * (used_s(pid) - e) / max(in_time, 1) for pid, e in zip(pids, before, strict=True)]
    await asyncio.sleep(0.5)
    answered = [1000 * wait_s for code, wait_s, _ in ended if code == "200"] or [0]
    p50, p99 = np.percentile(answered, [50, 99])
    for free, _ in lanes:
        for each in list(free):
            each.transport.abort()
    return (
        f"{word}: {in_time / seconds:.0f}/s, {p50:.1f}/{p99:.1f} ms, lost {len(arrivals) - len(answered)}"
        f" {dict(Counter(code for code, *_ in ended if code != '200')) or ''},"
        f" us {spent[0][0]:.0f}+{spent[0][1]:.0f} peers {sum(spent[1:])[0]:.0f}+{sum(spent[1:])[1]:.0f}"
    )


def pin(pid, cores):
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)
    for child in children(pid):
        pin(child, cores)


def main(options):
    raise_descriptor_limit()
    every = sorted(os.sched_getaffinity(0))
    cores = [{every[int(e)] for e in part.split(",")} for part in options.cores.split("/")]
    os.environ["PYTHONPATH"] = f"{options.tree / 'src'}:{os.environ.get('PYTHONPATH', '')}"
    if options.stages:
        os.environ["PYTHONPATH"] += f":{HERE.parent / 'pump' / 'probe'}"
        os.environ["PROBE_TO"] = str(options.folder)
    with Cluster(options.folder) as cluster:
        for hub in cluster.hubs:
            tokens = tuple(replace(e, rate_per_s=1e6) for e in cluster.config(hub).tokens)
            cluster.configure(hub, tokens=tokens, helpers=options.helpers)
        nodes = subprocess.Popen([sys.executable, HERE / "stand_ins.py", options.folder], stderr=(options.folder / "logs/stand-ins.log").open("w"))  # fmt: skip
        try:
            cluster.restart(*cluster.hubs, wait=False)
            while not is_ready(cluster):
                time.sleep(0.3)
            for at, hub in enumerate(cluster.hubs):
                pin(cluster.processes[hub].pid, cores[bool(at)])
            pin(nodes.pid, cores[2]), os.sched_setaffinity(0, cores[3]), gc.disable()
            pid = cluster.processes["hub-0"].pid
            for at, word in enumerate([options.warm_at, *options.rates]):
                pin(pid, set(sorted(cores[0])[1:]) or cores[0])
                os.sched_setaffinity(pid, {min(cores[0])})  # the loop has a core to itself
                spy = at and options.spy and subprocess.Popen(options.spy.format(pid=pid, word=word), shell=True)  # fmt: skip
                line = uvloop.run(load(cluster, word, options.seconds if at else options.warm_s, options.seed + at))  # fmt: skip
                for hub in cluster.hubs * options.stages:
                    os.kill(cluster.processes[hub].pid, signal.SIGUSR2)
                time.sleep(0.3)
                stages = stages_of(options.folder) if options.stages else ""
                spy and spy.wait()
                at and print(line, stages, flush=True)
        finally:
            nodes.kill()


def is_ready(cluster):
    try:
        statuses = [cluster.status(hub) for hub in cluster.hubs]
    except OSError:
        return False
    return all(e.epoch and not (e.refusing or e.budget_in_use) for e in statuses)


parser = argparse.ArgumentParser()
for name in "workload", "folder":
    parser.add_argument(name, type=lambda text: Path(text).resolve())
parser.add_argument("rates", nargs="+")
parser.add_argument("--tree", type=lambda text: Path(text).resolve(), default=HERE.parents[2])
parser.add_argument("--cores", default="0,1/2/3/2", help="places among those that it may use")
parser.add_argument("--seconds", type=int, default=4)
parser.add_argument("--warm-s", type=int, default=3)
parser.add_argument("--warm-at", default="500")
parser.add_argument("--seed", type=int, default=17)
parser.add_argument("--helpers", type=int, help="for a tree that has them")
parser.add_argument("--stages", action="store_true")
parser.add_argument("--spy", help="a command to run beside each load, with {pid} and {word}")
if __name__ == "__main__":
    OPTIONS = parser.parse_args()
    with (OPTIONS.workload / "heldout.jsonl").open() as lines:
        TEXTS = [json.loads(line)["question"] for line in islice(lines, 10_000)]
    main(OPTIONS)
