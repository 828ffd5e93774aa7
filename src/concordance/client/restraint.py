"""Keeps a flood's excess in the client, once every hub is full.

A refusal costs a hub a tenth of what an answer does, so ten times its load would leave it no time
to answer. While hubs are full, each answer therefore earns a little more than one further question.
The others are refused here.

Hubs must still hear of those, since liars can cause load, and a refused question stays in the
sample of diagnoses. So each one waits a moment, until a question that is sent takes its id along.
If none leaves in time, the first that waits is sent after all. Ids that may have reached no hub go
along again, which is safe since a hub counts the copies of a question once.
"""

import asyncio
from collections import deque
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from concordance.client.errors import EpochNotReady, Refusal, refusal_for
from concordance.wire.api import TURNED_AWAY, Problem
from concordance.wire.calls import MOST_UNSENT

_EARNED = 1.25  # by each answer
_MOST_CREDIT = 64.0  # since answers come in batches
_LONGEST_WAIT_S = 0.02
_MOST_UNTOLD = 10_000


class Restraint:
    """For one token's questions to one service. Hubs refuse others' by their own shares."""

    def __init__(self) -> None:
        self._credit = _MOST_CREDIT
        self._refusal: Problem | None = None  # the last for load
        self._waiting: dict[asyncio.Future[Problem | None], str] = {}  # with each question's id
        self._untold = deque[str](maxlen=_MOST_UNTOLD)  # the ids of refused ones, for hubs to hear

    def note_answer(self) -> None:
        """A hub has answered one."""
        self._credit = min(self._credit + _EARNED, _MOST_CREDIT)

    def note_refusal(self, problem: Problem) -> None:
        """A hub has refused one for load."""
        self._refusal = problem

    def note_failure(self, id: str, unsent: Sequence[str], failure: BaseException) -> None:
        """A question that took these ids along got no answer, or was given up."""
        if not isinstance(failure, Refusal) or isinstance(failure, EpochNotReady):
            self._untold += unsent
        elif failure.problem.detail == TURNED_AWAY:
            self._untold += filter(None, (*unsent, id))

    async def let_go(self, id: str, *, are_full: bool, are_backed_up: bool) -> list[str]:
        """Gives the ids that this question must take along, or raises `Overloaded`.

        While hubs `are_backed_up`, questions already wait for connections, so no credit counts.
        """
        is_held = are_backed_up or (are_full and self._credit < 1)
        if is_held and self._refusal and len(self._waiting) < MOST_UNSENT:
            loop = asyncio.get_running_loop()
            self._waiting[turn := loop.create_future()] = id
            timer = loop.call_later(_LONGEST_WAIT_S, _send_after_all, turn)
            try:
                if refusal := await turn:
                    raise refusal_for(replace(refusal))
            finally:
                timer.cancel()
                self._waiting.pop(turn, None)
        self._credit = max(self._credit - 1, 0)
        if not (self._waiting or self._untold):
            return []
        taken = {turn: id for turn, id in self._waiting.items() if not turn.done()}
        for turn in taken:
            del self._waiting[turn]
            turn.set_result(self._refusal)
        self._untold += filter(None, taken.values())
        return [self._untold.popleft() for _ in range(min(len(self._untold), MOST_UNSENT))]


def _send_after_all(turn: asyncio.Future[Problem | None]) -> None:
    with suppress(asyncio.InvalidStateError):
        turn.set_result(None)
