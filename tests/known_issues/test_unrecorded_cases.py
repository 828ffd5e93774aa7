"""Cases that the nodes see with no hub recording it. A new guide would call them secret."""

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.profile import read_profile
from concordance.hub.guide import shown_file
from concordance.measure.asked_questions import read_for_epoch
from tests.clusters import calibrate


@pytest.mark.long
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only an admin may add to the record")
def test_cases_that_are_evaluated_with_no_admin_token_count_as_shown(make_cluster):
    calibrate(cluster := make_cluster())

    def count():
        return max(len(shown_file.read(cluster.config(hub).data_dir)[0]) for hub in cluster.hubs)

    before = count()
    with Client(replace(read_profile(cluster.profile), admin_token=None)) as client:
        read_for_epoch(client, cluster.workload / "heldout.jsonl", with_lists=True)
    assert count() > before
