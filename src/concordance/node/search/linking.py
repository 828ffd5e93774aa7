"""Links a caller's candidate to the hospital's own conditions, whose model then weighs it.

A candidate's chance is a sum of shares of those conditions' chances. It takes the whole of one
whose name has all of its words, and is no longer. If there is none, it takes a little of those
whose names are most like it. If no name is like it, it may be any of them by another name, but
hardly a common one, whose notes would have used that name too.

Only the model is consulted. So a link costs little, shows nothing more of the notes, and depends on
nothing that was asked before. linking.h has the loop.
"""

import math
import struct
from typing import NamedTuple

import numpy as np

from concordance.node.search.arithmetic import Floats, Integers, exp
from concordance.node.search.labelling import key_terms
from concordance.node.search.model import POSTING, Fit, Postings
from concordance.node.search.vectors import features_of
from concordance.node.search.wording import rows_in
from concordance.reading.rules import Reader
from concordance.wire.catalogue import codes_of

_MOST_LINKS = 16  # as in linking.h
_HEADER = struct.Struct("=fi")  # of `Link` there
_LONGEST = 200  # characters of a candidate that are read
# Each word of a condition's own name needs this share of its patients, or it may be a miscoded
# sibling's. That is waived if no other condition has one of the words, such as an eponym.
_LEAST_SHARE = 0.1
_AS_GOOD = 0.4  # times the patients of the best condition: another with the same name counts too
_UNSEEN = 0.03  # the share that a name is taken to have of a word that it lacks
# What an unknown name takes, in priors of a condition with too few patients: from the names that
# are like it, from the scarce conditions, and more from those if no name has any of its words.
_FROM_ALIKE, _FROM_SCARCE, _IF_UNHEARD_OF = 2.0, 0.1, 7.0
_SCARCITY = 1.5  # as in linking.h
_UNMET = 10  # conditions imagined beside its own, or a few common ones would count as scarce
_LOST = -1  # the vote on using the model, of a candidate that only its profile knows

NO_LINK = bytes(_HEADER.size + _MOST_LINKS * POSTING.itemsize)


class OwnModel(NamedTuple):
    """A model of the conditions that own_conditions.py finds."""

    names: Postings  # from a word to the share of each condition's patients who have it
    unknown_bias: float
    fit: Fit


class Linker:
    """Threads may share one."""

    def __init__(self, model: OwnModel, reader: Reader) -> None:
        self._read, self._little = reader.read, features_of(reader.read(["of, the, in, to, and"]))
        self._words = np.frombuffer(model.names.features, np.uint64)
        generic = features_of(reader.read(["disease, disorder, syndrome"]))
        self._is_generic = np.append(np.isin(self._words, generic), False)
        self._entries = np.frombuffer(model.names.entries, POSTING)
        # A word that no name has gets the row after the last, which is empty.
        self._starts = np.append(np.frombuffer(model.names.starts, np.int64), len(self._entries))
        biases = np.frombuffer(model.fit.baselines, np.float32).reshape(2, -1)[0].astype(np.float64)
        self._priors = 1 / exp(model.unknown_bias - biases)  # 1 for one with too few patients
        scarcities = exp(-_SCARCITY * (np.append(biases, model.unknown_bias) + 1))
        self._scarce_prior = math.fsum((scarcities * np.append(self._priors, _UNMET)).tolist())
        # A word that most names have, such as "likely", makes none longer.
        uses = np.diff(self._starts[:-1])
        is_telling = ~np.isin(self._words, self._little) & (2 * uses < np.sum(self._priors > 1.01))
        is_usual = (self._entries["weight"] == 1) & is_telling.repeat(uses)
        self._usual_words = np.bincount(self._entries["owner"], is_usual, len(biases))

    def link(self, candidate: str, is_known: bool) -> bytes:
        """For `weigh_list`. `is_known` is its profile's."""
        rows, size = self._rows_of(candidate), len(self._priors)
        least, likeness = np.tile(self._priors > 1.01, (2, 1)).astype(np.float64)
        unexplained, uses = self._usual_words.copy(), []
        for row in rows:
            entries = self._entries[self._starts[row] : self._starts[row + 1]]
            shares = np.bincount(entries["owner"], entries["weight"], size)
            unexplained -= shares == 1
            least = np.minimum(least, shares)
            if not self._is_generic[row]:
                likeness *= np.maximum(shares, _UNSEEN)
                uses.append(len(entries))
        is_longer = (unexplained > 0) & (least >= 0.5)
        needed = 0 if 1 in uses else _LEAST_SHARE
        named = least * self._priors * ((least >= needed) & ~is_longer)
        if len(rows) and named.any():
            best = _best(named, _AS_GOOD)
            return _packed(best, least[best] / least[best[0]], 0, 1)
        unheard_of = uses.count(0) / len(uses) if uses else 1
        best = _best(likeness * any(uses), 0)
        shares = _FROM_ALIKE * likeness[best] / likeness.cumsum()[-1] / self._priors[best]
        rest = _FROM_SCARCE + _IF_UNHEARD_OF * unheard_of * unheard_of
        return _packed(best, shares, rest / self._scarce_prior, _LOST * is_known)

    def _rows_of(self, candidate: str) -> Integers:
        """Those of its words. A code has several keys, and one that the hospital has is enough."""
        keys = key_terms(key for code in codes_of(None, [candidate]) for key in code.sought())
        coded = rows_in(self._words, np.array(keys, np.uint64))
        if len(coded := coded[coded < len(self._words)]):
            return coded[:1]
        words = np.setdiff1d(features_of(self._read([candidate[:_LONGEST]])), self._little)
        return rows_in(self._words, words[words < 1 << 32])


def _best(values: Floats, least_share: float) -> Integers:
    near = np.flatnonzero(values > least_share * values.max())
    return near[np.argsort(-values[near], kind="stable")[:_MOST_LINKS]]


def _packed(conditions: Integers, shares: Floats, rest: float, vote: int) -> bytes:
    entries = np.zeros(_MOST_LINKS, POSTING)
    entries["owner"][: len(shares)], entries["weight"][: len(shares)] = conditions, shares
    return _HEADER.pack(rest, vote) + entries.tobytes()
