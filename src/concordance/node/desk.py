"""Runs scorers: a quick one on the event loop, any other in threads so that the links stay live."""

import asyncio
import logging
import threading
import time
import traceback
from collections import deque

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.wire.bucket import Bucket

log = logging.getLogger(__name__)

_MAX_QUEUED = 4_096
_DRAIN_POLL_S = 0.02


class Desk:
    def __init__(self, config: ScorerConfig) -> None:
        self._config = config
        self._loop = asyncio.get_running_loop()
        self._queue: deque[Job] = deque()
        self._work = threading.Condition()
        self._threads = 0
        self._idle_threads = 0
        self._draining = False
        self._last_expiry_s = 0.0
        self._complaints = Bucket(rate_per_s=0.1, burst=3)

    async def drain(self) -> None:
        """Fail new questions at once, and finish the queued ones unless they expire first."""
        self._draining = True
        while time.monotonic() < self._last_expiry_s and (
            self._queue or self._idle_threads < self._threads
        ):
            await asyncio.sleep(_DRAIN_POLL_S)
        await asyncio.sleep(_DRAIN_POLL_S)  # lets the last replies leave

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
            with self._work:
                self._queue.append(job)
                self._work.notify()
                self._add_thread_if_needed()

    def _add_thread_if_needed(self) -> None:
        if len(self._queue) > self._idle_threads and self._threads < self._config.concurrency:
            self._threads += 1
            # A daemon, so that a scorer that hangs cannot keep the process from ending.
            threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        while True:
            jobs = self._take()
            supports = self._score(jobs)
            if self._loop.is_closed():
                return
            self._loop.call_soon_threadsafe(_deliver, jobs, supports)

    def _take(self) -> list[Job]:
        """Wait for the next unexpired jobs that one call can score."""
        jobs: list[Job] = []
        with self._work:
            while not jobs:
                self._idle_threads += 1
                self._work.wait_for(lambda: self._queue)
                self._idle_threads -= 1
                scorer = self._queue[0].scorer
                room = self._config.batch_size if hasattr(scorer.scorer, "score_batch") else 1
                while self._queue and self._queue[0].scorer is scorer and len(jobs) < room:
                    job = self._queue.popleft()
                    if job.time_left_s() > 0:
                        jobs.append(job)
        return jobs

    def _score(self, jobs: list[Job]) -> list[bytes | None]:
        """Support for each job, or None where the scorer failed."""
        scorer = jobs[0].scorer.scorer
        try:
            if hasattr(scorer, "score_batch"):
                weights = scorer.score_batch([(job.question, job.candidates) for job in jobs])
            else:
                weights = [scorer.score(jobs[0].question, jobs[0].candidates)]
            pairs = list(zip(jobs, weights, strict=True))
        except (Exception, SystemExit) as error:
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
