"""Confirmations on 3 hubs and 7 nodes: an upgrade, their cost, and questions that change.

python live.py FOLDER OLD_CHECKOUT/src      # a built checkout of 0.2.0
"""

import asyncio
import sys
import time
from pathlib import Path
from statistics import median, quantiles

from concordance import AsyncClient, Client, ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import CalibrationRequest


def common(path):
    return [each for each in read_questions(path).questions if each.group != "rare"]


def upgrade(cluster, old, case):
    for hub in cluster.hubs:
        cluster.set_environment(hub, {"PYTHONPATH": old})
        path = cluster.config_path(hub)
        path.write_text(path.read_text().replace("keep_days", "# keep_days"))
    cluster.up()
    with Client.from_profile(cluster.profile) as client:
        questions = common(cluster.workload / "calibration.jsonl")
        catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
        client.calibrate(CalibrationRequest(questions, catalogue=catalogue))
        for hub in cluster.hubs:
            cluster.set_environment(hub, {})
            cluster.restart(hub)
            print([(each.version, each.voting, each.alerts) for each in client.statuses().values()])
            try:
                answer_id = client.ask(case.question).answer_id
                print(client.confirm(answer_id, case.question, case.answer))
            except ConcordanceError as refusal:
                print(refusal)


async def timed(calls, at_once):
    waits_ms, calls = [], iter(calls)

    async def work():
        for call in calls:
            started = time.monotonic()
            await call()
            waits_ms.append(1000 * (time.monotonic() - started))

    started = time.monotonic()
    await asyncio.gather(*(work() for _ in range(at_once)))
    rate = len(waits_ms) / (time.monotonic() - started)
    return (
        f"{rate:.0f}/s, median {median(waits_ms):.1f} ms, p99 {quantiles(waits_ms, n=100)[98]:.0f}"
    )


async def use(profile, cases):
    async with AsyncClient.from_profile(profile) as client:
        asked = [(await client.ask(each.question), each) for each in cases]
        calls = [
            lambda a=a, c=c: client.confirm(a.answer_id, c.question, c.answer) for a, c in asked
        ]
        print("1 caller confirming:", await timed(calls[:200], 1))
        print("32 callers confirming:", await timed(calls[200:], 32))
        status = await client.status()
        print(status.live_coverage, status.alerts)
        raised = {}
        for number, case in enumerate(cases, 1):
            question = (
                f"honestly my {case.question.split()[-1]} thing keeps bugging me, day {number}"
            )
            if (answer := await client.ask(question)).sampled:
                await client.confirm(answer.answer_id, question, case.answer)
            for alert in (await client.status()).alerts:
                raised.setdefault(alert.partition(":")[0], number)
            if "coverage_low" in raised:
                break
        print("In other words, each alert rose at question", raised)


folder = Path(sys.argv[1])
write_workload(folder / "workload", hospitals=7, documents=300, seed=0, plain=True)
cases = common(folder / "workload/heldout.jsonl")
recipe = Recipe(folder / "workload", budget=2, deadline_ms=2000)
with Cluster.create(folder / "cluster", recipe) as cluster:
    upgrade(cluster, sys.argv[2], cases[0])
    asyncio.run(use(cluster.profile, cases))
