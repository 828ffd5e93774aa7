"""A FHIR bulk export: DocumentReference for the notes, and Condition for their diagnoses.

Only the fields that are used are declared. Where STU3, R4 and R5 differ, a field takes each form.
"""

import re
from array import array
from collections.abc import Iterable, Iterator
from functools import lru_cache
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from concordance.files.attachments import Attachment, NoText, text_of
from concordance.files.omissions import Omissions
from concordance.files.plain import Note
from concordance.files.rows import json_rows
from concordance.files.visits import Visits

_WITHDRAWN_NOTE = frozenset({"entered-in-error", "cancelled", "deprecated"})
_NOT_A_DIAGNOSIS = frozenset({"entered-in-error", "refuted", "differential"})
_SNOMED_TAG = re.compile(r" \((disorder|finding|situation|event|morphologic abnormality)\)$")


class _Element(msgspec.Struct, rename="camel", frozen=True, gc=False):
    pass


class _Coding(_Element, frozen=True):
    code: str = ""
    display: str = ""


class _Concept(_Element, frozen=True):
    coding: tuple[_Coding, ...] = ()
    text: str = ""


class _Identifier(_Element, frozen=True):
    value: str = ""


class _Reference(_Element, frozen=True):
    reference: str = ""
    identifier: _Identifier = _Identifier()


class _Period(_Element, frozen=True):
    start: str = ""


class _Context(_Element, frozen=True):
    encounter: tuple[_Reference, ...] | _Reference = ()
    period: _Period = _Period()


class _Content(_Element, frozen=True):
    attachment: Attachment = Attachment()


class _Relation(_Element, frozen=True):
    code: _Concept | str = ""
    target: _Reference = _Reference()


class _Request(_Element, frozen=True):
    method: str = ""
    url: str = ""


class _Entry(_Element, frozen=True):
    request: _Request = _Request()


class _Resource(_Element, frozen=True, tag_field="resourceType"):
    pass


class _DocumentReference(_Resource, frozen=True, tag="DocumentReference"):
    id: str
    status: str = ""
    doc_status: str = ""
    type: _Concept = _Concept()
    subject: _Reference = _Reference()
    date: str = ""
    period: _Period = _Period()
    context: _Context | tuple[_Reference, ...] = ()
    relates_to: tuple[_Relation, ...] = ()
    content: tuple[_Content, ...] = ()


class _Condition(_Resource, frozen=True, tag="Condition"):
    id: str = ""
    verification_status: _Concept | str = ""
    code: _Concept = _Concept()
    subject: _Reference = _Reference()
    encounter: _Reference | None = None
    context: _Reference = _Reference()
    recorded_date: str = ""
    onset_date_time: str = ""


class _Bundle(_Resource, frozen=True, tag="Bundle"):
    entry: tuple[_Entry, ...] = ()


class _Other(_Element, frozen=True):
    resource_type: str


_Read = _DocumentReference | _Condition | _Bundle
_READ_TYPES = ("DocumentReference", "Condition", "Bundle")
_decode_read = msgspec.json.Decoder(_Read).decode


