"""One caller who keeps making up candidates, beside callers who don't. `-s` prints the figures."""

import asyncio
import random
import time

import pytest

from concordance.client.asynchronous import AsyncClient
from concordance.client.errors import Refusal
from concordance.lab.synth.vocabulary import PEOPLE
from concordance.lab.synth.workload import write_workload
from concordance.lab.synth.world import FINDINGS
from tests.clusters import at_length, calibrate, labelled

pytestmark = [pytest.mark.long, pytest.mark.large]

DURATION_S, HOSTILE_PER_S, OTHERS_PER_S = 10, 80, 100
DICE = random.Random(0)


def made_up_names():
    """The costliest kind: each has so many possible mentions that a node must read them all."""
    return list({f"{DICE.choice(PEOPLE)} with {DICE.choice(FINDINGS[:200])}" for _ in range(50)})


async def waits_s(cluster, rate_per_s, questions):
    """Open loop. A refused question waits for ever."""

    async def wait_s(client, due_s, question, candidates):
        await asyncio.sleep(due_s - time.monotonic())
        try:
            await client.ask(question, candidates)
        except Refusal:
            return float("inf")
        return time.monotonic() - due_s

    async with AsyncClient.from_profile(cluster.profile) as client:
        start_s = time.monotonic() + 0.5
        asks = (wait_s(client, start_s + n / rate_per_s, *each) for n, each in enumerate(questions))
        return sorted(await asyncio.gather(*asks))


def test_made_up_candidates_get_no_other_question_refused(tmp_path, make_cluster):
    write_workload(tmp_path, hospitals=4, documents=500_000, plain=True, indexed=True, jobs=2)
    cluster = make_cluster(workload=tmp_path, hubs=1, budget=1, deadline_ms=400, min_patients=5)
    calibrate(cluster)
    others = [(each.question, each.candidates) for each in labelled(cluster)]
    hostile = [(at_length("fever"), made_up_names()) for _ in range(DURATION_S * HOSTILE_PER_S)]

    async def run():
        return await asyncio.gather(
            waits_s(cluster, OTHERS_PER_S, others[: DURATION_S * OTHERS_PER_S]),
            waits_s(cluster, HOSTILE_PER_S, hostile),
        )

    refused = {}
    for caller, waits in zip(("others", "hostile"), asyncio.run(run()), strict=True):
        refused[caller] = waits.count(float("inf")) / len(waits)
        median, p99 = (1000 * waits[int(share * len(waits))] for share in (0.5, 0.99))
        print(f"{caller}: {refused[caller]:.1%} refused, median {median:.0f} ms, p99 {p99:.0f} ms")
    assert refused["others"] == 0
