"""A token's rate can be so low that the wait which it implies is infinite."""

import pytest

from concordance import Client
from concordance.wire.api import TokenRequest
from tests.faults.test_orders import call
from tests.known_issues.test_lasting_credentials import only_hubs


@pytest.mark.long
def test_a_token_with_almost_no_rate_is_refused_in_words(make_cluster):
    cluster = only_hubs(make_cluster, 1)
    with Client.from_profile(cluster.profile) as client:
        for name, rate_per_s in {"endless": 1e-320, "vast": 1e-300}.items():
            token = client.issue_token(TokenRequest(name, "read", rate_per_s=rate_per_s)).token
            statuses = [call(cluster, "hub-0", token) for _ in range(50)]
            assert (statuses[0], statuses[-1]) == (200, 429)
