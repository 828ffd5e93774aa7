"""The kinds of evidence in a question, and the weight that teaching cases give to each.

Naive Bayes alone would count a phrase and its words twice, and would read a question as if it were
a note. So each kind of evidence has a weight, and a softmax regression fits those.
"""

from collections.abc import Callable, Iterator
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from concordance.reading.rules import Reading
from concordance.shared_model.features import (
    AFFIRMED,
    ALONE,
    DENIED,
    IS_DENIED,
    IS_WORD,
    PAST,
    Floats,
    Integers,
    Keys,
    keys_of,
    phrases_in,
    rows_in,
)
from concordance.shared_model.model import ANY_WORD, KNOWN_WORD, LONGEST_SHARE, NEW_WORD
from concordance.shared_model.names import Names
from concordance.shared_model.pool import Pool
from concordance.shared_model.rates import Rates, blocks
from concordance.shared_model.recall import Recall
from concordance.shared_model.vocabulary import Vocabulary

_F = np.float32
_STRAY, _LEAST_RATE = 0.5, 0.0015  # what a question may say by chance: times the usual, and more
_DENIABLE, _ROUTINE = 0.1, 3e-4
_WORDIEST, _SLIGHT_RATE = 0.7, 0.3
MOST_AFFIRMED = 40  # phrases, past which the gain stays the same

# Its cells at these rows, and at these columns or all. Whole ones would take gigabytes.
Matrix = Callable[[Integers, Integers | None], Floats]


class Channel(IntEnum):
    """How a question uses a feature."""

    SAID = 0
    PAST = 1
    ALONE = 2
    DENIED = 3
    KNOWN_WORD = 4
    NEW_WORD = 5
    DENIED_WORD = 6
    NAME = 7
    PAST_NAME = 8
    RECALLED = 9


class Term(NamedTuple):
    """A kind of evidence: the uses in a channel, each with its row of a matrix."""

    channel: Channel
    matrix: str
    start: float = 0  # its weight, until cases show a better


TERMS = (
    Term(Channel.SAID, "own", 0.8),
    Term(Channel.SAID, "family"),
    Term(Channel.SAID, "wordy"),
    Term(Channel.PAST, "own", 0.5),
    Term(Channel.PAST, "family"),
    Term(Channel.ALONE, "own", 0.7),
    Term(Channel.ALONE, "family"),
    Term(Channel.DENIED, "deniable", 0.3),
    Term(Channel.DENIED, "denied", 0.5),
    Term(Channel.DENIED, "denied family"),
    Term(Channel.DENIED, "family"),
    Term(Channel.KNOWN_WORD, "own"),
    Term(Channel.NEW_WORD, "own", 0.4),
    Term(Channel.NEW_WORD, "family"),
    Term(Channel.NEW_WORD, "worded"),
    Term(Channel.DENIED_WORD, "family"),
    Term(Channel.NAME, "names"),
    Term(Channel.PAST_NAME, "names"),
    Term(Channel.RECALLED, "recalled"),
    Term(Channel.RECALLED, "recalled family"),
)
BIAS_STARTS = (1, 0, 0)
SAME_FOR_ALL = "wordy", "worded"  # the matrices whose rows are all alike


class Entries(NamedTuple):
    """What each key of a question stands for. A key may have two entries."""

    keys: Keys  # rising
    channels: Integers
    rows: Integers


