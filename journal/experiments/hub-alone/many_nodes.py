"""Runs all of a cluster's nodes in one process, with their replies cached: `many_nodes.py CLUSTER`.

One core then stands for 250 hospitals, so that a hub can be profiled on a small machine.
"""

import asyncio
import sys
from pathlib import Path

from concordance.lab.cluster.cluster import Cluster
from concordance.node import links
from concordance.node.process import Node
from concordance.node.scorer import OpenScorer
from concordance.wire.service import run_service

plain, known = OpenScorer.replies, {}


def replies(scorer, requests):
    own = known.setdefault((scorer.fingerprint, scorer.reach), {})
    return [own.get(e[0]) or own.setdefault(e[0], plain(scorer, [e])[0]) for e in requests]


async def run(stopping):
    cluster = Cluster(Path(sys.argv[1]))
    await asyncio.gather(*(Node(cluster.config(name)).run(stopping) for name in cluster.nodes))


OpenScorer.replies = replies
links.BUILT_IN_SCORER = "national_scorer:Cheap"  # so hubs ask for few replays, and no reports
run_service(run)
