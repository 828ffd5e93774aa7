import math
import random
from operator import itemgetter

import pytest
from msgspec.structs import astuple

from concordance.hub.nodes.batch import Batch, Moment, Responded
from concordance.hub.nodes.outcome import NodeState, Panel
from concordance.hub.nodes.patience import Patience
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.wire.messages import CALIBRATION, Decline, Replies
from tests.replies import pack

NAMES = [f"node-{number:02}" for number in range(40)]
SUPPORT = pack([3, 1])


def asking(panel, asked):
    return [NodeState.PENDING if name in asked else NodeState.AWAY for name in panel.names]


class Question:
    """A batch of one. Each outcome is None until it is given."""

    def __init__(self, replying, *, asked=NAMES, muted=(), epoch=1, confirmed=40):
        panel = Panel(epoch, NAMES, [""] * 40, 8, 400, frozenset(muted))
        self.batch = Batch(panel, {7: 2}, asking(panel, asked), ReplyTimers())
        self.released = self.settled = self.closed = None
        for event in (Moment.DUE, Moment.SENT):
            self.handle(event)
        for number, name in enumerate(replying):
            self.take(name, SUPPORT, number < confirmed)

    def handle(self, event, now_s=0.0):
        step = self.batch.handle(event, now_s)
        for point in ("released", "settled", "closed"):
            for _, value in getattr(step, point):
                assert getattr(self, point) is None, f"{point} twice"
                setattr(self, point, value)
        return step

    def take(self, name, support, confirmed=True):
        response = Decline(7, "failed") if support is None else Replies(7, confirmed, [support])
        self.handle(Responded(name, response))

    def at_deadline(self):
        now_s = 0.01
        while now_s is not None:
            now_s = self.handle(Moment.WOKE, now_s).wake_at_s
        return self.settled


def test_p1_the_first_32_replies_are_not_enough_to_stop_waiting():
    assert not Question(NAMES[:39]).settled
    assert Question(NAMES).settled


def test_p2_eight_missing_allow_an_answer_and_nine_do_not():
    assert Question(NAMES[:32]).at_deadline().answerable
    assert not Question(NAMES[:31]).at_deadline().answerable


def test_p2_a_question_is_refused_early_once_it_is_hopeless():
    question = Question([])
    for name in NAMES[:8]:
        question.take(name, None)
    assert not question.settled
    question.take(NAMES[8], None)
    assert not question.settled.answerable
    assert not question.released  # the other nodes are still at work on it


def test_a_node_that_has_no_time_for_a_question_is_busy_and_has_not_failed():
    question = Question(NAMES[1:])
    question.handle(Responded(NAMES[0], Decline(7, "busy")))
    assert question.settled.named(NodeState.BUSY) == {NAMES[0]}


def test_a_question_that_too_few_nodes_could_answer_is_not_sent():
    panel = Panel(1, NAMES, [""] * 40, 8, 400)
    batch = Batch(panel, {7: 2}, asking(panel, NAMES[:31]), ReplyTimers())
    step = batch.handle(Moment.DUE, 0)
    endings = [(number, each.ending) for number, each in step.released]
    assert (step.send, endings, batch.is_over) == (None, [(7, "abandoned")], True)
    assert step.settled == step.closed


def test_p4_an_answer_needs_17_confirmed_replies():
    assert Question(NAMES, confirmed=17).settled.answerable
    assert not Question(NAMES, confirmed=16).settled.answerable


def test_the_last_eight_nodes_cannot_make_a_question_count_as_load():
    assert Question(NAMES[:32]).released.ending == "replied"
    question = Question(NAMES[:31])
    assert not question.released
    question.at_deadline()
    assert question.released.ending == "expired"


def test_muted_nodes_are_awaited_only_to_make_up_the_32():
    muted = NAMES[32:]
    assert Question(NAMES[:32], muted=muted).settled
    short = Question(NAMES[1:32], asked=NAMES[1:], muted=muted)
    assert not short.settled
    short.take(muted[0], SUPPORT)
    assert short.settled.answerable


def test_a_question_is_closed_with_the_same_responses_once_muted_nodes_are_in():
    question = Question(NAMES[:39], muted=NAMES[39:])
    assert not question.closed
    question.take(NAMES[39], SUPPORT)
    assert question.closed.counted is question.settled.counted
    assert (question.settled.replies[39], question.closed.replies[39]) == (None, SUPPORT)
    assert question.batch.is_over


@pytest.mark.parametrize("bad", [b"\0", pack([1, 1, 1]), pack([1, 0]) + pack([0, 1])])
def test_p5_only_the_first_response_counts_even_if_it_is_malformed(bad):
    question = Question(NAMES[1:39])
    question.take(NAMES[0], bad)
    question.take(NAMES[0], SUPPORT)
    question.take(NAMES[1], pack([1, 3]))
    question.take("stranger", SUPPORT)
    question.take(NAMES[39], SUPPORT)
    assert question.settled.counted == (None, *[SUPPORT] * 39)


def test_calibration_keeps_listening_when_a_live_question_would_be_refused():
    assert not Question([], asked=NAMES[:20], epoch=CALIBRATION).settled


@pytest.mark.parametrize("seed", range(30))
def test_p5_questions_fare_in_a_batch_as_they_would_alone(seed):
    """Nodes respond to any stretches, in any order, with repeats, declines and bad scores."""
    dice, names, ids = random.Random(seed), NAMES[:7], range(10, 22)

    def responses():
        start = dice.choice(ids)
        if dice.random() < 0.1:
            return Decline(start, "failed")
        stretch = ids if dice.random() < 0.2 else range(start, dice.randint(start + 1, ids.stop))
        supports = (pack([dice.random(), 1]) if dice.random() < 0.95 else b"?" for _ in stretch)
        return Replies(stretch.start, True, list(supports))

    def part_of(sent, asked):
        if isinstance(sent, Decline):
            return sent if sent.id in asked else None
        own = {id: each for id, each in enumerate(sent.supports, sent.id) if id in asked}
        return own and Replies(min(own), True, list(own.values()))

    events = [(dice.choice(names), responses()) for _ in range(45)]

    def play(asked):
        patience = Patience(lambda replies, _: 9 + replies.count(None) * (not replies[0]), math.inf)
        panel, timers = Panel(1, names, [""] * 7, 2, 400, patience=patience), ReplyTimers()
        batch = Batch(panel, dict.fromkeys(asked, 2), asking(panel, names), timers)
        steps = [batch.handle(Moment.DUE, 0), batch.handle(Moment.SENT, 0)]
        for number, (name, sent) in enumerate(events):
            timers.overdue = timers.stalled = set(names[:3])
            if own := part_of(sent, asked):
                steps.append(batch.handle(Responded(name, own), number / 10_000))
        timers.overdue = timers.stalled = set(names[:3])
        steps += [batch.handle(Moment.WOKE, at_s) for at_s in (0.01, 0.1, 0.2, 0.3, 0.4)]
        assert batch.is_over
        points = (each for step in steps for each in (*step.settled, *step.closed))
        return [(id, astuple(outcome)[1:]) for id, outcome in sorted(points, key=itemgetter(0))]

    assert play(ids) == [each for id in ids for each in play([id])]