def entries_of(vocabulary: Vocabulary, names: Names, recall: Recall) -> Entries:
    """With a key for each sense, as scoring.h makes them."""
    wordings = vocabulary.wordings
    chosen = (wordings.kinds & IS_DENIED == 0) & (vocabulary.rows >= 0)
    keys = vocabulary.keys[chosen] & ~np.uint64(IS_WORD)
    rows, is_word = vocabulary.rows[chosen], wordings.kinds[chosen] & IS_WORD > 0
    is_alone = wordings.words[chosen, 0] >= ALONE
    groups = [
        (~is_word & ~is_alone, AFFIRMED, Channel.SAID),
        (~is_word & ~is_alone, PAST, Channel.PAST),
        (~is_word & ~is_alone, DENIED, Channel.DENIED),
        *((is_alone, sense, Channel.ALONE) for sense in (AFFIRMED, PAST)),
        *((is_word, KNOWN_WORD | sense, Channel.KNOWN_WORD) for sense in (AFFIRMED, PAST)),
        *((is_word, NEW_WORD | sense, Channel.NEW_WORD) for sense in (AFFIRMED, PAST)),
        *((is_word, kind | DENIED, Channel.DENIED_WORD) for kind in (KNOWN_WORD, NEW_WORD)),
    ]
    found = [(keys[some] | np.uint64(bits), rows[some], e) for some, bits, e in groups]
    found += [
        (names.keys | np.uint64(kind | sense), np.arange(len(names.keys)), channel)
        for sense, channel in ((AFFIRMED, Channel.NAME), (PAST, Channel.PAST_NAME))
        for kind in (KNOWN_WORD, NEW_WORD)
    ]
    found += [(recall.keys | np.uint64(ANY_WORD), np.arange(len(recall.keys)), Channel.RECALLED)]
    every, all_rows = (np.concatenate([each[at] for each in found]) for at in range(2))
    channels = np.repeat([each[2] for each in found], [len(each[0]) for each in found])
    order = np.argsort(every, kind="stable")
    return Entries(every[order], channels[order], all_rows[order])


class Uses(NamedTuple):
    """Those of one channel, in order of questions."""

    questions: Integers
    rows: Integers
    shares: Floats

    def sums(self, matrix: Matrix, columns: Integers) -> Floats:
        """Each question's sum of its rows, at its own columns."""
        sums = np.zeros(columns.shape, _F)
        for turn in self._turns(columns.shape[1]):
            questions = self.questions[turn]
            sums[questions] += self.shares[turn, None] * matrix(self.rows[turn], columns[questions])
        return sums

    def add_to(self, sums: Floats, matrix: Matrix, weight: float) -> None:
        """Adds each question's rows to its sums."""
        for turn in self._turns(sums.shape[1]):
            rows = matrix(self.rows[turn], None)
            sums[self.questions[turn]] += (_F(weight) * self.shares[turn, None]) * rows

    def spread(self, matrix: Floats, wishes: Floats, weight: float) -> None:
        """Adds each question's wishes to its rows."""
        for question, row, share in zip(self.questions, self.rows, self.shares, strict=True):
            matrix[row] += (weight * share) * wishes[question]

    def _turns(self, width: int) -> Iterator[Integers]:
        """Each question's first use, then each one's second, and so on."""
        places = np.arange(len(self.questions)) - self.questions.searchsorted(self.questions)
        order = np.argsort(places, kind="stable")
        for turn in np.split(order, np.flatnonzero(np.diff(places[order])) + 1):
            yield from (turn[some] for some in blocks(len(turn), width))


class Asked(NamedTuple):
    """Some questions, in a vocabulary's terms."""

    uses: list[Uses]  # by channel
    affirmed: Integers  # how many such phrases each has


def asked_in(texts: Reading, fillers: tuple[int, ...], entries: Entries) -> Asked:
    """As scoring.h reads them."""
    found = phrases_in(texts, fillers)
    senses = found.senses.astype(np.uint64)
    is_known = rows_in(entries.keys, found.keys | senses) >= 0
    kinds = np.where(is_known, KNOWN_WORD, NEW_WORD).astype(np.uint64) | senses
    words, owners = keys_of(found.words), found.texts.repeat(found.lengths)
    worded = words | kinds.repeat(found.lengths), words | np.uint64(ANY_WORD)
    keys = np.concatenate([found.keys | senses, *worded])
    questions = np.concatenate([found.texts, owners, owners])
    roots = (found.lengths.clip(max=LONGEST_SHARE) ** -0.5).repeat(found.lengths)
    shares = np.concatenate([np.ones(len(senses)), roots, np.ones(len(words))]).astype(_F)

    firsts, lasts = (entries.keys.searchsorted(keys, side) for side in ("left", "right"))
    uses = np.append(np.flatnonzero(lasts > firsts), np.flatnonzero(lasts > firsts + 1))
    at = np.append(firsts[lasts > firsts], firsts[lasts > firsts + 1] + 1)
    order = np.argsort(-shares[uses], kind="stable")
    order = order[np.unique((questions[uses] << 32 | at)[order], return_index=True)[1]]
    uses, at = uses[order], at[order]
    by_channel = [entries.channels[at] == each for each in Channel]
    return Asked(
        [Uses(questions[uses[e]], entries.rows[at[e]], shares[uses[e]]) for e in by_channel],
        np.bincount(found.texts[found.senses == AFFIRMED], minlength=len(texts.ends)),
    )


