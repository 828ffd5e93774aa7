"""Keeps an inline scorer's slow first look at new candidates off the event loop.

A caller can make up new candidates without end. Their questions wait for each other here, and
neither the links nor questions with familiar candidates wait for them.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from concordance.node.job import Job

_MAX_WAITING = 4_096


class Preparer:
    """Has the scorer prepare each job's candidates in a thread, and then passes the job on."""

    def __init__(self, pass_on: Callable[[Job], None]) -> None:
        self._pass_on = pass_on
        self._waiting: deque[Job] = deque()
        self._task: asyncio.Task[None] | None = None

    def add(self, job: Job) -> None:
        """Queues a job whose candidates are new, or fails it if the queue is full."""
        if len(self._waiting) >= _MAX_WAITING:
            job.fail()
            return
        self._waiting.append(job)
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._work())

    async def finished(self) -> None:
        """Waits until the queue is empty."""
        if self._task is not None:
            await asyncio.wait([self._task])

    async def _work(self) -> None:
        while self._waiting:
            job = self._waiting.popleft()
            if job.time_left_s() > 0 and not job.scorer.is_prepared(job.candidates):
                # If this fails, so will scoring, which knows what to do about it.
                with suppress(Exception):
                    await asyncio.to_thread(job.scorer.prepare, job.candidates)
            self._pass_on(job)
