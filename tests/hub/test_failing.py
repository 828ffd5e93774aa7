"""When a linked node that gives no scores counts as missing in `status`."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from concordance.hub.nodes.failing import IN_A_ROW, Failing
from concordance.hub.nodes.links import Link
from concordance.hub.nodes.outcome import NodeState, Outcome, Panel


def after(states, *, runs_plugin=True, answerable=True, epoch=1, now_s=0, responsive=True):
    channel = SimpleNamespace(responsive=responsive, peer=SimpleNamespace(name="a"))
    link = Link(channel, runs_plugin=runs_plugin)
    failing, panel = Failing({"a": link}), Panel(1, ["a"], [""], 0, 400)
    for state in map(NodeState.__getitem__, states):
        replies = (b"" if state is NodeState.REPLIED else None,)
        failing.observe(Outcome(panel, 1, replies, answerable, 0, replies, (0,), (state,)), 0)
    return failing.questions(link, epoch, now_s)


@pytest.mark.parametrize("state", ["FAILED", "PENDING", "BUSY"])
def test_it_takes_a_run_of_recent_questions_in_this_epoch(state):
    assert after([state] * 7) == 7
    assert not after([state] * 4 + ["REPLIED"] + [state] * 4)
    assert not after([state] * 7, epoch=2)
    assert not after([state] * 7, now_s=601)


def test_any_node_that_is_heard_but_late_counts_for_a_short_while():
    assert after(["PENDING"] * 7, runs_plugin=False) == 7
    assert not after(["PENDING"] * 7, runs_plugin=False, now_s=21)


def test_a_node_is_not_blamed_for_a_pause_or_for_what_the_hub_did():
    assert not after(["PENDING"] * 7, runs_plugin=False, responsive=False)
    assert not after(["PENDING"] * 7, answerable=False)
    assert not after(["AWAY", "RELIEVED", "LOST"] * 7)
    assert after(["FAILED"] * 7, answerable=False) == 7


def test_a_node_that_fails_in_one_service_is_missing_there_alone():
    link = Mock(runs_plugin=True)
    link.channel.peer.name = "a"
    failing = Failing({"a": link})
    for _ in range(IN_A_ROW):
        for service, reply in ("default", b""), ("lists", None):
            state = NodeState.FAILED if reply is None else NodeState.REPLIED
            panel = Panel(1, ["a"], [""], 0, 400, service=service)
            failing.observe(Mock(panel=panel, states=[state], replies=[reply]), 0)
    assert [failing.questions(link, 1, 0, each) for each in ("default", "lists")] == [0, IN_A_ROW]
