"""The node's own CPU time for one reply, and for decoding, by the catalogue's size."""

import random
import time
from types import SimpleNamespace

from concordance.node.config import ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.wire.catalogue import Catalogue, Condition


def cost_ms(work, *arguments, times=200):
    started_s = time.process_time()
    for _ in range(times):
        work(*arguments)
    return f"{1000 * (time.process_time() - started_s) / times:.3f}"


print("conditions | decoding | a reply from `best` | a reply from `score`, in ms")
for size in (500, 10_000, 20_000):
    catalogue = Catalogue(Condition(f"condition {n}", f"C{n}", (f"c{n}",)) for n in range(size))
    weights = [random.random() ** 200 for _ in range(size)]
    best = random.sample(range(size), 50), [random.random() ** 4 for _ in range(50)]
    ranker = SimpleNamespace(best=lambda *_, best=best: best)
    scorers = [
        SimpleNamespace(for_catalogue=lambda _, ranker=ranker: ranker),
        SimpleNamespace(score=lambda *_, weights=weights: weights),
    ]
    opened = [OpenScorer(s, None, "", 8, ScorerConfig()).for_catalogue(catalogue) for s in scorers]
    replies = [cost_ms(each.replies, [("why", [])]) for each in opened]
    print(size, cost_ms(Catalogue.decode, catalogue.encoded, times=5), *replies, sep=" | ")
