"""The promises on 3 hubs and 7 nodes, with a budget of 2."""

import pytest

from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from tests.clusters import PATIENT_DEADLINE_MS, calibrate
from tests.end_to_end import scenarios
from tests.end_to_end.switchable import FACTORY


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    recipe = Recipe(small_workload, budget=2, deadline_ms=PATIENT_DEADLINE_MS, scorer=FACTORY)
    with Cluster.create(tmp_path_factory.mktemp("small"), recipe) as cluster:
        cluster.up()
        calibrate(cluster)
        yield cluster


@pytest.mark.quick
@pytest.mark.parametrize("silence", scenarios.SILENCES)
def test_p2_two_missing_get_an_answer_and_three_a_refusal(cluster, silence):
    scenarios.the_budget_is_answered_and_one_more_is_refused(cluster, silence)


@pytest.mark.quick
def test_p3_p5_work_goes_on_without_a_hub_and_the_epoch_outlives_all_three(cluster):
    scenarios.hubs_may_die(cluster)


@pytest.mark.quick
def test_p1_coverage_holds_with_one_liar_and_one_node_dead(make_cluster):
    scenarios.coverage_holds(make_cluster(hubs=1), "plant", 1, 1, calibration=1000, heldout=1000)
