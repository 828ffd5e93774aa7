"""Scorers that are noisy or slow, as models are."""

import pytest

from concordance import Client, ConcordanceError
from concordance.hub.nodes.drift import DRIFTED
from tests.clusters import calibrate, eventually, labelled, node_status
from tests.faults.scorers import FACTORY, script

pytestmark = pytest.mark.long

NODE = "hospital-03"


def test_p1_noisy_nodes_count_and_one_that_then_changes_is_caught(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    for name in cluster.nodes:
        script(cluster, name, noise=1)
    report, case = calibrate(cluster, force=True), labelled(cluster)[0]
    [note] = [each for each in report.notes if "noisy" in each]
    assert all(name in note for name in cluster.nodes)
    assert min(each.answered for each in report.nodes) > 0.5

    cluster.stop("hub-0")  # it must find the noise in the stored epoch
    script(cluster, NODE, noise=1, drifted=True)
    cluster.restart("hub-0", NODE, wait=False)
    cluster.wait_ready("hub-0")
    with Client.from_profile(cluster.profile) as client:

        def missing():
            return {each.name: each.missing for each in client.status().nodes if each.missing}

        eventually(lambda: missing() == {NODE: DRIFTED})
        assert NODE in client.ask(case.question, case.candidates).missing
    script(cluster, NODE, noise=1)
    eventually(lambda: node_status(cluster, NODE).missing is None)


def test_p2_a_deadline_that_live_questions_would_miss_is_refused(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    slow = [each.question for each in labelled(cluster, "calibration")[::3]]
    for name in cluster.nodes[:3]:  # one more than the budget
        script(cluster, name, delay_s=0.5, only=slow)
    with pytest.raises(ConcordanceError, match=r"would be refused.*--deadline-ms \d{4}"):
        calibrate(cluster, 200, deadline_ms=400)
    assert cluster.status("hub-0").epoch is None

    report = calibrate(cluster, 200, deadline_ms=4000, trial=True)
    assert 500 <= report.needed_ms < report.deadline_ms == 4000
    assert 0 < report.capacity_per_s < 400  # 200 cases take at least one delay
    assert not any("would be refused" in note for note in report.notes)
