"""What a node's own record can still lack."""

import pytest

from concordance.client.blocking import Client
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, labelled
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import NODE, read


@pytest.mark.long
@known("a hub names callers once a second, and only on its links")
def test_a_node_that_dies_leaves_no_caller_unnamed(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    for _ in range(3):  # since one kill may come just after the names
        with Client.from_profile(cluster.profile) as client:
            for case in labelled(cluster)[:30]:
                client.ask(case.question, case.candidates)
            cluster.kill(NODE, "hub-0")
        cluster.restart("hub-0", NODE)
    cluster.stop(NODE)
    lines = read(cluster.config(NODE).data_dir, warn=print)
    with the_fault():
        assert all(each.caller for each in lines if each.kind == "question")
