"""Which findings speak for and against each condition of a set, by asking again without each.

A node is *for* a finding if the condition's chance is clearly higher with it, and *against* if that
is clearly lower. A reason is given only if one side leads by the budget and `_HONEST_LEAD` more. So
among the honest nodes that side leads too: liars can hide a reason, but never write one, and none
rests on a single hospital. No counts are shown, and reasons keep the question's order.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.hub.refusal import HubRefusal
from concordance.reading.findings import Finding, as_question, in_words
from concordance.wire.api import Answer, AskRequest, ConditionReasons, Reasons, Trace
from concordance.wire.catalogue import fold

MOST_CONDITIONS = 100
MOST_FINDINGS = 16  # if there are more, neighbours count as one

_CLEAR_LEVELS = 8  # twice the chance, or half
_HONEST_LEAD = 2
_AT_ONCE = 4
_NO_TRACE = Trace([], {}, {})


async def reasons_for(
    request: AskRequest, ask: Callable[[AskRequest], Awaitable[Answer]], reach: int
) -> Reasons:
    """Nodes name no level from `reach` on."""
    request, places = replace(request, trace=True, brief=True), asyncio.Semaphore(_AT_ONCE)
    answer = await ask(request)
    kept = [ConditionReasons(e.text, e.id, [], []) for e in answer.answers[:MOST_CONDITIONS]]
    findings = answer.reading if kept else []
    step = math.ceil(len(findings) / MOST_FINDINGS) or 1

    async def ask_with(some: list[Finding]) -> Answer | None:
        """Only the nodes' levels are used, so no case need prove the set."""
        if not some:
            return None
        if (question := as_question(some)) == request.question:
            return answer
        async with places:
            try:
                other = await ask(replace(request, question=question, accept_unproven=True))
            except HubRefusal:
                return None
        return other if other.epoch == answer.epoch else None

    # A plug-in may score the findings unlike the text, so they are compared only with each other.
    starts = range(0, len(findings), step)
    rests = [findings[:at] + findings[at + step :] for at in starts]
    whole, *others = await asyncio.gather(*map(ask_with, [findings * any(rests), *rests]))
    reasons = Reasons(answer.answer_id, answer.epoch, kept, [])
    enough = (answer.liars_tolerated or 0) + _HONEST_LEAD
    for at, other in zip(starts, others, strict=True):
        name = ", ".join(map(in_words, findings[at : at + step]))
        if whole is None or other is None:
            reasons.unweighed.append(name)
            continue
        for each, lead in zip(kept, _leads(kept, whole, other, reach), strict=True):
            if abs(lead) >= enough:
                (each.speak_for if lead > 0 else each.speak_against).append(name)
    return reasons


def _leads(kept: list[ConditionReasons], whole: Answer, other: Answer, reach: int) -> list[int]:
    """For each of these conditions, the nodes that are for the finding less those against."""
    traces = whole.trace or _NO_TRACE, other.trace or _NO_TRACE
    nodes = [*traces[0].levels.keys() & traces[1].levels.keys() - {*whole.muted}]
    texts = [fold(each.text) for each in kept]

    def levels_in(trace: Trace) -> NDArray[np.int64]:
        columns = {fold(text): at for at, text in enumerate(trace.candidates)}
        wanted = list(map(columns.get, texts))
        rows = [[reach if at is None else trace.levels[n][at] for at in wanted] for n in nodes]
        return np.array(rows, np.int64).reshape(len(nodes), len(kept)).clip(0, reach)

    fall = levels_in(traces[1]) - levels_in(traces[0])  # a higher level is a lower chance
    leads: list[int] = (np.sign(fall) * (abs(fall) >= _CLEAR_LEVELS)).sum(axis=0).tolist()
    return leads
