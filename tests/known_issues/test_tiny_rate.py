"""A token's rate can be so low that the wait which it implies is infinite."""

from contextlib import suppress

import pytest

from concordance import Client
from concordance.client.errors import InvalidRequest
from concordance.wire.api import TokenRequest
from tests.faults.test_orders import call
from tests.known_issues.showing import known, the_fault
from tests.known_issues.test_lasting_credentials import only_hubs


@known("the hub fails as it refuses")
@pytest.mark.long
def test_a_token_with_almost_no_rate_is_refused_in_words(make_cluster):
    cluster = only_hubs(make_cluster, 1)
    with Client.from_profile(cluster.profile) as client, suppress(InvalidRequest):
        token = client.issue_token(TokenRequest("idle", "read", rate_per_s=1e-320)).token
        statuses = [call(cluster, "hub-0", token) for _ in range(50)]
        assert statuses[0] == 200
        with the_fault():
            assert statuses[-1] == 429
