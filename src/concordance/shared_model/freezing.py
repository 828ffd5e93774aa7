"""Rounds the evidence and its weights into a model's bytes, and leaves out what says little."""

from typing import NamedTuple

import msgspec
import numpy as np

from concordance.shared_model.evidence import MOST_AFFIRMED, SAME_FOR_ALL, TERMS, Entries, Evidence
from concordance.shared_model.features import Floats
from concordance.shared_model.model import MOST_TIMES, PER_NAT, POSTING, USE, WHOLE, Frozen
from concordance.shared_model.rates import blocks
from concordance.shared_model.table import FORMAT
from concordance.shared_model.teaching import Weights

_SLIGHT = 0.05  # a logarithm that is so near its row's median is left out
_MOST_POSTINGS = 12_000_000  # 48 MB
_GRADES, _GRADES_PER_NAT = 128, 4  # of what a posting is worth


def frozen(
    catalogue: bytes,
    fillers: tuple[int, ...],
    entries: Entries,
    evidence: Evidence,
    weights: Weights,
) -> bytes:
    """`catalogue` is its digest."""
    keys, owners = np.unique(entries.keys, return_inverse=True)
    parts = [_Part(np.empty(0, POSTING), np.empty(0, np.uint8), np.empty(0, np.intp))]
    uses, users, count = [], [], 0
    for name, matrix in evidence.matrices.items():
        chosen = [
            (np.flatnonzero(entries.channels == term.channel), weight)
            for term, weight in zip(TERMS, weights.terms.tolist(), strict=True)
            if term.matrix == name
        ]
        at = np.concatenate([each for each, _ in chosen])
        used, rows = np.unique(entries.rows[at] * (name not in SAME_FOR_ALL), return_inverse=True)
        uses.append(np.empty(len(at), USE))
        uses[-1]["row"] = rows + count
        uses[-1]["times"] = np.concatenate([np.full(len(e), _times(w)) for e, w in chosen])
        users.append(owners[at])
        count += len(used)
        times = np.zeros(len(used), np.float32)
        np.maximum.at(times, rows, np.abs(uses[-1]["times"]) / WHOLE)
        is_by_feature = not name.startswith((*SAME_FOR_ALL, "names", "recalled"))
        usual = evidence.usual[used] if is_by_feature else np.ones(len(used), np.float32)
        is_agreed = evidence.is_agreed[used] if is_by_feature else usual > 0
        for some in blocks(len(used), evidence.biases.shape[1]):
            logs = matrix(used[some], None)
            parts.append(_sparse(logs, times[some], usual[some], is_agreed[some]))
    all_postings, all_lengths = _within_limit(parts)
    by_key = np.concatenate(users)
    biases = weights.biases @ evidence.biases
    return msgspec.msgpack.encode(
        Frozen(
            FORMAT,
            catalogue,
            fillers,
            keys.astype("<u8").tobytes(),
            _starts(np.bincount(by_key, minlength=len(keys))),
            np.concatenate(uses)[np.argsort(by_key, kind="stable")].tobytes(),
            _starts(all_lengths),
            all_postings.tobytes(),
            np.rint(PER_NAT * (biases - biases.max())).astype("<i4").tobytes(),
            _times(weights.gains(np.arange(MOST_AFFIRMED + 1))).tobytes(),
        )
    )


class _Part(NamedTuple):
    """Some rows' postings."""

    postings: np.ndarray
    grades: np.ndarray  # from 0 for the most useful. Features that few tables have come after.
    lengths: np.ndarray


def _sparse(matrix: Floats, times: Floats, usual: Floats, is_agreed: np.ndarray) -> _Part:
    """What all conditions get makes no difference."""
    matrix -= np.median(matrix, axis=1, keepdims=True)
    rows, places = np.nonzero(np.abs(matrix) > _SLIGHT)
    postings, logs = np.empty(len(rows), POSTING), matrix[rows, places]
    postings["place"] = places
    postings["weight"] = np.rint(PER_NAT * logs).clip(-(2**15), 2**15 - 1)
    # Hellinger's distance, between the feature's rate in that condition and its usual one.
    worths = usual[rows] * np.expm1(times[rows] * logs / 2) ** 2 + 1e-30
    grades = (-_GRADES_PER_NAT * np.log(worths)).clip(0, _GRADES - 1) + _GRADES * ~is_agreed[rows]
    return _Part(postings, grades.astype(np.uint8), np.bincount(rows, minlength=len(matrix)))


def _within_limit(parts: list[_Part]) -> tuple[np.ndarray, np.ndarray]:
    """The postings that say most, and how many each row has. A rare feature's may say a great deal.

    Words that liars make up harm no case, so they stay in. But they can't take over half the room.
    """
    counts = sum(np.bincount(each.grades, minlength=2 * _GRADES) for each in parts)
    totals = np.reshape(counts, (2, _GRADES)).cumsum(axis=1)
    rooms = np.maximum(_MOST_POSTINGS // 2, _MOST_POSTINGS - totals[::-1, -1:])
    is_kept, postings, lengths = (totals <= rooms).ravel(), [], []
    for each in parts:
        kept, rows = is_kept[each.grades], np.arange(len(each.lengths)).repeat(each.lengths)
        postings.append(each.postings[kept])
        lengths.append(np.bincount(rows[kept], minlength=len(each.lengths)))
    return np.concatenate(postings), np.concatenate(lengths)


def _times(weights: float | Floats) -> np.ndarray:
    return np.asarray(np.rint(WHOLE * np.asarray(weights)).clip(-MOST_TIMES, MOST_TIMES), "<i4")


def _starts(lengths: np.ndarray) -> bytes:
    return np.append(0, lengths.cumsum()).astype("<u4").tobytes()
