"""The checker's test that liars within the budget can't choose which questions are refused."""

from collections import defaultdict
from collections.abc import Iterator

from concordance.lab.chaos.history import ANSWERED, PLAIN, WITHHOLDING, History
from concordance.lab.chaos.silence import Silences
from concordance.merge.binomial import binomial_at_most

_FALSE_ALARM_RISK = 0.0001
_MOST_EXTRA_REFUSED_SHARE = 0.05  # not zero, since a busy machine makes sound nodes late


def refusals_chosen(history: History) -> Iterator[str]:
    """While enough nodes reply in time, the questions that liars choose are refused no more often.

    Only plain calls count, since the library's retries would hide a refusal.
    """
    silences = Silences(history)
    budget = min((epoch.summary.budget for epoch in history.epochs.values()), default=0)
    refused = defaultdict[tuple[str, bool], list[bool]](list)
    for call in history.calls:
        if call.caller == PLAIN and (played := history.trick_during(call)):
            silent = silences.possible(call).union(played.names * (played.trick in WITHHOLDING))
            if len(silent) <= budget and not silences.has_hub_fault(call):
                is_chosen = history.evidence[call.question].is_chosen
                refused[played.trick, is_chosen].append(call.code != ANSWERED)
    for trick in sorted({trick for trick, _ in refused}):
        chosen, others = refused[trick, True], refused[trick, False]
        usual_share = sum(others) / max(len(others), 1)
        if _exceeds(chosen, usual_share + _MOST_EXTRA_REFUSED_SHARE):
            yield (
                f"liars that {trick} got {sum(chosen)} of {len(chosen)} chosen questions refused, "
                f"beside {sum(others)} of {len(others)} others"
            )


def _exceeds(events: list[bool], share: float) -> bool:
    """Whether more than this share are true, beyond chance."""
    count = len(events)
    return share < 1 and binomial_at_most(count - sum(events), count, 1 - share) < _FALSE_ALARM_RISK
