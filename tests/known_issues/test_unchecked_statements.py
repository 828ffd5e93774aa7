"""An operator's word is taken, though the files beside it say otherwise."""

from datetime import UTC, datetime

from tests.files.test_exports import ndjson, note
from tests.known_issues.showing import known, the_fault
from tests.node.test_exclusions_file import Hospital


@known("no note's date is compared with it")
def test_a_lag_of_60_days_is_not_taken_for_an_export_with_todays_notes(make_cluster, tmp_path):
    hospital = Hospital(make_cluster(hubs=1, start=False), tmp_path)
    today = datetime.now(UTC).isoformat()
    hospital.notes.write_text(ndjson(*(note(f"n{n}", f"p{n}", date=today) for n in range(20))))
    hospital.run("index")
    done = hospital.run("index", "--lag-days", 60, check=False)
    with the_fault():
        assert done.returncode
