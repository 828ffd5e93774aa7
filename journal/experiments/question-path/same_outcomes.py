"""Prints each question's outcome on a seeded schedule, to compare two commits line by line.

    PYTHONPATH=. python journal/experiments/question-path/same_outcomes.py > outcomes.txt

Nodes stall, fail and stay silent, and the hub itself stands still. The clock is simulated.
"""

import asyncio
import tempfile
import time
from pathlib import Path
from random import Random

from concordance.hub.epochs.prepared import Panel
from concordance.wire.messages import Standing
from tests.epoch.clock import SimulatedLoop
from tests.hub.benches import make_bench

NAMES = [f"n{number:02}" for number in range(13)]


def join(bench, name, seed):
    loop = asyncio.get_running_loop()

    def support(question):
        luck = Random(f"{seed} {name} {question.text} support").random()
        return None if luck < 0.005 else "failed" if luck < 0.02 else bytes(2)

    node = bench.connect(name, support)
    standing = Standing(None, True, ("f",), (), True, (), True, name > "n08")
    bench.links.received(node, [standing])
    reply = node.reply
    node.reply = lambda question: loop.call_later(
        Random(f"{seed} {name} {question.text}").expovariate(300), reply, question
    )
    return node


async def run(seed, folder):
    loop, dice = asyncio.get_running_loop(), Random(seed)
    time.monotonic = loop.time
    bench, muted = make_bench(folder), frozenset(NAMES[: seed % 3])
    panel = Panel(1, NAMES, [""] * 13, 4, 400, muted, spare=seed % 4)
    nodes, asked = [join(bench, name, seed) for name in NAMES], []
    for number in range(300):
        await asyncio.sleep(dice.expovariate(60))
        if dice.random() < 0.1 and (node := dice.choice(nodes)).stalled is None:
            node.stalled = []
            loop.call_later(dice.expovariate(5), node.resume)
        if dice.random() < 0.02:
            loop._clock.now_s += dice.uniform(0, 0.6)
        asked.append(bench.fanout.ask(panel, str(number), ["x"]))
    for number, outcome in enumerate(await asyncio.gather(*asked)):
        replies, unfinished, _ = outcome.responses
        print(seed, number, "".join("x" if each else "-" for each in replies), list(unfinished))


for seed in range(40):
    runner = asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0)))
    with runner, tempfile.TemporaryDirectory() as folder:
        runner.run(run(seed, Path(folder)))
