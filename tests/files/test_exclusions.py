from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.exclusions import ExclusionFilter, Exclusions, read_marked
from concordance.files.omissions import Omissions

NOTES = [Document("42", "", "007"), Document("43", "", "42"), Document("44", "", "44")]


def kept(notes_read=NOTES, **lists):
    excluding = ExclusionFilter(Exclusions(**lists))
    return [note.id for note in excluding.apply(notes_read, Omissions())]


def test_excluding_a_patient_keeps_another_patients_note_with_that_number():
    assert kept(patients={"42"}) == kept(either={"Patient/42"}) == ["42", "44"]
    assert kept(notes={"42"}) == kept(either={"DocumentReference/42"}) == ["43", "44"]


def test_an_id_of_either_kind_may_not_name_one_of_each():
    assert kept(either={"007", "44"}) == ["43"]
    with pytest.raises(ConcordanceError, match="'42' is both a patient and another patient's note"):
        kept(either={"42"})


def test_an_id_that_a_spreadsheet_has_changed_is_an_error():
    with pytest.raises(ConcordanceError, match=r"'7' is to be excluded, but .* only '007'"):
        kept(patients={"7"})
    with pytest.raises(ConcordanceError, match="a spreadsheet has rounded"):
        kept(patients={"1.23457E+11"})
    assert kept(patients={"7000"}) == ["42", "43", "44"]


@pytest.mark.parametrize(
    "spellings",
    [
        ("007", "7"),
        ("AB12", "ab12"),
        ("7", "https://example.org/fhir/Patient/7/_history/2"),
        ("7", "7.0000000000"),
        ("100000", "1e+05"),
        ("1000", "1,000"),
        ("100234", "100.234"),
        ("7000", "7.000"),
        ("7", "7.000"),
        ("12,345,000", "12.345.000"),
        ("100234", "100.234,00"),
        ("007", "'007"),
        ("943 476 5919", "943-476-5919"),
        ("0af3-be71-c2c2", "urn:uuid:0AF3BE71C2C2"),
    ],
)
def test_a_second_spelling_stops_the_run_though_the_first_matched(spellings):
    notes = [Document("a", "", spellings[0]), Document("b", "", spellings[1])]
    for listed in spellings:
        with pytest.raises(ConcordanceError, match="the sources have also"):
            kept(notes, patients={listed})
    assert kept([*notes, Document("c", "", "70")], patients=set(spellings)) == ["c"]


@pytest.mark.parametrize("kind", ["patients", "notes"])
@pytest.mark.parametrize(("listed", "written"), [("100234", "100.234"), ("100.234", "100234")])
def test_an_id_with_a_point_between_its_thousands_meets_its_exclusion(kind, listed, written):
    notes = [Document(each, "", each) for each in (written, "100.235", "1002.34")]
    with pytest.raises(ConcordanceError, match=f"the sources have only '{written}'"):
        kept(notes, **{kind: {listed}})
    assert kept(notes, **{kind: {listed, written}}) == ["100.235", "1002.34"]


@pytest.mark.parametrize(("recorded", "written"), [("100234", "100.234"), ("100.234", "100234")])
def test_a_record_number_stays_excluded_with_or_without_such_points(recorded, written):
    first = ExclusionFilter(listed := Exclusions(patients=frozenset(["p1"])))
    first.known_as("p1", [f"mrn|{recorded}"])
    later = ExclusionFilter(listed.plus(first.learnt()), sources=True)
    notes = [Document("a", "", written), Document("b", "", "100.235")]
    assert [each.id for each in later.apply(notes, Omissions())] == ["b"]


def test_the_saved_sample_opens():
    saved = read_marked(Path(__file__).parents[1] / "samples" / "exclusions-1" / "exclusions.json")[
        0
    ]
    assert saved == Exclusions(patients={"007", "p2"}, notes={"n1"}, either={"44"}, drawn=saved.ids)


def test_the_saved_sample_with_a_record_number_opens():
    saved = read_marked(
        Path(__file__).parents[1] / "samples" / "exclusions-1-borrowed" / "exclusions.json"
    )[0]
    assert saved == Exclusions(
        patients={"Patient/p0", "Borrowed/p1"}, unsure={"Patient/p0"}, drawn=saved.ids
    )
