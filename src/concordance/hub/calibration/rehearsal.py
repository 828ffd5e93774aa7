"""Finds the deadline that live questions need, so that no epoch is saved with a shorter one.

Scoring can't show that: a node counts there though it is often late, and it works at full stretch.
So unless the repeats were quick, cases are asked one at a time, with time to spare.
"""

import math
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import replace

from concordance.epoch.record import CalibrationQuestion
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.outcome import Outcome, Panel

_MOST_LATE = 0.05  # of the questions, beside one that a stall may have caught
_QUICK_MS, _MOST = 200, 100
_TO_DECIDE, _TO_REPORT = (8, 10.0), (3, 1.0)  # the fewest questions, and the seconds for any more
_ROOM, _LONGEST_DEADLINE_MS = 4, 60_000
_UNASKED = "unasked"  # a fingerprint that no node has


async def needed_ms(
    fanout: Fanout,
    panel: Panel,
    cases: Sequence[CalibrationQuestion],
    repeats: Sequence[Outcome],
    check: Callable[[], None],
) -> int | None:
    """The time in which 95% of lone questions have enough replies. None if none had enough."""
    waits_ms = list(map(_quorum_ms, repeats))
    loaded_ms = _nearly_longest(waits_ms or [0])
    if (is_near := 2 * loaded_ms > panel.deadline_ms) or loaded_ms > _QUICK_MS:
        fewest, longest_s = _TO_DECIDE if is_near else _TO_REPORT
        patient, waits_ms, began_s = _patient(panel, repeats), [], time.monotonic()
        for case in random.sample(cases, min(_MOST, len(cases))):
            check()
            outcome = await fanout.ask(patient, case.as_read, list(case.candidates))
            waits_ms.append(_quorum_ms(outcome))
            limit_s = _TO_DECIDE[1] if _has_outlier(waits_ms) else longest_s
            if len(waits_ms) >= fewest and time.monotonic() > began_s + limit_s:
                break
    timed_ms = list(filter(math.isfinite, waits_ms))  # no deadline mends a failure
    return math.ceil(_nearly_longest(timed_ms)) if timed_ms else None


def objection(needed_ms: int | None, deadline_ms: int) -> str | None:
    """Why this deadline is too short, if it is."""
    if needed_ms is None or needed_ms <= deadline_ms:
        return None
    advised_ms = min(100 * math.ceil(needed_ms / 50), _LONGEST_DEADLINE_MS)
    return (
        f"over 5% of live questions would be refused, even one at a time: they need {needed_ms:,} "
        f"ms, and the deadline is {deadline_ms:,}. Use --deadline-ms {advised_ms}"
    )


def _patient(panel: Panel, repeats: Sequence[Outcome]) -> Panel:
    """With a longer deadline. A node that gave no reply would use it all, so it is not asked."""
    heard = [any(e.replies[seat] is not None for e in repeats) for seat in range(len(panel.names))]
    if sum(heard) >= panel.quorum:
        pairs = zip(panel.fingerprints, heard, strict=True)
        panel = replace(panel, fingerprints=[e if is_heard else _UNASKED for e, is_heard in pairs])
    return replace(panel, deadline_ms=min(_ROOM * panel.deadline_ms, _LONGEST_DEADLINE_MS))


def _quorum_ms(outcome: Outcome) -> float:
    """Until all but the budget had replied, or as long as they were waited for in vain."""
    if not outcome.has_quorum:
        return outcome.panel.deadline_ms if outcome.expired else math.inf
    pairs = zip(outcome.waits_ms, outcome.replies, strict=True)
    waits_ms = sorted(wait_ms or 0 for wait_ms, reply in pairs if reply is not None)
    return waits_ms[outcome.panel.quorum - 1] if outcome.panel.quorum > 0 else 0


def _has_outlier(waits_ms: Sequence[float]) -> bool:
    """Whether a long wait would be put down to a stall. Only more questions can show that."""
    longest_ms = max(filter(math.isfinite, waits_ms), default=0)
    return longest_ms > max(2 * _nearly_longest(waits_ms), _QUICK_MS)


def _nearly_longest(waits_ms: Sequence[float]) -> float:
    return sorted(waits_ms)[max(len(waits_ms) - 2 - int(_MOST_LATE * len(waits_ms)), 0)]
