"""The client for code without an event loop: `AsyncClient`, run on a thread of its own."""

import asyncio
import functools
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Generator, Iterable, Sequence
from concurrent.futures import CancelledError, Future
from queue import SimpleQueue
from typing import Any, Concatenate, Literal, ParamSpec, Self, TypeVar, Unpack, overload

from concordance.client import bulk
from concordance.client.asynchronous import (
    AskTerms,
    AsyncClient,
    Candidates,
    InEpoch,
    Packet,
    Question,
    reusable,
)
from concordance.client.errors import Unreachable
from concordance.client.loop import ForkSafeLoop
from concordance.client.profile import Profile, read_profile
from concordance.client.progress import tell
from concordance.errors import ConcordanceError
from concordance.reading.findings import Finding
from concordance.wire.api import (
    Answer,
    AnswerOrLeads,
    CalibrationReport,
    CalibrationRequest,
    Progress,
    Reasons,
)
from concordance.wire.calls import new_question_id

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")

_STOP_WAIT_S = 2.0


class _LoopThread:
    """An event loop on a daemon thread. Stopping it cancels its tasks, which closes the pool."""

    def __init__(self) -> None:
        self._process = os.getpid()
        self.has_stopped = False
        self._stopping = asyncio.Event()
        started: Future[asyncio.AbstractEventLoop] = Future()
        self._thread = threading.Thread(
            target=self._run, args=[started], name="concordance", daemon=True
        )
        self._thread.start()
        self._loop = started.result()

    def _run(self, started: Future[asyncio.AbstractEventLoop]) -> None:
        with asyncio.Runner(loop_factory=ForkSafeLoop) as runner:
            runner.run(self._serve(started))

    async def _serve(self, started: Future[asyncio.AbstractEventLoop]) -> None:
        started.set_result(asyncio.get_running_loop())
        await self._stopping.wait()

    def submit(self, work: Coroutine[Any, Any, Result]) -> Future[Result]:
        if self._process != os.getpid():
            work.close()
            raise ConcordanceError("this Client was in use before a fork: make a new one")
        if threading.current_thread() is self._thread:
            work.close()
            raise ConcordanceError("a finalizer can't use the Client, as it would wait for itself")
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    def stop(self) -> None:
        if self._process == os.getpid() and not self.has_stopped:
            self.has_stopped = True
            self._loop.call_soon_threadsafe(self._stopping.set)
            if threading.current_thread() is not self._thread:
                self._thread.join(_STOP_WAIT_S)


