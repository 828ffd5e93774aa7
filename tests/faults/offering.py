"""Open-loop load from one token, with no client to retry or pace it."""

import asyncio
import random
import time

import aiohttp

from concordance.lab.synth.vocabulary import PEOPLE
from concordance.lab.synth.world import FINDINGS
from tests.clusters import labelled


async def offer(cluster, token, rate_per_s, seconds, new_candidates=0):
    """Asks open loop, round the hubs. Gives each question's wait, and whether it was answered."""
    cases, urls, dice = labelled(cluster), list(cluster.urls.values()), random.Random(token)
    start_s = time.monotonic() + 0.2

    async def ask(number):
        await asyncio.sleep(start_s + number / rate_per_s - time.monotonic())
        case, url = cases[number % len(cases)], f"{urls[number % len(urls)]}/v1/answers"
        new = {f"{dice.choice(PEOPLE)} with {dice.choice(FINDINGS)}" for _ in range(new_candidates)}
        body = {"question": case.question, "candidates": [*case.candidates[new_candidates:], *new]}
        sent_s = time.monotonic()
        try:
            async with session.post(url, json=body) as reply:
                await reply.read()
                return time.monotonic() - sent_s, reply.status == 200
        except (aiohttp.ClientError, TimeoutError):
            return time.monotonic() - sent_s, False

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {token}"},
        timeout=aiohttp.ClientTimeout(30),
    ) as session:
        return await asyncio.gather(*map(ask, range(rate_per_s * seconds)))
