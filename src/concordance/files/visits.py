"""Gives each note of a hospital's export the diagnoses of its own visit.

An export lists notes and conditions apart, in any order, and a later line may withdraw an earlier
one. So it is read to its end before any note is given out. Of a note or a condition, memory holds
one row of numbers: a visit is kept as its hash, and a patient or diagnosis by its number.
"""

import re
import struct
from collections.abc import Hashable, Iterator, Sequence
from functools import lru_cache
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from concordance.files.omissions import Omissions
from concordance.files.rows import NULLS

Diagnosis = TypeVar("Diagnosis", bound=Hashable)
Integers = NDArray[np.int64]
Rows = NDArray[np.void]

UNRANKED = 1 << 20  # a note's diagnoses come in order of rank, and then in the export's order
MOST_DIAGNOSES = 500  # of one note

_ROW = np.dtype([("visit", "q"), ("patient", "i"), ("day", "i"), ("diagnosis", "i"), ("rank", "i")])
_pack_row = struct.Struct("qiiii").pack
_BATCH_NOTES = 4096
_NONE = 0  # no visit, day or key; it is also the hash of an empty string
# What databases store where a date is required but not known.
_NO_DAYS = frozenset({10101, 17530101, 18991230, 18991231, 19000101, 19700101, 99991231})


class Visits(Generic[Diagnosis]):
    """An export's notes and conditions, until they are joined.

    A condition belongs to the notes of the same patient and visit. If either names no visit, it
    belongs to that patient's notes of the same day. It never belongs to all of a patient's notes:
    a profile of diabetes would then learn the words of every sprained ankle.
    """

    def __init__(self, omissions: Omissions) -> None:
        self._omissions = omissions
        self.patients: dict[str, int] = {}  # each distinct one, as the export spells it, numbered
        self.diagnoses: dict[Diagnosis, int] = {}
        self._notes, self._conditions, self._aliases = bytearray(), bytearray(), bytearray()

    def add_note(self, patient: str, visit: str, date: str) -> None:
        """Remembers whose the next note is, and from when."""
        self._notes += self._row(patient, visit, date)

    def add_condition(
        self, diagnosis: Diagnosis, patient: str, visit: str, date: str, rank: int = UNRANKED
    ) -> None:
        """Remembers a diagnosis for the notes of this patient's visit or day."""
        number = self.diagnoses.setdefault(diagnosis, len(self.diagnoses))
        self._conditions += self._row(patient, visit, date, number, rank)

    def add_alias(self, patient: str, alias: str, visit: str) -> None:
        """Notes and conditions may name this patient's visit either way."""
        self._aliases += self._row(patient, alias, "") + self._row(patient, visit, "")

    @property
    def notes(self) -> Rows:
        """A row for each note, in their order."""
        return np.frombuffer(self._notes, _ROW)

    def take_conditions(self) -> Rows:
        """Hands over a row for each condition, to be filtered and ranked for `join`."""
        rows, self._conditions = np.frombuffer(self._conditions, _ROW), bytearray()
        return rows

    def join(
        self, people: Sequence[str], conditions: Rows, labels: Sequence[tuple[str, ...]]
    ) -> Iterator[tuple[str, tuple[str, ...]]]:
        """Each note's patient and diagnoses.

        `people` says who each of `patients` is, and `labels` spells each of `diagnoses`.
        """
        keys = _Keys(people, np.frombuffer(self._aliases, _ROW))
        conditions = conditions[np.argsort(conditions["rank"], kind="stable")]
        visits, days = keys.visits(conditions), keys.days(conditions)
        by_visit = _Lookup(visits)
        visitless_by_day = _Lookup(days * (visits == _NONE))
        others_by_day = _Lookup(days * (visits != _NONE) * (_NONE in self.notes["visit"]))
        numbers, used = conditions["diagnosis"].copy().data, bytearray(len(conditions))
        del conditions, visits, days

        @lru_cache(256)  # a long stay's notes all have the same conditions
        def diagnoses(a: int, b: int, c: int, d: int, e: int, f: int) -> tuple[str, ...]:
            """Each pair of arguments is a span of one lookup."""
            rows = by_visit.rows[a:b].tolist()
            if d or f:
                rows += [*visitless_by_day.rows[c:d], *others_by_day.rows[e:f]]
            rows.sort()
            found: list[str] = []
            for row in rows:
                used[row] = True
                found += labels[numbers[row]]
            return tuple(dict.fromkeys(found))

        for first in range(0, len(self.notes), _BATCH_NOTES):
            notes = self.notes[first : first + _BATCH_NOTES]
            visits, days = keys.visits(notes), keys.days(notes)
            found = map(
                diagnoses,
                *by_visit.spans(visits),
                *visitless_by_day.spans(days),
                *others_by_day.spans(days * (visits == _NONE)),
            )
            for patient, own in zip(notes["patient"].tolist(), found, strict=True):
                if len(own) > MOST_DIAGNOSES:
                    self._omissions.add(f"diagnoses past a note's first {MOST_DIAGNOSES}, in notes")
                yield people[patient], own[:MOST_DIAGNOSES]
        self._omissions.add("conditions with no note of their visit", count=used.count(False))

    def _row(self, patient: str, visit: str, date: str, diagnosis: int = 0, rank: int = 0) -> bytes:
        if (day := _day(date[:10])) is None:
            self._omissions.add("dates that don't begin with the year, as a link to diagnoses")
        number = self.patients.setdefault(patient, len(self.patients))
        return _pack_row(hash(visit), number, day or _NONE, diagnosis, rank)


