"""An answering-only hub goes on answering with no replica, and takes no orders."""

import pytest

from concordance import Client, ConcordanceError
from tests.clusters import calibrate
from tests.known_issues.showing import known, the_fault


@known("only replicas take orders")
@pytest.mark.long
def test_a_token_can_be_revoked_at_the_only_hub_that_answers(make_cluster):
    calibrate(cluster := make_cluster(hubs=1, answering_hubs=1), 200)
    cluster.wait_ready(*cluster.hubs)
    cluster.stop("hub-0")
    with Client.from_profile(cluster.profile) as client, the_fault(ConcordanceError):
        client.revoke_token("ask")
