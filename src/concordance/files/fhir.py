"""A FHIR bulk export: DocumentReference for the notes, and Condition for their diagnoses.

Binary holds the text of some notes, Encounter lists and ranks some visits' diagnoses, and Patient
says which references are to the same person.
"""

import datetime
import re
from array import array
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from pathlib import Path
from typing import IO

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.files import fhir_resources as fhir
from concordance.files.attachments import Attachment, NoText, text_of
from concordance.files.days import refuse_later
from concordance.files.diagnoses import Note
from concordance.files.fhir_amendments import Amendments, families
from concordance.files.fhir_copies import Copies
from concordance.files.fhir_details import DescribedAs
from concordance.files.fhir_patients import Patients
from concordance.files.fhir_resources import codes, value_of
from concordance.files.omissions import Omissions
from concordance.files.plain import KnownAs, NamedAs
from concordance.files.rows import json_rows
from concordance.files.spool import Spool
from concordance.files.visits import (
    DROPPED,
    UNRANKED,
    Lookup,
    Rows,
    Visits,
    hashes,
    label,
    paired,
    rank_of,
)

_WITHDRAWN_NOTE = frozenset({"entered-in-error", "cancelled", "deprecated"})
_NOT_A_DIAGNOSIS = frozenset({"entered-in-error", "refuted", "differential"})
_UNCERTAIN = frozenset({"provisional", "unconfirmed"})
_FINAL_USES = frozenset({"DD", "final", "post-op"})
_LESSER_USES = frozenset({"AD", "pre-op", "working"})
_SNOMED_TAG = re.compile(r" \((disorder|finding|situation|event|morphologic abnormality)\)$")


class _Waiting(msgspec.Struct, array_like=True, gc=False):
    """One copy of a note."""

    id: str
    text: str
    fault: str  # why it has no text; it completes "Left out notes ..."
    binaries: list[str]  # the ids of those that may hold the text
    identifiers: tuple[fhir.Identifier, ...]  # by which another note may replace it

    def names(self) -> Iterator[str]:
        return (name for each in self.identifiers for name in each.names)


