"""One hub's processor time for each answer, by thread, on a cluster that benchmarks/path.py made.

    cost.py WORKLOAD CLUSTER CORES RATE...

hub-0 gets CORES to itself. The load is sent over bare sockets, so that a few cores are enough.
"""

import asyncio
import json
import os
import random
import subprocess
import sys
import time
from collections import defaultdict, deque
from pathlib import Path
from urllib.parse import urlsplit

import httptools
import uvloop

from concordance.lab.cluster.cluster import Cluster
from concordance.wire.service import raise_descriptor_limit

SECONDS = int(os.environ.get("SECONDS_EACH", 4))


class Caller(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self.parser = transport, httptools.HttpResponseParser(self)

    def data_received(self, data):
        self.parser.feed_data(data)

    def on_message_complete(self):
        waits[self.parser.get_status_code()].append(time.monotonic() - self.sent_s)
        idle.append(self)


async def offer(rate):
    due_s = start_s = time.monotonic()
    while (due_s := due_s + random.expovariate(rate)) < start_s + SECONDS:
        if (early_s := due_s - time.monotonic()) > 0:
            await asyncio.sleep(max(early_s, 0.001))
        if idle:
            (caller := idle.pop()).sent_s = time.monotonic()
            caller.transport.write(random.choice(requests))
        else:
            waits["unsent"].append(0)
    await asyncio.sleep(0.1)


def used_s(hub):
    tasks = list(Path(f"/proc/{(pid := cluster.processes[hub].pid)}/task").iterdir())
    children = [Path("/proc", e) for t in tasks for e in (t / "children").read_text().split()]
    groups = [t for t in tasks if t.name == str(pid)], [t for t in tasks if t.name != str(pid)]
    return [
        sum(int((each / "schedstat").read_text().split()[0]) / 1e9 for each in group)
        for group in (*groups, children)
    ]


async def main():
    for _ in range(900):
        _, caller = await asyncio.get_running_loop().create_connection(Caller, *address)
        caller.sent_s = 0
        caller.transport.write(random.choice(requests))
        await asyncio.sleep(0.002)
    await offer(1500)  # past a new consortium's first draws
    for rate in rates:
        waits.clear()
        watcher = os.environ.get("WATCH", "true").replace("PID", str(hub_pid))
        with subprocess.Popen(watcher, shell=True):  # noqa: ASYNC220
            before = [each for hub in cluster.hubs for each in used_s(hub)]
            await offer(int(rate))
            after = [each for hub in cluster.hubs for each in used_s(hub)]
        us = [round(1e6 * (b - a) / len(waits[200])) for a, b in zip(before, after, strict=True)]
        print(f"{rate}/s: loop, threads, children {us[:3]} us; peers {us[3:6]} {us[6:]};", end="")
        for status, each in waits.items():
            p50, p99 = (1e3 * sorted(each)[len(each) * part // 100] for part in (50, 99))
            print(f" {status}: {len(each) // SECONDS}/s in {p50:.1f}/{p99:.1f} ms", end="")
        print(flush=True)


raise_descriptor_limit()
workload, folder, core, *rates = sys.argv[1:]
waits, idle = defaultdict(list), deque()
cores = set(map(int, core.split(",")))
os.sched_setaffinity(0, os.sched_getaffinity(0) - cores)
with Cluster(Path(folder)) as cluster:
    cluster.up()
    for task in Path(f"/proc/{(hub_pid := cluster.processes['hub-0'].pid)}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)
    address = (url := urlsplit(cluster.urls["hub-0"])).hostname, url.port
    lines = Path(workload, "heldout.jsonl").read_text().splitlines()
    head = f"POST /v1/answers HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {cluster.token}\r\n"
    bodies = (json.dumps({"question": json.loads(line)["question"]}) for line in lines)
    requests = [f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode() for body in bodies]
    uvloop.run(main())
