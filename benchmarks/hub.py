"""Offers some hubs a series of rates from another host, and prints one line for each.

    python benchmarks/hub.py FOLDER --hub 0 3 4 --rates 6000 8000 10000

FOLDER is from hosts.py, with `--scorer scorers:Free` so that the nodes are not the limit. Load is
open loop and timed from the intended send time, and a refusal is an infinite wait. It goes over
connections that are opened beforehand, with far less work for each question than the client does.
`--hub` gives places in the profile, where the answering-only hubs follow the replicas. They share
the rate. To load several machines, run it on a host for each, with the same `--start-at`.
"""

import argparse
import asyncio
import gc
import re
import ssl
import time
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from itertools import cycle, islice
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

import httptools
import msgspec
import uvloop

from concordance import Client
from concordance.client.profile import read_profile
from concordance.files.questions import read_questions
from concordance.measure.load.recheck import recheck
from concordance.measure.load.report import summarise
from concordance.measure.load.schedule import Traffic, schedule
from concordance.measure.load.sender import ANSWERED, Outcome
from concordance.wire.api import Answer, Problem
from concordance.wire.catalogue import Catalogue
from concordance.wire.service import raise_descriptor_limit

PAUSE_S = 1  # between rates
OPENING_S = 8
SETS_CHECKED = 5  # by each process, at each rate


class Connection(asyncio.Protocol):
    def __init__(self, sender, url):
        self.sender, self.url, self.parser = sender, url, httptools.HttpResponseParser(self)
        self.body, self.asked = b"", None

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.parser.feed_data(data)

    def on_headers_complete(self):
        self.is_kept = self.parser.should_keep_alive()

    def on_body(self, piece):
        self.body += piece

    def on_message_complete(self):
        (due_s, outcome, _), body = self.asked, self.body
        self.body, self.asked = b"", None
        if outcome:
            outcome.wait_ms = 1000 * (time.monotonic() - due_s)
            self.sender.note(outcome, self.parser.get_status_code(), body)
        if self.is_kept:
            self.sender.free.append(self)
            self.sender.send_waiting()
        else:
            self.transport.close()

    def connection_lost(self, error):
        if self in self.sender.free:
            self.sender.free.remove(self)
        self.sender.reopen(self.url)


