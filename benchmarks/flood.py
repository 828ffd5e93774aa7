"""Floods one hub that has cores to itself, beside other work, and prints a line for each load.

    python benchmarks/flood.py CLUSTER --loads 5000 5000+writes 5000+writes+bridge

CLUSTER is a test cluster with an open epoch. It is started afresh and stopped, on at least four
cores. The flooded hub and the flood have their own, and all else shares the rest. The flood is open
loop, and never repeats a question that was refused. Beside it:

    writes   another token's 5 confirmations a second, with corrections and erasures, and an order
    bridge   a muting, given or lifted as the load begins
    explain  one explanation after another

With `+library`, the flood goes through the client library, and starts with no connections.
"""

import argparse
import asyncio
import gc
import os
import random
import statistics
import time
from collections import Counter, defaultdict, deque
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import uvloop
from msgspec.structs import replace

from concordance.client.asynchronous import AsyncClient
from concordance.client.errors import Refusal, Unreachable
from concordance.client.profile import read_profile
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.wire.api import TokenRequest
from concordance.wire.service import raise_descriptor_limit

OPENING_S, WARM_S, PAUSE_S = 3, 2, 2
HOT_SHARE, HOT = 0.3, 20


class Connection(asyncio.Protocol):
    """It reads no more of a reply than its status and length."""

    def __init__(self, free, replies):
        self.free, self.replies, self.data = free, replies, b""

    def connection_made(self, transport):
        self.transport = transport

    def send(self, request, due_s):
        self.due_s = due_s
        self.transport.write(request)

    def data_received(self, data):
        self.data += data
        head, _, body = self.data.partition(b"\r\n\r\n")
        if body and len(body) == int(head.partition(b"content-length: ")[2].partition(b"\r")[0]):
            self.replies.append((self.due_s, time.monotonic() - self.due_s, int(head[9:12])))
            self.data = b""
            self.free.append(self)


def request(question):
    body = msgspec.json.encode({"question": question})
    head = f"POST /v1/answers HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {profile.token}\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


