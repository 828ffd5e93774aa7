"""Gives each note of a hospital's export the diagnoses of its own visit.

An export lists notes and conditions apart, in any order, and a later line may withdraw an earlier
one. So it is read to its end before any note is given out. Of a note or a condition, memory holds
one row of numbers: a visit is kept as its hash, and a patient or diagnosis by its number.
"""

import struct
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from functools import lru_cache
from itertools import islice, permutations
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from concordance.files.days import NO_ZONE, Days
from concordance.files.omissions import Omissions
from concordance.files.spellings import Spellings, numbered
from concordance.files.streams import UnreadableFile

Diagnosis = TypeVar("Diagnosis", bound=Hashable)
Integers = NDArray[np.int64]
Rows = NDArray[np.void]
_Span = tuple[int, int]

UNRANKED = 1 << 20  # a note's diagnoses come in order of rank, and then in the export's order
DROPPED = -1  # in place of a rank
MOST_DIAGNOSES = 500  # of one note

_ROW = np.dtype([("visit", "q"), ("patient", "i"), ("day", "i"), ("diagnosis", "i"), ("rank", "i")])
_pack_row = struct.Struct("qiiii").pack
_NONE = 0  # no visit, day or key; it is also the hash of an empty string


class Visits(Generic[Diagnosis]):
    """An export's notes and conditions, until they are joined.

    A condition belongs to the notes of the same patient and visit. If either names no visit, it
    belongs to that patient's notes of the same day. It never belongs to all of a patient's notes:
    a profile of diabetes would then learn the words of every sprained ankle.
    """

    def __init__(self, omissions: Omissions, time_zone: str | None) -> None:
        self._omissions = omissions
        self._days = Days(time_zone)
        self._patients: dict[str, int] = {}  # each distinct one, as the export spells it, numbered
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
        """Notes and conditions may name this patient's visit either way. Several may share one."""
        self._aliases += self._row(patient, alias, "") + self._row(patient, visit, "")

    @property
    def notes(self) -> Rows:
        """A row for each note, in their order."""
        return np.frombuffer(self._notes, _ROW)

    def take_patients(self) -> list[str]:
        """Hands over the patients' spellings, in the order of their numbers."""
        spellings, self._patients = list(self._patients), {}
        return spellings

    def take_conditions(self) -> Rows:
        """Hands over a row for each condition, to be dropped or ranked for `join`."""
        rows, self._conditions = np.frombuffer(self._conditions, _ROW), bytearray()
        return rows

    def join(
        self,
        people: Sequence[str],
        sharers: Sequence[str],
        conditions: Rows,
        labels: Sequence[tuple[str, ...]],
    ) -> Iterator[tuple[str, tuple[str, ...]]]:
        """Each note's patient and diagnoses.

        `people` says who each of the patients is. Those with equal `sharers` share their
        conditions. `labels` spells each of `diagnoses`.
        """
        persons = hashes(sharers)
        order = np.argsort(conditions["rank"], kind="stable").astype(np.uint32)
        spelt = np.array(list(map(bool, labels)), bool)
        order = order[((conditions["rank"] != DROPPED) & spelt[conditions["diagnosis"]])[order]]
        if self._needs_zone(conditions, order, persons):
            raise UnreadableFile(NO_ZONE)
        aliases = _Aliases(np.frombuffer(self._aliases, _ROW), persons)
        visits, days = (keys[order] for keys in _keys(conditions, persons, aliases, self._days))
        numbers, used = conditions["diagnosis"][order].data, bytearray(len(order))
        del conditions, order
        by_visit = Lookup(*aliases.with_shared(visits))
        visitless_by_day = Lookup(days * (visits == _NONE))
        all_by_day = Lookup(days * (_NONE in self.notes["visit"]))  # only for notes with no visit

        @lru_cache(256)  # a long stay's notes all have the same conditions
        def diagnoses(visit: _Span, visitless: _Span, day: _Span) -> tuple[tuple[str, ...], bool]:
            rows = sorted([*by_visit[visit], *visitless_by_day[visitless], *all_by_day[day]])
            for row in rows:
                used[row] = True
            found = numbered(labels[numbers[row]] for row in rows)
            kept = Spellings.of(dict(islice(found.items(), MOST_DIAGNOSES)))
            return kept, len(found) > MOST_DIAGNOSES

        visits, days = _keys(self.notes, persons, aliases, self._days)
        found = map(
            diagnoses,
            by_visit.spans(visits),
            visitless_by_day.spans(days * (visits != _NONE)),
            all_by_day.spans(days * (visits == _NONE)),
        )
        del visits, days
        for patient, (own, is_cut) in zip(self.notes["patient"].data, found, strict=True):
            if is_cut:
                self._omissions.add(f"diagnoses past a note's first {MOST_DIAGNOSES}, in notes")
            yield people[patient], own
        self._omissions.add("conditions with no note of their visit", count=used.count(False))

    def _needs_zone(self, conditions: Rows, kept: NDArray[np.uint32], persons: Integers) -> bool:
        """Whether an unknown time zone could decide if a note and a condition share a day."""
        if not self._days.has_utc or not any(_NONE in e["visit"] for e in (self.notes, conditions)):
            return False
        for rows, others in permutations((self.notes, conditions[kept])):
            unsure = rows[self._days.is_unsure(rows["day"])]
            people, days = persons[unsure["patient"]], self._days.local(unsure["day"])
            theirs = paired(persons[others["patient"]], self._days.local(others["day"]))
            every, visitless = Lookup(theirs), Lookup(theirs * (others["visit"] == _NONE))
            for shift in (-1, 0, 1):
                own = paired(people, days + shift)
                found = visitless.first(own), every.first(own * (unsure["visit"] == _NONE))
                if any(len(places) for places, _ in found):
                    return True
        return False

    def _row(self, patient: str, visit: str, date: str, diagnosis: int = 0, rank: int = 0) -> bytes:
        if (day := self._days.number(date)) is None:
            self._omissions.add("dates that don't begin with the year, as a link to diagnoses")
        number = self._patients.setdefault(patient, len(self._patients))
        return _pack_row(hash(visit), number, day or _NONE, diagnosis, rank)


