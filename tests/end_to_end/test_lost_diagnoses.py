"""Diagnoses that came, but that no calibration has: too broad, erased, or just late."""

import pytest

from concordance import Client
from concordance.client.errors import InvalidRequest
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import CalibrationRequest, ConfirmedRequest
from concordance.wire.catalogue import Condition
from tests.clusters import calibrate, eventually
from tests.end_to_end.test_confirming import cases, sampled_answer


@pytest.mark.long
def test_p1_they_are_never_excused_and_a_late_one_ends_no_watch(make_cluster):
    cluster = make_cluster(hubs=1)
    catalogue = [*read_catalogue(cluster.workload / "catalogue.jsonl"), Condition("GM2", "E75.0")]
    calibrate(cluster, catalogue=catalogue)
    with Client.from_profile(cluster.profile) as client:
        known = cases(cluster)[:6]
        asked = [sampled_answer(client, each.question) for each in known[:5]]
        broad, outside, erased, late, _ = ((answer.answer_id, text) for answer, text in asked)
        for answer, diagnosis in (broad, "E75"), (outside, "none of these"):
            with pytest.raises(InvalidRequest):
                client.confirm(*answer, diagnosis)
        client.confirm(*erased, known[2].answer)
        client.erase_confirmation(erased[0])
        request = CalibrationRequest(confirmed=ConfirmedRequest(arrive_regardless=True))
        notes = " ".join(client.calibrate(request).notes)
        assert "2 had a diagnosis that was too broad" in notes and "3 that nobody conf" in notes

        answer, text = sampled_answer(client, known[5].question)
        client.confirm(answer.answer_id, text, known[5].answer)
        client.confirm(*late, known[3].answer)
        night = client.calibrate(CalibrationRequest(if_changed=True, force=True))
        eventually(lambda: client.status().epoch.number == night.epoch > answer.epoch)
        assert client.status().live_coverage.confirmed >= 1
