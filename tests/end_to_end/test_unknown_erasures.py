"""An erasure of an answer that nobody knows is kept, but never reported as done."""

import pytest

from concordance import Client, ConcordanceError
from tests.clusters import calibrate


def test_an_operators_mistyped_id_is_not_found_however_often_it_is_sent(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200)
    with Client.from_profile(cluster.profile) as client:
        for _ in range(3):
            with pytest.raises(ConcordanceError, match="not_found"):
                client.erase_confirmation("hub-0-1a2f7268ccb-c908bceef4")