class Sender:
    """One process's connections, used in turn so that none falls idle."""

    def __init__(self):
        self.free, self.waiting, self.opening = deque(), deque(), set()
        self.handshakes = asyncio.Semaphore(8)
        self.decode = msgspec.json.Decoder(Answer).decode

    async def open(self, url):
        host, port = urlsplit(url).hostname, urlsplit(url).port
        loop = asyncio.get_running_loop()
        context = tls if url.startswith("https:") else None
        opened = Connection(self, url)
        try:
            async with self.handshakes:
                await loop.create_connection(lambda: opened, host, port, ssl=context)
        except OSError:
            await asyncio.sleep(0.1)
            self.reopen(url)
            return
        opened.asked = 0, None, False
        opened.transport.write(request(profile.token, b"{}"))  # shows the token, and is refused

    def reopen(self, url):
        self.opening.add(task := asyncio.create_task(self.open(url)))
        task.add_done_callback(self.opening.discard)

    def send_waiting(self):
        while self.free and self.waiting:
            connection = self.free.popleft()
            _, outcome, trace = connection.asked = self.waiting.popleft()
            case = cases[outcome.question_index]
            fields = {"question": case.question, "trace": trace}
            if not options.open:
                fields["candidates"] = case.candidates
            token = profile.admin_token if trace else profile.token
            body = msgspec.json.encode(fields)
            connection.transport.write(request(token, body))

    def note(self, outcome, status, body):
        if status != 200:
            outcome.code = msgspec.json.decode(body, type=Problem).code
            return
        answer = self.decode(body)
        outcome.code, outcome.epoch = ANSWERED, answer.epoch
        outcome.covered = answer.holds(cases[outcome.question_index].answer)
        outcome.set_size, outcome.missing = len(answer.answers), len(answer.missing)
        outcome.traced = answer if answer.trace else None

    async def offer(self, arrivals, start_s):
        outcomes = []
        for index, arrival in enumerate(arrivals):
            due_s = start_s + arrival.at_s
            while (early_s := due_s - time.monotonic()) > 0:  # noqa: ASYNC110
                await asyncio.sleep(max(early_s, 0.001))
            if index % 16 == 0:
                await asyncio.sleep(0)  # a sender that is behind must still read replies
            outcome = Outcome(arrival.at_s - options.warm_s, arrival.question_index, -1e3 * early_s)
            trace = index % (len(arrivals) // SETS_CHECKED) == 1
            self.waiting.append((due_s, outcome, trace))
            self.send_waiting()
            outcomes.append(outcome)
        await asyncio.sleep(PAUSE_S / 2)
        self.waiting.clear()  # they count as lost
        return [outcome for outcome in outcomes if outcome.at_s >= 0]


def request(token, body):
    head = (
        f"POST /v1/answers HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    return head.encode() + body


def step_start_s(step):
    return first_s + step * (options.warm_s + options.seconds + PAUSE_S)


def send(seed):
    """A process's share of every rate. Its schedule is a Poisson one of its own."""

    async def run():
        sender, count = Sender(), options.connections // options.processes
        # Servers close a connection that stays idle, so all are opened just in time.
        await asyncio.sleep(first_s - OPENING_S / 2 - time.monotonic())
        for url in islice(cycle(urls), count):
            sender.reopen(url)
            await asyncio.sleep(OPENING_S / 3 / count)
        steps = [await sender.offer(each, step_start_s(at)) for at, each in enumerate(schedules)]
        sender.reopen = lambda url: None
        return steps

    duration_s, rates = options.warm_s + options.seconds, options.rates
    shapes = (Traffic(rate / options.processes, duration_s, seed=seed + rate) for rate in rates)
    schedules = [schedule(shape, len(cases)) for shape in shapes]
    gc.disable()
    return msgspec.msgpack.encode(uvloop.run(run()))


def hubs_cpu_s(at_s):
    """Of the hubs' own processes, without their children."""
    time.sleep(max(at_s - time.monotonic(), 0))
    return sum(map(cpu_s_of, urls))


def cpu_s_of(url):
    asked = Request(f"{url}/metrics", headers={"Authorization": f"Bearer {profile.token}"})
    try:
        with urlopen(asked, context=tls, timeout=2) as reply:
            return float(re.search(rb"\nprocess_cpu_seconds_total (\S+)", reply.read())[1])
    except OSError:
        return float("nan")


def report(rate, outcomes, cpu_s):
    found = summarise(outcomes, options.processes)
    words = [
        f"{rate}/s: p50 {found.p50_ms:.0f} p99 {found.p99_ms:.0f} ms,",
        f"answered {found.answered_per_s:.0f}/s, cover {found.coverage:.3f}",
        f"size {found.mean_set_size:.2f} missing {found.mean_missing:.3f},",
        f"hub {1e6 * cpu_s / max(found.answered, 1):.0f} us, lag {found.lag_p99_ms:.1f} ms",
    ]
    if found.refusals:
        words.append(f"answered p99 {found.answered_p99_ms:.0f}")
    for code, each in found.refusals.items():
        words.append(f"{code} {each.count} in {each.p50_ms:.1f}/{each.p99_ms:.1f} ms")
    print(*words, flush=True)


parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
parser.add_argument("folder", type=Path)
parser.add_argument("--hub", type=int, nargs="+", default=[0])
parser.add_argument("--rates", type=int, nargs="+", required=True)
parser.add_argument("--open", action="store_true", help="send no lists")
parser.add_argument("--seconds", type=int, default=6, help="measured, at each rate")
parser.add_argument("--warm-s", type=int, default=2, help="at each rate, before that")
parser.add_argument("--processes", type=int, default=4)
parser.add_argument("--connections", type=int, default=1_200)
parser.add_argument("--start-at", type=float, help="Unix time, at least 10 s ahead")
options = parser.parse_args()

raise_descriptor_limit()
profile = read_profile(options.folder / "client.toml")
urls = [profile.hubs[place] for place in options.hub]
tls = ssl.create_default_context(cafile=profile.ca_file)
tls.set_ecdh_curve("prime256v1")  # some hosts prefer a curve that takes ten times as long
cases = read_questions(options.folder / "heldout.jsonl").questions
first_s = time.monotonic() + (options.start_at - time.time() if options.start_at else OPENING_S)
with ProcessPoolExecutor(options.processes, get_context("fork")) as processes:
    seeds = [time.time_ns() + (number << 40) for number in range(options.processes)]
    running, cpus_s = processes.map(send, seeds), []
    for step in range(len(options.rates)):
        before_s = hubs_cpu_s(measured_s := step_start_s(step) + options.warm_s)
        cpus_s.append(hubs_cpu_s(measured_s + options.seconds) - before_s)
    shares = [msgspec.msgpack.decode(each, type=list[list[Outcome]]) for each in running]
for step, rate in enumerate(options.rates):
    report(rate, [outcome for share in shares for outcome in share[step]], cpus_s[step])
traced = [each.traced for share in shares for step in share for each in step if each.traced]
with Client(profile) as client:
    catalogue = Catalogue(client.catalogue()) if options.open else None
    checked, wrong = recheck(traced, client.epoch, catalogue)
print(f"wrong sets: {len(wrong)} of {checked}")
