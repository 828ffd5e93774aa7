"""Usage: sharing.py HOSPITALS SCORER [SCENARIO...], where SCORER is `built-in` or MODULE:FACTORY.

What one token's costly traffic does to another's. Both ask the three hubs in turn, open loop,
and never again. Run it from the project's root. It exits with 1 if a light token loses over 5%
of its answers, if over 5% of answers lack a sound node, or if a node is muted.
"""

import asyncio
import json
import random
import re
import sys
from collections import Counter

import aiohttp
import uvloop
from consortium import Consortium, now, read

DICE, SECONDS, WORDS = random.Random(0), 15, []
HANZI = "".join(chr(DICE.randint(0x4E00, 0x9FFF)) for _ in range(40_000))


def plain(case):
    return case["question"], case["candidates"]


def hanzi(length):
    return lambda case: (HANZI[DICE.randrange(20_000) :][:length], case["candidates"])


def prose(case):
    return " ".join(DICE.choices(WORDS, k=4000))[:20_000], case["candidates"]


def unseen(count):
    def asking(case):
        names = {" with ".join(DICE.sample(WORDS, 2)) for _ in range(count)}
        return case["question"], case["candidates"][count:] + list(names)

    return asking


# The greedy token's questions and rate, and then the light one's.
SCENARIOS = {
    "calm": (plain, 270, plain, 30),
    "modest": (hanzi(20_000), 2, unseen(50), 2),
    "long": (prose, 167, plain, 30),
    "cjk": (hanzi(20_000), 167, plain, 30),
    "cjk-short": (hanzi(2_000), 270, plain, 30),
    "cjk-both": (hanzi(20_000), 167, hanzi(20_000), 5),
    "new": (unseen(50), 80, plain, 30),
    "new-both": (unseen(50), 80, unseen(3), 30),
}


async def offer(rig, token, asking, rate_per_s, seconds):
    urls, codes, waits = list(rig.urls.values()), Counter(), []

    async def ask(number, due):
        await asyncio.sleep(due - now())
        question, candidates = asking(rig.cases[number % len(rig.cases)])
        body = json.dumps({"question": question, "candidates": candidates}, ensure_ascii=False)
        async with session.post(f"{urls[number % len(urls)]}/v1/answers", data=body) as reply:
            answer = await reply.json(content_type=None)
        codes[answer.get("code", "short" if answer.get("missing") else "whole")] += 1
        if reply.status == 200:
            waits.append((now() - due, len(answer["answers"])))

    headers, connector = {"Authorization": f"Bearer {token}"}, aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
        start = now() + 0.5
        await asyncio.gather(*(ask(n, start + n / rate_per_s) for n in range(rate_per_s * seconds)))
    median = f"{sorted(waits)[len(waits) // 2][0] * 1000:.0f} ms" if waits else "none"
    size = sum(each[1] for each in waits) / max(1, len(waits))
    said = f"{len(waits)} of {codes.total()} answered, median {median}, "
    said += f"mean size {size:.1f}, {dict(codes)}"
    return said, len(waits) / codes.total(), codes["short"] / max(1, len(waits))


async def compete(rig, tokens, name):
    await offer(rig, tokens[1], plain, 300, 4)
    greedy, light = await asyncio.gather(
        offer(rig, tokens[0], *SCENARIOS[name][:2], SECONDS),
        offer(rig, tokens[1], *SCENARIOS[name][2:], SECONDS),
    )
    muted = rig.call("hub-0", "/v1/status")[1]["epoch"]["muted"]
    failed = light[1] < 0.95 or light[2] > 0.05 or bool(muted)
    print(f"{'FAIL' if failed else 'pass'} {name}, muted {muted}", flush=True)
    print(f"    greedy: {greedy[0]}\n    light:  {light[0]}", flush=True)
    return failed


if __name__ == "__main__":
    hospitals, scorer, *names = sys.argv[1:]
    up = ["--budget", max(1, int(hospitals) // 5)] + ["--scorer", scorer] * (scorer != "built-in")
    with Consortium(["--hospitals", hospitals, "--plain", "--indexed"], up) as rig:
        rig.cases = read(rig.workload / "heldout.jsonl")
        WORDS += sorted(
            {w for case in rig.cases for w in re.findall(r"\b[a-z]{4,}\b", case["question"])}
        )
        report = rig.calibrate("hub-0", 800, force=True)
        assert report.get("outcome") == "acknowledged", report
        tokens = [rig.issue(name) for name in ("greedy", "light")]
        rig.settle()
        failed = sum(uvloop.run(compete(rig, tokens, name)) for name in names or SCENARIOS)
    print(f"{failed} scenarios failed")
    sys.exit(bool(failed))
