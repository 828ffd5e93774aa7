"""The notes and patients that the operator keeps out of an index."""

import hashlib
import re
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.ids import BY_ID, is_rounded, loosely, parted
from concordance.files.lists import list_items
from concordance.files.omissions import Omissions
from concordance.files.plain import BORROWED
from concordance.files.streams import UnreadableFile, read_text

_NOTE = "DocumentReference/"
DIGEST = "identifier-sha256:"


class Exclusions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Ids of `patients`, of `notes`, and of `either` kind."""

    format: Literal[1] = 1
    patients: frozenset[str] = frozenset()
    notes: frozenset[str] = frozenset()
    either: frozenset[str] = frozenset()

    @property
    def ids(self) -> frozenset[str]:
        """Those of every kind."""
        return frozenset((*self.patients, *self.notes, *self.either))

    @property
    def named(self) -> int:
        """How many are not digests, which only say more of the others."""
        return sum(not id.startswith(DIGEST) for id in self.ids)

    def plus(self, later: "Exclusions") -> "Exclusions":
        """Both sets of ids. The later one may say which kind an earlier id is."""
        return Exclusions(
            patients=self.patients.union(later.patients),
            notes=self.notes.union(later.notes),
            either=self.either.difference(later.patients, later.notes).union(later.either),
        )


def read_exclusions(path: Path, kind: Literal["patients", "notes", "either"]) -> Exclusions:
    """Ids of that kind, one on each line, or else a file that a node wrote, which has its kinds."""
    text = read_text(path)
    if re.match(r'\s*\{\s*"(format|patients|notes|either)"', text):
        return _decoded(path, text)
    ids = frozenset(id for _, id in list_items(path, text))
    return msgspec.structs.replace(Exclusions(), **{kind: ids})


def write_exclusions(path: Path, exclusions: Exclusions) -> None:
    """The ids are sorted, so their order says nothing of which case is whose."""
    content = msgspec.json.format(msgspec.json.encode(exclusions, order="deterministic"))
    write_durably(path, content + b"\n", private=True)


def digest_of(identifier: str) -> str:
    """Stands for `SYSTEM|VALUE` in a list, which should not spell out a national number."""
    return DIGEST + hashlib.sha256(identifier.encode()).hexdigest()


def digest_of_number(value: str) -> str:
    """Stands for an identifier's bare value, by which a table may name its owner."""
    return digest_of(BORROWED + loosely(value))


def _known_in(scheme: str, id: str) -> str:
    """Says in a list that this patient's name in that scheme is there too."""
    return digest_of(f"{scheme}\n{id}")


def read_copy(path: Path) -> Exclusions:
    """A file that a node wrote. One that is damaged is never taken for a list of ids."""
    return _decoded(path, read_text(path))


def _decoded(path: Path, text: str) -> Exclusions:
    try:
        return msgspec.json.decode(text, type=Exclusions)
    except msgspec.DecodeError as error:
        raise UnreadableFile(f"{path}: {error}") from None


