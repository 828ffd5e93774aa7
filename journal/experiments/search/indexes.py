"""Compares tantivy, impact-ordered postings and shuffled postings: `indexes.py WORKLOAD`."""

import sqlite3
from contextlib import closing

import numpy as np
from measure import main
from tantivy_index import TantivyIndex

from concordance.node.search import index as shipped
from concordance.node.search import layout
from concordance.node.search.indexing import write_index
from concordance.node.search.scorer import weigh

PATIENTS = 20


class HighestImpactFirst(shipped.Index):
    """The textbook method: of all the terms' postings, read those that add most to a score."""

    def _shares(self, rarest_first):
        densities = np.frombuffer(self._postings, layout.POSTING)["density"]
        gains = [np.zeros(1, np.float32)]
        for term in rarest_first:
            head = densities[term.first : term.first + min(term.stored, self._budget)]
            gains.append(term.rarity * head / (head + 1.2))
        lowest = np.sort(np.concatenate(gains))[-self._budget :][0]
        return [
            (term.rarity, term.first, int((gain >= lowest).sum()), term.spellings)
            for term, gain in zip(rarest_first, gains[1:], strict=True)
        ]


def order_by_impact(folder):
    postings = np.memmap(folder / layout.POSTINGS, layout.POSTING, "r+")
    with closing(sqlite3.connect(folder / layout.LEXICON)) as lexicon:
        for first, stored in lexicon.execute("SELECT first, stored FROM stems"):
            part = postings[first : first + stored]
            part[:] = part[np.argsort(-part["density"], kind="stable")]


def scorer(index):
    return lambda question, candidates: weigh(
        index.mentions(question, candidates, PATIENTS), len(candidates), 1
    )


def ways(documents, folder):
    write_index(folder, documents(), depth=2**31)
    for budget in (1024, 2048, 4096, 8192, 32768):
        yield f"shuffled, {budget} postings", scorer(shipped.Index(folder, 1, budget))
    order_by_impact(folder)
    yield "impact order, 8192 shared by rarity", scorer(shipped.Index(folder, 1, 8192))
    yield "impact order, the highest 8192", scorer(HighestImpactFirst(folder, 1, 8192))
    (folder / "tantivy").mkdir()
    yield "tantivy", scorer(TantivyIndex(folder / "tantivy", documents()))


if __name__ == "__main__":
    main(ways)