class _Aliases:
    """An alias that several of a person's visits share stands for all of them, which stay apart."""

    def __init__(self, rows: Rows, persons: Integers) -> None:
        others, own = paired(persons[rows["patient"]], rows["visit"]).reshape(-1, 2).T
        others[Lookup(own).first(others)[0]] = _NONE  # a visit's own name goes before an alias
        found, places = Lookup(others).first(others)
        is_shared = np.isin(others, others[found[own[found] != own[places]]])
        self._shared: dict[int, set[int]] = defaultdict(set)  # in both directions
        for alias, visit in zip(others[is_shared].tolist(), own[is_shared].tolist(), strict=True):
            self._shared[alias].add(visit)
            self._shared[visit].add(alias)
        self._others, self._own = Lookup(others * ~is_shared), own

    def resolved(self, visits: Integers) -> Integers:
        """Puts the visit in the place of each alias that only one has."""
        found, places = self._others.first(visits)
        visits[found] = self._own[places]
        return visits

    def with_shared(self, visits: Integers) -> tuple[Integers, Integers | None]:
        """The keys that find these rows, and the row of each key if some rows have several."""
        rows = np.flatnonzero(np.isin(visits, list(self._shared))).tolist()
        if not rows:
            return visits, None
        keys, more = np.array([(key, row) for row in rows for key in self._shared[visits[row]]]).T
        return np.append(visits, keys), np.append(np.arange(len(visits)), more)


def _keys(
    rows: Rows, persons: Integers, aliases: _Aliases, days: Days
) -> tuple[Integers, Integers]:
    """Keys that are equal for the same person's same visit, and for their same day."""
    people = persons[rows["patient"]]
    visits = aliases.resolved(paired(people, rows["visit"]))
    return visits, paired(people, days.local(rows["day"]))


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


def rank_of(importance: int, is_final: bool, is_early: bool) -> int:
    """Lower goes first. Of equal importance, a diagnosis at discharge beats one at admission."""
    return 3 * importance + (0 if is_final else 2 if is_early else 1)


def hashes(names: Sequence[str]) -> Integers:
    """An empty name's is 0."""
    return np.fromiter(map(hash, names), np.int64, len(names))


def paired(people: Integers, occasions: NDArray[Any]) -> Integers:
    """One key for each person and occasion, or 0 where either is."""
    keys: Integers = (people * 0x5851F42D4C957F2D + occasions) * (people != 0) * (occasions != 0)
    return keys


class Lookup:
    """Finds rows by a key that several may share. The key 0 finds none.

    Keys are hashes that differ from run to run, so their order must decide nothing.
    """

    def __init__(self, keys: Integers, rows: Integers | None = None) -> None:
        places = np.flatnonzero(keys).astype(np.uint32)
        places = places[np.argsort(keys[places], kind="stable")]
        self._rows, self._keys = (places if rows is None else rows[places]).data, keys[places]

    def __getitem__(self, span: _Span) -> memoryview:
        return self._rows[span[0] : span[1]]

    def first(self, wanted: Integers) -> tuple[Integers, Integers]:
        """The places in `wanted` of the keys that are there, and the first row of each."""
        starts, ends = self._bounds(wanted)
        found = np.flatnonzero(ends)
        return found, np.asarray(self._rows)[starts[found]]

    def spans(self, wanted: Integers) -> Iterator[_Span]:
        """For each key, the index that gives its rows. Every empty span is the same."""
        starts, ends = self._bounds(wanted)
        return zip(starts.data, ends.data, strict=True)

    def _bounds(self, wanted: Integers) -> NDArray[np.uint32]:
        bounds = np.zeros((2, len(wanted)), np.uint32)
        if len(self._keys):
            order = np.argsort(wanted)  # searches in order stay in the processor's cache
            bounds[0, order] = self._keys.searchsorted(wanted[order])
            bounds[1, order] = self._keys.searchsorted(wanted[order], "right")
            bounds *= bounds[0] < bounds[1]
        return bounds
