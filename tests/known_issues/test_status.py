"""What `status` and `member may-stop` don't know."""

import pytest

from tests.clusters import calibrate, eventually, node_status
from tests.faults.scorers import FACTORY, script
from tests.faults.test_readiness import may_stop
from tests.known_issues.showing import known, the_fault

pytestmark = pytest.mark.long


@known("silence at a replay changes nothing")
def test_a_dead_scorer_shows_with_no_questions(make_cluster):
    calibrate(cluster := make_cluster(hubs=1, scorer=FACTORY), 200)
    eventually(lambda: not cluster.status("hub-0").budget_in_use)
    script(cluster, cluster.nodes[0], raises=True)
    with the_fault():
        eventually(lambda: node_status(cluster, cluster.nodes[0]).missing, limit_s=35)


@known("a yes reserves nothing")
def test_no_more_than_the_budget_are_told_that_they_may_stop(shared_cluster):
    told = [may_stop(shared_cluster, name).returncode == 0 for name in shared_cluster.nodes[:3]]
    with the_fault():
        assert not all(told)