async def flood(rate, start_s):
    loop, url, free, replies = asyncio.get_running_loop(), urlsplit(profile.hubs[0]), deque(), []
    requests, connections = [request(case.question) for case in cases], []
    for _ in range(options.connections // options.senders):
        _, each = await loop.create_connection(lambda: Connection(free, replies), *address(url))
        each.send(request(""), 0)  # shows the token, and is refused
        connections.append(each)
        await asyncio.sleep(OPENING_S / 3 / options.connections)
    due_s = start_s - WARM_S
    while due_s < start_s + options.seconds:
        await asyncio.sleep(0.001)
        while due_s < time.monotonic() and free:
            asked = random.randrange(HOT if random.random() < HOT_SHARE else len(requests))
            free.popleft().send(requests[asked], due_s)
            due_s += random.expovariate(rate)
        due_s = max(due_s, time.monotonic() - 1)  # what found no connection in that time is lost
    await asyncio.sleep(PAUSE_S / 2)
    for each in connections:
        each.transport.close()
    return [each for each in replies if each[0] >= start_s]


async def flood_by_library(rate, start_s):
    async def ask(due_s):
        case = cases[random.randrange(HOT if random.random() < HOT_SHARE else len(cases))]
        try:
            outcome = await client.ask(case.question) and 200
        except Refusal as refusal:
            outcome = refusal.status
        except Unreachable as failure:
            outcome = str(failure).rpartition(": ")[2][:60]
        replies.append((due_s, time.monotonic() - due_s, outcome))

    due_s, replies = start_s - WARM_S, []
    client = AsyncClient(replace(profile, hubs=profile.hubs[:1]), queues=False)
    async with client, asyncio.TaskGroup() as tasks:
        while (due_s := due_s + random.expovariate(rate)) < start_s + options.seconds:
            if due_s > time.monotonic() or random.random() < 1 / 8:
                await asyncio.sleep(max(due_s - time.monotonic(), 0))
            tasks.create_task(ask(due_s))
    return [each for each in replies if each[0] >= start_s or type(each[2]) is str]


def address(url):
    return url.hostname, url.port


def run_flood(send, rate, start_s):
    os.sched_setaffinity(0, cores[: options.senders])
    gc.freeze()
    return uvloop.run(send(rate / options.senders, start_s))


async def beside(kinds, start_s):
    waits_s, failures, tasks = defaultdict(list), Counter(), set()

    async def timed(kind, call):
        began_s = time.monotonic()
        try:
            result = await call
        except (Refusal, Unreachable) as failure:
            failures[f"{kind} {getattr(failure, 'code', 'unreachable')}"] += 1
            raise
        waits_s[kind].append(time.monotonic() - began_s)
        return result

    async def confirm():
        case, other = random.sample(cases, 2)
        id = (await timed("ask", client.ask(case.question, token=own))).answer_id
        for answer in case.answer, *random.choice([[], [], [other.answer], [None]]):
            if answer:
                await timed("confirm", client.confirm(id, case.question, answer, token=own))
            else:
                await timed("erase", client.erase_confirmation(id, token=own))
            await timed("read", client.confirmation(id, token=own))

    async def order():
        await timed("order", client.issue_token(TokenRequest(name := f"t-{time.time_ns()}")))
        if random.random() < 0.5:
            await timed("order", client.revoke_token(name))

    async def explain():
        answer = await timed("ask", client.ask(random.choice(cases).question, token=own))
        await timed("explain", client.explain(answer.answer_id))

    async def mute():
        is_muted = bool((await client.summary()).muted)
        await timed("muting", client.mute(cluster.nodes[0], lift=is_muted))

    async def quietly(work):
        with suppress(Refusal, Unreachable):
            await work()

    async def every(gap_s, work):
        while time.monotonic() < start_s + options.seconds:
            tasks.add(task := asyncio.create_task(quietly(work)))
            await (asyncio.sleep(gap_s) if gap_s else task)

    async with AsyncClient(replace(profile, hubs=profile.hubs[:1])) as client:
        own = (await client.issue_token(TokenRequest(f"own-{time.time_ns()}"))).token
        await asyncio.sleep(start_s - WARM_S - time.monotonic())
        jobs = {"writes": [(0.2, confirm), (1.5, order)], "explain": [(0, explain)]}
        jobs["bridge"] = [(options.seconds + WARM_S, mute)]
        await asyncio.gather(*(every(*job) for kind in kinds for job in jobs.get(kind, ())))
        await asyncio.gather(*tasks)
    medians = (f"{k} {len(e)} in {1e3 * statistics.median(e):.0f} ms" for k, e in waits_s.items())
    return [*medians, *(f"{count} {kind}" for kind, count in failures.items())]


def hub_cpu_s(at_s):
    """Of its loop, and of all its threads."""
    time.sleep(max(at_s - time.monotonic(), 0))
    pid = cluster.processes[cluster.hubs[0]].pid
    paths = Path(f"/proc/{pid}/task/{pid}/stat"), Path(f"/proc/{pid}/stat")
    return [sum(map(int, path.read_text().split()[13:15])) / 100 for path in paths]


def offer(load):
    rate, *kinds = load.split("+")
    start_s, seconds = time.monotonic() + OPENING_S + WARM_S, options.seconds
    terms = flood_by_library if "library" in kinds else flood, int(rate), start_s
    with ProcessPoolExecutor(options.senders + 1, get_context("fork")) as processes:
        floods = [processes.submit(run_flood, *terms) for _ in range(options.senders)]
        others = processes.submit(run_beside, kinds, start_s)
        before_s, after_s = hub_cpu_s(start_s), hub_cpu_s(start_s + seconds)
        replies, words = [each for some in floods for each in some.result()], others.result()
    lost = Counter(status for *_, status in replies if type(status) is str)
    words += [f"{count} lost: {cause}" for cause, count in lost.items()]
    loop, hub = ((b - a) / seconds for a, b in zip(before_s, after_s, strict=True))
    waits_s = sorted(wait_s for _, wait_s, status in replies if status == 200) or [0]
    refused_s = [wait_s for _, wait_s, status in replies if status != 200] or [0]
    p50, p99 = (1e3 * waits_s[int(share * len(waits_s))] for share in (0.5, 0.99))
    print(
        f"{load}: answered {len(waits_s) / seconds:.0f}/s in {p50:.0f}, {p99:.0f} ms;",
        f"refused {len(refused_s) / seconds:.0f}/s in {1e3 * statistics.median(refused_s):.0f} ms;",
        f"loop {loop:.2f} of {hub:.2f} cores;",
        ", ".join(words),
        flush=True,
    )
    time.sleep(PAUSE_S / 2)


def run_beside(kinds, start_s):
    return uvloop.run(beside(kinds, start_s))


parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
parser.add_argument("cluster", type=Path)
parser.add_argument("--loads", nargs="+", required=True, help="RATE, and then +KIND for each")
parser.add_argument("--cores", type=int, default=1, help="of the flooded hub")
parser.add_argument("--senders", type=int, default=1, help="processes, each with a core")
parser.add_argument("--seconds", type=int, default=6)
parser.add_argument("--connections", type=int, default=1_000)
options = parser.parse_args()

raise_descriptor_limit()
cores = sorted(os.sched_getaffinity(0))
with Cluster(options.cluster) as cluster:
    profile = read_profile(cluster.profile)
    cases = read_questions(cluster.workload / "heldout.jsonl").questions
    (flooded, *hubs), rest = cluster.hubs, cores[options.senders :]
    hubs_cores, others_cores = rest[: options.cores], rest[options.cores :]
    for names, own_cores in ([flooded], hubs_cores), (hubs + cluster.nodes, others_cores):
        os.sched_setaffinity(0, own_cores)
        cluster.restart(*names, wait=False)
    cluster.wait_ready(*cluster.processes, limit_s=120)
    for each in options.loads:
        offer(each)
