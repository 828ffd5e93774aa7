"""What one token's costly traffic does to another token, on a loopback cluster.

    python benchmarks/sharing.py [--hubs 1] [--seconds 15] [--scorer MODULE:FACTORY] [SCENARIO...]

Callers go round the hubs, open loop, and never ask again. Both start at the same moment, on
hubs at their widest limits, so the figures include the time that a hub takes to react.
"""

import argparse
import asyncio
import json
import random
import socket
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import aiohttp

from concordance import Client
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.vocabulary import PEOPLE
from concordance.lab.synth.workload import write_workload
from concordance.lab.synth.world import FINDINGS
from concordance.wire.api import (
    MAX_QUESTION_CHARACTERS,
    CalibrationRequest,
    LabelledQuestion,
    TokenRequest,
)
from concordance.wire.catalogue import Condition

DICE = random.Random(0)
HANZI = "".join(chr(DICE.randint(0x4E00, 0x9FFF)) for _ in range(2 * MAX_QUESTION_CHARACTERS))

Asking = Callable[[LabelledQuestion], tuple[str, list[str]]]


def made_up(count: int) -> list[str]:
    return list({f"{DICE.choice(PEOPLE)} with {DICE.choice(FINDINGS)}" for _ in range(count)})


def hanzi(length: int) -> Asking:
    return lambda case: (HANZI[DICE.randrange(len(HANZI) // 2) :][:length], case.candidates)


def plain(case: LabelledQuestion) -> tuple[str, list[str]]:
    return case.question, case.candidates


def with_new(count: int) -> Asking:
    return lambda case: (case.question, case.candidates[count:] + made_up(count))


# The greedy token's questions and rate, and then the other's.
SCENARIOS: dict[str, tuple[Asking, int, Asking, int]] = {
    "cjk": (hanzi(20_000), 167, plain, 30),
    "cjk-fast": (hanzi(20_000), 600, plain, 30),
    "cjk-short": (hanzi(2_000), 900, plain, 30),
    "cjk-both": (hanzi(20_000), 167, hanzi(20_000), 5),
    "new": (with_new(50), 80, plain, 30),
    "new-both": (with_new(50), 80, with_new(3), 30),
    "modest": (hanzi(20_000), 10, with_new(50), 5),
}


async def offer(cluster: Cluster, token: str, asking: Asking, rate_per_s: int, seconds: int) -> str:
    cases = read_questions(cluster.workload / "heldout.jsonl").questions
    urls, codes, waits_ms = list(cluster.urls.values()), Counter[str](), []
    headers, connector = {"Authorization": f"Bearer {token}"}, aiohttp.TCPConnector(limit=0)

    async def ask(session: aiohttp.ClientSession, number: int, due_s: float) -> None:
        await asyncio.sleep(due_s - time.monotonic())
        question, candidates = asking(cases[number % len(cases)])
        body = json.dumps({"question": question, "candidates": candidates}, ensure_ascii=False)
        async with session.post(f"{urls[number % len(urls)]}/v1/answers", data=body) as reply:
            answer = await reply.json(content_type=None)
        codes[answer.get("code", "with nodes missing" if answer.get("missing") else "whole")] += 1
        if reply.status == 200:
            waits_ms.append(1000 * (time.monotonic() - due_s))

    async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
        start_s, numbers = time.monotonic() + 0.5, range(rate_per_s * seconds)
        await asyncio.gather(*(ask(session, n, start_s + n / rate_per_s) for n in numbers))
    waits_ms.sort()
    median = f"{waits_ms[len(waits_ms) // 2]:.0f} ms" if waits_ms else "none"
    return f"{len(waits_ms)} of {len(numbers)} answered, median {median}, {dict(codes)}"


async def compete(cluster: Cluster, tokens: list[str], name: str, seconds: int) -> None:
    await offer(cluster, tokens[1], plain, 600, 6)  # so that the hubs forget the last scenario
    greedy, other = await asyncio.gather(
        offer(cluster, tokens[0], *SCENARIOS[name][:2], seconds),
        offer(cluster, tokens[1], *SCENARIOS[name][2:], seconds),
    )
    print(f"{name}\n  greedy: {greedy}\n  other:  {other}", flush=True)


def leave_unread(cluster: Cluster, client: Client, cases: list[LabelledQuestion]) -> None:
    def megabytes() -> int:
        status = Path(f"/proc/{cluster.processes['hub-0'].pid}/status").read_text()
        return int(status.partition("VmRSS:")[2].split()[0]) >> 10

    names = {each for case in cases for each in case.candidates}
    names |= {f"condition {number}" for number in range(11_000 - len(names))}
    catalogue = [Condition(name, name.rjust(990, "x")) for name in names]
    client.calibrate(CalibrationRequest(questions=cases, catalogue=catalogue, force=True))
    host, port = cluster.urls["hub-0"].removeprefix("http://").split(":")
    head = f"GET /v1/catalogue HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {cluster.token}"
    before = megabytes()
    with ExitStack() as stack:
        for _ in range(200):
            connection = stack.enter_context(socket.create_connection((host, int(port))))
            connection.sendall(f"{head}\r\n\r\n".encode())
        time.sleep(8)
        print(f"unread: 200 requests for 11 MB took the hub from {before} to {megabytes()} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=[*SCENARIOS, "unread"])
    parser.add_argument("--hubs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--scorer")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        workload = Path(folder, "workload")
        write_workload(workload, hospitals=4, documents=4_000, plain=True, indexed=True)
        cases = read_questions(workload / "calibration.jsonl").questions[:500]
        recipe = Recipe(
            workload, hubs=arguments.hubs, budget=1, scorer=arguments.scorer, min_patients=5
        )
        with Cluster.create(Path(folder, "cluster"), recipe) as cluster:
            cluster.up()
            with Client.from_profile(cluster.profile) as client:
                client.calibrate(CalibrationRequest(questions=cases, force=True))
                tokens = [client.issue_token(TokenRequest(name)).token for name in "ab"]
                for name in arguments.scenarios:
                    if name == "unread":
                        leave_unread(cluster, client, cases)
                    else:
                        asyncio.run(compete(cluster, tokens, name, arguments.seconds))


if __name__ == "__main__":
    main()
