"""A case loses its answer and its patient, and the index loses that patient, however written."""

import errno
import json
import os
from pathlib import Path
from unittest import mock

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document, ReadOptions
from concordance.files.exclusions import ExclusionFilter, Exclusions, read_marked, write_exclusions
from concordance.files.fhir_details import Details
from concordance.files.giveaways import giveaways
from concordance.files.omissions import Omissions
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.first_cases import CaseCutter, _People, draw_visits, write_cases
from concordance.node.snapshots import holds_excluded
from concordance.node.stored_names import StoredNames
from concordance.wire.catalogue import Catalogue, Condition
from tests.search.corpora import scorer_of, snapshot_of

CATALOGUE = Catalogue(
    [Condition("Pneumonia, unspecified organism", "J18"), Condition("Gout", "M10")]
)


def indexed(exclusions, *documents):
    return list(ExclusionFilter(exclusions, sources=True).apply(documents, Omissions()))


def drawing(visits, *others):
    people = _People(ExclusionFilter(Exclusions()))
    list(people.meeting([*visits, *others]))
    return people.of(visits)


def question_after(opening, cutter):
    note = f"{opening}\nCough for two days.\nAssessment: pneumonia."
    return cutter.case_of(Document("n", note, "p", ("J18.9",))).question


@pytest.mark.parametrize(
    "spellings", [("0101901234", "010190-1234"), ("AB-12345", "ab12345"), ("26/12345", "26-12345")]
)
def test_an_id_with_another_separator_is_never_indexed_in_silence(spellings):
    for one, other in spellings, spellings[::-1]:
        letter = Document("b", "Dear colleague", other)
        with pytest.raises(ConcordanceError, match="add that spelling"):
            indexed(Exclusions(patients=frozenset([one])), letter)
        assert not indexed(drawing([Document("a", "Cough", one)], letter), letter)


def test_ids_that_are_parted_in_other_places_are_two_patients():
    assert indexed(Exclusions(patients=frozenset(["1-234567"])), Document("a", "Cough", "12-34567"))


@pytest.mark.parametrize("edit", ["{}\nElectronically signed.", "Merged from 7.\n{}"])
def test_a_drawn_note_that_was_edited_is_known_under_a_new_patient(tmp_path, edit):
    letterhead = "The Department of General and Respiratory Medicine, North Wing.\n"
    drawn = [Document(e, f"{letterhead}Dry cough for {e} days, worse at night.", e) for e in "23"]
    write_exclusions(tmp_path / "list", Exclusions().plus(drawing(drawn)))
    exclusions, _ = read_marked(tmp_path / "list")
    with pytest.raises(ConcordanceError, match=r"under other names.*'9'"):
        indexed(exclusions, Document("2", edit.format(drawn[0].text), "9"))
    assert indexed(exclusions, Document("2", f"{letterhead}A hot, swollen toe.", "9"))


def test_a_snapshot_knows_its_notes_other_versions(tmp_path):
    names = StoredNames(ExclusionFilter(Exclusions()))
    names.known_as("DocumentReference/second", ["first"])
    snapshot = snapshot_of(tmp_path, list(names.meeting([Document("second", "Cough", "p")])))
    names.write(snapshot)
    for id in "first", "DocumentReference/first":
        assert holds_excluded(snapshot, Exclusions(notes=frozenset([id])))
        assert holds_excluded(snapshot, Exclusions(either=frozenset([id])))
    assert not holds_excluded(snapshot, Exclusions(notes=frozenset(["third"])))


@pytest.mark.parametrize("catalogue", [CATALOGUE, None])
@pytest.mark.parametrize("opening", ["Visit code J18.9", "Coded j189.", "Seen for pneumonia."])
def test_a_case_loses_its_own_code_and_its_assessments_words(catalogue, opening):
    assert question_after(opening, CaseCutter(catalogue)) == "Cough for two days."


def test_a_narrower_code_gives_its_condition_away():
    assert giveaways([("Code J18.9", "J18"), ("Code M1007", "Gout")], CATALOGUE) == 2


@pytest.mark.parametrize(
    "written", ["AB 12 34 56 C", "123456", "010190-1234", "SW1A1AA", "Rose Cottage", "Mueller"]
)
def test_a_case_loses_the_records_details_as_notes_write_them(written):
    stored = "AB123456C", "00123456", "0101901234", "SW1A 1AA", "Rose Cottage, Oak Lane"
    (cutter := CaseCutter(CATALOGUE)).described_as("p", Details(("Müller",), stored))
    assert question_after(f"Re: {written}", cutter) == "Cough for two days."


def test_both_spellings_are_one_patient_in_a_draw_and_under_the_floor(tmp_path):
    notes = [Document(id, "Cough", id, ("J18",)) for id in ("0101901234", "010190-1234")]
    assert len(draw_visits(notes, 2, Omissions())) == 1
    assert scorer_of(tmp_path, notes)._index.patient_count == 1


def test_a_draw_that_cannot_write_its_cases_excludes_nobody(tmp_path):
    note = {
        "id": "n",
        "patient": "p",
        "text": "Cough. " * 900 + "\nAssessment: gout",
        "diagnoses": ["gout"],
    }
    (notes := tmp_path / "notes.jsonl").write_text(json.dumps(note))
    (out := tmp_path / "out").mkdir()
    kept = ExclusionsFile(tmp_path / "kept.json", tmp_path / "data", "north")
    kept.write(Exclusions())

    def disk_is_full(descriptor, flush=os.fsync):
        if Path(f"/proc/self/fd/{descriptor}").resolve().parent == out:
            raise OSError(errno.ENOSPC, "No space left on device")
        flush(descriptor)

    with mock.patch("os.fsync", disk_is_full), pytest.raises(OSError, match="No space"):
        write_cases(
            tmp_path / "data",
            [notes],
            out / "cases.jsonl",
            ReadOptions(),
            None,
            1,
            print,
            kept=kept,
        )
    assert not kept.read().ids


def test_a_raised_floor_is_not_undone_by_the_scorers_own_option(tmp_path):
    scorer = ScorerConfig(options={"min_patients": 5})
    with pytest.raises(ValueError, match="would override"):
        NodeConfig(
            name="north",
            data_dir=tmp_path,
            scorer=scorer,
            min_patients=10,
            tls=None,
            consortium=None,
        )


@pytest.mark.parametrize("opening", ["Ø oedema.", "No&nbsp;rash.", "Tired\\nWorse."])
def test_a_case_keeps_a_sentence_with_signs_or_markup_as_a_question_would(opening):
    assert question_after(opening, CaseCutter(CATALOGUE)) == f"{opening} Cough for two days."


def test_a_stock_sentence_under_a_drawn_notes_row_number_stops_nothing():
    drawn, other = (Document(e, f"Cough {e}. Thank you for seeing this patient.", e) for e in "12")
    assert indexed(drawing([drawn], other), Document("1", other.text, "2"))


def test_a_case_keeps_a_complaint_that_its_assessment_only_repeats():
    visit = Document("n", "Weakness for a day.\nAssessment: Weakness. Await tests.", "p", ("J18",))
    assert CaseCutter(CATALOGUE).case_of(visit).question == "Weakness for a day."


@pytest.mark.parametrize(
    "note", ["Sore toe, likely gout, started colchicine.", "Gout, started colchicine."]
)
def test_a_note_with_no_heading_gives_no_case_from_its_verdict_and_treatment(note):
    with pytest.raises(Exception, match="nothing to keep before their assessment"):
        CaseCutter(CATALOGUE).case_of(Document("n", note, "p", ("M10",)))
