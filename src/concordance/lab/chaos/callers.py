"""Open-loop questions through the client library and by plain HTTP, each one recorded."""

import asyncio
import itertools
import threading
import time
from collections.abc import Awaitable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import msgspec
import uvloop
from msgspec.structs import replace

from concordance.client.asynchronous import AsyncClient
from concordance.client.errors import Refusal, Unreachable, refusal_for
from concordance.client.profile import read_profile
from concordance.client.transport import Request, Transport
from concordance.lab.chaos.history import ANSWERED, PLAIN, Call, History
from concordance.lab.cluster.cluster import Cluster
from concordance.wire.api import Answer, AskRequest, Problem, hub_of

MIXED = ("library-0", "library-1", PLAIN)
# Always the same questions, so that hubs and epochs can be compared on equal replies.
_TRACE_ONE_IN = 8
_LOST_AFTER_S = 30


class _Callers:
    """Takes turns between the named callers, and writes each call into the history."""

    def __init__(self, cluster: Cluster, history: History, names: tuple[str, ...]) -> None:
        profile = read_profile(cluster.profile)
        self._cluster = cluster
        self._history = history
        self._names = names
        self._clients = {name: AsyncClient(profile) for name in names if name != PLAIN}
        self._transport = Transport(profile.ca_file)
        self._plain_hubs = itertools.cycle(cluster.hubs)

    async def run(self, rate_per_s: float, stopping: threading.Event) -> None:
        started_s, count = time.monotonic(), len(self._history.questions)
        async with asyncio.TaskGroup() as calls:
            for number in itertools.count():
                due_s = started_s + number / rate_per_s
                await asyncio.sleep(max(0, due_s - time.monotonic()))
                if stopping.is_set():
                    break
                rounds, question = divmod(number, count)
                caller = self._names[(question + rounds) % len(self._names)]
                calls.create_task(self._call(Call(caller, question, due_s, time.monotonic())))

    async def _call(self, call: Call) -> None:
        self._history.calls.append(call)
        try:
            async with asyncio.timeout(_LOST_AFTER_S):
                answer = await self._ask(call)
        except TimeoutError:
            return
        except (Refusal, Unreachable) as failure:
            call.code = failure.code
        except msgspec.DecodeError:
            call.code = "malformed"
        else:
            if answer.trace is None:  # whole strata would fill the history
                right = self._history.questions[call.question].answer
                its_own = [each for each in answer.not_excluded if each.text == right]
                answer = replace(answer, not_excluded=its_own)
            call.hub, call.answer = hub_of(answer.answer_id), answer
            call.code = ANSWERED
        call.returned_s = time.monotonic()

    def _ask(self, call: Call) -> Awaitable[Answer]:
        asked = self._history.questions[call.question]
        trace = call.question % _TRACE_ONE_IN == 0
        if call.caller != PLAIN:
            return self._clients[call.caller].ask(asked.question, asked.candidates, trace=trace)
        call.hub = next(self._plain_hubs)
        request = AskRequest(asked.question, [*(asked.candidates or ())] or None, trace=trace)
        return self._ask_plainly(self._cluster.urls[call.hub], request)

    async def _ask_plainly(self, url: str, request: AskRequest) -> Answer:
        token = self._cluster.admin_token if request.trace else self._cluster.token
        post = Request("POST", "/v1/answers", token, msgspec.json.encode(request))
        status, body = await self._transport.exchange(url, post)
        if status != 200:
            raise refusal_for(msgspec.json.decode(body, type=Problem))
        return msgspec.json.decode(body, type=Answer)


@contextmanager
def calling(
    cluster: Cluster, history: History, rate_per_s: float, callers: tuple[str, ...] = MIXED
) -> Iterator[None]:
    """Asks the history's questions in turn while the block runs, then waits for the last ones."""
    stopping = threading.Event()
    with ThreadPoolExecutor(1) as thread:
        done = thread.submit(
            uvloop.run, _Callers(cluster, history, callers).run(rate_per_s, stopping)
        )
        try:
            yield
        finally:
            stopping.set()
        done.result()
