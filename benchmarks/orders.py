"""Times standing orders and confirmations on a loopback cluster that already holds many tokens.

python benchmarks/orders.py WORKLOAD [--tokens 0 20000 200000]
"""

import argparse
import asyncio
import json
import shutil
import statistics
import tempfile
import time
from pathlib import Path

from concordance.client.asynchronous import AsyncClient
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire.api import CalibrationRequest, TokenRequest

IN_TURN = 100
CALLERS, EACH = 32, 20


def seed_tokens(data_dir: Path, count: int) -> None:
    """In format 1, which a hub reads at its start."""
    tokens = ({"name": f"t{n}", "role": "ask", "sha256": f"{n:064x}"} for n in range(count))
    entries = {f"token/{token['name']}": [1, json.dumps(token)] for token in tokens}
    data_dir.mkdir(parents=True, exist_ok=True)
    (data_dir / "directives.json").write_text(json.dumps({"format_version": 1, "entries": entries}))


async def issue(client: AsyncClient, prefix: str, count: int) -> list[float]:
    waits_s = []
    for index in range(count):
        started_s = time.monotonic()
        await client.issue_token(TokenRequest(f"{prefix}-{index}"))
        waits_s.append(time.monotonic() - started_s)
    return waits_s


async def confirm(client: AsyncClient, asked: list[tuple[str, str, str]]) -> list[float]:
    waits_s = []
    for each in asked:
        started_s = time.monotonic()
        await client.confirm(*each)
        waits_s.append(time.monotonic() - started_s)
    return waits_s


async def time_confirmations(client: AsyncClient, cases: list) -> str:
    """The client spreads them over the hubs, which then compete for the ledger."""
    asked = []
    for case in cases:
        answer = await client.ask(case.question, case.candidates)
        asked.append((answer.answer_id, case.question, case.answer))
    median_s, rest = statistics.median(await confirm(client, asked[:IN_TURN])), asked[IN_TURN:]
    started_s = time.monotonic()
    waits_s = await asyncio.gather(*(confirm(client, rest[n::CALLERS]) for n in range(CALLERS)))
    rate_per_s, longest_s = len(rest) / (time.monotonic() - started_s), max(map(max, waits_s))
    at_once = f"{rate_per_s:.0f} a second and at most {longest_s:.2f} s"
    return f"one confirmation {1000 * median_s:.0f} ms, {CALLERS} callers {at_once}"


async def time_orders(cluster: Cluster) -> str:
    questions = read_questions(cluster.workload / "calibration.jsonl").questions[:400]
    async with AsyncClient.from_profile(cluster.profile) as client:
        await client.calibrate(CalibrationRequest(questions, force=True))
        median_s = statistics.median(await issue(client, "turn", IN_TURN))
        started_s = time.monotonic()
        await asyncio.gather(*(issue(client, f"caller{n}", EACH) for n in range(CALLERS)))
        rate_per_s = CALLERS * EACH / (time.monotonic() - started_s)
        confirmations = await time_confirmations(client, questions)
    orders = f"one order {1000 * median_s:.0f} ms, {CALLERS} callers {rate_per_s:.0f} a second"
    return f"{orders}, {confirmations}"


def time_recovery(cluster: Cluster, hub: str) -> float:
    cluster.kill(hub)
    shutil.rmtree(cluster.processes[hub].data_dir)
    started_s = time.monotonic()
    cluster.restart(hub)
    return time.monotonic() - started_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--tokens", type=int, nargs="+", default=[0, 20_000, 200_000])
    arguments = parser.parse_args()
    for count in arguments.tokens:
        with (
            tempfile.TemporaryDirectory() as folder,
            Cluster.create(Path(folder), Recipe(arguments.workload.resolve())) as cluster,
        ):
            seed_tokens(cluster.processes["hub-0"].data_dir, count)
            cluster.up()
            timings = asyncio.run(time_orders(cluster))
            recovery_s = time_recovery(cluster, "hub-1")
            print(f"{count:,} tokens: {timings}, a wiped hub is ready in {recovery_s:.1f} s")


if __name__ == "__main__":
    main()
