"""A node that an earlier question has stopped has a whole vote, whichever hub that went to."""

import pytest

from concordance.lab.chaos.sightings import client_of
from concordance.node.config import ScorerConfig
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import new_epoch

TROUBLES = {
    "delay_s": 3.5 * PATIENT_DEADLINE_MS / 1000,  # past the follow-ups, which it could else score
    "blocks_s": 3.5 * PATIENT_DEADLINE_MS / 1000,
    "crashes": True,
}


def has_whole_vote(name, answer):
    """With no cap, one always keeps some further candidate."""
    is_guarded = answer.liars_tolerated == 2 and any(each.precaution for each in answer.answers)
    return name in answer.missing and is_guarded


def test_p6_a_node_that_a_question_has_stopped_has_a_whole_vote_when_it_is_reworded(make_rig):
    rig = make_rig(scorer=FACTORY, start=False)
    cluster, asked = rig.cluster, rig.history.questions[0]
    name = cluster.nodes[0]
    cluster.configure(name, scorer=ScorerConfig(FACTORY, concurrency=1))
    cluster.up()
    new_epoch(rig, cap=1)
    with client_of(cluster, "hub-0") as first, client_of(cluster, "hub-1") as second:

        def follow_ups():
            return [each.ask(asked.question + ".", asked.candidates) for each in (first, second)]

        for trouble, value in TROUBLES.items():
            eventually(lambda: not any(each.missing for each in follow_ups()))
            script(cluster, name, only=[asked.question], **{trouble: value})
            answers = [first.ask(asked.question, asked.candidates), *follow_ups()]
            assert [has_whole_vote(name, each) for each in answers] == [True] * 3, trouble


@pytest.mark.parametrize("hubs", [1, 3])
def test_p6_a_node_that_a_question_crashed_has_a_whole_vote_after_the_hub_restarts(
    make_cluster, hubs
):
    cluster = make_cluster(hubs=hubs, scorer=FACTORY)
    calibrate(cluster, 300, cap=1)
    name, asked = cluster.nodes[0], labelled(cluster)[0]
    with client_of(cluster, "hub-0") as client:
        eventually(lambda: not client.ask(asked.question, asked.candidates).missing)
        script(cluster, name, only=[asked.question], crashes=True)
        eventually(lambda: has_whole_vote(name, client.ask(asked.question, asked.candidates)))
    cluster.stop("hub-0")
    cluster.restart("hub-0")
    with client_of(cluster, "hub-0") as client:
        assert has_whole_vote(name, client.ask(asked.question + ".", asked.candidates))
