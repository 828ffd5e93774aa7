"""Rounds the evidence and its weights into a model's bytes, and leaves out what says little."""

import msgspec
import numpy as np

from concordance.shared_model.evidence import MOST_AFFIRMED, TERMS, Entries, Evidence
from concordance.shared_model.features import Floats
from concordance.shared_model.model import MOST_TIMES, PER_NAT, POSTING, USE, WHOLE, Frozen
from concordance.shared_model.table import FORMAT
from concordance.shared_model.teaching import Weights

_SLIGHT = 0.05  # a logarithm that is so near its row's median is left out
_MOST_POSTINGS = 12_000_000  # 48 MB, or twice an honest model of 5,000 conditions


def frozen(
    catalogue: bytes,
    fillers: tuple[int, ...],
    entries: Entries,
    evidence: Evidence,
    weights: Weights,
) -> bytes:
    """`catalogue` is its digest."""
    keys, owners = np.unique(entries.keys, return_inverse=True)
    uses, users, postings, worths, lengths = [], [], [], [], list[np.ndarray]()
    for name, matrix in evidence.matrices.items():
        chosen = [
            (np.flatnonzero(entries.channels == term.channel), weight)
            for term, weight in zip(TERMS, weights.terms.tolist(), strict=True)
            if term.matrix == name
        ]
        at = np.concatenate([each for each, _ in chosen])
        used, rows = np.unique(entries.rows[at] % max(len(matrix), 1), return_inverse=True)
        uses.append(np.empty(len(at), USE))
        uses[-1]["row"] = rows + sum(map(len, lengths))
        uses[-1]["times"] = np.concatenate([np.full(len(e), _times(w)) for e, w in chosen])
        users.append(owners[at])
        its_postings, its_lengths = _sparse(matrix[used])
        postings.append(its_postings)
        lengths.append(its_lengths)
        is_by_feature = len(matrix) > 1 and not name.startswith(("names", "recalled"))
        worths.append(evidence.usual[used] if is_by_feature else np.full(len(used), np.inf))
    all_postings, all_lengths = _within_limit(*map(np.concatenate, (postings, lengths, worths)))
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


def _sparse(matrix: Floats) -> tuple[np.ndarray, np.ndarray]:
    """The postings, and how many each row has. What all conditions get makes no difference."""
    matrix -= np.median(matrix, axis=1, keepdims=True)
    rows, places = np.nonzero(np.abs(matrix) > _SLIGHT)
    postings = np.empty(len(rows), POSTING)
    postings["place"] = places
    postings["weight"] = np.rint(PER_NAT * matrix[rows, places]).clip(-(2**15), 2**15 - 1)
    return postings, np.bincount(rows, minlength=len(matrix))


def _within_limit(
    postings: np.ndarray, lengths: np.ndarray, worths: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Empties the rarest features' rows. Words that liars make up harm no case, so they stay in."""
    best, is_kept = np.argsort(-worths, kind="stable"), np.empty(len(lengths), np.bool_)
    is_kept[best] = lengths[best].cumsum() <= _MOST_POSTINGS
    return postings[is_kept.repeat(lengths)], lengths * is_kept


def _times(weights: float | Floats) -> np.ndarray:
    return np.asarray(np.rint(WHOLE * np.asarray(weights)).clip(-MOST_TIMES, MOST_TIMES), "<i4")


def _starts(lengths: np.ndarray) -> bytes:
    return np.append(0, lengths.cumsum()).astype("<u4").tobytes()