class ExclusionFilter:
    """Takes what is excluded out of one run's documents.

    Patients and notes are often both numbered from 1, so an id of either kind may name one of each.
    That is an error, since each guess could leave in what had to stay out. So is a document that
    would be excluded if its patient or id were spelt a little differently.

    An excluded patient's number may be another record's id. In `sources`, as against a snapshot,
    notes under it stay out unless an export in the run has that number, and so tells the two apart.

    A later export may lack a patient's record, and name them in another scheme. So the run that has
    the record learns their other names. An export that can't be checked against those is refused.
    """

    def __init__(self, exclusions: Exclusions, *, sources: bool = False) -> None:
        numbers = {id for id in exclusions.patients if id.startswith(BORROWED)}
        self._numbers = {loosely(id.removeprefix(BORROWED)) for id in numbers if sources}
        patients, notes, either = exclusions.patients, exclusions.notes, exclusions.either
        self._patients = _by_bare_id([*patients, *either], BY_ID, _NOTE)
        self._notes = _by_bare_id([*notes, *either], _NOTE, BY_ID)
        self._loose_patients = {loosely(id): listed for id, listed in self._patients.items()}
        self._loose_notes = {loosely(id): listed for id, listed in self._notes.items()}
        self._ambiguous = {*either} - {*patients, *notes}
        self._listed = exclusions.ids
        self._as_patient: set[str] = set()
        self._as_note: set[str] = set()
        self._near: dict[str, str] = {}  # by listed id, its spelling in the sources
        self._near_other_names: list[tuple[str, str, str]] = []  # listed, spelt, and whose it is
        # `Patient/7` is a record's id, so no identifier is a spelling of it.
        self._loose_names = {loosely(e): e for e in self._patients.values() if BY_ID not in e}
        self._digests = {id for id in patients if id.startswith(DIGEST)}
        self._drawn_numbers = set(self._digests if sources else ())  # that are no record's id
        self._surely_records: set[str] = set()  # drawn with their identifiers in view
        self._borrowers: dict[str, str] = {}  # by patient, the listed id that is their number
        self.unmatched = set(self._listed) - self._digests - numbers
        self.records: set[str] = set()  # of excluded patients; a later export may not link them
        self.versions: set[str] = set()  # of excluded notes, likewise
        self._names: dict[str, set[str]] = defaultdict(set)  # of excluded patients
        self._others_identifiers = array("q")  # as hashes
        self._has_records = False
        self._unrecorded: dict[str, bool] = {}  # by scheme, whether it named an excluded patient

    def known_as(self, patient: str, names: list[str]) -> None:
        """Hears of a patient's other names, such as a record number, or of a note's versions."""
        if patient.startswith(_NOTE):
            self._exclude_together([patient.removeprefix(_NOTE), *names])
            return
        if self._drawn_numbers and patient in names:  # only a record tells the two apart
            self._drawn_numbers.discard(digest_of_number(patient))
        for name in names if self._patients else ():
            if self._numbers and "|" in name and name != patient:
                # A record that repeats its own id as an identifier tells nobody apart.
                self._numbers -= {loosely(name.rpartition("|")[2])} - {loosely(patient)}
            loose = self._loose_patients if name.startswith(BY_ID) else self._loose_names
            if name.startswith(BORROWED):
                self._borrows(patient, BY_ID + name.removeprefix(BORROWED))
            elif name in self._listed and name in self._patients:
                self._patients.setdefault(patient, name)
                self._as_patient.add(name)
            elif self._digests and "|" in name and digest_of(name) in self._digests:
                self._patients.setdefault(patient, digest_of(name))
                if _known_in(BY_ID, BY_ID + patient) not in self._digests:  # as 0.4.0 drew them
                    self._surely_records.update([BY_ID + patient, *names])
            elif listed := loose.get(loosely(name)):
                self._near_other_names.append((listed, name, patient))
        self._has_records |= patient in names
        if patient in self._patients and names:
            self._names[patient].update(names)
            self.records.update(name for name in names if name.startswith((BY_ID, BORROWED)))
            if self._patients[patient] != patient:
                self.records.add(BY_ID + patient)
        elif self._patients:
            self._others_identifiers.extend(hash(name) for name in names if "|" in name)

    def lacks_record(self, name: str) -> None:
        """Hears of a patient whom the export calls by this name, and by no other."""
        scheme, value = parted(name)
        if scheme != BY_ID and (name in self._patients or digest_of(name) in self._digests):
            self._patients.setdefault(value, name)
        self._unrecorded[scheme] = self._unrecorded.get(scheme, False) or value in self._patients

    def _borrows(self, patient: str, id: str) -> None:
        """A draw that did not know the number as theirs has listed it as the other record's id.

        So both stay out. This one is not remembered, since their id may be a third's number.
        """
        is_sure = id in self._surely_records or digest_of(id) in self._digests
        if id in self._listed and not is_sure:
            self._borrowers[patient] = id

    def learnt(self) -> Exclusions:
        """The other names that this run found for what is excluded.

        They include the digest of each identifier that nobody else has, and of its value, by which
        a table may name them. That of a `Patient/7` says that it is surely no stranger's number.
        """
        sure = self.records - self._listed | self._surely_records & self._listed
        found = {*self.records, *(digest_of(id) for id in sure if id.startswith(BY_ID))}
        hashes = {hash(name) for names in self._names.values() for name in names}
        shared = hashes.intersection(self._others_identifiers)
        for patient, names in self._names.items():
            own = [
                parted(name) for name in names if name.find("|") > 0 and hash(name) not in shared
            ]
            found.update(digest_of(scheme + value) for scheme, value in own)
            found.update(digest_of_number(value) for _, value in own)
            ids = {BY_ID + patient, patient, *names}
            ids = ids & self._listed | ids & self.records
            found.update(_known_in(scheme, id) for scheme in {BY_ID, *dict(own)} for id in ids)
        return Exclusions(patients=frozenset(found), notes=frozenset(self.versions))

    def _exclude_together(self, versions: list[str]) -> None:
        if listed := [self._notes[id] for id in versions if id in self._notes]:
            self._as_note.update(listed)
            self.versions.update(_NOTE + id for id in versions if id not in self._notes)
            self._notes.update((id, listed[0]) for id in versions if id not in self._notes)
        for id in versions if self._notes and not listed else ():
            if near := self._loose_notes.get(loosely(id)):
                self._near[near] = id

    def apply(self, documents: Iterable[Document], omissions: Omissions) -> Iterator[Document]:
        """Yields the documents that are not excluded, and refuses doubtful ids at the end."""
        if not self._listed:
            yield from documents
            return
        for document in documents:
            patient, note = self._patients.get(document.patient), self._notes.get(document.id)
            if patient is not None:
                self._as_patient.add(patient)
                omissions.add("notes of excluded patients")
            elif note is not None:
                omissions.add("excluded notes")
            elif borrowed := self._borrowers.get(document.patient):
                self._as_patient.add(borrowed)
                omissions.add("notes of patients whose number is an excluded record's id", borrowed)
            elif self._is_number(document.patient):
                omissions.add("notes under an excluded patient's record number", document.patient)
            else:
                if listed := self._loose_patients.get(loosely(document.patient)):
                    self._near[listed] = document.patient
                if self._notes and (listed := self._loose_notes.get(loosely(document.id))):
                    self._near[listed] = document.id
                yield document
            if note is not None and note != patient:
                self._as_note.add(note)
        self.unmatched -= self._as_patient | self._as_note
        self._refuse_doubts()
        self._refuse_unchecked()

    def _is_number(self, name: str) -> bool:
        if self._numbers and loosely(name.rpartition("|")[2]) in self._numbers:
            return True
        digest = digest_of if "|" in name else digest_of_number
        return bool(self._drawn_numbers and name) and digest(name) in self._drawn_numbers

    def _refuse_doubts(self) -> None:
        if both := self._as_patient & self._as_note & self._ambiguous:
            raise ConcordanceError(
                f"{min(both)!r} is both a patient and another patient's note; "
                "pass the list as --exclude-patients or as --exclude-notes"
            )
        near = {id: name for id, name, who in self._near_other_names if who not in self._patients}
        if near := near | self._near:
            id = min(near)
            raise ConcordanceError(
                f"{id!r} is to be excluded, but the sources have "
                f"{'only' if id in self.unmatched else 'also'} {near[id]!r}; "
                "add that spelling to the list, so that neither is indexed"
                + (f" ({len(near) - 1:,} more ids are in the same doubt)" if len(near) > 1 else "")
            )
        if rounded := {id for id in self.unmatched if is_rounded(id.upper())}:
            raise ConcordanceError(
                f"{min(rounded)!r} is to be excluded, but it is a long id that a spreadsheet has "
                "rounded; make the list again, with its column formatted as text"
            )

    def _refuse_unchecked(self) -> None:
        """A bare id states no scheme. It is doubted only if the export fits none of the list."""
        ids = {*self._patients.values()} & self._listed
        for patient, names in self._names.items():
            if patient in names:  # this export has their record
                ids -= {BY_ID + patient, *names}
        is_bare_placed = self._has_records or bool(self._as_note & self._ambiguous)
        for scheme, names_one in self._unrecorded.items():
            fitting = {scheme, ""} if names_one or is_bare_placed else {scheme}
            for id in sorted(ids):
                is_known = parted(id)[0] in fitting or _known_in(scheme, id) in self._digests
                if not (is_known or id.startswith((DIGEST, BORROWED))):
                    raise ConcordanceError(
                        f"{id!r} is to be excluded, but the FHIR export names patients as "
                        f"{scheme}... and lacks the Patient resources that would say which they "
                        "are; export those too, with their identifiers"
                    )


def _by_bare_id(listed: list[str], prefix: str, other_prefix: str) -> dict[str, str]:
    """Each listed id by the ids that it names: FHIR's `Patient/7` is also the patient 7."""
    own = [id for id in listed if not id.startswith(other_prefix)]
    return {**{id.removeprefix(prefix): id for id in own}, **{id: id for id in own}}