def _blocking(
    method: Callable[Concatenate[AsyncClient, Arguments], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Client", Arguments], Result]:
    @functools.wraps(method)
    def call(self: "Client", /, *args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        return self._run(method(self._client, *args, **kwargs))

    return call


class Client:
    """Has `AsyncClient`'s methods. Threads may share one, and closing it is optional."""

    def __init__(self, profile: Profile) -> None:
        self.profile = profile
        self._client = AsyncClient(profile)
        self._lock = threading.RLock()  # a finalizer may close the client, in the midst of a call
        # Started on first use, so that a server may make its client before it forks.
        self._running: tuple[_LoopThread, weakref.finalize[[], Client]] | None = None

    @classmethod
    def from_profile(
        cls, path: str | os.PathLike[str] | None = None, service: str | None = None
    ) -> Self:
        """With no path, reads the file that CONCORDANCE_PROFILE names.

        Calls that name no `service` go to this one, or else to the profile's, or else to `default`.
        """
        return cls(read_profile(path, service))

    @property
    def highest_epoch(self) -> int:
        """The newest epoch that this client has seen. It returns no older one."""
        return self._client.highest_epoch

    def close(self) -> None:
        """Closes the connections, so calls in progress raise `Unreachable`. Later ones work."""
        with self._lock:
            running, self._running = self._running, None
        if running:
            running[1].detach()
            running[0].stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(
        self,
        work: Coroutine[Any, Any, Result],
        meanwhile: Callable[[Future[Result]], None] | None = None,
    ) -> Result:
        with self._lock:
            if (running := self._running) is None or running[0].has_stopped:  # as it does at exit
                thread = _LoopThread()
                running = self._running = thread, weakref.finalize(self, thread.stop)
            future = running[0].submit(work)
        try:
            if meanwhile:
                meanwhile(future)
            return future.result()
        except CancelledError:
            raise Unreachable("the client has closed; a hub may still have acted") from None
        finally:
            future.cancel()  # after Ctrl-C

    @overload
    def ask(
        self,
        question: str = ...,
        candidates: Candidates | None = ...,
        *,
        accept_unproven: Literal[False] = ...,
        **terms: Unpack[AskTerms],
    ) -> Answer: ...

    @overload
    def ask(
        self,
        question: str = ...,
        candidates: Candidates | None = ...,
        *,
        accept_unproven: bool,
        **terms: Unpack[AskTerms],
    ) -> AnswerOrLeads: ...

    def ask(
        self,
        question: str = "",
        candidates: Candidates | None = None,
        *,
        findings: Sequence[Finding] = (),
        phenopacket: Packet | None = None,
        min_epoch: int = 0,
        trace: bool = False,
        token: str | None = None,
        on_behalf_of: str | None = None,
        brief: bool = False,
        details: bool = False,
        question_id: str | None = None,
        accept_unproven: bool = False,
        service: str | None = None,
    ) -> AnswerOrLeads:
        """The set for one question. See `AsyncClient.ask`."""
        return self._in_newest_epoch(
            functools.partial(
                self._client.ask,
                question,
                reusable(candidates),
                findings=findings,
                phenopacket=phenopacket,
                min_epoch=min_epoch,
                trace=trace,
                token=token,
                on_behalf_of=on_behalf_of,
                brief=brief,
                details=details,
                question_id=new_question_id() if question_id is None else question_id,
                accept_unproven=accept_unproven,
                service=service,
            )
        )

    def reasons(
        self,
        question: str = "",
        candidates: Candidates | None = None,
        *,
        findings: Sequence[Finding] = (),
        phenopacket: Packet | None = None,
        token: str | None = None,
        on_behalf_of: str | None = None,
        service: str | None = None,
    ) -> Reasons:
        """See `AsyncClient.reasons`."""
        listed = reusable(candidates)
        return self._in_newest_epoch(
            lambda: self._client.reasons(
                question,
                listed,
                findings=findings,
                phenopacket=phenopacket,
                token=token,
                on_behalf_of=on_behalf_of,
                service=service,
            )
        )

    def _in_newest_epoch(self, ask: Callable[[], Coroutine[Any, Any, InEpoch]]) -> InEpoch:
        while True:
            answer = self._run(ask())
            # Another thread may have been handed a newer epoch while this one was waking.
            if answer.epoch >= self.highest_epoch:
                return answer

    def ask_all(
        self,
        questions: Iterable[Question],
        *,
        brief: bool = False,
        accept_unproven: bool = False,
        service: str | None = None,
    ) -> Generator[bulk.Result]:
        """See `AsyncClient.ask_all`. All the questions are read first."""
        questions = questions if isinstance(questions, str) else list(questions)
        results = self._client.ask_all(
            questions, brief=brief, accept_unproven=accept_unproven, service=service
        )

        async def following() -> bulk.Result | None:
            return await anext(results, None)

        # If the reader leaves, the loop closes `results` by itself. Waiting for that here could
        # hang, since the garbage collector ends a generator on any thread, even the loop's own.
        result, running = self._run(following()), self._running
        while result is not None:
            yield result
            if self._running is not running:
                raise Unreachable("the client has closed")
            result = self._run(following())

    def calibrate(
        self,
        request: CalibrationRequest,
        on_progress: Callable[[Progress], None] | None = None,
        *,
        service: str | None = None,
    ) -> CalibrationReport:
        """See `AsyncClient.calibrate`. `on_progress` runs in the caller's thread."""
        if on_progress is None:
            return self._run(self._client.calibrate(request, service=service))
        news: SimpleQueue[Progress | None] = SimpleQueue()

        def follow(calibration: Future[CalibrationReport]) -> None:
            calibration.add_done_callback(lambda _: news.put(None))
            while (progress := news.get()) and not calibration.done():
                tell(on_progress, progress)

        return self._run(self._client.calibrate(request, news.put, service=service), follow)

    checks = _blocking(AsyncClient.checks)
    confirm = _blocking(AsyncClient.confirm)
    confirmation = _blocking(AsyncClient.confirmation)
    erase_confirmation = _blocking(AsyncClient.erase_confirmation)
    services = _blocking(AsyncClient.services)
    remove_service = _blocking(AsyncClient.remove_service)
    summary = _blocking(AsyncClient.summary)
    status = _blocking(AsyncClient.status)
    statuses = _blocking(AsyncClient.statuses)
    announce_stops = _blocking(AsyncClient.announce_stops)
    default_candidates = _blocking(AsyncClient.default_candidates)
    catalogue = _blocking(AsyncClient.catalogue)
    edition = _blocking(AsyncClient.edition)
    epoch = _blocking(AsyncClient.epoch)
    calibration_questions = _blocking(AsyncClient.calibration_questions)
    cases = _blocking(AsyncClient.cases)
    quarantine = _blocking(AsyncClient.quarantine)
    mute = _blocking(AsyncClient.mute)
    set_automatic_muting = _blocking(AsyncClient.set_automatic_muting)
    set_automatic_suspension = _blocking(AsyncClient.set_automatic_suspension)
    note_shown = _blocking(AsyncClient.note_shown)
    prune = _blocking(AsyncClient.prune)
    resume = _blocking(AsyncClient.resume)
    report_theft = _blocking(AsyncClient.report_theft)
    move_hubs = _blocking(AsyncClient.move_hubs)
    add_member = _blocking(AsyncClient.add_member)
    remove_member = _blocking(AsyncClient.remove_member)
    revoke_certificate = _blocking(AsyncClient.revoke_certificate)
    issue_token = _blocking(AsyncClient.issue_token)
    revoke_token = _blocking(AsyncClient.revoke_token)
    tokens = _blocking(AsyncClient.tokens)
    add_issuer = _blocking(AsyncClient.add_issuer)
    remove_issuer = _blocking(AsyncClient.remove_issuer)
    bar = _blocking(AsyncClient.bar)
    issuers = _blocking(AsyncClient.issuers)
    audit = _blocking(AsyncClient.audit)
    audit_summary = _blocking(AsyncClient.audit_summary)
    audit_entry = _blocking(AsyncClient.audit_entry)
    recompute = _blocking(AsyncClient.recompute)
    explain = _blocking(AsyncClient.explain)
