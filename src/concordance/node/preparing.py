"""Keeps an inline scorer's slow first look at new candidates off the event loop.

A caller can make up new candidates without end. Their questions take turns here by caller, and
neither the links nor questions with familiar candidates wait for them.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from concordance.node.job import Job
from concordance.node.shares import FairQueue


class Preparer:
    """Has the scorer prepare each job's candidates in a thread, and then passes the job on."""

    def __init__(self, pass_on: Callable[[Job], None]) -> None:
        self._pass_on = pass_on
        self._waiting = FairQueue()
        self._task: asyncio.Task[None] | None = None

    def add(self, job: Job) -> None:
        """Queues a job whose candidates are new, or fails it if the queue is full."""
        self._waiting.offer(job)
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._work())

    async def finished(self) -> None:
        """Waits until the queue is empty."""
        if self._task is not None:
            await asyncio.wait([self._task])

    async def _work(self) -> None:
        while self._waiting:
            job, started_s = self._waiting.take(), time.monotonic()
            if job.time_left_s() > 0 and not job.scorer.is_prepared(job.candidates):
                # If this fails, so will scoring, which knows what to do about it.
                with suppress(Exception):
                    await asyncio.to_thread(job.scorer.prepare, job.candidates)
            self._waiting.charge(job, time.monotonic() - started_s)
            self._pass_on(job)
