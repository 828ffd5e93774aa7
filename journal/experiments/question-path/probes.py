"""What the stall probes save, with the real fan-out and 40 played nodes on a simulated clock.

    PYTHONPATH=. python journal/experiments/question-path/probes.py

Nodes stall as in benchmarks/stalls.py. A stalled node reads nothing, and its scorer stands still.
"""

import asyncio
import math
import tempfile
import time
from pathlib import Path
from random import Random

from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.receipt_timers import ReceiptTimers
from tests.epoch.clock import SimulatedLoop
from tests.hub.benches import make_bench

NAMES, QUESTIONS = [f"n{number}" for number in range(40)], 6_000


async def run(rate_per_s, scoring_s, folder):
    loop, dice = asyncio.get_running_loop(), Random(0)
    time.monotonic = loop.time
    bench, panel = make_bench(folder), Panel(1, NAMES, [""] * 40, 8, 400, spare=3)
    nodes, held = [bench.connect(name) for name in NAMES], {name: [] for name in NAMES}
    bench.links.without_plugin = set(NAMES)  # so that doubts don't add to the unfinished
    for name, node in zip(NAMES, nodes, strict=True):

        def finish(question, node=node, reply=node.reply, held=held[name]):
            reply(question) if node.stalled is None else held.append((reply, question))

        node.reply = lambda question, finish=finish: loop.call_later(scoring_s, finish, question)

    async def stall(lane):
        dice = Random(lane)
        while True:
            node = dice.choice(nodes[lane::3])
            node.stalled = [] if not lane or dice.random() < 0.5 else None
            await asyncio.sleep(math.exp(dice.uniform(math.log(0.05), math.log(2))))
            if node.stalled is not None:
                while held[node.peer.name]:
                    reply, question = held[node.peer.name].pop(0)
                    reply(question)
                node.resume()

    lanes, asked = [loop.create_task(stall(lane)) for lane in range(3)], []
    for _ in range(QUESTIONS):
        await asyncio.sleep(dice.expovariate(rate_per_s))
        asked.append(bench.fanout.ask(panel, "why", ["x"]))
    outcomes = await asyncio.gather(*asked)
    for lane in lanes:
        lane.cancel()
    waits_ms = sorted(each.answer_ms for each in outcomes)
    unfinished = sum(bool(each.responses.unfinished) for each in outcomes) / QUESTIONS
    p99, p999 = (waits_ms[int(share * QUESTIONS)] for share in (0.99, 0.999))
    return f"p99 {p99:.0f} ms, p99.9 {p999:.0f} ms, {unfinished:.2%} unfinished"


take_probe = ReceiptTimers.take_probe
for rate_per_s in (2, 100):
    for scoring_s in (0.0005, 0.02):
        for probes in (True, False):
            ReceiptTimers.take_probe = take_probe if probes else lambda *terms: False
            runner = asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0)))
            with runner, tempfile.TemporaryDirectory() as folder:
                found = runner.run(run(rate_per_s, scoring_s, Path(folder)))
            print(f"{rate_per_s}/s, {1000 * scoring_s} ms to score, {probes=}: {found}", flush=True)
