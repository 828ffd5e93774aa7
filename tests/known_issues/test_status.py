"""What `member may-stop` doesn't know."""

import pytest

from tests.faults.test_readiness import may_stop
from tests.known_issues.showing import known, the_fault

pytestmark = pytest.mark.long


@known("a yes reserves nothing")
def test_no_more_than_the_budget_are_told_that_they_may_stop(shared_cluster):
    told = [may_stop(shared_cluster, name).returncode == 0 for name in shared_cluster.nodes[:3]]
    with the_fault():
        assert not all(told)
