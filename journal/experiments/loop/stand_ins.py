"""Runs some of a test cluster's nodes in one process, nearly free: stand_ins.py FOLDER FIRST STEP.

A live question gets the real replies to one of 50 earlier ones, and goes on no record. With $FAR,
thirds of the nodes reply 10, 35 and 65 ms late, and each about 9 ms more. With $STALLED, that many
never reply. With $NAMED, replies name only so many.
"""

import asyncio
import gc
import os
import random
import sys
from contextlib import nullcontext
from functools import lru_cache
from pathlib import Path

from concordance.lab.cluster.cluster import Cluster
from concordance.node import intake, links, looking, process
from concordance.node.memory import Memory
from concordance.node.record.recorder import Recorder
from concordance.node.record.refilling import Refilling
from concordance.wire import channel
from concordance.wire.messages import blocks_of
from concordance.wire.service import raise_descriptor_limit, run_service

FIRST, STEP = map(int, sys.argv[2:])
first_with, known, delays_s, plain = {}, {}, {}, intake.Intake.take


@lru_cache(64)
def lots_of(encoded):
    questions = intake._decode_questions(encoded)
    lots = [hash(each.text) % 50 for each in questions]
    first_with.update({lot: first_with.get(lot, e) for lot, e in zip(lots, questions, strict=True)})
    return questions[0].id, lots


def cut(reply, most):
    entries = [reply[at : at + 3] for at in range(0, len(reply), 3)]
    best = set(sorted(entries, key=lambda each: each[2])[:most])
    return b"".join(filter(best.__contains__, entries))


def take(self, terms, batch):
    if batch.epoch <= 0 or not terms.at_once:
        return plain(self, terms, batch)
    own, (id, lots) = known.setdefault((self, batch.reach), {}), lots_of(bytes(batch.questions))
    for lot in set(lots) - own.keys():
        [own[lot]] = terms.at_once([first_with[lot].text], [[]], [first_with[lot].findings])
        own[lot] = cut(own[lot], int(os.environ.get("NAMED", "256")))
    blocks = blocks_of(id, terms.confirmed, [*map(own.get, lots)])
    if self not in delays_s:
        is_stalled = len(delays_s) * STEP + FIRST < int(os.environ.get("STALLED", "0"))
        far_s = (0.01, 0.035, 0.065)[len(delays_s) % 3] + random.uniform(0, 0.008)
        delays_s[self] = None if is_stalled else far_s * ("FAR" in os.environ)
    if delay_s := delays_s[self]:
        delay_s += random.expovariate(1 / 0.005)
        return asyncio.get_running_loop().call_later(delay_s, terms.channel.send_now, *blocks)
    return delay_s is None or terms.channel.send_now(*blocks)


async def run(stopping):
    cluster = Cluster(Path(sys.argv[1]))
    nodes = [process.Node(cluster.config(name)) for name in cluster.nodes[FIRST::STEP]]
    gc.disable()
    await asyncio.gather(*(each.run(stopping) for each in nodes))


raise_descriptor_limit()
intake.Intake.take, channel.DEAD_TICKS = take, 400
Refilling.hear = Refilling.take = lambda *_: None
# So many nodes' threads would stop the process, so they store nothing.
process.Memory, process._SWITCH_INTERVAL_S = lambda id, _: Memory(id), 0.005
Recorder.running, Recorder.note = lambda _: nullcontext(), lambda *_: True
links.verify, looking.until_next_look_s.__code__ = lambda *_: True, (lambda _: 5).__code__
run_service(run)