class FhirExport:
    """Takes an export's files in any order, and then gives the notes that still stand.

    A note that is marked `superseded` gives way only to its successor. Some systems mark all but a
    patient's latest note so, and dropping those would lose nearly the whole export.
    """

    def __init__(
        self,
        new_file: Callable[[], IO[bytes]],
        omissions: Omissions,
        known_as: KnownAs,
        named_as: NamedAs,
        described_as: DescribedAs | None = None,
        time_zone: str | None = None,
        last_day: datetime.date | None = None,
    ) -> None:
        self._last_day = last_day
        self._omissions, self._known_as, self._named_as = omissions, known_as, named_as
        self._visits: Visits[tuple[str, ...]] = Visits(omissions, time_zone)
        self._patients = Patients(new_file(), described_as)
        self._notes, self._binaries = Spool(new_file(), _Waiting), Spool(new_file(), Attachment)
        self._copies = {
            kind: Copies() for kind in ("DocumentReference", "Binary", "Condition", "Encounter")
        }
        self._topics = array("q")  # for each note, a hash of its visit and type
        self._superseded = array("b")
        self._amendments = Amendments()
        # Four for each of a visit's diagnoses: the Encounter's copy, the two ids' hashes, the rank.
        self._listed = array("q")

    def add_file(self, path: Path, lines: Iterable[str]) -> None:
        """Takes in one file's resources, and counts what it skips."""
        for count, (_, _, resource) in enumerate(json_rows(path, lines, self._take)):
            if resource is None:
                continue
            if isinstance(resource, fhir.Bundle):
                self._add_deletions(path, resource)
            elif resource.resource_type == "OperationOutcome":
                self._omissions.add("the FHIR server's reports of errors in the export", path)
            elif not count and resource.resource_type in re.findall("[A-Za-z]+", path.name):
                self._omissions.add("files of other FHIR resources", path)
                return  # they may be far larger than the notes
            else:
                self._omissions.add("other FHIR resources", resource.resource_type)

    @property
    def deleted_patients(self) -> set[str]:
        """See `Patients.deleted`. It is known once `notes` has begun."""
        return self._patients.deleted

    def notes(self) -> Iterator[Note]:
        """Yields each note that still stands, with its diagnoses. Call it after the last file."""
        people, sharers, deleted = self._patients.resolve(
            self._visits.take_patients(), self._known_as, self._named_as
        )
        stands, replaced = self._standing_notes(people, deleted)
        binaries = self._copies["Binary"]
        newest = np.flatnonzero(binaries.newest())
        places = dict(zip(binaries.ids[newest].tolist(), newest.tolist(), strict=True))
        joined = self._visits.join(
            people, sharers, self._ranked_conditions(), list(self._visits.diagnoses)
        )
        for note, standing, (patient, diagnoses) in zip(
            self._notes, stands.data, joined, strict=True
        ):
            text, fault = note.text, note.fault
            if fault and (held := [places[id] for id in map(hash, note.binaries) if id in places]):
                text, fault = _text([self._binaries[place] for place in held])
            if not standing or note.id in replaced:
                self._omissions.add(
                    "notes that another line replaces, withdraws or deletes", note.id
                )
            elif fault:
                self._omissions.add(f"notes {fault}", note.id)
            else:
                yield note.id, text, patient, diagnoses

    def _standing_notes(
        self, people: list[str], deleted: list[bool]
    ) -> tuple[NDArray[np.bool_], set[str]]:
        """Which copies stand, unless they have one of the ids that those replace.

        `known_as` hears of each note's versions.
        """
        patients = self._visits.notes["patient"]
        stands = self._copies["DocumentReference"].newest()
        stands &= ~np.array(deleted, bool)[patients]
        persons = hashes(people)[patients]
        notes = enumerate(self._notes if self._amendments.uses_identifiers else ())
        named = ((place, note.id, name) for place, note in notes for name in note.names())
        replaced, pairs = self._amendments.resolve(named, persons.data, stands.data)

        topics = paired(persons, np.asarray(self._topics))
        superseded = np.asarray(self._superseded).astype(bool)
        current = Lookup(topics * (stands & ~superseded))
        succeeded, _ = current.first(topics * superseded)
        stands[succeeded] = False
        versions, successors = current.first(topics * np.isin(topics, topics[succeeded]))
        ids = {place: self._notes[place].id for place in versions.tolist()}
        pairs += [(ids[a], ids[b]) for a, b in zip(versions.data, successors.data, strict=True)]
        for first, *others in families(pairs):
            self._known_as(f"DocumentReference/{first}", others)
        return stands, replaced

    def _ranked_conditions(self) -> Rows:
        """A condition has a row for each visit that lists it, or else for its own."""
        copies, rows = self._copies.pop("Condition"), self._visits.take_conditions()
        stands = copies.newest()
        self._omissions.add(
            "conditions that another line updates or deletes", count=int((~stands).sum())
        )
        listed = np.asarray(self._listed).reshape(-1, 4)
        listed = listed[self._copies["Encounter"].newest()[listed[:, 0]]]
        found, places = Lookup(copies.ids * stands).first(listed[:, 2])
        more = rows[places]
        stands[places[(more["visit"] == 0) | (more["visit"] == listed[found, 1])]] = False
        more["visit"], more["rank"] = listed[found, 1], listed[found, 3]
        rows["rank"][~stands] = DROPPED
        return np.concatenate([more, rows]) if len(more) else rows

    def _take(self, line: str) -> fhir.Bundle | fhir.Other | None:
        """Returns what is left for the caller. Parts that are decoded late may fail here too."""
        resource = fhir.decode(line)
        if isinstance(resource, fhir.Condition):
            self._add_condition(resource)
        elif isinstance(resource, fhir.DocumentReference):
            self._add_note(resource)
        elif isinstance(resource, fhir.Encounter):
            self._add_encounter(resource)
        elif isinstance(resource, fhir.Patient):
            self._patients.add(resource)
        elif isinstance(resource, fhir.Binary):
            self._copies["Binary"].add(resource.id, resource.meta)
            self._binaries.append(_attached(resource))
        else:
            return resource
        return None

    def _add_note(self, note: fhir.DocumentReference) -> None:
        patient, (visit, date) = note.subject.name("Patient"), note.occasion()
        withdrawn = note.status in _WITHDRAWN_NOTE or note.doc_status in _WITHDRAWN_NOTE
        waiting = _Waiting(note.id, "", "entered in error or cancelled", [], note.identifier)
        if note.master_identifier:
            waiting.identifiers += (note.master_identifier,)
        if not withdrawn:
            if self._last_day:
                refuse_later(note.id, self._last_day, *note.dates())
            attachments = [each.attachment for each in note.content]
            if note.contained:
                inner = (note.inner(each.url) for each in attachments)
                attachments += [_attached(each) for each in inner if isinstance(each, fhir.Binary)]
            waiting.text, waiting.fault = _text(attachments)
            if waiting.fault:
                names = (fhir.Reference(each.url).name("Binary") for each in attachments)
                waiting.binaries = list(map(value_of, filter(None, names)))
        for relation in note.relates_to:
            replaces = "replaces" in codes(relation.code) and not withdrawn
            target = relation.target.name("DocumentReference")
            self._amendments.add(len(self._topics), note.id, target, replaces)
        self._notes.append(waiting)
        self._visits.add_note(patient, visit, date)
        self._copies["DocumentReference"].add(note.id, note.meta, withdrawn)
        has_topic = visit and (waiting.binaries or not waiting.fault)
        self._topics.append(hash((visit, note.type)) if has_topic else 0)
        self._superseded.append(note.status == "superseded")

    def _add_condition(self, condition: fhir.Condition) -> None:
        visit = value_of((condition.encounter or condition.context).name("Encounter"))
        date = condition.recorded_date or condition.asserted_date or condition.onset_date_time
        labels, rank, fault = _spell(bytes(condition.code), bytes(condition.verification_status))
        if fault:
            self._omissions.add(f"conditions {fault}", condition.id)
        self._copies["Condition"].add(condition.id, condition.meta, "entered-in-error" in fault)
        patient = condition.subject.name("Patient")
        self._visits.add_condition(labels, patient, visit, date, rank)

    def _add_encounter(self, visit: fhir.Encounter) -> None:
        copy, withdrawn = len(self._copies["Encounter"]), visit.status == "entered-in-error"
        self._copies["Encounter"].add(visit.id, visit.meta, withdrawn)
        for each in visit.identifier:
            if each.value and (alias := value_of(each.names[0])) != visit.id:
                self._visits.add_alias(visit.subject.name("Patient"), alias, visit.id)
        for link, concept, rank in () if withdrawn else _listed_diagnoses(visit):
            id, inner = value_of(link.name("Condition")), visit.inner(link.reference)
            if not id:  # it is written out in this copy of the visit, and stands as long as that
                own = inner if isinstance(inner, fhir.Condition) else fhir.Condition(code=concept)
                id = f"#{len(self._listed)}"
                self._add_condition(
                    fhir.Condition(own.verification_status, own.code, visit.subject, id=id)
                )
            self._listed.extend((copy, hash(visit.id), hash(id), rank))

    def _add_deletions(self, path: Path, bundle: fhir.Bundle) -> None:
        for entry in bundle.entry:
            target = fhir.Reference(entry.request.url)
            if entry.request.method != "DELETE":
                self._omissions.add("resources inside bundles", path)
            elif name := target.name("Patient"):
                self._patients.delete(name, bundle.meta)
            else:
                for kind, copies in self._copies.items():
                    if id := target.name(kind):
                        copies.delete(id, bundle.meta)


