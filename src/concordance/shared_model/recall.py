"""What the teaching cases themselves say of each word. Tiny hospitals' tables say less.

Each case is judged by the counts of the other *folds*, so the weights that are fitted to it are
those that suit a new question.
"""

from typing import NamedTuple

import numpy as np

from concordance.reading.rules import Reading
from concordance.shared_model.features import Floats, Integers, Keys, keys_of, phrases_in, rows_in
from concordance.shared_model.synonyms import unit

FEWEST_FOR_A_CONDITION = 3  # cases, on average, for them to be worth counting

_F = np.float32
_FOLDS = 8
# Without these, sets would show a case's diagnosis to whoever knows its words.
_FEWEST_IN_A_CELL, _SURPRISE = 3, 1.75  # standard deviations, with any one case left out
_MOST_WORDS = 1_500
_STRAY_CASES, _LEAST_STRAY = 50, 0.15  # a count by chance: the word's share of so many, and more


class Recall(NamedTuple):
    """Each matrix has a row for each word, and then as many again without each fold in turn."""

    keys: Keys  # rising
    own: Floats
    family: Floats

    def held_out(self, rows: Integers, cases: Integers) -> Integers:
        """The rows for these words that don't count these cases."""
        return rows + len(self.keys) * (1 + cases % _FOLDS)


def no_recall(conditions: int) -> Recall:
    """That of a model which keeps nothing of its cases."""
    return Recall(np.empty(0, np.uint64), *np.zeros((2, 0, conditions), _F))


def recall_of(questions: Reading, answers: Integers, named: Keys, names: Floats) -> Recall:
    """A condition's name counts as one more case. `names` has a row for each of the `named`."""
    found = phrases_in(questions)
    keys, rows = np.unique(keys_of(found.words), return_inverse=True)
    pairs = np.unique(rows * len(answers) + found.texts.repeat(found.lengths))
    rows, cases = np.divmod(pairs, len(answers))
    users = np.bincount(rows, minlength=len(keys))
    best = np.argsort(-users, kind="stable")[:_MOST_WORDS]
    kept = keys[np.sort(best[users[best] >= _FEWEST_IN_A_CELL])]
    rows, size = rows_in(kept, keys)[rows], names.shape[1]
    in_names = np.vstack([names > 0, np.zeros(size, np.bool_)])[rows_in(named, kept)]

    def without(fold: int) -> tuple[Floats, Floats]:
        some = (cases % _FOLDS != fold) & (rows >= 0)
        having: Floats = np.zeros((len(kept), size), _F)
        np.add.at(having, (rows[some], answers[cases[some]]), 1)
        usual = (having.sum(axis=1, keepdims=True) + _F(0.5)) / _F(len(answers) + size)
        by_chance = usual * np.bincount(answers, minlength=size).astype(_F)
        tells = having - 1 > by_chance + _SURPRISE * np.sqrt(by_chance)
        having = having * (tells & (having >= _FEWEST_IN_A_CELL)) + in_names
        profiles = unit((np.sqrt(having) * np.log(usual)).T)
        likeness = np.square(profiles @ profiles.T)
        np.fill_diagonal(likeness, 0)
        lent = having @ (likeness / (likeness.sum(axis=0) + _F(1e-9)))
        stray = _STRAY_CASES * usual + _F(_LEAST_STRAY)
        return np.log1p(having / stray), np.log1p(lent / stray)

    own, family = zip(*map(without, range(-1, _FOLDS)), strict=True)
    return Recall(kept, np.vstack(own), np.vstack(family))
