"""A restored hub that serves no epoch yet still takes a file of cases for its catalogue."""

import json

import pytest

from concordance import Client
from concordance.files.catalogue import read_catalogue
from tests.clusters import calibrate, eventually, labelled
from tests.end_to_end.test_restoring import back_up, lose_the_disk_and_restore, operate

pytestmark = pytest.mark.long


def test_the_step_that_was_lost_can_be_done_again(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    back_up(cluster, tmp_path)
    rows = [{"question": each.question, "answer": each.answer} for each in labelled(cluster)[:20]]
    (more := tmp_path / "more.jsonl").write_text("".join(f"{json.dumps(e)}\n" for e in rows))
    operate(cluster, "calibrate", "--add", more)
    with Client.from_profile(cluster.profile) as client:
        before = client.status().epoch
        lose_the_disk_and_restore(cluster, tmp_path)
        assert client.statuses().popitem()[1].epoch is None
        operate(cluster, "calibrate", "--add", more)
        after = eventually(lambda: client.status().epoch)
    assert after.number > before.number and after.questions == before.questions > 300
