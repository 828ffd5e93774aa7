"""A scripted liar that a hub counts as down tests nothing, so each must repeat what it said."""

import pytest

from concordance.files.catalogue import read_catalogue
from concordance.lab.liars.lies import STRATEGIES
from tests.clusters import calibrate, eventually, labelled, node_status
from tests.lab.test_live_liars import LIARS, ask, wait_until_counted

pytestmark = pytest.mark.long


def test_liars_that_calibrated_high_pass_the_replays_of_extra_cases(make_cluster):
    cluster = make_cluster(hubs=1)
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    rare = {each.text for each in catalogue if each.stratum}
    extra = [each for each in labelled(cluster) if each.answer in rare]
    cluster.restart(*LIARS, lie="hide")
    calibrate(cluster, 300, catalogue=catalogue, extra_questions=extra, force=True)
    for _ in range(3):  # each start has one of them replayed
        cluster.restart(*LIARS, lie="hide", wait=False)
        eventually(lambda: all(node_status(cluster, name).connected for name in LIARS))
        wait_until_counted(cluster)
    assert "no longer repeats" not in cluster.processes["hub-0"].log.read_text()


def test_every_prompt_liar_counts_under_the_ramp_that_hubs_choose(make_cluster):
    """A hub may then pass over a node that a busy machine makes late, so it is asked again."""
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300)
    question = labelled(cluster)[0]
    for lie in sorted(STRATEGIES.keys() - {"garbage", "hiccup", "late", "stall"}):
        cluster.restart(*LIARS, lie=lie)
        eventually(lambda: {*LIARS} <= ask(cluster, question).trace.support.keys(), limit_s=60)
