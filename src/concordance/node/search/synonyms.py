"""Learns from a hospital's own notes which words mean the same, with no dictionary and no labels.

A feature's *company* is what the other clauses of its notes say. Two wordings of one finding keep
the same company, and a note that has one has no need of the other. Two findings of one disease keep
the same company too, but they do turn up together. That finds "renal" for "kidney".

"Pain" and "ache" go with many diseases, and not equally. But "knee pain" and "knee ache" keep the
same company, and so do "hip pain" and "hip ache". So two more rounds compare words by their pairs.

Company is hashed into a row of sums. Its noise would make rare words look unlike any other, so the
patients are split into parts, and only the products of different parts are counted.

A surname that took a finding's meaning would show a diagnosis. So a patient counts once in any
company, and a likeness must also be *vouched* for: it must show in the company that the floor's
number of each word's patients keep, with all rarer company left out.
"""

from typing import NamedTuple

import numpy as np

from concordance.node.search import _features
from concordance.node.search.arithmetic import Floats, Integers, ranges
from concordance.node.search.index import Features, Index
from concordance.node.search.slips import find_slips
from concordance.node.search.survey import Survey
from concordance.node.search.wording import is_affirmed, words_of
from concordance.reading.meanings import (
    fixed_meanings,
    lexicon_of,
    marked_numbers,
    wording_meanings,
)

_SURVEYED_TERMS = 15_000_000
_MOST_COMPARED = 4000  # features, in each round
_FEWEST_PATIENTS = 10  # or twice the floor
_PARTS, _COLUMNS = 4, 1024
_COMMONEST_COMPANY = 0.2  # as a share of the passages
_RARE_COMPANY = 0.0005  # commoner company weighs less
_ROW_LENGTH = 2000  # so that every sum of products is a whole number that 32-bit floats hold
_LEAST_SIGNAL = 6.4  # as a share of a row's square, times the root of the columns in use
_ALIKE_WORDS, _ALIKE_PAIRS, _ALIKE_SLIPS = 0.99, 0.87, 0.6  # cosines
_VOUCHED = 0.5  # the cosine that the company which passes the floor must give by itself
_SLACK = 0.2  # off the first, for each of two words whose company is mostly noise
_TOGETHER = 0.05  # at most, as a share of the rarer one's uses
_FEWEST_PARTNERS = 3
_IN_COMMON = 0.4  # of each word's pairs. "Also high" keeps the company of "also fever".

_ROLE = np.dtype([("key", "u8"), ("usual", "f4"), ("column", "i2"), ("weight", "i2")])  # company.h


class _Company(NamedTuple):
    """Of some features, the commonest first."""

    features: Features
    uses: Floats
    cosines: np.ndarray  # of each with each, or 0 where noise hides it
    noise: np.ndarray  # as a share of each row's square
    together: np.ndarray  # how many patients have each in a note with each, in another clause
    is_vouched: np.ndarray  # whether each is like each by the company that passes the floor


class _Matches(NamedTuple):
    """Words that could take commoner words' meanings. The commonest takers come first."""

    takers: Integers
    givers: Integers


def learn_lexicon(index: Index, floor: int) -> bytes:
    """For wording.py. It depends on no catalogue, and on no word that is under the floor."""
    survey = Survey(index, _SURVEYED_TERMS)
    meanings, possible = find_slips(index, survey, floor, _common_from(floor))
    given = wording_meanings() if index.tests_cells else {}
    meanings = {word: given.get(meant, meant) for word, meant in meanings.items()} | given
    for of_pairs in (False, True, True):
        company = _company(survey, lexicon_of(meanings), floor, of_pairs)
        matches = _alike_in_pairs(company) if of_pairs else _alike_words(company, possible)
        taken: dict[int, int] = {}
        for taker, giver in zip(matches.takers.tolist(), matches.givers.tolist(), strict=True):
            if giver not in taken:
                taken.setdefault(taker, giver)
        meanings = {word: taken.get(meant, meant) for word, meant in meanings.items()} | taken
    index.page_out()
    return lexicon_of(meanings | marked_numbers() if given else meanings)


def _common_from(floor: int) -> int:
    return max(2 * floor, _FEWEST_PATIENTS)


def _alike_words(company: _Company, slips: dict[int, int]) -> _Matches:
    _, words = words_of(company.features)
    is_slip = np.array([slips.get(word, 0) for word in words.tolist()])[:, None] == words
    company.cosines[(is_slip | is_slip.T) & (company.cosines > _ALIKE_SLIPS)] = np.inf
    slack = _SLACK * company.noise
    is_alike = company.cosines + slack > _ALIKE_WORDS - slack[:, None]
    rare, common = np.nonzero(np.tril(is_alike & company.is_vouched, -1))
    few, many = company.uses[rare], company.uses[common]
    # A word for a place recurs in a note, so its synonym may be there as often.
    again = 2.0 * company.together.diagonal()
    expected = (again[rare] + again[common]) / (few * few + many * many) * few * many
    allowed = expected + 2 * np.sqrt(expected) + _TOGETHER * np.minimum(few, many)
    kept = np.flatnonzero(company.together[rare, common] <= allowed)
    kept = kept[np.lexsort((-company.cosines[rare, common][kept], rare[kept]))]
    return _Matches(words[rare[kept]], words[common[kept]])


