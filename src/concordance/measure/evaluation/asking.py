"""Asks every labelled question once, as fast as the cluster takes them."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress

from concordance.client.asynchronous import AsyncClient
from concordance.client.bulk import in_order
from concordance.client.errors import (
    Refusal,
)
from concordance.client.in_flight import InFlightLimit
from concordance.client.profile import Profile
from concordance.files.copies import also_in
from concordance.measure.evaluation.totals import AnswerTotals, Evaluation
from concordance.wire.api import DEFAULT_DEADLINE_MS, Answer, AnswerOrLeads, LabelledQuestion, Leads
from concordance.wire.calls import NO_PATIENT

_REFUSALS_TO_GIVE_UP = 20  # with not one answer
_OWN_FAULTS = "invalid_request", "not_proven"  # which say nothing of the next question

_Seen = dict[int, list[bool] | None]  # by epoch


def evaluate(
    profile: Profile,
    questions: Sequence[LabelledQuestion],
    progress: Callable[[int, int], None] = lambda done, total: None,
    on_answer: Callable[[LabelledQuestion, Answer], None] = lambda question, answer: None,
    repeats: int = 0,
    *,
    accept_unproven: bool = False,
) -> Evaluation:
    """If the profile has an admin token, answers carry a trace and the result covers the nodes.

    `repeats` is only reported: the rows of the file that were left out of `questions`.
    """

    async def add_up(
        client: AsyncClient, window: InFlightLimit, totals: AnswerTotals, seen: _Seen
    ) -> None:
        async def ask(at: int) -> AnswerOrLeads:
            asked = questions[at]
            return await client.ask(
                asked.question,
                asked.candidates,
                trace=bool(profile.admin_token),
                question_id=NO_PATIENT,
                accept_unproven=accept_unproven,
            )

        async with aclosing(in_order(ask, range(len(questions)), window)) as results:
            async for at, result in results:
                if isinstance(result, Answer):
                    if result.epoch not in seen:  # it may have another calibration
                        seen[result.epoch] = await _seen(client, result.epoch, questions)
                    used = seen[result.epoch]
                    totals.add(questions[at], result, used[at] if used else None)
                    on_answer(questions[at], result)
                elif isinstance(result, Leads):
                    totals.add_leads(questions[at], result)
                else:
                    totals.refused(questions[at], result)
                progress(at + 1, len(questions))
                blameless = sum(n for code, n in totals.refusals.items() if code not in _OWN_FAULTS)
                if not totals.answered and blameless >= _REFUSALS_TO_GIVE_UP:
                    break

    async def run() -> Evaluation:
        async with AsyncClient(profile) as client:
            epoch = await client.summary()
            window = InFlightLimit(epoch.deadline_ms if epoch else DEFAULT_DEADLINE_MS)
            catalogue = await client.catalogue() if epoch and epoch.conditions else []
            seen = {epoch.number: await _seen(client, epoch.number, questions)} if epoch else {}
            members, listed = (epoch.members, epoch.default_candidates) if epoch else ([], [])
            totals = AnswerTotals(members, catalogue, default_candidates=listed)
            await add_up(client, window, totals, seen)
            return totals.conclude(len(questions), repeats)

    return asyncio.run(run())


async def _seen(
    client: AsyncClient, epoch: int, questions: Sequence[LabelledQuestion]
) -> list[bool] | None:
    """For each, whether the calibration used it, or None if that can't be checked."""
    if client.profile.admin_token:
        with suppress(Refusal):
            used = [(text, "") for text in await client.calibration_questions(epoch)]
            return also_in([(each.question, "") for each in questions], used)
    return None
