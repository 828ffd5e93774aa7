"""A drawn case never holds the birth date that its patient's record gives."""

import pytest

from tests.files.test_exports import attached, condition, ndjson, note
from tests.node.remembering import draw_into


def drawn(folder, written, born="1961-03-04"):
    text = f"Cough and fever for a week. Since {written} well. Feels tired."
    patient = {"resourceType": "Patient", "id": "p1", "birthDate": born}
    resources = patient, note("a", content=[attached(text)]), condition("c")
    (export := folder / "export.ndjson").write_text(ndjson(*resources))
    draw_into(folder, [export], out := folder / "cases.jsonl", words=16)
    return out.read_text()


@pytest.mark.parametrize(
    "written",
    [
        *("1961-03-04", "1961-03-04T00:00", "1961/3/4", "19610304", "040361", "1961年3月4日"),
        *("03/04/1961", "4/3/61", "04.03.1961", "4. 3. 1961", "4.III.1961", "04MAR1961"),
        *("4-Mar-61", "March 4th, 1961", "Mar. 4, 1961", "the 4th of March 1961", "4. März 1961"),
        *("4 de marzo de 1961", "the fourth of March 1961", "March fourth, nineteen sixty-one"),
        *("4 March", "March the 4th", "the fourth day of March", "her birthday on 3/4", "3月4日"),
    ],
)
def test_a_drawn_case_loses_its_patients_birth_date_in_another_form(tmp_path, written):
    assert '"Cough and fever for a week. Feels tired."' in drawn(tmp_path, written)


@pytest.mark.parametrize(
    "written",
    [
        "03/04/2026",
        "14/3/61",
        "4 May 1961",
        "4361",
        "3/4",
        "March 14",
        "March fourteenth",
        "4/3/610",
    ],
)
def test_other_dates_and_numbers_stay(tmp_path, written):
    assert f"Since {written} well" in drawn(tmp_path, written)


def test_a_birth_date_that_is_no_day_stops_no_draw(tmp_path):
    assert "Since Monday well" in drawn(tmp_path, "Monday", "1950-03-99")
