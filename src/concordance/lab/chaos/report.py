"""A run's verdict, with the figures that show how much it put to the test."""

from collections import Counter

from msgspec import Struct

from concordance.epoch.record import WHOLE_VOTES
from concordance.lab.chaos import coverage
from concordance.lab.chaos.checker import BrokenPromise, check
from concordance.lab.chaos.history import PLAIN, History
from concordance.lab.chaos.silence import needlessly_unanswered, short_of_sound_nodes
from concordance.measure.figures import mean, percentile


class ChaosReport(Struct, kw_only=True):
    """A run's violations, and counts of what was done and judged."""

    violations: list[BrokenPromise]
    duration_s: float
    lies: dict[str, int]
    faults: dict[str, int]
    tricks: dict[str, int]  # episodes of each
    orders: dict[str, int]  # that were acknowledged
    calibrations: dict[str, int]  # by outcome
    epochs: int  # that answers were given in
    library_calls: dict[str, int]  # by outcome
    needlessly_unanswered: int  # of those, while a sound hub had enough sound nodes
    plain_calls: dict[str, int]
    short_of_sound_nodes: int  # answers that list an honest node with no fault as missing
    judged_questions: int  # distinct, and answered within the budget
    coverage: float
    slack_questions: int  # distinct, and asked with more nodes lying or missing than the budget
    slack_coverage: float  # of those asked
    mean_set_size: float
    traced_sets: int
    epochs_of_an_earlier_rule: int  # of an old history, whose traced sets are not checked
    recomputed_sets: int
    slowest_recovery_s: float
    lag_p99_ms: float  # how late the callers themselves sent


def report_on(history: History) -> ChaosReport:
    """Checks the history, and sums it up."""
    calls, answers = history.calls, [answer for _, answer in history.answers()]
    covered = list(coverage.pooled(coverage.judged(history)).values())
    past_budget = list(coverage.pooled(coverage.judged(history, past_budget=True)).values())
    epochs = {answer.epoch for answer in answers}
    return ChaosReport(
        violations=check(history),
        duration_s=calls[-1].due_s - calls[0].due_s if calls else 0.0,
        lies=Counter(history.lies.values()),
        faults=Counter(each.fault.kind for each in history.injections),
        tricks=Counter(each.trick for each in history.tricks),
        orders=Counter(each.kind for each in history.orders if each.acknowledged_s),
        calibrations=Counter(each.outcome for each in history.calibrations),
        epochs=len(epochs),
        library_calls=Counter(call.code for call in calls if call.caller != PLAIN),
        needlessly_unanswered=len(needlessly_unanswered(history)),
        plain_calls=Counter(call.code for call in calls if call.caller == PLAIN),
        short_of_sound_nodes=len(short_of_sound_nodes(history)),
        judged_questions=len(covered),
        coverage=mean(covered),
        slack_questions=len(past_budget),
        slack_coverage=mean(past_budget),
        mean_set_size=mean([len(answer.answers) for answer in answers]),
        traced_sets=sum(answer.trace is not None for answer in answers),
        epochs_of_an_earlier_rule=sum(
            each.summary.rule != WHOLE_VOTES for each in history.epochs.values()
        ),
        recomputed_sets=len(history.recomputed),
        slowest_recovery_s=max((c.ended_s - c.started_s for c in history.calms), default=0.0),
        lag_p99_ms=1000 * percentile(sorted(c.sent_s - c.due_s for c in calls), 0.99),
    )
