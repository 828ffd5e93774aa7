"""Which of a FHIR export's references to patients are to the same person."""

from array import array
from collections import defaultdict
from collections.abc import Collection, Iterator
from itertools import chain, compress
from typing import IO, NamedTuple

import numpy as np

from concordance.files.fhir_amendments import families
from concordance.files.fhir_copies import Copies
from concordance.files.fhir_details import DescribedAs, Details, details_of
from concordance.files.fhir_resources import URN, Identifier, Meta, Patient, value_of
from concordance.files.ids import BY_ID, parted
from concordance.files.plain import KnownAs, NamedAs, Naming
from concordance.files.spool import Spool
from concordance.files.streams import UnreadableFile

_MOST_DUPLICATES = 10  # an identifier that more records share is a placeholder


class _Record(NamedTuple):
    id: str
    born: str
    identifiers: tuple[Identifier, ...]
    details: Details | None

    def marks(self) -> set[int]:
        """A hash for each identifier with the date of birth."""
        return {hash((each, self.born)) for each in self.identifiers if each.system and each.value}


class Patients:
    """Records are one person's if they are linked, or share an identifier and a date of birth.

    Every copy of a record counts, since an identifier that it once had is still that person's.
    So records whose link was undone still count once and are excluded together, in case they are
    one person's. But they share no diagnoses, in case they are not.
    """

    def __init__(self, file: IO[bytes], described_as: DescribedAs | None = None) -> None:
        self._described_as = described_as
        self._records = Spool(file, _Record)
        self._marks = array("q")
        self._has_identifiers = False  # without any, records say no more than references do
        self._links: list[tuple[str, str]] = []  # names; the second is the one in use
        self._successors: dict[str, str] = {}
        self._merged_into: list[tuple[str, str]] = []  # those links that end a record's use
        self._linking_copies: list[int] = []  # the copy that has each link
        self._copies = Copies()
        # After `resolve`: each deleted record as `Patient/ID`, and each person with none left.
        self.deleted: set[str] = set()
        self._deletions: list[tuple[str, Meta]] = []

    def add(self, patient: Patient) -> None:
        """Takes in one Patient resource."""
        details = details_of(patient) if self._described_as else None
        record = _Record(patient.id, patient.birth_date, patient.identifier, details)
        self._records.append(record)
        self._has_identifiers |= any(each.names for each in patient.identifier)
        self._marks.extend(record.marks())
        self._copies.add(patient.id, patient.meta)
        for link in patient.link:
            if other := link.other.name("Patient"):
                gives_way = link.type in ("replaced-by", "refer")
                self._links.append((patient.id, other) if gives_way else (other, patient.id))
                self._linking_copies.append(len(self._copies) - 1)
                if link.type in ("replaced-by", "replaces"):  # one that refers stays in use
                    self._merged_into.append(self._links[-1])

    def delete(self, name: str, meta: Meta) -> None:
        """`meta` is that of the list of deletions."""
        self._deletions.append((name, meta))

    def resolve(
        self, names: Collection[str], known_as: KnownAs, named_as: NamedAs
    ) -> tuple[list[str], list[str], list[bool]]:
        """For each name: its person, whose diagnoses it shares, and whether it is deleted."""
        holders = self._holders(names)
        self._join_records(holders)
        records = [self._record(name, holders) for name in names]
        people = [self._person(record) for record in records]
        _refuse_mixture(names, people)
        unrecorded = dict.fromkeys(filter(None, people))
        for person, others in self._names():
            known_as(value_of(person), others)
            if self._has_identifiers:
                unrecorded.pop(person, None)
        for person in unrecorded:
            if "|" not in person:
                known_as(person, [])
            is_id = "|" not in person or person.startswith(URN)
            named_as(Naming(value_of(person), BY_ID if is_id else parted(person)[0]))
        deleted = self._deleted(holders)
        gone = [deleted.issuperset(holders.get(name) or [name]) for name in names]
        living = {self._person(record) for record in self._successors.keys() - deleted}
        ended = {each for each in deleted if self._person(each) == each} - living
        self.deleted = {*ended, *map(value_of, ended & {*people}), *(BY_ID + e for e in deleted)}
        ids = list(map(value_of, people))
        return ids, self._without_undone_links(records, holders) or ids, gone

    def _without_undone_links(self, records: list[str], holders: dict[str, set[str]]) -> list[str]:
        """Each record's person, by the newest copies' links alone. Empty if those are all."""
        stands = self._copies.newest(despite_deletions=True)[self._linking_copies]
        if stands.all():
            return []
        links = chain(compress(self._links, stands), self._duplicates())
        pairs = [(self._record(a, holders), self._record(b, holders)) for a, b in links]
        people = {record: family[0] for family in families(pairs) for record in family}
        return [people.get(record, record) for record in records]

    def _names(self) -> Iterator[tuple[str, list[str]]]:
        """Each person once, with all that their records call them."""
        ids, counts = np.unique(self._copies.ids, return_counts=True)
        repeated = set(ids[counts > 1].tolist())
        gathered: dict[str, list[str]] = defaultdict(list)
        for record in self._successors:
            gathered[self._person(record)] += [value_of(record), BY_ID + value_of(record)]
        for id, _, identifiers, details in self._records:
            person = self._person(id)
            if self._described_as and details:
                self._described_as(value_of(person), details)
            others = [name for each in identifiers for name in each.names[:1]]
            names = [id, *others, *map(value_of, others)]
            if person in gathered or hash(id) in repeated:
                gathered[person] += names
            else:
                yield person, names
        yield from gathered.items()

    def _deleted(self, holders: dict[str, set[str]]) -> set[str]:
        """The records that are deleted, or were merged into one that is. A duplicate lives on."""
        deleted = set()
        for name, meta in self._deletions:
            for id in holders.get(name) or [name]:
                self._copies.delete(id, meta)
                deleted.add(id)
        restored = set(self._copies.ids[self._copies.newest()].tolist()) if deleted else set()
        deleted = {id for id in deleted if hash(id) not in restored}
        heirs = {self._record(a, holders): self._record(b, holders) for a, b in self._merged_into}
        for record in heirs if deleted else ():
            heir, seen = record, set()
            while heir in heirs and heir not in seen:
                seen.add(heir)
                heir = heirs[heir]
            if heir in deleted and heir not in heirs:
                deleted.add(record)
        return deleted

    def _holders(self, names: Collection[str]) -> dict[str, set[str]]:
        """The ids of the records that hold each identifier that anything refers to."""
        used = chain(names, (name for name, _ in self._deletions), *self._links)
        holders: dict[str, set[str]] = {name: set() for name in used if "|" in name}
        if not holders:
            return {}
        for id, _, identifiers, _ in self._records:
            own = [name for each in identifiers for name in each.names]
            for name in holders.keys() & {*own, *(URN + value_of(each) for each in (id, *own))}:
                holders[name].add(id)
        for id in names:  # an id may be known only from a reference
            if URN + id in holders:
                holders[URN + id].add(id)
        return holders

    def _duplicates(self) -> list[tuple[str, str]]:
        """Pairs of records that share an identifier and a date of birth."""
        marks, counts = np.unique(self._marks, return_counts=True)
        sharers: dict[int, set[str]] = {mark: set() for mark in marks[counts > 1].tolist()}
        for record in self._records:
            if not sharers:
                break
            for mark in sharers.keys() & record.marks():
                sharers[mark].add(record.id)
                if len(sharers[mark]) > _MOST_DUPLICATES:
                    del sharers[mark]
        return [(id, ids[0]) for ids in sorted(map(sorted, sharers.values())) for id in ids]

    def _join_records(self, holders: dict[str, set[str]]) -> None:
        """Links by identifier come last, since the others may show whose an identifier is."""
        by_id = [link for link in self._links if "|" not in "".join(link)]
        for pair in [*by_id, *self._duplicates(), *self._links]:
            old, new = (self._person(self._record(name, holders)) for name in pair)
            if old != new:
                self._successors[old] = new

    def _record(self, name: str, holders: dict[str, set[str]]) -> str:
        """A name that no record holds stands for a record of its own."""
        if not (ids := holders.get(name)):
            return name
        if len(set(map(self._person, ids))) > 1:
            raise UnreadableFile(
                f"the FHIR export refers to a patient as {name!r}, but Patient/{min(ids)} and "
                f"Patient/{max(ids)} both have that identifier; link their records if they are "
                "one person, or else refer to each by id"
            )
        return min(ids)

    def _person(self, record: str) -> str:
        while (successor := self._successors.get(record)) is not None:
            self._successors[record] = self._successors.get(successor, successor)  # a short cut
            record = successor
        return record


def _refuse_mixture(names: Collection[str], people: list[str]) -> None:
    """With no record behind it, a name could be another name for anyone who is named otherwise."""
    for unknown, person in zip(names, people, strict=True):
        if "|" in person:
            way = unknown.rpartition("|")[:2]
            for other in names:
                if other and other.rpartition("|")[:2] != way:
                    raise UnreadableFile(
                        f"the FHIR export refers to patients both as {other!r} and as {unknown!r}, "
                        "and no Patient resource says who the second is, so one person could count "
                        "as several; export the Patient resources too, with their identifiers"
                    )
            return
