"""Has hub-0 put made-up answers on record, open loop, whenever $ORDERS/go appears."""

import asyncio
import json
import os
import random
import time
from pathlib import Path

from replies import made_up

from concordance.hub.answering.ids import new_answer_id
from concordance.hub.audit.record import Audit
from concordance.wire.api import AuditEntry, time_of_answer
from concordance.wire.catalogue import Catalogue, Condition

if os.environ["DESIGN"] == "digests":
    import digests

    digests.install()


async def offer(audit, nodes, rate, seconds):
    sets, waits_ms, draw = made_up(nodes, 20), [], random.Random(1)
    catalogue = Catalogue(Condition(f"condition {n}", f"C{n}") for n in range(1_000))

    async def answer(due_s):
        if os.environ["DESIGN"] != "nothing":
            id, kept = new_answer_id("hub-0"), draw.sample(range(1_000), 17)
            fields = "ward", 1, "d" * 64, audit.hash_question(id), [], draw.choice(sets), kept
            audit.add(AuditEntry(id, time_of_answer(id), *fields), [], catalogue)
            await audit.written()
        waits_ms.append(1000 * (time.monotonic() - due_s))

    (orders / "began").touch()
    due_s = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        for _ in range(rate * seconds):
            due_s += draw.expovariate(rate)
            await asyncio.sleep(due_s - time.monotonic())
            tasks.create_task(answer(min(due_s, time.monotonic())))
    return sorted(waits_ms)


async def run(audit, run=Audit.run):
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(run(audit))
        while audit._peers.own_name == "hub-0":
            await asyncio.sleep(0.2)
            if (orders / "go").exists():
                terms = json.loads((orders / "go").read_text())
                (orders / "go").unlink()
                (orders / "waits").write_text(json.dumps(await offer(audit, *terms)))
                (orders / "done").touch()


orders, Audit.run = Path(os.environ["ORDERS"]), run
