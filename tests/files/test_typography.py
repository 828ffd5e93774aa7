"""A case's answer finds its condition whichever apostrophes and dashes either side has."""

import pytest

from concordance.files.questions import in_catalogue, read_questions
from concordance.wire.catalogue import Catalogue, Condition

CATALOGUE = Catalogue(
    [
        Condition("Crohn's disease"),
        Condition("Stevens–Johnson syndrome"),
        Condition("Gout", "G-1"),
        Condition("Angina", synonyms=("Heberden's angina",)),
        Condition("Type 1-2"),
        Condition("Type 1–2"),
    ]
)


def cases_in(tmp_path, *answers):
    rows = "".join(f"case {number},{answer}\n" for number, answer in enumerate(answers))
    (path := tmp_path / "cases.csv").write_text(f"question,answer\n{rows}", "utf-8")
    return read_questions(path, None, CATALOGUE, keeps_lacking=True, as_written=True).questions


@pytest.mark.parametrize(
    ("written", "answer"),
    [
        ("Crohn’s disease", "Crohn's disease"),
        ("CROHN´S\xa0DISEASE.", "Crohn's disease"),
        ("Stevens-Johnson syndrome", "Stevens–Johnson syndrome"),
        ("Stevens\u2011John\u00adson syndrome\u200b", "Stevens–Johnson syndrome"),
        ("G–1", "G-1"),
        ("Heberden’s angina", "Heberden's angina"),
    ],
)
def test_an_answer_in_other_type_gets_the_catalogues_spelling(tmp_path, written, answer):
    assert [each.answer for each in cases_in(tmp_path, written)] == [answer]


def test_a_name_that_the_catalogue_has_or_that_could_be_two_stays_as_it_is(tmp_path):
    answers = ["Type 1-2", "Type 1–2", "GOUT", "Type 1—2", "Gout?"]
    cases = cases_in(tmp_path, *answers)
    assert [each.answer for each in cases] == answers
    assert in_catalogue(cases, CATALOGUE)[1] == ["Type 1—2", "Gout?"]
