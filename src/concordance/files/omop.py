"""OMOP's NOTE and CONDITION_OCCURRENCE tables, and CONCEPT for the conditions' codes and names."""

import datetime
import re
from collections.abc import Iterator
from functools import lru_cache
from typing import IO

import numpy as np

from concordance.files.days import refuse_later
from concordance.files.diagnoses import Note
from concordance.files.ids import as_id, is_rounded, loosely, rounded_id
from concordance.files.omissions import Omissions
from concordance.files.plain import Table
from concordance.files.rows import NULLS, CsvRows
from concordance.files.spool import Spool
from concordance.files.streams import error_at
from concordance.files.visits import Visits, label, rank_of
from concordance.wire.codes import read_code

# The concepts of the Condition Status vocabulary that bear on rank or certainty, and older ones.
_STATUSES = {
    "32890": "admission",
    "32892": "suspected",  # to be diagnosed by a procedure
    "32896": "discharge",
    "32899": "preliminary",
    "32901": "primary admission",
    "32902": "primary",
    "32903": "primary discharge",
    "32904": "primary referral",
    "32905": "referral",
    "32907": "secondary admission",
    "32908": "secondary",
    "32909": "secondary discharge",
    "32910": "secondary referral",
    "4033240": "preliminary",
    "4203942": "admission",
    "4230359": "final",
}
# It has no concept for a denial, so those come in the source system's own words.
_DENIAL = (
    r"(refuted|ruled? ?out|r/o|excluded?|differential|in error|erroneous|deleted|cancell?ed"
    r"|withdrawn|retracted|family history)\b"
)
_NOT = r"(not|cannot|can't|never|unable to|non)( yet| be| been| \w+ly)*"
_DENIED = re.compile(rf"\b{_DENIAL}")
_UNCERTAIN = re.compile(
    rf"\b({_NOT} (ruled? ?out|r/o|excluded?|refuted|confirmed)|unconfirmed|provisional"
    r"|preliminary|suspected|possible|probable|working)\b"
)
_NEGATED = re.compile(rf"\b{_NOT} ({_DENIAL}|\w+)")
_MAIN = re.compile(r"\b(primary|principal|main)\b")
_EARLY = re.compile(r"\b(admission|admitting|referral)\b")
_FINAL = re.compile(r"\b(discharge|final)\b")
_NO_ID = ("0", "-1")  # of a concept or a visit

# The source's own code, its concept, the standard concept, the status's concept and words, and the
# reason for stopping.
_Diagnosis = tuple[str, ...]
_Concept = tuple[str, str, str]  # vocabulary, code and name


