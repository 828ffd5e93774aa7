"""`--lag-days` is compared with the dates of an export's notes."""

from datetime import UTC, date, datetime, timedelta

import pytest

from concordance.files.documents import ReadOptions, read_documents
from concordance.files.streams import UnreadableFile
from concordance.node import snapshots
from concordance.node.search.manifest import notes_until_s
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
    end_of_day = (datetime.now(UTC) - timedelta(30, minutes=10)).replace(hour=23, minute=59)
    assert notes_until_s(snapshots.listed(hospital.data_dir)[-1]) >= end_of_day.timestamp()


@pytest.mark.parametrize(
    "content",
    [
        omop("01/09/2027"),
        omop("2027-01"),
        omop("2027-01-09 10:00").replace("note_date", "note_datetime"),
        ndjson(note("a", date="", context={"period": {"start": "2001", "end": "2027-01-09"}})),
        ndjson(note("a", date="", content=[{"attachment": {"creation": "2027-01-09"}}])),
    ],
    ids=["unreadable", "month", "time", "end of visit", "attachment"],
)
def test_p1_any_of_a_notes_dates_counts(tmp_path, content):
    (path := tmp_path / ("note.csv" if "note_id" in content else "a.ndjson")).write_text(content)
    with pytest.raises(UnreadableFile, match="--lag-days"):
        list(read_documents([path], ReadOptions(last_day=date(2027, 1, 2))))


def test_p1_the_last_day_lasts_until_it_has_ended_where_the_notes_were_written(
    make_cluster, tmp_path
):
    hospital = Hospital(make_cluster(hubs=1, start=False), tmp_path)
    written = f"{(datetime.now(UTC) - timedelta(30, hours=1)).date()}T23:30:00-10:00"
    hospital.notes = tmp_path / "export.ndjson"
    hospital.notes.write_text(fhir(written))
    hospital.run("index", "--lag-days", 30)
    until_s = notes_until_s(snapshots.listed(hospital.data_dir)[-1])
    assert until_s >= datetime.fromisoformat(written).timestamp()
