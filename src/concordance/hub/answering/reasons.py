"""Which findings speak for and against each condition of a set, by asking again without each.

A node is *for* a finding if the condition's chance is clearly higher with it, and *against* if that
is clearly lower. A reason is given only if one side leads by the budget and `_HONEST_LEAD` more. So
among the honest nodes that side leads too: liars can hide a reason, but never write one, and none
rests on a single hospital. No counts are shown, and reasons keep the question's order.
"""

import asyncio
from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.hub.answering.findings import Span, findings_in, without
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Answer, AskRequest, ConditionReasons, Reasons, Trace
from concordance.wire.catalogue import fold

MOST_CONDITIONS = 100

_CLEAR_LEVELS = 8  # twice the chance, or half
_HONEST_LEAD = 2
_AT_ONCE = 4
_NO_TRACE = Trace([], {}, {})


async def reasons_for(
    request: AskRequest, ask: Callable[[AskRequest], Awaitable[Answer]], reach: int
) -> Reasons:
    """Nodes name no level from `reach` on."""
    request, places = replace(request, trace=True, brief=True), asyncio.Semaphore(_AT_ONCE)
    whole, question = await ask(request), request.question
    kept = [ConditionReasons(e.text, e.id, [], []) for e in whole.answers[:MOST_CONDITIONS]]
    findings = findings_in(question) if kept else []

    async def ask_without(finding: Span) -> Answer | None:
        if not (rest := without(question, finding)):
            return None
        async with places:
            try:
                answer = await ask(replace(request, question=rest))
            except HubRefusal:
                return None
        return answer if answer.epoch == whole.epoch else None

    reasons = Reasons(whole.answer_id, whole.epoch, kept, [])
    enough = (whole.liars_tolerated or 0) + _HONEST_LEAD
    others = await asyncio.gather(*map(ask_without, findings))
    for (start, end), other in zip(findings, others, strict=True):
        if other is None:
            reasons.unweighed.append(question[start:end])
            continue
        for each, lead in zip(kept, _leads(whole, other, len(kept), reach), strict=True):
            if abs(lead) >= enough:
                (each.speak_for if lead > 0 else each.speak_against).append(question[start:end])
    return reasons


def _leads(whole: Answer, other: Answer, count: int, reach: int) -> list[int]:
    """For each of the first conditions, the nodes that are for the finding less those against."""
    traces = whole.trace or _NO_TRACE, other.trace or _NO_TRACE
    nodes = [*traces[0].levels.keys() & traces[1].levels.keys() - {*whole.muted}]
    texts = [fold(each.text) for each in whole.answers[:count]]

    def levels_in(trace: Trace) -> NDArray[np.int64]:
        columns = {fold(text): at for at, text in enumerate(trace.candidates)}
        wanted = list(map(columns.get, texts))
        rows = [[reach if at is None else trace.levels[n][at] for at in wanted] for n in nodes]
        return np.array(rows, np.int64).reshape(len(nodes), count).clip(0, reach)

    fall = levels_in(traces[1]) - levels_in(traces[0])  # a higher level is a lower chance
    leads: list[int] = (np.sign(fall) * (abs(fall) >= _CLEAR_LEVELS)).sum(axis=0).tolist()
    return leads