class Evidence(NamedTuple):
    """What the rates say."""

    matrices: dict[str, Matrix]
    biases: Floats  # a row for each kind
    usual: Floats  # for each feature, the share of cases that have it
    is_agreed: np.ndarray  # whether some honest table has it


def stray_of(rates: Rates) -> Floats:
    """How often a question has each feature by chance."""
    return _F(_STRAY) * rates.usual + _F(_LEAST_RATE)


def evidence_of(rates: Rates, pool: Pool, names: Names, recall: Recall) -> Evidence:
    """Each matrix is of logarithms, which are about 0 where a feature says nothing."""
    vocabulary = pool.vocabulary
    stray, denials = stray_of(rates), vocabulary.denials
    plain = rates.background + stray
    # A physician denies what was thought of, which is far rarer than a routine denial.
    routine = np.append(rates.background, 0)[denials, None].astype(_F) + _F(_ROUTINE)
    own, family = _cells(rates.own), _cells(rates.family)

    def lift(of: Matrix) -> Matrix:
        return lambda rows, at: np.log((of(rows, at) + stray[rows]) / plain[rows])

    def denied(of: Matrix) -> Matrix:
        return lambda rows, at: lift(of)(denials[rows], at) * (denials[rows, None] >= 0)

    def deniable(rows: Integers, at: Integers | None) -> Floats:
        thought_of = (family(rows, at) + own(rows, at)) / 2 - rates.background[rows]
        logs: Floats = np.log1p(thought_of.clip(0, _DENIABLE) / routine[rows])
        return logs

    kinds = np.array([[0], [IS_WORD], [IS_DENIED]])
    wordy, worded, denying = _wordiness(
        rates.own, (vocabulary.kinds == kinds) & ~vocabulary.is_alone
    )
    matrices: dict[str, Matrix] = {
        "own": lift(own),
        "family": lift(family),
        "deniable": deniable,
        "denied": denied(own),
        "denied family": denied(family),
        "wordy": lambda rows, at: _cells(wordy[None])(0 * rows, at),
        "worded": lambda rows, at: _cells(worded[None])(0 * rows, at),
        "names": _cells(names.weights),
        "recalled": _cells(recall.own),
        "recalled family": _cells(recall.family),
    }
    biases = np.array([rates.prevalences, wordy, denying], _F)
    return Evidence(matrices, biases, rates.usual[:, 0], pool.usual > 0)


def _cells(whole: Floats) -> Matrix:
    return lambda rows, at: whole[rows] if at is None else whole[rows[:, None], at]


def _wordiness(own: Floats, chosen: np.ndarray) -> Floats:
    """A condition with more findings is less likely to show any one of them first."""
    totals = np.full((len(chosen), own.shape[1]), 1e-3, _F)
    # Slight rates are left out, since a liar's few counts can make a great many of those.
    for rows in blocks(*own.shape):
        totals += chosen[:, rows].astype(_F) @ (own[rows] ** 2 / (own[rows] + _F(_SLIGHT_RATE)))
    found: Floats = np.log(totals / np.median(totals, axis=1, keepdims=True))
    return found.clip(-_WORDIEST, _WORDIEST)
