"""What `member may-stop` doesn't know."""

import pytest

from tests.clusters import calibrate
from tests.faults.test_readiness import may_stop
from tests.known_issues.showing import known, the_fault

pytestmark = pytest.mark.long


@known("hubs keep the places in memory")
def test_a_yes_keeps_its_place_though_every_hub_restarts(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200)
    cluster.wait_ready()
    assert not any(may_stop(cluster, name).returncode for name in cluster.nodes[:2])
    cluster.restart("hub-0")
    cluster.wait_ready()
    with the_fault():
        assert may_stop(cluster, cluster.nodes[2]).returncode
