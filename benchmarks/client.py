"""The Python client's processor time for one question, at a steady rate.

    python benchmarks/client.py [--rate 300] [--seconds 10] [--hubs 3] [CASE...]

Stand-in hubs run in another process and reply over HTTPS after 5 ms, so only the client is timed.
Arrivals are Poisson. The time that pacing takes by itself is measured first, and taken off.
In `no-epoch` the hubs refuse for the first half of the run. In `dead` and `paused` none replies.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import random
import re
import socket
import ssl
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import uvloop

from concordance import AsyncClient, Client
from concordance.client.errors import EpochNotReady, Unreachable
from concordance.client.profile import Profile

QUESTION = "fever, productive cough and pleuritic chest pain for three days " * 3
LIST = [f"condition number {number}" for number in range(50)]
KEPT = [{"text": text, "assured_support": 0.25, "id": "J18.9"} for text in LIST[:3]]
ANSWER = {"answer_id": "hub-0-19c0ffee000-0123456789", "epoch": 7, "coverage": 0.95, "exact": True}
ANSWER |= {"answers": KEPT, "missing": ["hospital-07"], "muted": [], "liars_tolerated": 8}
NOT_READY = {"type": "about:blank", "title": "", "status": 503, "code": "epoch_not_ready"}
REPLY_AFTER_S = 0.005
NOT_READY_AFTER_S = 0.5  # a hub waits this long for an epoch that it lacks
OUTAGE_SHARE = 0.5  # of a run


class StandIn(asyncio.Protocol):
    def __init__(self, ready_s):
        self.ready_s, self.unread = ready_s, b""

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.unread += data
        head, found, body = self.unread.partition(b"\r\n\r\n")
        if not found or (head.startswith(b"POST") and not body.endswith(b"}")):
            return
        self.unread, later = b"", asyncio.get_running_loop().call_later
        self.call = re.search(rb"concordance-call: \w+", head)[0].decode()
        if head.startswith(b"GET"):
            self.reply(200, {"message": "alive"})
        elif time.monotonic() + NOT_READY_AFTER_S < self.ready_s.value:
            later(NOT_READY_AFTER_S, self.reply, 503, NOT_READY | {"detail": "no table yet"})
        else:
            later(
                max(self.ready_s.value - time.monotonic(), REPLY_AFTER_S), self.reply, 200, ANSWER
            )

    def reply(self, status, content):
        body = json.dumps(content)
        head = f"HTTP/1.1 {status} \r\nContent-Type: application/json\r\nCache-Control: no-store"
        head += f"\r\n{self.call}"
        if not self.transport.is_closing():
            self.transport.write(f"{head}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())


def serve(listeners, certificate, ready_s):
    async def run():
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate)
        for each in listeners:
            create = asyncio.get_running_loop().create_server
            await create(lambda: StandIn(ready_s), sock=each, ssl=tls, backlog=4096)
        await asyncio.Event().wait()

    uvloop.run(run())


def gaps_s(count, rate_per_s):
    dice = random.Random(0)
    return itertools.accumulate(dice.expovariate(rate_per_s) for _ in range(count))


async def pace(ask, count, rate_per_s):
    started_s, cpu_s, tasks = time.monotonic(), time.process_time(), []
    for at_s in gaps_s(count, rate_per_s):
        await asyncio.sleep(started_s + at_s - time.monotonic())
        tasks.append(asyncio.create_task(ask()))
    results = await asyncio.gather(*tasks)
    return time.process_time() - cpu_s, results


def pace_threads(ask, count, rate_per_s):
    started_s, cpu_s, calls = time.monotonic(), time.process_time(), []
    with ThreadPoolExecutor(32) as threads:
        for at_s in gaps_s(count, rate_per_s):
            time.sleep(max(started_s + at_s - time.monotonic(), 0))
            calls.append(threads.submit(ask))
    return time.process_time() - cpu_s, [each.result() for each in calls]


async def with_async_client(profile, count, rate_per_s, candidates, ready_s=None):
    async def ask():
        with suppress(EpochNotReady, Unreachable):
            return await client.ask(QUESTION, candidates)

    async with AsyncClient(profile) as client:
        await pace(ask, int(rate_per_s), rate_per_s)
        pacing_s, _ = await pace(lambda: asyncio.sleep(0), count // 4, rate_per_s)
        if ready_s is not None:
            ready_s.value = time.monotonic() + OUTAGE_SHARE * count / rate_per_s
        cpu_s, answers = await pace(ask, count, rate_per_s)
    return cpu_s - 4 * pacing_s, answers


def with_blocking_client(profile, count, rate_per_s):
    with Client(profile) as client:
        pace_threads(lambda: client.ask(QUESTION), int(rate_per_s), rate_per_s)
        pacing_s, _ = pace_threads(lambda: None, count // 4, rate_per_s)
        cpu_s, answers = pace_threads(lambda: client.ask(QUESTION), count, rate_per_s)
    return cpu_s - 4 * pacing_s, answers


def in_outage(profile, count, rate_per_s, is_listening):
    with ExitStack() as stack:
        ports = [stack.enter_context(socket.socket()) for _ in profile.hubs]
        for each in ports:
            each.bind(("127.0.0.1", 0))
            if is_listening:
                each.listen(4096)
        profile = Profile(urls_of(ports), "token", None, profile.ca_file)
        return asyncio.run(with_async_client(profile, count, rate_per_s, None))


def urls_of(listeners):
    return [f"https://127.0.0.1:{each.getsockname()[1]}" for each in listeners]


def note_busiest(cores):
    while True:
        before_s = time.process_time()
        time.sleep(1)
        cores.append(time.process_time() - before_s)


CASES = {
    "async": lambda terms, _: asyncio.run(with_async_client(*terms, None)),
    "uvloop": lambda terms, _: uvloop.run(with_async_client(*terms, None)),
    "list": lambda terms, _: asyncio.run(with_async_client(*terms, LIST)),
    "no-epoch": lambda terms, ready_s: asyncio.run(with_async_client(*terms, None, ready_s)),
    "dead": lambda terms, _: in_outage(*terms, is_listening=False),
    "paused": lambda terms, _: in_outage(*terms, is_listening=True),
    "blocking": lambda terms, _: with_blocking_client(*terms),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--rate", type=float, default=300)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--hubs", type=int, default=3)
    options = parser.parse_args()
    count = int(options.rate * options.seconds)
    with tempfile.TemporaryDirectory() as folder:
        pem = Path(folder, "hub.pem")
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=hub"
        )
        names = ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", pem, "-out", pem]
        subprocess.run([*command.split(), *names], check=True, capture_output=True)
        listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(options.hubs)]
        ready_s = multiprocessing.Value("d", 0.0, lock=False)
        multiprocessing.Process(target=serve, args=[listeners, pem, ready_s], daemon=True).start()
        threading.Thread(target=note_busiest, args=[cores := []], daemon=True).start()
        for case in options.cases:
            cores.clear()
            terms = Profile(urls_of(listeners), "token", None, pem), count, options.rate
            cpu_s, answers = CASES[case](terms, ready_s)
            answered = sum(each is not None and len(each.answers) == 3 for each in answers)
            print(
                f"{case}: {1e6 * cpu_s / count:.0f} µs a question, {answered} of {count} answered, "
                f"{max(cores):.2f} cores in the busiest second"
            )


if __name__ == "__main__":
    main()
