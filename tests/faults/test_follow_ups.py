"""P6 assumes that absence does not follow earlier questions, whichever hub they went to."""

import pytest

from concordance.hub.nodes.suspects import SUSPECTS_FILE
from concordance.lab.chaos.sightings import client_of
from concordance.node.config import ScorerConfig
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, eventually, labelled
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import new_epoch

TROUBLES = {
    "delay_s": 3.5 * PATIENT_DEADLINE_MS / 1000,  # past the follow-ups, which it could else score
    "blocks_s": PATIENT_DEADLINE_MS / 1000,
    "crashes": True,
}


def test_p6_a_node_that_a_question_has_stopped_is_unfinished_when_it_is_reworded(make_rig):
    rig = make_rig(scorer=FACTORY, start=False)
    cluster, asked = rig.cluster, rig.history.questions[0]
    name = cluster.nodes[0]
    cluster.configure(name, scorer=ScorerConfig(FACTORY, concurrency=1))
    cluster.up()
    new_epoch(rig)
    with client_of(cluster, "hub-0") as first, client_of(cluster, "hub-1") as second:

        def follow_ups():
            return [each.ask(asked.question + ".", asked.candidates) for each in (first, second)]

        for trouble, value in TROUBLES.items():
            eventually(lambda: not any(each.missing for each in follow_ups()))
            script(cluster, name, only=[asked.question], **{trouble: value})
            answers = [first.ask(asked.question, asked.candidates), *follow_ups()]
            assert [name in each.unfinished for each in answers] == [True] * 3, trouble


@pytest.mark.parametrize("hubs", [1, 3])
def test_p6_a_node_that_a_question_crashed_is_unfinished_after_the_hub_restarts(make_cluster, hubs):
    """A lone hub has it on its disk. One that loses that hears it from the others."""
    cluster = make_cluster(hubs=hubs, scorer=FACTORY)
    calibrate(cluster, 300)
    name, asked = cluster.nodes[0], labelled(cluster)[0]
    with client_of(cluster, "hub-0") as client:
        eventually(lambda: not client.ask(asked.question, asked.candidates).missing)
        script(cluster, name, only=[asked.question], crashes=True)
        eventually(lambda: name in client.ask(asked.question, asked.candidates).unfinished)
    cluster.stop("hub-0")
    if hubs > 1:
        (cluster.config("hub-0").data_dir / SUSPECTS_FILE).unlink()
    cluster.restart("hub-0")
    with client_of(cluster, "hub-0") as client:
        assert name in client.ask(asked.question + ".", asked.candidates).unfinished
