"""Confirms, corrects and erases while replicas are cut off, wiped and rolled back."""

import asyncio
import random
import shutil
import sys
import tempfile
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from concordance.hub.refusal import HubRefusal
from tests.epoch.actors import change_disk
from tests.hub.test_confirmation_store import GOUT, Hub, run

Hub.draws, counts = 20, Counter()


async def story(dice, *hubs):
    allowed, erased, sent = defaultdict(lambda: {None}), set(), []

    async def heal():
        for hub in hubs:
            hub.is_linked = True
        for at, hub in enumerate(hubs):
            vars(hub.store.keeper.ledger).pop("_write", None)
            hub.rejoin(hubs[at - 1])
        await asyncio.sleep(3)

    await asyncio.sleep(1)
    for step in range(40):
        hub, answer, lot = (
            dice.choice(hubs),
            f"answer-{step // 8 + dice.randrange(2)}",
            dice.random(),
        )
        old_disk, text = hub.folder.with_suffix(".old"), f"quokka {answer} {step} " * 200
        try:
            if lot < 0.5:
                attempt = await hub.new_attempt()
                if dice.random() < 0.3:
                    hub.as_it_writes(hub.cut_off)
                allowed[answer].add(text)
                sent.append((answer, replace(GOUT, question=text), attempt))
                await hub.confirm(*sent[-1])
                allowed[answer] = {text}
                counts["confirmed"] += 1
            elif lot < 0.65 and sent:
                counts["late copies"] += 1
                await hub.confirm(*dice.choice(sent))
            elif lot < 0.72:
                await hub.store.read_majority()
                await hub.store.erase(answer)
                erased.add(answer)
                counts["erased"] += 1
            elif lot < 0.85:
                await heal()
                for task in hub.tasks:
                    task.cancel()
                await asyncio.sleep(1)
                if old_disk.exists():
                    change_disk(hub.folder, True, dice.choice([None, old_disk]))
                    counts["lost disks"] += 1
                else:
                    shutil.copytree(hub.folder, old_disk)
                hub.start()
                hub.rejoin(*(each for each in hubs if each is not hub))
            else:
                await heal()
        except HubRefusal as refusal:
            counts[refusal.problem.code] += 1
    await heal()
    for answer in {*allowed, *erased}:
        held, *others = (hub.store.sample.confirmation(answer) for hub in hubs)
        assert others == [held, held]
        if answer in erased or hubs[0].store.is_erased(answer):
            assert not any(hub.files_hold(f"quokka {answer}".encode()) for hub in hubs)
        else:
            assert (held and held.question) in allowed[answer]


for seed in range(int(sys.argv[1])):
    with tempfile.TemporaryDirectory() as folder:
        run(Path(folder), seed, partial(story, random.Random(seed)))
print(dict(counts))
