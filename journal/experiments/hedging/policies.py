"""Hedging by a timer against hedging by a probe, at 300 questions a second.

Usage: python policies.py WORKLOAD
Each run lasts 12 s, and the fault comes after 4 s.
"""

import asyncio
import itertools
import sys
import tempfile
import time
from collections import deque
from pathlib import Path

from msgspec import json

from concordance.client.asynchronous import AsyncClient
from concordance.client.blocking import Client
from concordance.client.transport import Request, Transport
from concordance.errors import ConcordanceError
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.figures import percentile
from concordance.wire.api import CalibrationRequest

RATE_PER_S, DURATION_S, FAULT_AT_S, LOST_AFTER_S = 300, 12, 4, 5
sent = {"/v1/answers": 0, "/health/live": 0}
plain_exchange = Transport.exchange


def counted_exchange(self, url, request):
    sent[request.path] = sent.get(request.path, 0) + 1
    return plain_exchange(self, url, request)


class TimerClient:
    """Takes hubs in turn, and asks the next one too when `delay_s(recent waits)` has passed."""

    def __init__(self, profile, delay_s):
        self.profile, self.delay_s = profile, delay_s
        self.transport, self.turns, self.waits_s = (
            Transport(None),
            itertools.count(),
            deque(maxlen=500),
        )

    async def ask(self, question, candidates):
        body = json.encode({"question": question, "candidates": candidates})
        request = Request("POST", "/v1/answers", self.profile.token, body)
        hubs, turn, started_s, running = (
            self.profile.hubs,
            next(self.turns),
            time.monotonic(),
            set(),
        )
        try:
            for step, delay_s in enumerate((self.delay_s(self.waits_s), None)):
                url = hubs[(turn + step) % len(hubs)]
                running.add(asyncio.create_task(self.transport.exchange(url, request)))
                done, running = await asyncio.wait(
                    running, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED
                )
                if any(not task.exception() and task.result()[0] == 200 for task in done):
                    return self.waits_s.append(time.monotonic() - started_s)
            raise ConcordanceError("refused")
        finally:
            for task in running:
                task.cancel()


POLICIES = {
    "no hedge": lambda profile: TimerClient(profile, lambda waits: None),
    "after 50 ms": lambda profile: TimerClient(profile, lambda waits: 0.05),
    "after the deadline": lambda profile: TimerClient(profile, lambda waits: 0.45),
    "after recent p95": lambda profile: TimerClient(
        profile, lambda waits: percentile(sorted(waits), 0.95) if waits else 0.05
    ),
    "probe": AsyncClient,
}


async def run(client, questions, fault):
    async def one(index, due_s):
        question = questions[index % len(questions)]
        try:
            await asyncio.wait_for(client.ask(question.question, question.candidates), LOST_AFTER_S)
        except (ConcordanceError, TimeoutError):
            return float("inf")
        return 1000 * (time.monotonic() - due_s)

    asyncio.get_running_loop().call_later(FAULT_AT_S, fault)
    start_s, tasks = time.monotonic(), []
    for index in range(RATE_PER_S * DURATION_S):
        due_s = start_s + index / RATE_PER_S
        await asyncio.sleep(due_s - time.monotonic())
        tasks.append(asyncio.create_task(one(index, due_s)))
    return sorted(await asyncio.gather(*tasks))


def compare(title, profile, questions, fault=lambda: None, mend=lambda: None):
    print(title)
    for name, make in POLICIES.items():
        sent.update(dict.fromkeys(sent, 0))
        waits_ms = asyncio.run(run(make(profile), questions, fault))
        mend()
        print(
            f"  {name:19} p50 {percentile(waits_ms, 0.5):6.1f}",
            f"p99 {percentile(waits_ms, 0.99):6.1f} ms,",
            f"{sent['/v1/answers'] / len(waits_ms):.3f} requests a question,",
            f"{sent['/health/live']} probes",
            flush=True,
        )


def main(workload):
    Transport.exchange = counted_exchange
    questions = read_questions(workload / "heldout.jsonl").questions
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster.create(Path(folder), Recipe(workload)) as cluster,
    ):
        for hub in cluster.hubs:
            cluster.configure(hub, automatic_muting=False)
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            labelled = read_questions(workload / "calibration.jsonl").questions
            client.calibrate(CalibrationRequest(questions=labelled))

        def mend():
            cluster.resume("hub-1")
            time.sleep(3)

        compare("No fault", client.profile, questions)
        compare("A hub paused", client.profile, questions, lambda: cluster.pause("hub-1"), mend)
        cluster.restart(*cluster.nodes[:1], lie="stall")
        compare("A liar stalls", client.profile, questions)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
