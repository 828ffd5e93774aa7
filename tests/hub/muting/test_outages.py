"""What muting makes of nodes that were missing by the hub's own choice."""

from types import SimpleNamespace

import pytest

from concordance.hub.muting.driver import _Closed, _observation
from concordance.hub.muting.stalling import Holdups
from concordance.hub.nodes.batch import Batch, Moment, Responded
from concordance.hub.nodes.outcome import Asked, NodeState, Panel
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.wire.messages import Replies

NAMES = [f"node-{number:02}" for number in range(40)]


@pytest.fixture
def holdups():
    return Holdups(SimpleNamespace(members=NAMES, deadline_ms=400, budget=8))


def review(gone=(), unawaited=(), late_s=0.03, state=NodeState.AWAY):
    """Ten questions, through a hub's wait. The `unawaited` reply after `late_s`."""
    panel = Panel(1, NAMES, [""] * 40, 8, 400, slack=3, has_useful_bound=True)
    timers = ReplyTimers()
    asked, seen = [name for name in NAMES if name not in gone], []
    for number in range(10):
        timers.overdue.update(unawaited)
        states = [state if n in gone else NodeState.PENDING for n in NAMES]
        batch = Batch(panel, {1: 1}, states, timers)
        reply = Replies(1, True, [bytes([0, 0, number])])
        events = [(Moment.DUE, 0), (Moment.SENT, 0)]
        events += [(Responded(name, reply), 0.002) for name in asked if name not in unawaited]
        events += [(Moment.WOKE, 0.01), *((Responded(name, reply), late_s) for name in unawaited)]
        [outcome] = [each for event in events for _, each in batch.handle(*event).closed]
        assert (None in outcome.counted) == bool(gone or unawaited)
        seen.append(_observation(_Closed(1, Asked("ward", str(number), ["x"]), outcome)))
    return seen


def test_z4_hospitals_that_restart_together_are_no_stallers(holdups):
    calm, outage = review(), review(gone=NAMES[:4])
    for number in range(1_000):  # twice a minute
        holdups.add(outage if number % 30 < 2 else calm)
        assert holdups.silent() == []


@pytest.mark.parametrize(("count", "silent"), [(3, []), (4, [0, 1, 2, 3])])
def test_z4_relieved_nodes_are_still_awaited_and_a_few_are_never_muted(holdups, count, silent):
    for _ in range(15):
        holdups.add(review(gone=NAMES[:count], state=NodeState.RELIEVED))
    assert holdups.silent() == silent


def test_z4_a_node_that_replies_after_the_hub_chose_not_to_wait_is_no_suspect(holdups):
    for _ in range(15):
        holdups.add(review(unawaited=NAMES[:1], late_s=0.3))
    assert holdups.silent() == []