class FhirExport:
    """Takes an export's files in any order, and then gives the notes that still stand.

    A note that is marked `superseded` gives way only to its successor. Some systems mark all but a
    patient's latest note so, and dropping those would lose nearly the whole export.
    """

    def __init__(self, spool: IO[bytes], omissions: Omissions) -> None:
        self._omissions = omissions
        self._visits: Visits[_Concept] = Visits(spool, omissions)
        self._ids = array("q")  # this and the next two have an item for each note, as hashes
        self._subjects = array("q")  # the same for all notes of one type about one visit
        self._superseded = array("b")
        self._withdrawn_notes: set[str] = set()
        self._withdrawn_conditions = array("q")
        self._deleted_patients: set[str] = set()

    def add_file(self, path: Path, lines: Iterable[str]) -> None:
        """Takes in one file's notes, conditions and deletions, and counts what it skips."""
        for count, (_, _, resource) in enumerate(json_rows(path, lines, _decode)):
            if isinstance(resource, _Condition):
                self._add_condition(resource)
            elif isinstance(resource, _DocumentReference):
                self._add_note(resource)
            elif isinstance(resource, _Bundle):
                self._add_deletions(path, resource)
            elif resource.resource_type == "OperationOutcome":
                self._omissions.add("the FHIR server's reports of errors in the export", path)
            elif not count and resource.resource_type in re.findall("[A-Za-z]+", path.name):
                self._omissions.add("files of other FHIR resources", path)
                return  # they may be far larger than the notes
            else:
                self._omissions.add("other FHIR resources", resource.resource_type)

    def notes(self) -> Iterator[Note]:
        """Yields each note that still stands, with its diagnoses. Call it after the last file."""
        ids, subjects = np.asarray(self._ids), np.asarray(self._subjects)
        superseded = np.asarray(self._superseded).astype(bool)
        is_last = np.zeros(len(ids), bool)
        is_last[len(ids) - 1 - np.unique(ids[::-1], return_index=True)[1]] = True
        succeeded = superseded & (subjects != 0)
        succeeded &= np.isin(subjects, subjects[is_last & ~superseded])
        notes = self._visits.join(_spell, np.asarray(self._withdrawn_conditions))
        for note, last, replaced in zip(notes, is_last.data, succeeded.data, strict=True):
            id, _, patient, _ = note
            if not last:
                self._omissions.add("earlier copies of notes that come again", id)
            elif replaced or id in self._withdrawn_notes or patient in self._deleted_patients:
                self._omissions.add("notes that another line replaces, withdraws or deletes", id)
            else:
                yield note

    def _add_note(self, note: _DocumentReference) -> None:
        if note.status in _WITHDRAWN_NOTE or note.doc_status in _WITHDRAWN_NOTE:
            self._withdrawn_notes.add(note.id)
            self._omissions.add("notes entered in error or cancelled", note.id)
            return
        for relation in note.relates_to:
            earlier = _id_of(relation.target, "DocumentReference")
            if "replaces" in _codes(relation.code) and earlier != note.id:
                self._withdrawn_notes.add(earlier)
        try:
            text = text_of([each.attachment for each in note.content])
        except NoText as reason:
            self._omissions.add(f"notes {reason}", note.id)
            return
        patient, (visit, day) = _id_of(note.subject, "Patient"), _occasion(note)
        if self._visits.add_note(note.id, text, patient, visit, day):
            self._ids.append(hash(note.id))
            self._subjects.append(hash((patient, visit, note.type)) if visit else 0)
            self._superseded.append(note.status == "superseded")

    def _add_condition(self, condition: _Condition) -> None:
        if denials := _NOT_A_DIAGNOSIS.intersection(_codes(condition.verification_status)):
            if condition.id:
                self._withdrawn_conditions.append(hash(condition.id))
            self._omissions.add(f"conditions marked {min(denials)}", condition.id)
        elif _spell(condition.code):
            patient = _id_of(condition.subject, "Patient")
            visit = _id_of(condition.encounter or condition.context, "Encounter")
            day = (condition.recorded_date or condition.onset_date_time)[:10]
            self._visits.add_condition(condition.id, condition.code, patient, visit, day)
        else:
            self._omissions.add("conditions with no code", condition.id)

    def _add_deletions(self, path: Path, bundle: _Bundle) -> None:
        """An export of changes lists what was deleted as bundles of DELETE requests."""
        for entry in bundle.entry:
            target = _Reference(entry.request.url)
            if entry.request.method != "DELETE":
                self._omissions.add("resources inside bundles", path)
            elif id := _id_of(target, "DocumentReference"):
                self._withdrawn_notes.add(id)
            elif id := _id_of(target, "Condition"):
                self._withdrawn_conditions.append(hash(id))
            elif id := _id_of(target, "Patient"):
                self._deleted_patients.add(id)


def _decode(line: str) -> _Read | _Other:
    try:
        resource: _Read = _decode_read(line)
    except msgspec.ValidationError:
        other = msgspec.json.decode(line, type=_Other)
        if other.resource_type in _READ_TYPES:
            raise
        return other
    return resource


def _id_of(link: _Reference, resource_type: str) -> str:
    """The bare id, however the reference is spelt. It is empty for a resource of another type."""
    kind, _, id = link.reference.partition("/")
    if kind == resource_type and "/" not in id:
        return id
    if not link.reference:
        return link.identifier.value
    if link.reference.startswith("urn:"):
        return link.reference.rpartition(":")[2]
    found = re.search(
        rf"(?:^|/){resource_type}(?:/([^/?]+)|\?identifier=(?:.*\|)?(.+))", link.reference
    )
    return found[1] or found[2] if found else ""


def _occasion(note: _DocumentReference) -> tuple[str, str]:
    """A note's visit and day."""
    context = note.context
    if not isinstance(context, _Context):
        context = _Context(context, note.period)
    links = (context.encounter,) if isinstance(context.encounter, _Reference) else context.encounter
    day = (context.period.start or note.date)[:10]
    for link in links:
        if visit := _id_of(link, "Encounter"):
            return visit, day
    return "", day


def _codes(concept: _Concept | str) -> list[str]:
    return [concept] if isinstance(concept, str) else [each.code for each in concept.coding]


@lru_cache(1 << 16)
def _spell(diagnosis: _Concept) -> tuple[str, ...]:
    """Its codes, then its names, since a catalogue may know it by either."""
    names = [diagnosis.text, *(each.display for each in diagnosis.coding)]
    labels = [*_codes(diagnosis), *(_SNOMED_TAG.sub("", name) for name in names)]
    return tuple(filter(None, map(str.strip, labels)))
