"""`cluster restart` returns only once a question would count the nodes."""

import time
from pathlib import Path

from concordance.files.catalogue import read_catalogue
from concordance.node.search.scorer import open_scorer
from tests.clusters import calibrate, node_status


class SlowToPrepare:
    """The built-in scorer, which takes 5 s longer over a catalogue if `slow` is in its folder."""

    def __init__(self, name, options):
        self._scorer = open_scorer(name, options)
        self._switch = Path(options["snapshot"]).parents[1] / "slow"
        self.fingerprint = self._scorer.fingerprint

    def score(self, question, candidates):
        return self._scorer.score(question, candidates)

    def for_catalogue(self, conditions):
        time.sleep(5 * self._switch.exists())
        return self._scorer.for_catalogue(conditions)


def test_a_restart_waits_for_a_node_that_is_preparing_the_catalogue(make_cluster):
    cluster = make_cluster(hubs=1, scorer="tests.lab.test_readiness:SlowToPrepare")
    calibrate(cluster, 600, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    name = cluster.nodes[0]
    (cluster.processes[name].data_dir / "slow").touch()
    cluster.restart(name)
    assert node_status(cluster, name).missing is None
