"""A node's cost for one reply, by the catalogue's size and the question's length. Caches are warm.

    python journal/experiments/node-speed/catalogues.py SNAPSHOT

SNAPSHOT is a hospital of `concordance synth W --plain --indexed`, with the default seed.
"""

import random
import sys
import time
from itertools import islice

from concordance.lab.synth.notes import notes
from concordance.lab.synth.questions import questions
from concordance.lab.synth.vocabulary import CLUES
from concordance.lab.synth.world import make_world
from concordance.merge.scaling import pack
from concordance.merge.sparse import pack_sparse
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Condition

world = make_world(40, 2_000_000, 0)
rows = list(islice(questions(world), 1000))
texts = [note.text for note in islice(notes(world, 0), 6000)]
long = [" ".join(" ".join(texts[at : at + 30]).split()[:400]) for at in range(0, 6000, 30)]
assert {len(each.split()) for each in long} == {400}
extra = [f"{name} with {clue}" for name in world.names for clue in CLUES]
names = world.names + random.Random(0).sample(extra, 20_000 - len(world.names))
scorer = open_scorer("timed", {"snapshot": sys.argv[1]})


def mean_us(reply, asked):
    best_s = float("inf")
    for _ in range(3):
        started_s = time.thread_time()
        for question, row in zip(asked, rows, strict=False):
            reply(question, row["candidates"])
        best_s = min(best_s, time.thread_time() - started_s)
    return round(1e6 * best_s / len(asked))


def show(label, reply):
    print(label, mean_us(reply, [row["question"] for row in rows]), mean_us(reply, long), "us")


show("list of 50:", lambda question, listed: pack(scorer.score(question, listed)))
for size in (100, 500, 2000, 20_000):
    started_s = time.thread_time()
    ranker = scorer.for_catalogue(list(map(Condition, names[:size])))
    label = f"catalogue of {size}, prepared in {time.thread_time() - started_s:.1f} s:"
    show(label, lambda question, _, best=ranker.best: pack_sparse(*best(question, 50)))
