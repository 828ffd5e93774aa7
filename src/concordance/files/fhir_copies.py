"""Which copy of a FHIR resource stands, when a full export is followed by exports of changes."""

import struct
from datetime import datetime

import numpy as np
from numpy.typing import NDArray

from concordance.files.fhir_resources import Meta

_ROW = np.dtype([("id", "q"), ("time", "d"), ("version", "i"), ("withdrawn", "?")])
_pack_row = struct.Struct("=qdi?").pack
_UNKNOWN = -1


class Copies:
    """The copies of one type of resource, in the order in which they came.

    Of those with one id, the newest stands: by `lastUpdated` if all have one, and then by
    `versionId` if all are numbers. Failing that a withdrawal wins, and then the last to come.
    """

    def __init__(self) -> None:
        self._copies, self._deletions = bytearray(), bytearray()

    def __len__(self) -> int:
        return len(self._copies) // _ROW.itemsize

    @property
    def ids(self) -> NDArray[np.int64]:
        """The hash of each copy's id."""
        return np.frombuffer(self._copies, _ROW)["id"]

    def add(self, id: str, meta: Meta, withdrawn: bool = False) -> None:
        """A copy with no id always stands."""
        version = str(meta.version_id)
        number = int(version) if version.isdecimal() and len(version) < 10 else _UNKNOWN
        time = _time(meta.last_updated) if meta.last_updated else _UNKNOWN
        self._copies += _pack_row(hash(id), time, number, withdrawn)

    def delete(self, id: str, meta: Meta) -> None:
        """`meta` is that of the list of deletions."""
        self._deletions += _pack_row(hash(id), _time(meta.last_updated), _UNKNOWN, True)

    def newest(self, *, despite_deletions: bool = False) -> NDArray[np.bool_]:
        """Whether each copy stands."""
        rows = np.frombuffer(self._copies + (b"" if despite_deletions else self._deletions), _ROW)
        ids = np.sort(rows["id"])
        places = np.flatnonzero(
            np.isin(rows["id"], ids[1:][(ids[1:] == ids[:-1]) & (ids[1:] != 0)])
        )
        stands, rivals = np.ones(len(rows), bool), rows[places]
        for field in ("time", "version"):
            rivals[field][np.isin(rivals["id"], rivals["id"][rivals[field] == _UNKNOWN])] = 0
        order = np.lexsort([rivals[field] for field in ("withdrawn", "version", "time", "id")])
        ids = rivals["id"][order]
        stands[places[order[:-1][ids[:-1] == ids[1:]]]] = False
        return stands[: len(self)]


def _time(instant: str) -> float:
    try:
        return datetime.fromisoformat(instant).timestamp()
    except ValueError:
        return _UNKNOWN
