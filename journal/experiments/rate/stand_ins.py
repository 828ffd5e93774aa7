"""Runs a test cluster's nodes in one process, nearly free: stand_ins.py FOLDER [FIRST STEP].

A live question gets the real replies to one of 100 earlier ones, and goes on no record.
"""

import asyncio
import sys
from functools import lru_cache
from pathlib import Path

from concordance.lab.cluster.cluster import Cluster
from concordance.node import intake
from concordance.node.process import Node
from concordance.node.record.refilling import Refilling
from concordance.wire.messages import blocks_of
from concordance.wire.service import run_service

first_with, known, plain = {}, {}, intake.Intake.take


@lru_cache(64)
def lots_of(encoded):
    questions = intake._decode_questions(encoded)
    lots = [hash(each.text) % 100 for each in questions]
    first_with.update({lot: first_with.get(lot, e) for lot, e in zip(lots, questions, strict=True)})
    return questions[0].id, lots


def take(self, terms, batch):
    if batch.epoch <= 0 or not terms.at_once:
        return plain(self, terms, batch)
    own, (id, lots) = known.setdefault((self, batch.reach), {}), lots_of(bytes(batch.questions))
    for lot in set(lots) - own.keys():
        [own[lot]] = terms.at_once([first_with[lot].text], [[]], [first_with[lot].findings])
    return terms.channel.send_now(*blocks_of(id, terms.confirmed, [*map(own.get, lots)]))


async def run(stopping):
    cluster, (first, step) = Cluster(Path(sys.argv[1])), map(int, sys.argv[2:] or "01")
    nodes = (Node(cluster.config(name)) for name in cluster.nodes[first::step])
    await asyncio.gather(*(each.run(stopping) for each in nodes))


intake.Intake.take = take
Refilling.hear = Refilling.take = lambda *_: None
run_service(run)
