"""A hub's own stall must not turn honest nodes into missing ones: the budget is for liars."""

import random
import time

import pytest

from concordance.lab.chaos.history import PLAIN
from tests.faults.trials import load, new_epoch


@pytest.mark.long
@pytest.mark.parametrize("spare", [0, 1])
def test_p1_a_hub_paused_while_it_sends_spends_no_budget_on_honest_nodes(make_rig, spare):
    """About one pause in fifty falls between the writes to two of the last nodes."""
    rig, draw = make_rig(hubs=1, deadline_ms=400), random.Random(0)
    new_epoch(rig, spare=spare)
    with load(rig, 300, (PLAIN,)):
        for _ in range(200):
            rig.cluster.pause("hub-0")
            time.sleep(0.5)
            rig.cluster.resume("hub-0")
            time.sleep(draw.uniform(0.25, 0.35))
    answers = [answer for _, answer in rig.history.answers()]
    assert len(answers) > len(rig.history.calls) / 2
    assert {answer.liars_tolerated for answer in answers} == {2}
    assert spare or [answer.missing for answer in answers if answer.missing] == []
