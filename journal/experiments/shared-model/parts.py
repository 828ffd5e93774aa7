"""The model's own sets with one part taken out.

PYTHONPATH=benchmarks python journal/experiments/shared-model/parts.py KEPT PART[/POISON]...
"""

import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np
import shared_model as bench

from concordance.shared_model import building, pool, rates, teaching, vocabulary

WITHOUT = {
    "nothing": (pool, "_LEAST_SHARE", pool._LEAST_SHARE),
    "synonyms": (vocabulary, "meanings_of", lambda wordings, *_: wordings.keys),
    "borrowing": (rates, "_lent", lambda likeness, _: 0 * likeness),
    "exposure": (rates, "share_shown", lambda means, bars, _: np.ones_like(means + bars)),
    "weights": (building, "taught", lambda *_: teaching.START),
    "handicap": (building, "handicaps_for", lambda _, prevalences: 0 * prevalences),
    "cap": (pool, "_LEAST_SHARE", 1),
    "dropping": (building, "_helpful", lambda lesson: np.arange(len(lesson.pool.parts))),
}

bench.kept = kept = bench.Kept(Path(sys.argv[1]), 10_000)
for each in sys.argv[2:]:
    part, _, poison = each.partition("/")
    with patch.object(*WITHOUT[part]):
        how, sets = bench.advised(poison or "honest")
    hits = sets[np.arange(len(sets)), kept.answers[kept.tested]]
    print(each, how, f"{sets.sum(axis=1).mean():.2f}", f"{hits[kept.rare].mean():.1%}", sep=" | ")
