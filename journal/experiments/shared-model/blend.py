"""Nodes blend the model into their replies, which then go through the group rule.

    PYTHONPATH=benchmarks python journal/experiments/shared-model/blend.py KEPT OWN_SHARE WAY

Tables are honest. The rule misses 4%, which pays for the fifth of the cases that liars may have
given, as the hubs' bar does. Its sets are then joined with the same floor.
"""

import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import ramps
import shared_model as bench

from concordance.merge.levels import UNNAMED
from concordance.shared_model.building import build

folder, own_share, way = Path(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
bench.kept = kept = bench.Kept(folder, 10_000)
sent = [each.encode() for each in kept.tables]
model = build(sent, kept.catalogue, kept.cases[: len(kept.teaching)], kept.budget).encoded


def blended(table, rows):
    shared, levels = kept.logs(model, rows) / np.float32(-16), np.empty_like(table.levels)
    for node in range(table.nodes):
        own = table.levels[:, node, :-1]
        last = np.where(own == UNNAMED, 0, own).max(axis=1, keepdims=True) + np.float32(8)
        mixed = (shared + own_share * (np.minimum(own, last) - shared)).astype(np.float32)
        mixed += 8 * np.log2(np.exp2(-mixed / 8).sum(axis=1, keepdims=True))
        mixed = np.where(mixed < 159, np.ceil(mixed).clip(0), UNNAMED).astype(np.uint8)
        levels[:, node] = ramps.named(mixed)
    return replace(table, levels=levels)


floor = bench.unshared(0.8, way)
advice = kept.logs(model, kept.tested) >= kept.bar(model)
few, hits = advice[: kept.sized], advice[np.arange(len(advice)), kept.answers[kept.tested]]
kept.known = blended(kept.known.take(kept.cutting), kept.cutting)
kept.heldout = blended(kept.heldout, kept.tested)
for name, sets in {"hubs": (few, few, hits, hits), "blend": bench.unshared(0.96, way)}.items():
    joined = bench.Sets(*map(np.logical_or, sets, floor))
    print(name, own_share, way, *bench.Sets(*sets).cells()[:2], *joined.cells(), sep=" | ")