def label(system: str, code: str, name: str, certain: bool) -> str:
    """A diagnosis as a document holds it: `SYSTEM|code|name`, after a `?` if it is uncertain."""
    system, code, name = system.strip(), code.strip(), name.strip()
    if not code:
        spelt = name.replace("|", " ")
    elif system or name or "|" in code:
        spelt = f"{system}|{code}|{name}".removesuffix("|")
    else:
        spelt = code
    return spelt if certain or not spelt else f"?{spelt}"


def hashes(names: Sequence[str]) -> Integers:
    """An empty name's is 0."""
    return np.fromiter(map(hash, names), np.int64, len(names))


def paired(people: Integers, occasions: NDArray[Any]) -> Integers:
    """One key for each person and occasion, or 0 where either is."""
    keys: Integers = (people * 0x5851F42D4C957F2D + occasions) * (people != 0) * (occasions != 0)
    return keys


def places_of(wanted: Integers, keys: Integers) -> tuple[Integers, Integers]:
    """The places in `wanted` of the keys that are there, and a place of each in `keys`."""
    order = np.argsort(keys, kind="stable")
    places = keys.searchsorted(wanted, sorter=order)
    found = np.flatnonzero(places < len(keys))
    found = found[keys[order[places[found]]] == wanted[found]]
    return found, order[places[found]]


class _Keys:
    """Turns rows into keys that are equal for the same person's same visit, or day."""

    def __init__(self, people: Sequence[str], aliases: Rows) -> None:
        self._people = hashes(people)
        others, own = paired(self._people[aliases["patient"]], aliases["visit"]).reshape(-1, 2).T
        order = np.flatnonzero(~np.isin(others, own))  # a visit's own name goes before an alias
        order = order[np.argsort(others[order])]
        self._others, self._own = np.append(others[order], 2**63 - 1), np.append(own[order], _NONE)

    def visits(self, rows: Rows) -> Integers:
        keys = paired(self._people[rows["patient"]], rows["visit"])
        places = self._others.searchsorted(keys)
        return np.where(self._others[places] == keys, self._own[places], keys)

    def days(self, rows: Rows) -> Integers:
        return paired(self._people[rows["patient"]], rows["day"])


class _Lookup:
    """Finds rows by a key that several may share."""

    def __init__(self, keys: Integers) -> None:
        rows = np.flatnonzero(keys).astype(np.uint32)
        rows = rows[np.argsort(keys[rows])]
        self.rows, self._keys = rows.data, keys[rows]

    def spans(self, wanted: Integers) -> tuple[list[int], list[int]]:
        """Where each key's rows start and end in `rows`. Every empty span is the same."""
        starts, ends = self._keys.searchsorted(wanted), self._keys.searchsorted(wanted, "right")
        return (starts * (starts < ends)).tolist(), (ends * (starts < ends)).tolist()


@lru_cache(1 << 16)
def _day(date: str) -> int | None:
    """None for a date in another form, such as 01/02/2030, which could be either of two days."""
    if found := re.match(r"\s*(\d{4})[-/]?(\d\d)[-/]?(\d\d)", date):
        return _NONE if (day := int("".join(found.groups()))) in _NO_DAYS else day
    return _NONE if date.strip() in NULLS or re.fullmatch(r"\d{4}(-\d\d)?", date) else None
