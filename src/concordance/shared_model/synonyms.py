"""Finds the wordings that mean the same, from the summed counts alone.

Joining two phrases that go with the same conditions in the same proportions loses nothing, and
gives each the other's patients. Rare wordings have too few to show that, so most are joined by a
*swap*. That is of one part of a phrase for another, as "renal" for "kidney" or nothing for "mild".
It is believed if the two phrases are alike in the *frames* that have both, such as "... pain".

The more conditions there are, the fewer patients each has, and the less alike two synonyms look.
So a likeness is judged beside how well each phrase *repeats* in two halves of the tables.
"""

from itertools import combinations
from typing import NamedTuple

import numpy as np

from concordance.shared_model.features import (
    ALONE,
    IS_WORD,
    MOST_WORDS,
    Features,
    Floats,
    Integers,
    Keys,
    Words,
    falling,
    keys_of,
    rows_in,
)

_FEWEST_FRAMES = 3
# All the findings of one family go with the same few conditions, so that shows no synonym.
_FEWEST_CONDITIONS, _LEAST_SHARE_OF_CONDITIONS = 3, 0.03
_ENOUGH = 100  # patients, for a frame to count in full
_SURE_FRAMES = 0.5  # added to a swap's, so that little is allowed for where there are few
_LONGEST_PART, _MOST_IN_FRAME, _MOST_SWAPS_IN_TURN, _MOST_COMPARED = 3, 300, 6, 10_000
_MOST_COSINES, _COSINES_FOR_A_FRAME = 20_000_000, 100  # honest tables have needed a third of that
_PHRASES_AT_ONCE = 2_000  # each may have 42 parts
# Each way to choose a part among a phrase's words, from the shortest, which has none.
_PARTS = np.array(
    [
        np.isin(np.arange(MOST_WORDS), chosen)
        for count in range(_LONGEST_PART + 1)
        for chosen in combinations(range(MOST_WORDS), count)
    ]
)


class Alike(NamedTuple):
    """The least cosines at which phrases are joined."""

    in_swaps: float
    by_themselves: float
    least_repeat: float  # that a phrase is taken to have. At 1, no noise is allowed for.


# Blurred cells make synonyms look less alike, but a lower bar is easier for liars to reach.
STRICT, LOOSE = Alike(0.8, 0.96, 1), Alike(0.9, 0.9, 0.3)


def is_said_phrase(wordings: Features) -> np.ndarray:
    """Those whose counts show synonyms."""
    return np.asarray((wordings.kinds == 0) & (wordings.words[:, 0] < ALONE))


