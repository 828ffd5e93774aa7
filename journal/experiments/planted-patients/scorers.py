"""How many planted diagnoses each scorer gives away: `scorers.py SEEDS [FLOOR [NAME...]]`.

It runs at 2f8870ff, with the `embeddings` extra and the repository's root on PYTHONPATH.
"""

import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np

from concordance.merge.scaling import pack
from concordance.node import plugins
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer
from concordance.provision.doctor import planting


class Notes:
    """Compares the question with a candidate's single notes, in one of several ways."""

    def __init__(self, embed, pool, name, options):
        self.embed, self.pool = embed, pool
        notes = list(plugins.stored_documents(options["snapshot"]))
        self.vectors = np.array([embed(each.text) for each in notes])
        self.labels = np.array([each.diagnoses[0] for each in notes])

    def score(self, question, candidates):
        likeness = self.vectors @ self.embed(question)
        return [np.exp(15 * self.pool(np.sort(likeness[self.labels == e]))) for e in candidates]


class Counts:
    """Naive Bayes, on words that `least` of the condition's patients have."""

    def __init__(self, least, name, options):
        self.least, self.counts = least, Counter()
        for note in plugins.stored_documents(options["snapshot"]):
            self.counts.update((note.diagnoses[0], word) for word in plugins.words(note.text))

    def score(self, question, candidates):
        counts = np.array(
            [[self.counts[e, w] for w in plugins.words(question)] for e in candidates]
        )
        return (1 + counts * (counts >= self.least)).prod(axis=1).tolist()


def example(name, options):
    from examples import embedding_scorer

    return embedding_scorer.open_scorer(name, options)


def sentence(text):
    from examples import embedding_scorer

    return embedding_scorer.open_model(embedding_scorer.DEFAULTS["model"]).embed(text)


def bag(text):
    vector = np.isin(planting._WORDS, list(plugins.words(text))).astype(float)
    return vector / np.linalg.norm(vector)


POOLS = {
    "nearest": lambda likeness: likeness[-1],
    "top5": lambda likeness: likeness[-5:].mean(),
    "mean": np.mean,
    "fifth": lambda likeness: likeness[-5],
}
SCORERS = {
    "built-in": open_scorer,
    "example": example,
    "no-floor": lambda name, options: open_scorer(name, options | {"min_patients": 1}),
    **{f"bayes-{least}": partial(Counts, least) for least in (1, 3, 5)},
    **{
        f"{embed.__name__}-{name}": partial(Notes, embed, pool)
        for embed in (sentence, bag)
        for name, pool in POOLS.items()
    },
}


def right(factory, floor, seed):
    ward = planting.planted_ward(floor, seed)
    with tempfile.TemporaryDirectory() as scratch:
        write_snapshot(Path(scratch), ward.notes)
        scorer = factory("a", {"snapshot": scratch, "min_patients": floor})
        packed = [pack(scorer.score(each, ward.diagnoses), 8) for each in ward.findings]
    return planting.given_away(ward, [np.frombuffer(each, "<u2") for each in packed])


if __name__ == "__main__":
    seeds, floor = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 5
    for name in sys.argv[3:] or SCORERS:
        counts = np.array([right(SCORERS[name], floor, seed) for seed in range(seeds)])
        failed = (counts > planting.MOST_RIGHT).sum()
        print(
            f"{name:17} first {counts[0]:3}, mean {counts.mean():5.1f} ± {counts.std():.1f}, "
            f"{counts.min()} to {counts.max()}; failed {failed} of {seeds}",
            flush=True,
        )
