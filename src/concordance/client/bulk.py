"""Asks many questions, no faster than the consortium takes them, and gives the results in order."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from typing import TypeVar

from concordance.client.errors import InvalidRequest, Overloaded, RateLimited, Refusal, Unreachable
from concordance.client.in_flight import InFlightLimit
from concordance.wire.api import AnswerOrLeads

Question = TypeVar("Question")
Result = AnswerOrLeads | Refusal | Unreachable

_AHEAD = 1_024  # results that may wait behind a slow one, or for their reader
_SHED_PAUSE_S = 0.1  # unless the hub names a time
_SHED_PATIENCE_S = 60


async def in_order(
    ask: Callable[[Question], Awaitable[AnswerOrLeads]],
    questions: Iterable[Question],
    window: InFlightLimit,
) -> AsyncGenerator[tuple[Question, Result]]:
    """Each question with its answer, or with why it got none. Closing this stops the asking."""
    sent: asyncio.Queue[tuple[Question, asyncio.Task[Result]] | None] = asyncio.Queue()
    out: set[asyncio.Task[Result]] = set()
    room = asyncio.Semaphore(_AHEAD)

    async def send() -> None:
        for question in questions:
            await room.acquire()
            while len(out) >= window.size:
                await asyncio.wait(out, return_when=asyncio.FIRST_COMPLETED)
            out.add(task := asyncio.create_task(result_of(ask, question, window)))
            task.add_done_callback(out.discard)
            sent.put_nowait((question, task))
            await asyncio.sleep(window.spacing_s)

    sending = asyncio.create_task(send())
    sending.add_done_callback(lambda _: sent.put_nowait(None))
    try:
        while first := await sent.get():
            yield first[0], await first[1]
            room.release()
        await sending
    finally:
        for task in (sending, *out):
            task.cancel()


async def result_of(
    ask: Callable[[Question], Awaitable[AnswerOrLeads]], question: Question, window: InFlightLimit
) -> Result:
    """A question that was shed never reached the nodes, so asking again skews nothing."""
    give_up_s = time.monotonic() + _SHED_PATIENCE_S
    while True:
        started_s = time.monotonic()
        try:
            answer = await ask(question)
        except (Refusal, Unreachable) as failure:
            if not isinstance(failure, InvalidRequest):
                window.refused()
            if not isinstance(failure, Overloaded | RateLimited) or started_s > give_up_s:
                return failure
            await asyncio.sleep(
                min(failure.problem.retry_after_s or _SHED_PAUSE_S, _SHED_PATIENCE_S)
            )
        else:
            node_waits_ms = answer.trace.waits_ms.values() if answer.trace else ()
            window.answered(1000 * (time.monotonic() - started_s), node_waits_ms)
            return answer
