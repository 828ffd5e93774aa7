"""A node that is taken back gives its earlier scores again, which undoes no calibration."""

import pytest

from concordance.lab.chaos.checker import check
from concordance.lab.chaos.sightings import watching_replicas
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually

pytestmark = pytest.mark.simulated


def test_the_checker_knows_a_node_that_was_taken_back_from_a_lost_calibration(consortium):
    cluster, history = consortium.cluster, consortium.history
    with watching_replicas(cluster, history):
        cluster.kill(name := cluster.nodes[0])
        without = consortium.calibrate("hub-0", CalibrationRequest(force=True)).epoch
        cluster.restart(name)
        eventually(lambda: max(history.epochs, default=0) > without)
    first, *_, last = (history.epochs[number] for number in sorted(history.epochs))
    assert first.levels == last.levels != history.epochs[without].levels
    assert [each for each in check(history) if each.promise == "P3 durability"] == []