class OmopExport:
    """Takes an export's tables in any order, and then gives its notes."""

    def __init__(
        self,
        file: IO[bytes],
        omissions: Omissions,
        time_zone: str | None,
        last_day: datetime.date | None,
    ) -> None:
        self._last_day = last_day
        self._omissions = omissions
        self._visits: Visits[_Diagnosis] = Visits(omissions, time_zone)
        self._notes = Spool(file, tuple[str, str])
        self._vocabularies: list[Table] = []

    def add_notes(self, table: Table) -> None:
        """Takes in a part of NOTE. A row with no id is an error."""
        rows = table.select(
            "note_id", "note_text", "person_id", "visit_occurrence_id", "note_date", "note_datetime"
        )
        for line, (id, text, person, visit, date, time) in rows:
            if not (id := as_id(id)):
                raise error_at(table.path, line, "the note_id is empty")
            _require_exact(table, line, person, visit)
            refuse_later(id, self._last_day, date, time)
            self._notes.append((id, str(text)))
            self._visits.add_note(person, loosely(_known(visit)), date)

    def add_conditions(self, table: Table) -> None:
        """Takes in a part of CONDITION_OCCURRENCE."""
        rows = table.select(
            "person_id",
            "visit_occurrence_id",
            "condition_start_date",
            "condition_source_value",
            "condition_source_concept_id",
            "condition_concept_id",
            "condition_status_concept_id",
            "condition_status_source_value",
            "stop_reason",
        )
        for line, cells in rows:
            _require_exact(table, line, *cells[:2])
            self._visits.add_condition(cells[3:], cells[0], loosely(_known(cells[1])), cells[2])

    def add_concepts(self, table: Table) -> None:
        """It has millions of rows, so it waits until the few that are needed are known."""
        if isinstance(table, CsvRows) and table.delimiter == "\t":
            table.treat_quotes_as_text()  # as OHDSI distributes it
        self._vocabularies.append(table)

    def notes(self) -> Iterator[Note]:
        """Yields each note with its diagnoses. Call it after the last table."""
        diagnoses, rows = self._visits.diagnoses, self._visits.take_conditions()
        needed = {_known(concept) for each in diagnoses for concept in each[1:4]} - {""}
        columns = "concept_id", "vocabulary_id", "concept_code", "concept_name"
        concepts = {
            id: (vocabulary, code, name)
            for table in self._vocabularies
            for _, (cell, vocabulary, code, name) in table.select(*columns)
            if (id := as_id(cell)) in needed
        }
        labels, ranks = [], []
        counts = np.bincount(rows["diagnosis"]).tolist()
        for (code, *ids, words, stop_reason), count in zip(diagnoses, counts, strict=True):
            source, standard, status = map(_known, ids)
            status = _STATUSES.get(status) or concepts.get(status, ("",))[-1]
            denied, certain, rank = _standing(f"{status}; {words}", stop_reason)
            labels.append(() if denied else _spell(code, source, standard, concepts, certain))
            ranks.append(rank)
            if not labels[-1]:
                reason = "ruled out or withdrawn" if denied else "with no code"
                self._omissions.add(f"conditions {reason}", code, count)
        rows["rank"] = np.array(ranks, int)[rows["diagnosis"]]
        people = list(map(as_id, self._visits.take_patients()))
        joined = self._visits.join(people, list(map(loosely, people)), rows, labels)
        del rows
        for (id, text), (patient, found) in zip(self._notes, joined, strict=True):
            yield id, text, patient, found


def _require_exact(table: Table, line: int, *ids: str) -> None:
    """Rounded ids would give a note another person's or another visit's conditions."""
    for id in filter(is_rounded, map(str.strip, ids)):
        raise error_at(table.path, line, rounded_id(repr(id)))


def _known(cell: str) -> str:
    id = cell if cell.isdigit() else as_id(cell)
    return "" if id in _NO_ID else id


@lru_cache(1 << 10)
def _standing(status: str, stop_reason: str) -> tuple[bool, bool, int]:
    """Whether a condition is denied, whether it is certain, and its rank."""
    status, stop_reason = (re.sub(r"[\s_-]+", " ", each.lower()) for each in (status, stop_reason))
    certain = not _UNCERTAIN.search(status)
    status, stop_reason = _NEGATED.sub("", status), _NEGATED.sub("", stop_reason)
    importance = 0 if _MAIN.search(status) else 2 if "secondary" in status else 1
    is_early = bool(_EARLY.search(status)) or not certain
    rank = rank_of(importance, bool(_FINAL.search(status)), is_early)
    return bool(_DENIED.search(f"{status}; {stop_reason}")), certain, rank


def _spell(
    code: str, source: str, standard: str, concepts: dict[str, _Concept], certain: bool
) -> tuple[str, ...]:
    """The source's own code is in its concept's vocabulary only if it is that concept's code.

    Some exports have the standard concept in that column, and others a local code as the value.
    """
    vocabulary, own_code, name = concepts.get(source, ("", "", ""))
    if not _is_within(code, own_code, vocabulary):
        vocabulary = name = ""
    spellings = [] if code.strip() in NULLS else [(vocabulary, code, name)]
    spellings += [concepts[each] for each in (source, standard) if each in concepts]
    spellings += [("OMOP", standard, "")]
    return tuple(filter(None, (label(*each, certain) for each in spellings)))


def _is_within(value: str, code: str, vocabulary: str) -> bool:
    """Whether the value is this code, however it is written, or one that belongs to it."""
    written, known = read_code(value, vocabulary), read_code(code, vocabulary)
    return bool(written and known and known.lineage()[0] in written.lineage())
