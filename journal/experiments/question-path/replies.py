"""The processor time that a question takes in hub/nodes/, with no sockets, by its batch's size.

    PYTHONPATH=. python journal/experiments/question-path/replies.py

Each of 40 nodes sends a frame with its receipt, and then one with all its replies.
"""

import asyncio
import tempfile
import time
from pathlib import Path

import uvloop

from concordance.hub.epochs.prepared import Panel
from concordance.wire.messages import Questions, Receipt, Reply, Standing
from concordance.wire.numbering import Numbering
from tests.hub.benches import make_bench

NAMES, LISTED = [f"n{number}" for number in range(40)], [f"disease {n}" for n in range(50)]


async def run(size, stalled, folder):
    bench, sent, times_us = make_bench(folder), [], []
    panel = Panel(1, NAMES, [""] * 40, 8, 400, spare=3, numbering=Numbering([LISTED]))
    nodes = [bench.connect(name) for name in NAMES]
    bench.fanout._batching.wait_s = lambda *terms: 0
    for node in nodes:
        bench.links.received(node, [Standing(None, True, ("f",), (), True, (), True, False)])
        node.send_now = node.send = sent.append
    for number in range(300):
        replies = [Reply(number * size + at + 1, True, bytes(100)) for at in range(size)]
        started_s = time.process_time()
        asked = [bench.fanout.ask(panel, "why", LISTED) for _ in range(size)]
        while not (sent and type(sent[-1]) is Questions):
            await asyncio.sleep(0)
        for frame in ([Receipt(sent[-1].receipt)], replies):
            for node in nodes[stalled if number > 100 else 0 :]:
                bench.links.received(node, frame)
        await asked[-1]
        times_us.append((time.process_time() - started_s) * 1e6 / size)
        sent.clear()
        await asyncio.sleep(0.002)
    return sorted(times_us[150:])[75]


for size in (1, 10, 100):
    for stalled in (0, 2):
        with tempfile.TemporaryDirectory() as folder:
            took_us = uvloop.run(run(size, stalled, Path(folder)))
        print(f"batches of {size}, {stalled} stalled: {took_us:.0f} us a question")
