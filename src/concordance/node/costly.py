"""Bounds what *costly* jobs can take from the rest: those with many candidates new to a plug-in.

Several at once may slow each other down until all are late, and every other question with them.
So the plug-in gets one at a time. Other jobs then go first, for as long as that one took, however
many callers and hubs have costly ones waiting.

That takes away its concurrency and batches, so it holds only while it is of use: new candidates
are measured to take much more processor time, and some share has lately asked without them. A
running call is measured too, since earlier ones say little once the scorer or its host has slowed.
"""

import statistics
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Sequence

from concordance.node.job import Job
from concordance.node.shares import FairQueue
from concordance.node.turnstile import COMPUTING_SHARE
from concordance.wire.familiar import Familiar

_FEW_NEW = 8  # candidates. A job with more is costly.
_HUNG_S = 2.0  # past its deadline. Such a job holds no others back.
_MOST_NEEDED_S = 0.2  # so that one slow call can't rule out all later ones
_GRACE_S = 0.05  # for a call to show that it computes
_CALLS_KEPT = 15
_TIMES_USUAL = 2  # a costly job's processor time must pass this many times that of another call,
_LEAST_EXTRA_S = 0.02  # and by this much. Below it, equal turns keep everyone in time.
_LATELY_S = 5.0


class _Lately(OrderedDict[Hashable, float]):
    """Shares, by when each was last seen."""

    def note(self, share: Hashable) -> None:
        self[share] = time.monotonic()
        self.move_to_end(share)
        self.forget_old()

    def forget_old(self) -> None:
        while self and next(iter(self.values())) < time.monotonic() - _LATELY_S:
            self.popitem(last=False)


class CostlyJobs:
    """Chooses the next job of a queue. It is for one thread at a time."""

    def __init__(self, computing_s: Callable[[], float]) -> None:
        self._computing_s = computing_s  # as `Turnstile.longest_computing_s`
        self._costly_s = deque[float](maxlen=_CALLS_KEPT)  # processor time, for each new candidate
        self._usual_s = deque[float](maxlen=_CALLS_KEPT)  # and of whole calls with no costly job
        self._costly_shares, self._light_shares = _Lately(), _Lately()
        self._familiar = Familiar()
        self._running: list[Job] = []
        self._new = 0  # the new candidates of the last to begin
        self._began_s = self._took_s = 0.0

    @property
    def has_one_running(self) -> bool:
        """If so, others may get to begin before it ends."""
        return bool(self._running)

    def weigh(self, job: Job) -> None:
        """Counts its new candidates, before it is queued."""
        if job.scorer.inline:
            return
        job.new = len({*job.candidates} - self._familiar)
        if job.new > _FEW_NEW:
            self._costly_shares.note(job.share)
            self._light_shares.pop(job.share, None)
        elif job.share not in self._costly_shares:
            self._light_shares.note(job.share)

    def first(self, queue: FairQueue) -> Job | None:
        """The job that may begin next, if any."""
        if self._holds_back():
            return queue.first(_FEW_NEW)
        return (queue.first(_FEW_NEW) if self._has_just_ended() else None) or queue.first()

    def take(self, job: Job) -> bool:
        """Whether there is still time to score it. If so, `end` must follow."""
        if job.new <= _FEW_NEW:
            return job.time_left_s() > 0
        needed_s = min(self._took_s, _MOST_NEEDED_S) if self._has_just_ended() else 0
        if has_time := job.time_left_s() > needed_s:
            self._running.append(job)
            self._new, self._began_s = job.new, time.monotonic()
        return has_time

    def end(self, jobs: Sequence[Job]) -> None:
        """Their call is over."""
        if any(job.new > _FEW_NEW for job in jobs):
            self._running = [each for each in self._running if not any(each is j for j in jobs)]
            self._took_s = time.monotonic() - self._began_s

    def note_scored(self, jobs: Sequence[Job], took_s: float, computed_s: float) -> None:
        """Their call succeeded, and had the processor for `computed_s`."""
        if (new := max(job.new for job in jobs)) > _FEW_NEW:
            mostly_waited = computed_s < COMPUTING_SHARE * took_s
            self._costly_s.append(0 if mostly_waited else computed_s / len(jobs) / new)
        else:
            self._usual_s.append(computed_s)
        self._familiar.note(each for job in jobs if job.new for each in job.candidates)

    def _holds_back(self) -> bool:
        if not (self._running and self._running[-1].time_left_s() > -_HUNG_S):
            return False
        computing_s = self._computing_s()
        may_compute = computing_s > 0 or time.monotonic() < self._began_s + _GRACE_S
        return may_compute and self._is_of_use(computing_s)

    def _is_of_use(self, computing_s: float = 0) -> bool:
        self._light_shares.forget_old()
        if not self._light_shares:
            return False
        each_s = max(statistics.fmean(self._costly_s), self._costly_s[-1]) if self._costly_s else 0
        usual_s = statistics.median(self._usual_s or [0.0])
        return max(self._new * each_s, computing_s) > _TIMES_USUAL * usual_s + _LEAST_EXTRA_S

    def _has_just_ended(self) -> bool:
        return time.monotonic() < self._began_s + 2 * self._took_s and self._is_of_use()