def _text(attachments: list[Attachment]) -> tuple[str, str]:
    """The text, or else the reason why there is none."""
    try:
        return text_of(attachments), ""
    except NoText as reason:
        return "", str(reason)


def _attached(binary: fhir.Binary) -> Attachment:
    """Scans may be far larger than the notes, so only the start of one is kept."""
    data, is_text = (
        binary.data or binary.content,
        re.search("(?i)text|html|rtf", binary.content_type),
    )
    return Attachment(binary.content_type, data if is_text else data[:4])


def _listed_diagnoses(visit: fhir.Encounter) -> Iterator[tuple[fhir.Reference, msgspec.Raw, int]]:
    """Each use, such as admission or discharge, has its own ranks."""
    for diagnosis in visit.diagnosis:
        concepts = (diagnosis.use,) if isinstance(diagnosis.use, fhir.Concept) else diagnosis.use
        uses = {code for each in (*concepts, diagnosis.role) for code in codes(each)}
        is_final = bool(uses & _FINAL_USES)
        importance = diagnosis.rank if 0 < diagnosis.rank < 1000 else 1 if is_final else 1000
        rank = rank_of(importance, is_final, bool(uses & _LESSER_USES))
        if "CM" in uses and not is_final:  # a comorbidity follows even those that are not listed
            rank += UNRANKED
        if isinstance(diagnosis.condition, fhir.Reference):
            yield diagnosis.condition, fhir.Condition().code, rank
        else:
            yield from ((each.reference, each.concept, rank) for each in diagnosis.condition)


@lru_cache(1 << 16)
def _spell(code_json: bytes, status_json: bytes) -> tuple[tuple[str, ...], int, str]:
    """A condition's codes with their names, its rank if no visit lists it, and why it has none."""
    concept = msgspec.json.decode(code_json, type=fhir.Concept)
    status = codes(msgspec.json.decode(status_json, type=fhir.Concept | str))
    if denials := _NOT_A_DIAGNOSIS.intersection(status):
        return (), UNRANKED, f"marked {min(denials)}"
    codings = [each for each in concept.coding if each.code.strip()] or concept.coding
    spellings = [(each.system, each.code, each.display or concept.text) for each in codings]
    if concept.text:
        spellings.append((*spellings[0][:2], concept.text) if spellings else ("", "", concept.text))
    certain = _UNCERTAIN.isdisjoint(status)
    spelt = (
        label(system, code, _SNOMED_TAG.sub("", name), certain) for system, code, name in spellings
    )
    labels = tuple(filter(None, spelt))
    return labels, UNRANKED + (not certain), "" if labels else "with no code"
