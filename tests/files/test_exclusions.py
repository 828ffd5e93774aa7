import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.exclusions import Exclusions
from concordance.files.omissions import Omissions

NOTES = [Document("42", "", "007"), Document("43", "", "42"), Document("44", "", "44")]


def kept(**lists):
    return [note.id for note in Exclusions(**lists).apply(NOTES, Omissions())]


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
