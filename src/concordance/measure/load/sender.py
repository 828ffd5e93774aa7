"""A process that sends its share of the questions when they are due, whatever comes back.

It reads an `Assignment` from stdin, says that it is ready, reads the start time, and writes its
outcomes. The start time is on the monotonic clock, which a machine's processes share.
"""

import asyncio
import gc
import os
import signal
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop

from concordance.client.asynchronous import AsyncClient
from concordance.client.errors import Refusal, Unreachable
from concordance.client.profile import Profile
from concordance.client.transport import Request, Transport, body_of
from concordance.measure.load.schedule import Arrival
from concordance.wire.api import Answer, LabelledQuestion, path_in
from concordance.wire.service import raise_descriptor_limit

ANSWERED = "answered"
_MOST_IN_FLIGHT = 8_000
_SENT_IN_A_TURN = 8
_LOST_AFTER_S = 15  # after the last question was due

Ask = Callable[[LabelledQuestion, bool], Awaitable[Answer]]


class Assignment(msgspec.Struct):
    """One sender's share of a run: where to send, what, and when."""

    profile: Profile
    direct_url: str | None  # None: through the client library
    questions: dict[int, LabelledQuestion]
    arrivals: list[Arrival]
    traced: set[int]  # indices into `arrivals`


class Outcome(msgspec.Struct, array_like=True, gc=False):
    """What became of one question. It counts as lost until something comes back."""

    at_s: float
    question_index: int
    lag_ms: float  # from when it was due until it was sent
    code: str = "lost"  # ANSWERED, a refusal's code, "unreachable", "not_sent" or "lost"
    wait_ms: float = float("inf")  # from when it was due until the reply, a refusal too
    epoch: int = 0
    covered: bool = False
    set_size: int = 0
    missing: int = 0
    traced: Answer | None = None


def _direct(profile: Profile, url: str, transport: Transport) -> Ask:
    async def ask(question: LabelledQuestion, trace: bool) -> Answer:
        token = profile.admin_token if trace else profile.token or profile.admin_token
        fields = {"question": question.question, "candidates": question.candidates, "trace": trace}
        body = msgspec.json.encode(fields)
        path = path_in(profile.service, "/v1/answers")
        reply = await transport.exchange(url, Request("POST", path, token, body))
        answer: Answer = body_of(url, *reply, Answer)[1]
        return answer

    return ask


async def _ask_one(
    ask: Ask, question: LabelledQuestion, trace: bool, due_s: float, outcome: Outcome
) -> None:
    outcome.lag_ms = 1000 * (time.monotonic() - due_s)
    try:
        answer = await ask(question, trace)
    except (Refusal, Unreachable) as failure:
        outcome.code = failure.code
    else:
        outcome.code = ANSWERED
        outcome.epoch = answer.epoch
        outcome.covered = answer.holds(question.answer)
        outcome.set_size = len(answer.answers)
        outcome.missing = len(answer.missing)
        outcome.traced = answer if trace else None
    outcome.wait_ms = 1000 * (time.monotonic() - due_s)


async def _send_all(assignment: Assignment, ask: Ask, start_s: float) -> list[Outcome]:
    outcomes = []
    running: set[asyncio.Task[None]] = set()
    for index, arrival in enumerate(assignment.arrivals):
        due_s = start_s + arrival.at_s
        if index % _SENT_IN_A_TURN == 0:
            await asyncio.sleep(0)  # a sender that is behind must still read replies
        # This waits for a time, not for a state: the loop's timers can fire a millisecond early.
        while (early_s := due_s - time.monotonic()) > 0:  # noqa: ASYNC110
            await asyncio.sleep(max(early_s, 0.001))  # the loop would spin on anything shorter
        outcome = Outcome(arrival.at_s, arrival.question_index, -1000 * early_s)
        outcomes.append(outcome)
        if len(running) >= _MOST_IN_FLIGHT:
            outcome.code = "not_sent"
            continue
        question = assignment.questions[arrival.question_index]
        task = asyncio.create_task(
            _ask_one(ask, question, index in assignment.traced, due_s, outcome)
        )
        running.add(task)
        task.add_done_callback(running.discard)
    if running:
        await asyncio.wait(running, timeout=_LOST_AFTER_S)
    return outcomes


async def _work(assignment: Assignment) -> list[Outcome]:
    client = AsyncClient(assignment.profile, queues=False)
    transport = Transport(assignment.profile.ca_file)

    def through_client(question: LabelledQuestion, trace: bool) -> Awaitable[Answer]:
        return client.ask(question.question, question.candidates, trace=trace)

    if assignment.direct_url:
        with suppress(Unreachable, TimeoutError):
            async with asyncio.timeout(2):
                await transport.exchange(assignment.direct_url, Request("GET", "/health/live"))
    else:
        await client.statuses()  # opens a connection to each hub
    gc.freeze()  # or a full collection would walk the whole assignment in mid-run
    print("ready", flush=True)
    start_s = float(sys.stdin.buffer.readline())
    ask = (
        _direct(assignment.profile, assignment.direct_url, transport)
        if assignment.direct_url
        else through_client
    )
    return await _send_all(assignment, ask, start_s)


def main() -> None:
    """Runs as the child process: an assignment in on stdin, and outcomes out on stdout."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # on Ctrl-C, only the parent should speak
    raise_descriptor_limit()
    line = sys.stdin.buffer.readline()
    assignment = msgspec.json.decode(line, type=Assignment, dec_hook=lambda _, value: Path(value))
    outcomes = uvloop.run(_work(assignment))
    # Buffered, since under PYTHONUNBUFFERED one write to stdout may take only a part.
    with os.fdopen(sys.stdout.fileno(), "wb", closefd=False) as output:
        output.write(msgspec.msgpack.encode(outcomes))


if __name__ == "__main__":
    main()
