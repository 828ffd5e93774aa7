"""The notes and patients that the operator keeps out of an index."""

import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.lists import list_items
from concordance.files.omissions import Omissions
from concordance.files.streams import read_text

_ROUNDED = re.compile(r"\d[.,]\d+E\+\d+", re.IGNORECASE)


def read_ids(path: Path) -> frozenset[str]:
    """Ids, one on each line."""
    return frozenset(id for _, id in list_items(path, read_text(path)))


class Exclusions:
    """Filters documents by ids of `patients`, of `notes`, and of `either` kind.

    Patients and notes are often both numbered from 1, so an id of either kind may name one of each.
    That is an error, since each guess could leave in what had to stay out. So is an id that names
    nothing as it is spelt, but would after undoing what spreadsheets do to ids.
    """

    def __init__(
        self,
        *,
        patients: Collection[str] = (),
        notes: Collection[str] = (),
        either: Collection[str] = (),
    ) -> None:
        self._patients = _by_bare_id([*patients, *either], "Patient/", "DocumentReference/")
        self._notes = _by_bare_id([*notes, *either], "DocumentReference/", "Patient/")
        self._ambiguous = frozenset(either) - (frozenset(patients) | frozenset(notes))
        self.unmatched = {*patients, *notes, *either}

    def apply(self, documents: Iterable[Document], omissions: Omissions) -> Iterator[Document]:
        """Yields the documents that are not excluded.

        At the end, it refuses ids that are ambiguous or that nearly matched.
        """
        if not self.unmatched:
            yield from documents
            return
        loose_patients = {_loosely(id): listed for id, listed in self._patients.items()}
        loose_notes = {_loosely(id): listed for id, listed in self._notes.items()}
        as_patient: set[str] = set()
        as_note: set[str] = set()
        near: dict[str, str] = {}
        for document in documents:
            patient, note = self._patients.get(document.patient), self._notes.get(document.id)
            if patient is not None:
                as_patient.add(patient)
                omissions.add("notes of excluded patients")
            elif note is not None:
                omissions.add("excluded notes")
            else:
                if listed := loose_patients.get(_loosely(document.patient)):
                    near[listed] = document.patient
                if listed := loose_notes.get(_loosely(document.id)):
                    near[listed] = document.id
                yield document
            if note is not None:
                self.unmatched.discard(note)
                if note != patient:
                    as_note.add(note)
        self.unmatched -= as_patient
        if both := as_patient & as_note & self._ambiguous:
            raise ConcordanceError(
                f"{min(both)!r} is both a patient and another patient's note; "
                "pass the list as --exclude-patients or as --exclude-notes"
            )
        if rounded := set(filter(_ROUNDED.fullmatch, self.unmatched)):
            raise ConcordanceError(
                f"{min(rounded)!r} is to be excluded, but it is a long id that a spreadsheet has "
                "rounded; make the list again, with its column formatted as text"
            )
        if misspelt := self.unmatched & near.keys():
            raise ConcordanceError(
                f"{min(misspelt)!r} is to be excluded, but the sources have only "
                f"{near[min(misspelt)]!r}; correct it in the list, or remove it"
            )


def _by_bare_id(listed: list[str], prefix: str, other_prefix: str) -> dict[str, str]:
    """Each listed id by the ids that it names: FHIR's `Patient/7` is also the patient 7."""
    own = [id for id in listed if not id.startswith(other_prefix)]
    return {**{id.removeprefix(prefix): id for id in own}, **{id: id for id in own}}


def _loosely(id: str) -> str:
    return id and "0" + id.casefold().removesuffix(".0").lstrip("0")
