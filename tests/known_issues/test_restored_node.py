"""A node that is restored whole from a backup that is older than its first word with the hubs."""

import pytest

from tests.known_issues.showing import known, the_fault
from tests.node.test_restored_nodes import with_a_lost_list


@known("a hospital may index before there are any hubs")
@pytest.mark.long
def test_it_indexes_no_excluded_patient_while_no_replica_replies(make_cluster, tmp_path):
    hospital = with_a_lost_list(make_cluster(start=False), tmp_path, knew_the_hubs=False)
    done = hospital.run("index", check=False)
    with the_fault():
        assert done.returncode or hospital.patients() < hospital.everyone
