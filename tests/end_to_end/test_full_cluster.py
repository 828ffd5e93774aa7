"""The promises on 3 hubs and 40 nodes, with a budget of 8."""

import pytest

from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from tests.clusters import calibrate
from tests.end_to_end import scenarios
from tests.end_to_end.switchable import FACTORY

pytestmark = [pytest.mark.long, pytest.mark.large]

LIES = ("hide", "plant", "flood", "garbage", "stall", "obey")


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    directory = tmp_path_factory.mktemp("forty")
    write_workload(directory, plain=True)
    return directory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, workload):
    with Cluster.create(tmp_path_factory.mktemp("full"), Recipe(workload)) as cluster:
        cluster.up()
        yield cluster


def test_p2_eight_missing_get_an_answer_and_nine_a_refusal(make_cluster, workload):
    cluster = make_cluster(workload=workload, budget=8, scorer=FACTORY)
    calibrate(cluster, 1000)
    for silence in scenarios.SILENCES:
        scenarios.the_budget_is_answered_and_one_more_is_refused(cluster, silence)


def test_p3_p5_work_goes_on_without_a_hub_and_the_epoch_outlives_all_three(cluster):
    calibrate(cluster)
    scenarios.hubs_may_die(cluster)


@pytest.mark.parametrize(("liars", "killed"), [(8, 0), (5, 3)])
@pytest.mark.parametrize("lie", LIES)
def test_p1_coverage_holds_under_attack(cluster, lie, liars, killed):
    scenarios.coverage_holds(cluster, lie, liars, killed, calibration=2500, heldout=1500)
