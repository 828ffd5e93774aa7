"""A queue of jobs in which callers get equal turns, by the time that their jobs really take.

Only a node can know what a question costs its scorer. Each share has a clock that its jobs move
on, and the share whose clock is earliest goes next. One that was idle starts from the present, so
it can't save up time.
"""

import math
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass, field
from operator import attrgetter

from concordance.node.job import Job

MAX_QUEUED = 4_096
_FIRST_GUESS_S = 0.001
_MOST_IDLE = 1_024  # shares whose clocks are remembered


@dataclass(slots=True)
class _Share:
    jobs: deque[Job] = field(default_factory=deque)
    clock_s: float = 0.0
    usual_s: float = _FIRST_GUESS_S  # what its last job took


_clock_of = attrgetter("clock_s")


class FairQueue:
    """Each share's jobs keep their order. It is for one thread at a time."""

    def __init__(self) -> None:
        self._waiting: dict[Hashable, _Share] = {}
        self._idle: dict[Hashable, _Share] = {}
        self._present_s = 0.0
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def offer(self, job: Job) -> None:
        """Queues it behind the others of its share, or fails it if those have filled the queue."""
        if self._count >= MAX_QUEUED and not self.is_under_its_part(job.share, MAX_QUEUED):
            job.fail()
            return
        if (share := self._waiting.get(job.share)) is None:
            share = self._waiting[job.share] = self._idle.pop(job.share, _Share())
            share.clock_s = max(share.clock_s, self._present_s)
        share.jobs.append(job)
        self._count += 1

    def first(self, most_new: float = math.inf) -> Job | None:
        """The job whose turn it is. A share whose next has more new candidates is passed over."""
        shares = [each for each in self._waiting.values() if each.jobs[0].new <= most_new]
        return min(shares, key=_clock_of).jobs[0] if shares else None

    def take(self, first: Job | None = None) -> Job:
        """Removes what `first` gives. It is charged a guess at once, since calls may overlap."""
        share = self._waiting[first.share] if first else min(self._waiting.values(), key=_clock_of)
        job = share.jobs.popleft()
        self._count -= 1
        self._present_s = max(self._present_s, share.clock_s)
        job.charged_s = share.usual_s if job.time_left_s() > 0 else 0.0
        share.clock_s += job.charged_s
        if not share.jobs:
            self._idle[job.share] = self._waiting.pop(job.share)
            if len(self._idle) > _MOST_IDLE:
                del self._idle[next(iter(self._idle))]
        return job

    def charge(self, job: Job, took_s: float) -> None:
        """Puts the guess right. Each further try is charged in full."""
        if share := self._waiting.get(job.share) or self._idle.get(job.share):
            share.clock_s += took_s - job.charged_s
            share.usual_s, job.charged_s = took_s, 0.0

    def is_under_its_part(self, key: Hashable, room: float) -> bool:
        """Whether it is others that fill the queue. The share's jobs would then hardly wait."""
        held = len(self._waiting[key].jobs) if key in self._waiting else 0
        return held * len(self._waiting) < min(room, self._count) and self._count < 2 * MAX_QUEUED
