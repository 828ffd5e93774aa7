"""A scorer whose server says "not now"."""

import time
from types import SimpleNamespace

import pytest

from concordance.node.plugins import Busy
from concordance.wire.messages import Decline, Reply
from tests.node.test_workers import serve
from tests.replies import pack


def busy_for(seconds, retry_after_s=0, inline=False):
    def score(question, candidates):
        calls.append(time.monotonic())
        if calls[-1] - calls[0] < seconds:
            raise Busy("429", retry_after_s)
        return [1, 1]

    return SimpleNamespace(score=score, inline=inline, calls=(calls := []))


@pytest.mark.parametrize(("retry_after_s", "most_calls"), [(0, 7), (0.4, 2)])
def test_a_busy_server_is_waited_for_and_not_pressed(retry_after_s, most_calls):
    scorer = busy_for(0.4, retry_after_s)
    assert serve(scorer, ["why"]) == [Reply(0, True, pack([1, 1]))]
    assert len(scorer.calls) <= most_calls


def test_a_question_that_can_not_wait_so_long_is_declined_after_one_call():
    scorer = busy_for(100, retry_after_s=100)
    assert serve(scorer, ["why"], left_s=60) == [Decline(0, "failed")]
    assert len(scorer.calls) == 1


def test_the_event_loop_never_waits():
    assert serve(busy_for(5, inline=True), ["why"]) == [Decline(0, "failed")]
