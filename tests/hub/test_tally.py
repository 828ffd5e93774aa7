import pytest

from concordance.hub.nodes.tally import Panel, Tally
from concordance.merge.scaling import pack
from concordance.wire.messages import CALIBRATION

NAMES = [f"node-{number:02}" for number in range(40)]
SUPPORT = pack([3, 1])


def tally_of(replying, *, asked=NAMES, muted=(), epoch=1, confirmed=40):
    tally = Tally(Panel(epoch, NAMES, [""] * 40, 8, 400, frozenset(muted)), candidates=2)
    tally.ask(asked)
    for number, name in enumerate(replying):
        tally.take(name, SUPPORT, number < confirmed, 1.0)
    return tally


def test_p1_the_first_32_replies_are_not_enough_to_stop_waiting():
    assert not tally_of(NAMES[:39]).settled
    assert tally_of(NAMES).settled


def test_p2_eight_missing_allow_an_answer_and_nine_do_not():
    assert tally_of(NAMES[:32]).answerable
    assert not tally_of(NAMES[:31]).answerable


def test_p2_a_question_is_refused_early_once_it_is_hopeless():
    tally = tally_of([])
    for name in NAMES[:8]:
        tally.take(name, None, False, 1.0)
    assert not tally.settled
    tally.take(NAMES[8], None, False, 1.0)
    assert tally.settled
    assert not tally.answerable


def test_p4_an_answer_needs_17_confirmed_replies():
    assert tally_of(NAMES, confirmed=17).answerable
    assert not tally_of(NAMES, confirmed=16).answerable


def test_muted_nodes_are_awaited_only_to_make_up_the_32():
    muted = NAMES[32:]
    assert tally_of(NAMES[:32], muted=muted).settled
    short = tally_of(NAMES[1:32], asked=NAMES[1:], muted=muted)
    assert not short.settled
    short.take(muted[0], SUPPORT, True, 2.0)
    assert short.settled
    assert short.answerable


@pytest.mark.parametrize("bad", [b"", SUPPORT + b"\0\0", b"\0\4\1\0"])
def test_p5_only_the_first_response_counts_even_if_it_is_malformed(bad):
    tally = tally_of(NAMES[1:])
    tally.take(NAMES[0], bad, True, 1.0)
    tally.take(NAMES[0], SUPPORT, True, 2.0)
    tally.take(NAMES[1], pack([1, 3]), True, 2.0)
    tally.take("stranger", SUPPORT, True, 2.0)
    assert tally.replies == [None] + [SUPPORT] * 39


def test_calibration_keeps_listening_when_a_live_question_would_be_refused():
    assert not tally_of([], asked=NAMES[:20], epoch=CALIBRATION).settled
