"""Exports that are read wrongly, and not refused."""

from concordance.files.exclusions import ExclusionFilter, Exclusions
from concordance.files.omissions import Omissions
from tests.files.test_exports import ndjson, note
from tests.files.test_wrong_diagnoses import diagnoses, named
from tests.files.test_wrong_rows import read_csv
from tests.known_issues.showing import known, the_fault


@known("nothing in the export gives the hospital's time zone")
def test_an_evening_note_in_utc_does_not_get_the_next_days_diagnosis(tmp_path):
    evening = note("a", context={}, date="2026-03-02T02:00:00Z")  # on the 1st, in New York
    days = named("gout", recordedDate="2026-03-01"), named("asthma", recordedDate="2026-03-02")
    with the_fault():
        assert diagnoses(tmp_path, e_ndjson=ndjson(evening, *days)) != [["asthma"]]


@known("it is kept as it was typed")
def test_an_id_with_a_point_between_its_thousands_meets_its_exclusion(tmp_path):
    notes = read_csv(tmp_path, "n1,100.234,Gout\nn2,100.235,Gout")
    excluding = ExclusionFilter(Exclusions(patients=frozenset(["100234"])))
    with the_fault():
        assert [each.id for each in excluding.apply(notes, Omissions())] == ["n2"]
