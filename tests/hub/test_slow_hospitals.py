"""P7 through a hub's wait and the real rule, when more nodes are slow than the bound allows for."""

from statistics import fmean

import pytest

from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.batch import Batch, Moment, Responded
from concordance.hub.nodes.outcome import NodeState
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.wire.messages import Replies
from tests.hub.muting.stage import HONEST, Stage
from tests.lab.made_up_scores import BUDGET, LIARS


def served(lie, slow):
    """The mean set over the bound, and the share of answers that waited for a `slow` seat."""
    stage = Stage(large=True)
    rule, asked, sizes, waits_ms = stage.rule(stage.record), stage.heldout, [], []
    panel = PreparedEpoch(stage.record, stage.consortium.calibration, rule).panel
    panel.epoch = 1
    for number, rows in enumerate(stage.band(lie).reply(asked).levels):
        replies, timers = asked.replies_to(number, rows), ReplyTimers()
        choices = len(asked.questions[number].candidates)
        timers.overdue.update(panel.names[seat] for seat in slow)
        timers.stalled |= timers.overdue
        batch = Batch(panel, {1: choices}, [NodeState.PENDING] * len(replies), timers)
        steps = [batch.handle(Moment.DUE, 0)]
        for seat in sorted(range(len(replies)), key=slow.__contains__):
            response = Responded(panel.names[seat], Replies(1, True, [replies[seat]]))
            steps.append(batch.handle(response, 0.2 if seat in slow else 0.002))
        [(_, outcome)] = [each for step in steps for each in step.settled]
        sizes.append(len(rule.decide(outcome.counted, choices)))
        waits_ms.append(outcome.answer_ms)
    return fmean(sizes) / rule.size_bound, fmean(each > 100 for each in waits_ms)


@pytest.mark.parametrize("slow", range(1, BUDGET + 1))
def test_p7_sets_keep_to_the_bound_while_every_honest_node_replies_in_time(slow):
    assert served("flood", HONEST[:slow])[0] <= 1


def test_p7_a_budget_of_late_liars_holds_up_hardly_any_answer():
    over_the_bound, waited = served("late", list(LIARS))
    assert over_the_bound <= 1
    assert waited < 0.01
