"""`calibrate --if-changed` succeeds only if the consortium can then answer."""

import json

import pytest

from concordance import Client
from concordance.hub.nodes.drift import DRIFTED
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.faults.scorers import FACTORY, script

pytestmark = pytest.mark.long


def test_it_fails_while_scorers_fail_and_calibrates_when_they_have_drifted(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    first, case = calibrate(cluster, 200, force=True).epoch, labelled(cluster)[0]

    def nightly(**settings):
        for name in cluster.nodes:
            script(cluster, name, **settings)
        words = "calibrate", "--if-changed", "--force", "--json", "--profile", cluster.profile
        return concordance(*words, check=False)

    assert json.loads(nightly().stdout)["outcome"] == "unchanged"
    failed = nightly(raises=True)
    assert failed.returncode and "down, late or failing" in failed.stderr

    for name in cluster.nodes:
        script(cluster, name, drifted=True)
    cluster.restart(*cluster.nodes, wait=False)
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: all(node.missing == DRIFTED for node in client.status().nodes))
        assert json.loads(nightly(drifted=True).stdout)["epoch"] > first
        assert client.ask(case.question, case.candidates).epoch > first
