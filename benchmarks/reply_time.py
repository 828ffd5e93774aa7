"""Whether the time that a new candidate takes shows that one patient's note has it.

    python benchmarks/reply_time.py

For each kind of phrase, half of the candidates are in one note and half in none. It prints how
often one of the first was the slower of a random pair. Chance gives 50%, give or take 1.5.
"""

import random
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import numpy as np

from concordance.files.documents import Document
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.scorer import open_scorer

EACH = 800
KINDS = {"two words": (2, " "), "two words and a comma": (2, ", "), "three words": (3, " ")}


def slower_share(length, gap):
    """Every word is common, and so is every pair in a phrase of three."""
    dice = random.Random(0)
    words = ["".join(dice.choices("bcdfghklmnprtvz", k=7)) for _ in range(2 * EACH * length)]
    phrases = [words[start : start + length] for start in range(0, len(words), length)]
    texts = []
    for number, phrase in enumerate(phrases):
        apart = map(" ".join, pairwise(phrase)) if length > 2 else phrase
        texts += [". ".join(apart)] * 10
        texts.append(gap.join(phrase) if number % 2 else texts[-1])
    with tempfile.TemporaryDirectory() as scratch:
        write_snapshot(Path(scratch), (Document(str(n), each) for n, each in enumerate(texts)))
        scorer, took_s = open_scorer("a", {"snapshot": scratch}), np.zeros(len(phrases))
        for number in dice.sample(range(len(phrases)), len(phrases)):
            started_s = time.perf_counter()
            scorer.score("fever", [gap.join(phrases[number])])
            took_s[number] = time.perf_counter() - started_s
    return np.greater.outer(took_s[1::2], took_s[::2]).mean(), np.median(took_s)


if __name__ == "__main__":
    for kind, shape in KINDS.items():
        share, median_s = slower_share(*shape)
        print(f"{kind}: slower in {share:.1%} of pairs, at a median of {1e6 * median_s:.0f} µs")
