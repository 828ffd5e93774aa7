"""What a node's own record can still lack."""

import pytest

from concordance.client.blocking import Client
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, labelled
from tests.known_issues.showing import known, the_fault
from tests.node.test_record import NODE, read


@pytest.mark.long
@known("a hub names callers once a second")
def test_a_hub_that_dies_leaves_no_caller_unnamed(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    for _ in range(5):  # since one kill may come just after the names
        with Client.from_profile(cluster.profile) as client:
            for case in labelled(cluster)[:30]:
                client.ask(case.question, case.candidates)
            cluster.kill("hub-0")
        cluster.restart("hub-0")
    cluster.stop(NODE)
    with the_fault():
        assert all(e.caller for e in read(cluster.config(NODE).data_dir) if e.kind == "question")
