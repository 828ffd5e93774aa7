"""Processor time to check a token: a hub's own, a clinician's first use, and their later ones.

python -m journal.experiments.sign-on.cost
"""

import asyncio
import tempfile
import time
from pathlib import Path

from concordance.hub.config import TokenEntry
from concordance.hub.ledger.callers.tokens import Tokens, hash_token
from tests.hub.test_sign_on import Hub, Site
from tests.providers import serving

PEOPLE = 5_000


async def timed(label, hub, tokens):
    began_s = time.thread_time()
    outcomes = {await hub.outcome(each) for each in tokens}
    each_us = (time.thread_time() - began_s) / len(tokens) * 1e6
    print(f"{label}: {each_us:.1f} µs, {len(outcomes):,} outcomes, such as {min(outcomes)}")


async def main(site, folder):
    hub = Hub(folder)
    hub.tokens = Tokens((TokenEntry("ward", "ask", hash_token("own"), 1e6),), hub.orders)
    hub.add(site.url, rate_per_s=1e6)
    await hub.outcome(site.token())
    tokens = [site.token(sub=f"person-{number}") for number in range(PEOPLE)]
    await timed("a hub's own token", hub, ["own"] * PEOPLE)
    await timed("first use", hub, tokens)
    await timed("later use", hub, tokens)


site = Site()
with serving(site.app) as site.url, tempfile.TemporaryDirectory() as folder:
    asyncio.run(main(site, Path(folder)))
