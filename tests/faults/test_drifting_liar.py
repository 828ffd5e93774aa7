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
    liar, other = cluster.nodes[:2]

    def drift(name):
        script(cluster, name, drifted=True)
        cluster.restart(name)
        eventually(lambda: "no longer repeats" in (node_status(cluster, name).missing or ""), 120)

    def gets_a_try():
        night = concordance("calibrate", "--if-changed", "--profile", cluster.profile, check=False)
        said = " ".join(night.stderr.split())
        was_scored = "sets would go from" in said  # and held back
        assert was_scored or f"{liar} changed or failed too often" in said
        return was_scored

    drift(liar)
    tries = [gets_a_try() for _ in range(5)]
    assert tries[0] and not tries[-1]
    drift(other)
    assert gets_a_try()
