"""A hospital's table: its counts of patients by condition and feature. Liars send these too."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.errors import ConcordanceError
from concordance.reading.meanings import JOINER
from concordance.shared_model.features import (
    ALONE,
    IS_DENIED,
    IS_WORD,
    MOST_WORDS,
    Features,
    Integers,
    Words,
)

FORMAT = "phrases-1"  # change it with anything that features.py gives
MOST_FILLERS, MOST_FEATURES, MOST_CELLS = 2_000, 200_000, 2_000_000
MOST_BYTES = 32 << 20
MOST_PATIENTS = 10**9
_TIMES_HONEST, _FREE_FEATURES, _FREE_CELLS = 4, 30_000, 150_000


class BadTable(ConcordanceError):
    """A table that is malformed, or too large."""


class _Sent(msgspec.Struct, forbid_unknown_fields=True):
    """Each array is little-endian uint32, but for `kinds`, which is bytes."""

    format: str
    floor: int
    everyone: int
    kinds: memoryview
    words: memoryview
    arrays: tuple[
        memoryview, memoryview, memoryview, memoryview, memoryview, memoryview, memoryview
    ]


class Table(NamedTuple):
    """A *case* is a patient with one condition. Every count is of cases, and is rounded."""

    floor: int  # the hospital's privacy floor
    everyone: int  # the cases that `users` are out of
    features: Features
    fillers: Words  # the hospital's own, rising
    users: Integers  # for each feature, the cases that have it, whatever their condition
    patients: Integers  # for each place in the catalogue, all of its cases, or 0 under the floor
    counted: Integers  # and those that its cells are out of
    # The cells that are shown, rising by condition and then by feature. They may be int32.
    conditions: Integers
    rows: Integers  # in `features`
    having: Integers

    def encode(self) -> bytes:
        """The same table always gives the same bytes."""
        words, *arrays = (each.astype("<u4").tobytes() for each in (self.features.words, *self[3:]))
        kinds = self.features.kinds.astype(np.uint8).tobytes()
        sent = _Sent(FORMAT, int(self.floor), int(self.everyone), kinds, words, tuple(arrays))  # type: ignore[arg-type]
        return msgspec.msgpack.encode(sent)


def decode_table(encoded: bytes, conditions: int) -> Table:
    """For a catalogue of so many conditions. Raises `BadTable`.

    Its features and cells are views of `encoded`, so a table that is mapped takes little memory.
    """
    if len(encoded) > MOST_BYTES:
        raise BadTable(f"a table of counts is over the limit of {MOST_BYTES >> 20} MiB")
    try:
        sent = msgspec.msgpack.decode(encoded, type=_Sent)
        kinds = np.frombuffer(sent.kinds, np.uint8)
        words = np.frombuffer(sent.words, "<u4").reshape(len(kinds), MOST_WORDS)
        fillers, *counts = (np.frombuffer(each, "<u4") for each in sent.arrays)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise BadTable(f"a table of counts is malformed: {error}") from None
    if sent.format != FORMAT:
        raise BadTable(f"a table of counts is not in the format {FORMAT}")
    wide = [each.astype(np.int64) for each in counts[:3]] + [e.view("<i4") for e in counts[3:]]
    table = Table(sent.floor, sent.everyone, Features(kinds, words), fillers, *wide)
    _check_shapes(table, conditions)
    _check_features(table.features)
    _check_counts(table, conditions)
    return table


def in_proportion(tables: Mapping[int, Table], budget: int) -> dict[int, Table]:
    """Cuts any that is far larger than all but `budget` of them, so liars can't slow a build."""

    def most(counts: list[int], free: int) -> int:
        return max(_TIMES_HONEST * max(sorted(counts)[: -budget or None], default=0), free)

    features = most([len(each.users) for each in tables.values()], _FREE_FEATURES)
    cells = most([len(each.having) for each in tables.values()], _FREE_CELLS)
    return {seat: cut_to(each, features, cells) for seat, each in tables.items()}


def cut_to(table: Table, features: int, cells: int) -> Table:
    """With at most so many of its commonest features, and of their largest cells."""
    if len(table.users) <= features and len(table.having) <= cells:
        return table
    shown = largest(table.users, features)
    kept = np.flatnonzero(np.isin(table.rows, shown))
    kept = kept[largest(table.having[kept], cells)]
    return table._replace(
        features=table.features.some(shown),
        users=table.users[shown],
        conditions=table.conditions[kept],
        rows=shown.searchsorted(table.rows[kept]),
        having=table.having[kept],
    )


def largest(values: np.ndarray, count: int) -> Integers:
    """The places of so many of the largest, rising."""
    return np.sort(np.argsort(-values, kind="stable")[:count])


def _check_shapes(table: Table, conditions: int) -> None:
    features, cells = len(table.features.kinds), len(table.having)
    _require(len(table.fillers) <= MOST_FILLERS, f"at most {MOST_FILLERS:,} fillers")
    _require(features <= MOST_FEATURES, f"at most {MOST_FEATURES:,} features")
    _require(cells <= MOST_CELLS, f"at most {MOST_CELLS:,} cells")
    _require(len(table.users) == features, "a count for each feature")
    _require(len(table.patients) == len(table.counted) == conditions, "a row for each condition")
    _require(len(table.conditions) == len(table.rows) == cells, "a place for each cell")


def _check_features(features: Features) -> None:
    kinds, words = features
    is_alone, is_word = words[:, 0] >= ALONE, kinds & IS_WORD > 0
    _require(kinds <= IS_DENIED | IS_WORD, "known kinds of feature")
    _require(words[:, 0] > JOINER, "a word for each feature")
    _require(words[:, :-1] >= words[:, 1:], "each phrase's words in order")
    _require(words[is_alone | is_word, 1] == 0, "only phrases of several words")
    _require(~(is_alone & is_word), "numbers only as phrases")
    _require(_rises(features.keys), "distinct features in order")


def _check_counts(table: Table, conditions: int) -> None:
    features = len(table.users)
    _require(1 <= table.floor <= MOST_PATIENTS, "a floor of 1 or more")
    _require(0 <= table.everyone <= MOST_PATIENTS, "a possible number of patients")
    for counts in table.users, table.patients, table.counted, table.having:
        _require((counts >= 0) & (counts <= MOST_PATIENTS), "possible numbers of patients")
    _require((table.fillers > JOINER) & (table.fillers < ALONE), "only words as fillers")
    _require(_rises(table.fillers), "distinct fillers in order")
    for places, count in (table.conditions, conditions), (table.rows, features):
        _require((places >= 0) & (places < count), "cells within it")
    _require(_rises(table.conditions * np.int64(features) + table.rows), "distinct cells in order")
    _require((table.having > 0) & (table.counted[table.conditions] > 0), "patients in each cell")


def _rises(values: np.ndarray) -> NDArray[np.bool_]:
    return values[1:] > values[:-1]


def _require(holds: bool | NDArray[np.bool_], what: str) -> None:
    if not np.all(holds):
        raise BadTable(f"a table of counts must have {what}")
