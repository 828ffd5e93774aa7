"""A hub's own stall must not turn honest nodes into missing ones, which swell the sets."""

import random
import time

import pytest

from concordance.lab.chaos.history import PLAIN
from tests.faults.trials import calm_sets, growth, load, lost_no_node, new_epoch, surprises


@pytest.mark.long
@pytest.mark.parametrize(("cap", "running_s"), [(1, 0.25), (None, 0.25), (1, 0.45)])
@pytest.mark.speed_bound("hub-overlooks-its-own-stall")
def test_p1_a_hub_paused_while_it_sends_loses_no_honest_node(make_rig, cap, running_s):
    """About one pause in fifty falls between the writes to two of the last nodes.

    Only a hub that then runs for longer than the deadline shows whether it noticed that pause.
    """
    rig, draw = make_rig(hubs=1, deadline_ms=400), random.Random(0)
    new_epoch(rig, cap=cap)
    calm = calm_sets(rig)
    with load(rig, 300, (PLAIN,)):
        for _ in range(200):
            rig.cluster.pause("hub-0")
            time.sleep(0.5)
            rig.cluster.resume("hub-0")
            time.sleep(draw.uniform(running_s, running_s + 0.1))
    answers = [answer for _, answer in rig.history.answers()]
    assert len(answers) > len(rig.history.calls) / 2
    lost_no_node(rig, cap)
    assert surprises(rig.history.calls) <= 0.05
    assert growth(rig.history.calls, calm) <= 1.05
