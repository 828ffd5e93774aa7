"""Exports that are read wrongly, and not refused."""

from tests.files.test_exports import ndjson, note
from tests.files.test_wrong_diagnoses import diagnoses, named
from tests.known_issues.showing import known, the_fault


@known("nothing in the export gives the hospital's time zone")
def test_an_evening_note_in_utc_does_not_get_the_next_days_diagnosis(tmp_path):
    evening = note("a", context={}, date="2026-03-02T02:00:00Z")  # on the 1st, in New York
    days = named("gout", recordedDate="2026-03-01"), named("asthma", recordedDate="2026-03-02")
    with the_fault():
        assert diagnoses(tmp_path, e_ndjson=ndjson(evening, *days)) != [["asthma"]]
