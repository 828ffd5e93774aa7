"""`--lag-days` is compared with the dates of an export's notes."""

from datetime import UTC, datetime, timedelta

import pytest

from tests.files.test_exports import ndjson, note
from tests.node.test_exclusions_file import Hospital


def fhir(day):
    visit = {"period": {"start": "2001-01-01"}}
    return ndjson(*(note(f"n{n}", f"p{n}", date=day, context=visit) for n in range(20)))


def omop(day):
    rows = (f"{n},{n},Seen today,{day}" for n in range(1, 21))
    return "\n".join(["note_id,person_id,note_text,note_date", *rows])


@pytest.mark.parametrize(("export", "name"), [(fhir, "export.ndjson"), (omop, "note.csv")])
def test_p1_a_lag_is_refused_for_an_export_with_newer_notes(make_cluster, tmp_path, export, name):
    hospital = Hospital(make_cluster(hubs=1, start=False), tmp_path)
    hospital.notes = tmp_path / name
    hospital.notes.write_text(export((datetime.now(UTC) - timedelta(30)).isoformat()))
    hospital.run("index", "--lag-days", 30)
    done = hospital.run("index", "--lag-days", 60, check=False)
    assert done.returncode and "--lag-days" in done.stderr
