"""Gives each note of a hospital's export the diagnoses of its own visit.

An export lists notes and conditions apart, in any order, and a later line may withdraw an earlier
one. So it is read to its end before any note is given out. The notes wait in a file with no name.
Of a condition, memory holds only four numbers: patients, visits, days and ids are kept as hashes.
"""

from array import array
from collections.abc import Callable, Hashable, Iterator
from typing import IO, Generic, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.files.omissions import Omissions
from concordance.files.plain import MAX_DOCUMENT_CHARACTERS, Note

Diagnosis = TypeVar("Diagnosis", bound=Hashable)
Integers = NDArray[np.int64]

_BATCH_NOTES = 4096
_BATCH_CHARACTERS = 1 << 22
_NONE = 0  # in place of a hash

_Waiting = tuple[str, str, str, int, int]  # id, text, patient, and the hashes of its visit and day


class Visits(Generic[Diagnosis]):
    """An export's notes and conditions, until they are joined.

    A condition belongs to the notes of the same patient and visit. If either names no visit, it
    belongs to that patient's notes of the same day. It never belongs to all of a patient's notes:
    a profile of diabetes would then learn the words of every sprained ankle.
    """

    def __init__(self, spool: IO[bytes], omissions: Omissions) -> None:
        self._spool = spool
        self._omissions = omissions
        self._batch: list[_Waiting] = []
        self._batch_characters = 0
        self._batch_bytes: list[int] = []
        self.diagnoses: dict[Diagnosis, int] = {}  # each distinct one, numbered
        self._numbers = array("q")
        self._visits = array("q")
        self._days = array("q")
        self._ids = array("q")

    def add_note(self, id: str, text: str, patient: str, visit: str, day: str) -> bool:
        """Says whether the note was taken."""
        if len(text) > MAX_DOCUMENT_CHARACTERS:
            self._omissions.add(f"notes over {MAX_DOCUMENT_CHARACTERS:,} characters", id)
            return False
        self._batch.append((id, text, patient, _key(patient, visit), _key(patient, day)))
        self._batch_characters += len(text)
        if len(self._batch) == _BATCH_NOTES or self._batch_characters > _BATCH_CHARACTERS:
            self._write_batch()
        return True

    def add_condition(
        self, id: str, diagnosis: Diagnosis, patient: str, visit: str, day: str
    ) -> None:
        """Remembers a diagnosis for the notes of this patient's visit or day."""
        self._numbers.append(self.diagnoses.setdefault(diagnosis, len(self.diagnoses)))
        self._visits.append(_key(patient, visit))
        self._days.append(_key(patient, day))
        self._ids.append(hash(id))

    def join(
        self, spell: Callable[[Diagnosis], tuple[str, ...]], withdrawn: Integers | None = None
    ) -> Iterator[Note]:
        """The notes, in the order in which they came. `withdrawn` holds hashes of conditions' ids.

        `spell` gives the codes and names of a diagnosis.
        """
        self._write_batch()
        labels = list(map(spell, self.diagnoses))
        visits, days = np.asarray(self._visits), np.asarray(self._days)
        gone = np.isin(self._ids, () if withdrawn is None else withdrawn)
        self._omissions.add("conditions that another line withdraws", count=int(gone.sum()))
        by_visit = _Lookup(visits, ~gone)
        visitless_by_day = _Lookup(days, ~gone & (visits == _NONE))
        others_by_day = _Lookup(days, ~gone & (visits != _NONE))
        numbers, used = np.asarray(self._numbers), gone.copy()
        for batch in self._read_batches():
            note_visits, note_days = np.array([note[3:] for note in batch], np.int64).T
            found: list[tuple[str, ...]] = [()] * len(batch)
            for places, conditions in (
                by_visit.find(note_visits),
                visitless_by_day.find(note_days),
                others_by_day.find(np.where(note_visits == _NONE, note_days, _NONE)),
            ):
                used[conditions] = True
                for place, number in zip(
                    places.tolist(), numbers[conditions].tolist(), strict=True
                ):
                    found[place] += labels[number]
            for (id, text, patient, _, _), diagnoses in zip(batch, found, strict=True):
                yield id, text, patient, tuple(dict.fromkeys(diagnoses))
        self._omissions.add("conditions with no note of their visit", count=int((~used).sum()))

    def _write_batch(self) -> None:
        if self._batch:
            self._batch_bytes.append(self._spool.write(msgspec.msgpack.encode(self._batch)))
            self._batch, self._batch_characters = [], 0

    def _read_batches(self) -> Iterator[list[_Waiting]]:
        self._spool.seek(0)
        for size in self._batch_bytes:
            yield msgspec.msgpack.decode(self._spool.read(size), type=list[_Waiting])


class _Lookup:
    """Finds the chosen conditions by a key that several may share."""

    def __init__(self, keys: Integers, chosen: NDArray[np.bool_]) -> None:
        conditions = np.flatnonzero(chosen & (keys != _NONE)).astype(np.uint32)
        # A stable sort keeps the export's order, which a hash that differs in each run would not.
        self._conditions = conditions[np.argsort(keys[conditions], kind="stable")]
        self._keys = keys[self._conditions]

    def find(self, wanted: Integers) -> tuple[Integers, NDArray[np.uint32]]:
        """Every match: its place in `wanted`, and its condition."""
        firsts = self._keys.searchsorted(wanted, "left")
        counts = self._keys.searchsorted(wanted, "right") - firsts
        places = np.arange(len(wanted)).repeat(counts)
        offsets = (firsts - counts.cumsum() + counts)[places]
        return places, self._conditions[offsets + np.arange(len(places))]


def _key(patient: str, occasion: str) -> int:
    return hash((patient, occasion)) if patient and occasion else _NONE
