"""An erasure of an answer that nobody knows is kept, but never reported as done."""

import time

import pytest

from concordance import Client, ConcordanceError
from tests.clusters import calibrate, concordance, eventually


def test_an_operators_mistyped_id_is_not_found_however_often_it_is_sent(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200)
    with Client.from_profile(cluster.profile) as client:
        for _ in range(3):
            with pytest.raises(ConcordanceError, match="not_found"):
                client.erase_confirmation("hub-0-1a2f7268ccb-c908bceef4")


def test_nor_is_it_found_once_a_hub_that_might_have_held_it_is_back(make_cluster):
    calibrate(cluster := make_cluster(hubs=1, answering_hubs=1), 200)
    (extra,) = cluster.answering
    mistyped = f"{extra}-{time.time_ns() // 10**6:x}-c908bceef4"
    cluster.stop(extra)
    eventually(lambda: not cluster.status("hub-0").answering_hubs[0].connected)
    assert concordance(
        "confirm", mistyped, "--erase", "--profile", cluster.profile, check=False
    ).returncode
    cluster.restart(extra)
    eventually(lambda: cluster.status("hub-0").answering_hubs[0].connected)
    with (
        Client.from_profile(cluster.profile) as client,
        pytest.raises(ConcordanceError, match=r"not_found|not_saved"),
    ):
        client.erase_confirmation(mistyped)