def _alike_in_pairs(company: _Company) -> _Matches:
    clear = np.flatnonzero(company.cosines.diagonal())
    first, second = words_of(company.features[clear])
    pairs, partners = np.tile(clear, 2), np.append(second, first)
    words, numbers = np.unique(np.append(first, second), return_inverse=True)
    by_use = np.argsort(-np.bincount(numbers, company.uses[pairs]), kind="stable")
    words, ranks = words[by_use], np.argsort(by_use)[numbers]

    # Each pair, beside each one that has the same partner and a commoner word.
    order = np.lexsort((ranks, partners))
    starts = partners[order].searchsorted(partners[order])
    earlier = np.arange(len(order)) - starts
    one, other = order.repeat(earlier), order[ranges(starts, earlier)]
    couples, rows = np.unique(ranks[one] << 32 | ranks[other], return_inverse=True)
    one, other = pairs[one], pairs[other]
    uses = np.minimum(company.uses[one], company.uses[other])
    trust = uses / (uses + 30)
    cosines = np.bincount(rows, trust * company.cosines[one, other]) / np.bincount(rows, trust)
    is_apart = np.bincount(rows, company.together[one, other] - _TOGETHER * uses) < 0
    vouching = np.bincount(rows, company.is_vouched[one, other])
    is_alike = (cosines > _ALIKE_PAIRS) & (vouching >= _FEWEST_PARTNERS)
    totals = np.bincount(ranks, company.uses[pairs])
    for shared, rank in zip((one, other), np.divmod(couples, 1 << 32), strict=True):
        is_alike &= np.bincount(rows, company.uses[shared]) >= _IN_COMMON * totals[rank]
    rare, common = np.divmod(couples[is_alike & is_apart], 1 << 32)
    order = np.lexsort((-cosines[is_alike & is_apart], rare))
    return _Matches(words[rare[order]], words[common[order]])


def _company(survey: Survey, lexicon: bytes, floor: int, of_pairs: bool) -> _Company:
    features, patients = survey.patients(lexicon, max(floor, _FEWEST_PATIENTS // 2))
    features, patients = features[is_affirmed(features)], patients[is_affirmed(features)]
    words = words_of(features)
    has_fixed = np.isin(words, list(set(fixed_meanings().values()))).any(axis=0)
    is_common = patients >= _common_from(floor)
    compared = np.flatnonzero(((words[0] > 0) == of_pairs) & is_common & ~has_fixed)
    compared = compared[np.argsort(-patients[compared], kind="stable")[:_MOST_COMPARED]]

    roles, shares = np.zeros(len(features), _ROLE), patients / max(len(survey.segments), 1)
    roles["key"], roles["usual"] = features, shares
    roles["column"], signs = np.divmod((words[0] * 31 + words[1]) % 65521 % (2 * _COLUMNS), 2)
    weights = np.rint(32 * np.sqrt(_RARE_COMPANY / (_RARE_COMPANY + shares)))
    roles["weight"] = (2 * signs - 1) * weights * (shares < _COMMONEST_COMPANY) * ~has_fixed
    roles = roles[np.append(compared, np.setdiff1d(np.flatnonzero(roles["weight"]), compared))]

    shape = len(compared), _COLUMNS
    sums = np.zeros((_PARTS + 1, *shape), np.float32)
    together = np.zeros((len(compared), len(compared)), np.uint32)
    _features.company(*survey.corpus, survey.segments, lexicon, roles, floor, sums, together, shape)
    shared = np.rint(sums[-1] * (_ROW_LENGTH / (_lengths(sums[-1]) + 1))).astype(np.float32)
    is_vouched = shared @ shared.T > _VOUCHED * _ROW_LENGTH**2
    uses = patients[compared].astype(np.float64)
    return _Company(features[compared], uses, *_cosines(sums[:-1]), together, is_vouched)


def _lengths(rows: np.ndarray) -> Floats:
    lengths: Floats = np.sqrt(np.square(rows, dtype=np.float64).sum(axis=1, keepdims=True))
    return lengths


def _cosines(sums: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Rows are rounded to whole numbers, so that products are exact in any order of adding."""
    lengths = np.sum([_lengths(each) for each in sums], axis=0)
    parts = [np.rint(each * (_ROW_LENGTH / (lengths + 1))).astype(np.float32) for each in sums]
    whole = np.sum(parts, axis=0)
    products: np.ndarray = whole @ whole.T
    squares = products.diagonal().copy()
    for each in parts:
        products -= each @ each.T
    signals = products.diagonal().copy()
    least = _LEAST_SIGNAL / np.sqrt(1 + whole.any(axis=0).sum())
    factors = (signals > least * squares) / np.sqrt(np.maximum(signals, 1))
    products *= factors
    products *= factors[:, None]
    return products.clip(max=1.2, out=products), 1 - signals.clip(0) / np.maximum(squares, 1)
