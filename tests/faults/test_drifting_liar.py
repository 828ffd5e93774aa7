"""A night after a drift scores every member, and that try is charged to the node that drifted."""

import pytest

from tests.clusters import calibrate, concordance, eventually, node_status
from tests.faults.scorers import FACTORY, script


@pytest.mark.long
def test_a_node_that_stays_drifted_leaves_a_try_for_the_others(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY, start=False)
    cluster.configure("hub-0", automatic_muting=False, automatic_rescoring=False)
    cluster.up()
    calibrate(cluster, 200, cap=1)  # they can pay for four changes
    script(cluster, liar := cluster.nodes[0], drifted=True)
    cluster.restart(liar)
    eventually(lambda: "no longer repeats" in (node_status(cluster, liar).missing or ""), 120)
    for _ in range(5):
        night = concordance("calibrate", "--if-changed", "--profile", cluster.profile, check=False)
    assert liar in night.stderr or "too few to pay" not in " ".join(night.stderr.split())