def meanings_of(wordings: Features, said: Integers, halves: Floats, alike: Alike) -> Keys:
    """A key for each wording, which synonyms share. `halves` has two rows for each `said` one."""
    is_phrase = (wordings.kinds & IS_WORD == 0) & (wordings.words[:, 0] < ALONE)
    swaps = _swaps(wordings.words[said], halves, alike)
    lots = np.array_split(wordings.words, len(is_phrase) // _PHRASES_AT_ONCE + 1)
    keys = np.concatenate([_key(_swapped(each, *swaps)) for each in lots])
    distinct, rows = np.unique(keys[said], return_inverse=True)
    joined = np.zeros((len(distinct), *halves.shape[1:]), np.float32)
    for row, each in zip(rows.tolist(), halves, strict=True):
        joined[row] += each
    at = rows_in(distinct, keys)
    is_known = is_phrase & (at >= 0)
    keys[is_known] = distinct[_heads(joined, alike)][at[is_known]]
    return keys | wordings.kinds


def _repeats(halves: Floats, alike: Alike) -> Floats:
    """About the cosine that each would have with itself, in as many other tables."""
    shared = np.array([np.sqrt(one * other).sum() for one, other in halves], np.float32)
    cosines = shared / np.sqrt(halves.sum(axis=2).prod(axis=1)).clip(1e-9)
    found: Floats = (2 * cosines / (1 + cosines)).clip(alike.least_repeat)  # Spearman and Brown's
    return found


def unit(rows: Floats) -> Floats:
    """Each row over its length."""
    scaled: Floats = rows / np.sqrt(np.einsum("ij,ij->i", rows, rows) + np.float32(1e-12))[:, None]
    return scaled


def _key(words: Words) -> Keys:
    keys: Keys = keys_of(words).sum(axis=-1, dtype=np.uint64)
    return keys


def _parts(words: Words) -> tuple[Integers, Integers]:
    """Each phrase with each of `_PARTS` that leaves some of its words."""
    lengths = (words > 0).sum(axis=1)[:, None]
    ends = (_PARTS * np.arange(1, MOST_WORDS + 1)).max(axis=1)
    rows, ways = np.nonzero((ends <= lengths) & (_PARTS.sum(axis=1) < lengths))
    return rows, ways


def _swaps(words: Words, halves: Floats, alike: Alike) -> tuple[Keys, Words]:
    """The parts that give way to a commoner one, rising, and the words of that one."""
    rows, ways = _parts(words)
    spelled = words[rows] * _PARTS[ways]
    keys, firsts, parts = np.unique(_key(spelled), return_index=True, return_inverse=True)
    uses, frames = halves.sum(axis=(1, 2)), _key(words)[rows] - keys[parts]
    # A part that has no words is the commonest of all.
    ranks = np.where(keys > 0, np.bincount(parts, uses[rows]), np.inf).argsort().argsort()
    order, profiles = np.lexsort((-uses[rows], frames)), unit(np.sqrt(halves.sum(axis=1)))
    roots = np.sqrt(_repeats(halves, alike))
    found = [(np.empty(0, np.int64), *np.empty((3, 0), np.float32))]
    for start, length in zip(*_affordable(frames[order], uses[rows[order]]), strict=True):
        members = order[start : start + length]
        some, its_parts = rows[members], parts[members]
        rare, common = np.nonzero(ranks[its_parts, None] < ranks[its_parts])
        least = np.minimum(uses[some[rare]], uses[some[common]])
        cosines = (profiles[some] @ profiles[some].T)[rare, common]
        repeats = roots[some[rare]] * roots[some[common]]
        found.append((its_parts[rare] * len(keys) + its_parts[common], cosines, repeats, least))
    pairs, cosines, repeats, least = map(np.concatenate, zip(*found, strict=True))
    pairs, at, counts = np.unique(pairs, return_inverse=True, return_counts=True)
    weights = least / (least + _ENOUGH)
    total, alikes, repeated = (np.bincount(at, weights * each) for each in (1, cosines, repeats))
    expected = (repeated + _SURE_FRAMES) / (total + _SURE_FRAMES)
    is_alike = alikes > alike.in_swaps * expected * total
    rare, common = np.divmod(pairs[(counts >= _FEWEST_FRAMES) & is_alike], len(keys))
    old, new = spelled[firsts[rare]], spelled[firsts[common]]
    is_whole = ~((old[:, :, None] == new[:, None]) & (old[:, :, None] > 0)).any(axis=(1, 2))
    order = np.flatnonzero(is_whole)[np.argsort(-ranks[common[is_whole]], kind="stable")]
    best = order[np.unique(rare[order], return_index=True)[1]]
    return keys[rare[best]], falling(new[best])[:, :_LONGEST_PART]


def _affordable(frames: Keys, uses: Floats) -> tuple[Integers, Integers]:
    """The start and length of each frame to look into. Each has its commonest phrase first.

    A small table can hold a grid of phrases with a billion pairs. But its counts are capped, so its
    phrases are then rare, and those are the ones that are left out.
    """
    starts = np.flatnonzero(np.append(True, frames[1:] != frames[:-1]))
    lengths = np.diff(starts, append=len(frames)).clip(max=_MOST_IN_FRAME)
    starts, lengths = starts[lengths > 1], lengths[lengths > 1]
    best = np.argsort(-uses[starts + 1], kind="stable")
    kept = np.sort(best[(lengths[best] ** 2 + _COSINES_FOR_A_FRAME).cumsum() <= _MOST_COSINES])
    return starts[kept], lengths[kept]


def _swapped(words: Words, parts: Keys, others: Words) -> Words:
    """Each phrase once its swaps are made, the longest first."""
    words, active = words.copy(), np.arange(len(words))
    for _ in range(_MOST_SWAPS_IN_TURN):
        rows, ways = _parts(words[active])
        swaps = rows_in(parts, _key(words[active[rows]] * _PARTS[ways]))
        found = np.flatnonzero(swaps >= 0)[::-1]
        found = found[np.unique(rows[found], return_index=True)[1]]
        active = active[rows[found]]
        longer = falling(np.hstack([words[active] * ~_PARTS[ways[found]], others[swaps[found]]]))
        fits = longer[:, MOST_WORDS] == 0
        words[active := active[fits]] = longer[fits, :MOST_WORDS]
    return words


def _heads(halves: Floats, alike: Alike) -> Integers:
    """For each row, itself or a commoner one that is all but the same."""
    heads, sums = np.arange(len(halves)), halves.sum(axis=1)
    order = np.argsort(-sums.sum(axis=1), kind="stable")
    fewest = max(_FEWEST_CONDITIONS, _LEAST_SHARE_OF_CONDITIONS * sums.shape[1])
    order = order[((sums > 0).sum(axis=1) >= fewest)[order]][:_MOST_COMPARED]
    profiles = unit(np.sqrt(sums[order])) / np.sqrt(_repeats(halves[order], alike))[:, None]
    is_head = np.zeros(len(order), np.bool_)
    for place, cosines in enumerate(profiles @ profiles.T):
        best = (cosines * is_head).argmax()
        if is_head[best] and cosines[best] > alike.by_themselves:
            heads[order[place]] = order[best]
        else:
            is_head[place] = True
    return heads
