"""Asks every labelled question once, as fast as the cluster takes them."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from concordance.client.asynchronous import AsyncClient
from concordance.client.errors import (
    InvalidRequest,
    Overloaded,
    RateLimited,
    Refusal,
    Unreachable,
)
from concordance.client.profile import Profile
from concordance.files.copies import also_in
from concordance.measure.evaluation.pacing import InFlightLimit
from concordance.measure.evaluation.totals import AnswerTotals, Evaluation
from concordance.wire.api import DEFAULT_DEADLINE_MS, Answer, LabelledQuestion

_SHED_PAUSE_S = 0.1
_SHED_PATIENCE_S = 60
_REFUSALS_TO_GIVE_UP = 20  # with not one answer


def evaluate(
    profile: Profile,
    questions: Sequence[LabelledQuestion],
    progress: Callable[[int, int], None] = lambda done, total: None,
    on_answer: Callable[[LabelledQuestion, Answer], None] = lambda question, answer: None,
    repeats: int = 0,
) -> Evaluation:
    """If the profile has an admin token, answers carry a trace and the result covers the nodes.

    `repeats` is only reported: the rows of the file that were left out of `questions`.
    """

    async def run() -> Evaluation:
        async with AsyncClient(profile) as client:
            epoch = (await client.status()).epoch
            window = InFlightLimit(epoch.deadline_ms if epoch else DEFAULT_DEADLINE_MS)
            catalogue = await client.catalogue() if epoch and epoch.conditions else []
            seen = await _seen(client, epoch.number, questions) if epoch else None
            members, listed = (epoch.members, epoch.default_candidates) if epoch else ([], [])
            totals = AnswerTotals(
                members, catalogue, default_candidates=listed, checks_seen=seen is not None
            )
            asker = _Asker(client, window, totals, on_answer)
            await asker.ask_all(questions, seen or [False] * len(questions), progress)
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


class _Asker:
    """Keeps as many questions in flight as the limit allows, and adds up what comes back."""

    def __init__(
        self,
        client: AsyncClient,
        window: InFlightLimit,
        totals: AnswerTotals,
        on_answer: Callable[[LabelledQuestion, Answer], None],
    ) -> None:
        self._client = client
        self._window = window
        self._totals = totals
        self._on_answer = on_answer

    async def ask_all(
        self,
        questions: Sequence[LabelledQuestion],
        seen: Sequence[bool],
        progress: Callable[[int, int], None],
    ) -> None:
        running: set[asyncio.Task[None]] = set()

        async def wait_for_fewer_than(limit: int, sent: int) -> None:
            while len(running) >= limit:
                done, _ = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
                running.difference_update(done)
                for task in done:
                    task.result()
                progress(sent - len(running), len(questions))

        for sent, question in enumerate(questions):
            await wait_for_fewer_than(self._window.size, sent)
            if self._hopeless():
                break
            running.add(asyncio.create_task(self._ask(question, seen[sent])))
            await asyncio.sleep(self._window.spacing_s)
        await wait_for_fewer_than(1, len(questions))

    def _hopeless(self) -> bool:
        refusals = self._totals.refusals
        blameless = refusals.total() - refusals["invalid_request"]
        return not self._totals.answered and blameless >= _REFUSALS_TO_GIVE_UP

    async def _ask(self, question: LabelledQuestion, is_seen: bool) -> None:
        try:
            answer, wait_ms = await self._ask_until_admitted(question)
        except (Refusal, Unreachable) as failure:
            if not isinstance(failure, InvalidRequest):
                self._window.refused()
            self._totals.refused(question, failure)
            return
        self._window.answered(wait_ms, answer.trace.waits_ms.values() if answer.trace else ())
        self._totals.add(question, answer, is_seen)
        self._on_answer(question, answer)

    async def _ask_until_admitted(self, question: LabelledQuestion) -> tuple[Answer, float]:
        """A question that was shed never reached the nodes, so asking again skews nothing."""
        trace = bool(self._client.profile.admin_token)
        give_up_s = time.monotonic() + _SHED_PATIENCE_S
        while True:
            started_s = time.monotonic()
            try:
                answer = await self._client.ask(question.question, question.candidates, trace=trace)
            except (Overloaded, RateLimited):
                if started_s > give_up_s:
                    raise
                self._window.refused()
                await asyncio.sleep(_SHED_PAUSE_S)
            else:
                return answer, 1000 * (time.monotonic() - started_s)
