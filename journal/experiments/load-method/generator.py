"""The load generator against a server that does nothing: its top rate, and what a pause looks like.

Usage: python generator.py WORKLOAD
"""

import asyncio
import multiprocessing
import os
import resource
import signal
import socket
import sys
import threading
import time
from pathlib import Path

import httptools
import msgspec
import uvloop

from concordance import Client
from concordance.client.profile import Profile
from concordance.files.questions import read_questions
from concordance.lab.figures import percentile
from concordance.lab.load.run import run_load
from concordance.lab.load.schedule import Traffic, schedule
from concordance.wire.api import Answer

REPLY = msgspec.json.encode(Answer("id", 1, 0.95, True, [], [], []))
HEAD = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(REPLY)


class Replier(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self.parser = transport, httptools.HttpRequestParser(self)

    def data_received(self, data):
        self.parser.feed_data(data)

    def on_message_complete(self):
        self.transport.write(HEAD + REPLY)


def serve(listener):
    async def run():
        await asyncio.get_running_loop().create_server(Replier, sock=listener, backlog=4096)
        await asyncio.Event().wait()

    uvloop.run(run())


def start_server():
    listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
    process = multiprocessing.Process(target=serve, args=[listener], daemon=True)
    process.start()
    return process.pid, f"http://127.0.0.1:{listener.getsockname()[1]}"


def children_cpu_s():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def pause_soon(pid):
    threading.Timer(4, os.kill, [pid, signal.SIGSTOP]).start()
    threading.Timer(5, os.kill, [pid, signal.SIGCONT]).start()


def main(workload):
    questions = read_questions(workload / "heldout.jsonl").questions
    pids, urls = zip(*(start_server() for _ in range(3)), strict=True)
    profile = Profile(list(urls), "token")

    def offer(label, rate_per_s, **options):
        arrivals = schedule(Traffic(rate_per_s, 10), len(questions))
        before_s = children_cpu_s()
        report = run_load(profile, questions, arrivals, **options)
        print(
            f"{label}: {report.answered} of {report.questions} from {report.processes} processes,",
            f"p50 {report.p50_ms:.1f} p99 {report.p99_ms:.1f} lag p99 {report.lag_p99_ms:.1f} ms,",
            f"{(children_cpu_s() - before_s) / report.questions * 1e6:.0f} µs of CPU each,",
            f"machine load {os.getloadavg()[0]:.0f}",
            flush=True,
        )

    offer("300 a second", 300)
    offer("10,000 a second, client", 10_000)
    offer("10,000 a second, direct", 10_000, direct_url=urls[0])
    pause_soon(pids[0])
    offer("a 1 s pause, open loop", 300, direct_url=urls[0])
    pause_soon(pids[0])
    waits_ms = []
    with Client(Profile([urls[0]], "token")) as client:
        for question in (questions * 3000)[:3000]:
            started_s = time.monotonic()
            client.ask(question.question, question.candidates)
            waits_ms.append(1000 * (time.monotonic() - started_s))
            time.sleep(max(started_s + 1 / 300 - time.monotonic(), 0))
    print(f"a 1 s pause, closed loop: p99 {percentile(sorted(waits_ms), 0.99):.1f} ms")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
