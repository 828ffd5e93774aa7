"""A node that an earlier question has stopped has a whole vote, whichever hub that went to."""

import pytest

from concordance.lab.chaos.sightings import client_of
from concordance.measure.load.recheck import recheck
from concordance.node.config import ScorerConfig
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import new_epoch

TROUBLES = {
    "delay_s": 3.5 * PATIENT_DEADLINE_MS / 1000,  # past the follow-ups, which it could else score
    "blocks_s": 3.5 * PATIENT_DEADLINE_MS / 1000,
    "crashes": True,
}


def ask(client, asked, suffix=""):
    return client.ask(asked.question + suffix, asked.candidates, trace=True)


def has_whole_vote(name, answer, client, cap):
    """The set is the rule's. With no cap, a whole vote always keeps some further candidate."""
    assert recheck([answer], client.epoch) == (1, [])
    return name in answer.missing and (cap != 1 or any(each.precaution for each in answer.answers))


@pytest.mark.parametrize("cap", [1, None])
def test_p6_a_node_that_a_question_has_stopped_has_a_whole_vote_when_it_is_reworded(make_rig, cap):
    rig = make_rig(scorer=FACTORY, start=False)
    cluster, asked = rig.cluster, rig.history.questions[0]
    name = cluster.nodes[0]
    cluster.configure(name, scorer=ScorerConfig(FACTORY, concurrency=1))
    cluster.up()
    new_epoch(rig, cap=cap)
    with client_of(cluster, "hub-0") as first, client_of(cluster, "hub-1") as second:

        def follow_ups():
            return [ask(each, asked, ".") for each in (first, second)]

        for trouble, value in TROUBLES.items():
            eventually(lambda: not any(each.missing for each in follow_ups()))
            script(cluster, name, only=[asked.question], **{trouble: value})
            answers = [ask(first, asked), *follow_ups()]
            assert all(has_whole_vote(name, each, first, cap) for each in answers), trouble


@pytest.mark.parametrize(("hubs", "cap"), [(1, 1), (3, 1), (3, None)])
def test_p6_a_node_that_a_question_crashed_has_a_whole_vote_after_the_hub_restarts(
    make_cluster, hubs, cap
):
    cluster = make_cluster(hubs=hubs, scorer=FACTORY)
    calibrate(cluster, 300, cap=cap)
    name, asked = cluster.nodes[0], labelled(cluster)[0]
    with client_of(cluster, "hub-0") as client:
        eventually(lambda: not ask(client, asked).missing)
        script(cluster, name, only=[asked.question], crashes=True)
        eventually(lambda: has_whole_vote(name, ask(client, asked), client, cap))
    cluster.stop("hub-0")
    cluster.restart("hub-0")
    with client_of(cluster, "hub-0") as client:
        assert has_whole_vote(name, ask(client, asked, "."), client, cap)
