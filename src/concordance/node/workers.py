"""Runs scorers: a quick one on the event loop, any other in threads so that the links stay live."""

import asyncio
import logging
import threading
import time
import traceback
from collections import deque
from contextlib import suppress
from queue import SimpleQueue

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.wire.bucket import Bucket

log = logging.getLogger(__name__)

_MAX_QUEUED = 4_096
_LAST_REPLIES_S = 0.02  # lets them leave before the links are cut

Inbox = SimpleQueue[list[Job]]


class Workers:
    """The queue of jobs, and the threads that score them."""

    def __init__(self, config: ScorerConfig) -> None:
        self._config = config
        self._queue: deque[Job] = deque()
        self._threads = 0
        self._idle: list[Inbox] = []
        self._draining = False
        self._all_done = asyncio.Event()
        self._all_done.set()
        self._last_expiry_s = 0.0
        self._complaints = Bucket(rate_per_s=0.1, burst=3)

    async def drain(self) -> None:
        """Fail new questions at once, and finish the queued ones unless they expire first."""
        self._draining = True
        with suppress(TimeoutError):
            async with asyncio.timeout(self._last_expiry_s - time.monotonic()):
                await self._all_done.wait()
        await asyncio.sleep(_LAST_REPLIES_S)

    def submit(self, job: Job) -> None:
        if self._draining:
            job.fail()
        elif getattr(job.scorer.scorer, "inline", False):
            if job.time_left_s() > 0:
                _deliver([job], self._score([job]))
        elif len(self._queue) >= _MAX_QUEUED:
            job.fail()
        else:
            self._last_expiry_s = max(self._last_expiry_s, job.expires_s)
            if not self._queue:
                # Once the rest of its batch is in.
                asyncio.get_running_loop().call_soon(self._dispatch)
            self._all_done.clear()
            self._queue.append(job)

    def _dispatch(self) -> None:
        while self._idle or self._threads < self._config.concurrency:
            if not (jobs := self._take()):
                break
            # The thread that worked last, since its memory is still in the processor's cache.
            (self._idle.pop() if self._idle else self._start_thread()).put(jobs)
        if not self._queue and len(self._idle) == self._threads:
            self._all_done.set()

    def _take(self) -> list[Job]:
        """The next unexpired jobs that one call can score."""
        jobs: list[Job] = []
        while self._queue and (not jobs or self._joins(jobs, self._queue[0])):
            job = self._queue.popleft()
            if job.time_left_s() > 0:
                jobs.append(job)
        return jobs

    def _joins(self, jobs: list[Job], job: Job) -> bool:
        batches = job.scorer is jobs[0].scorer and hasattr(job.scorer.scorer, "score_batch")
        return batches and len(jobs) < self._config.batch_size

    def _start_thread(self) -> Inbox:
        inbox: Inbox = SimpleQueue()
        self._threads += 1
        # A daemon, so that a scorer that hangs cannot keep the process from ending.
        loop = asyncio.get_running_loop()
        threading.Thread(target=self._work, args=(loop, inbox), daemon=True).start()
        return inbox

    def _work(self, loop: asyncio.AbstractEventLoop, inbox: Inbox) -> None:
        while not loop.is_closed():
            jobs = inbox.get()
            supports = self._score(jobs)
            with suppress(RuntimeError):  # the loop has closed
                loop.call_soon_threadsafe(self._finish, inbox, jobs, supports)

    def _finish(self, inbox: Inbox, jobs: list[Job], supports: list[bytes | None]) -> None:
        _deliver(jobs, supports)
        self._idle.append(inbox)
        self._dispatch()

    def _score(self, jobs: list[Job]) -> list[bytes | None]:
        """Support for each job, or None where the scorer failed."""
        scorer = jobs[0].scorer.scorer
        try:
            if hasattr(scorer, "score_batch"):
                weights = scorer.score_batch([(job.question, job.candidates) for job in jobs])
            else:
                weights = [scorer.score(jobs[0].question, jobs[0].candidates)]
            pairs = list(zip(jobs, weights, strict=True))
        except BaseException as error:  # SystemExit and CancelledError too, or a thread is lost
            self._complain("raised", error)
            return [None] * len(jobs)
        return [self._support(*pair) for pair in pairs]

    def _support(self, job: Job, weights: list[float]) -> bytes | None:
        try:
            return job.scorer.support(weights, len(job.candidates))
        except Exception as error:
            self._complain("did not give one finite, non-negative weight a candidate:", error)
            return None

    def _complain(self, what: str, error: BaseException) -> None:
        # The error's own message is left out, since it may quote the question.
        if self._complaints.take(time.monotonic()):
            place = traceback.extract_tb(error.__traceback__)[-1]
            kind = type(error).__name__
            log.error("the scorer %s %s at %s:%s", what, kind, place.filename, place.lineno)


def _deliver(jobs: list[Job], supports: list[bytes | None]) -> None:
    for job, support in zip(jobs, supports, strict=True):
        if support is None:
            job.fail()
        else:
            job.reply(support)
