"""Runs a scorer: a quick one on the event loop, any other in threads so that the links stay live.

A call that fails is made again while there is time, since the hub must assume the worst of a node
that gives no scores. A batch is halved each time, so that one question that the
scorer can't bear does not fail the others.

A thread takes call after call from the queue. Waking another, or the loop, costs more than a quick
call does, so while calls are quick that happens only when some are found still waiting.
"""

import asyncio
import logging
import math
import threading
import time
import traceback
from collections import OrderedDict, deque
from collections.abc import Hashable, Sequence
from contextlib import nullcontext, suppress
from queue import SimpleQueue
from typing import NamedTuple

from concordance.merge.errors import RuleError
from concordance.node.call_times import CallTimes
from concordance.node.config import ScorerConfig
from concordance.node.costly import CostlyJobs
from concordance.node.job import Job
from concordance.node.patience import Busy, patiently
from concordance.node.preparing import Preparer
from concordance.node.scorer import BadWeights, OpenScorer
from concordance.node.shares import MAX_QUEUED, FairQueue
from concordance.node.troubles import Quotable
from concordance.node.turnstile import Turnstile
from concordance.wire.bucket import Bucket
from concordance.wire.messages import CALIBRATION, Capacity

log = logging.getLogger(__name__)

_INLINE_TURN_S = 0.003  # the longest that the links wait behind an inline scorer
# Or behind one batch, since a hub pays less for replies that come together. It is processor time,
# or a node that is short of that would turn to jobs, which cost more.
_AT_ONCE_S = 0.01
_QUICK_S = 0.002  # a call that takes less is not worth a thread of its own
_LOOK_S = 0.01  # how often the loop looks at a thread that is working through quick calls
_QUICK_CALLS_EACH = 8  # for each thread that it then adds
# Of the time that a call leaves. Hubs admit less, so only the slowest nodes get this far.
_QUEUEING_SHARE = 0.7
_USUAL_LEFT_S = 0.4  # of a new job. A replay has more, and must not lengthen others' holds.
_LAST_REPLIES_S = 0.02  # lets them leave before the links are cut
_RETRIES = 7  # of one question on its own
# Repeated calls are earned mostly by successes, so a scorer that is down is not asked the more.
_RETRIES_PER_SUCCESS = 4
_RETRIES_PER_S = 10
_RETRY_BURST = 200


class _Call(NamedTuple):
    """The jobs for one call of the scorer."""

    jobs: list[Job]
    retries: int = _RETRIES


class _Outcome(NamedTuple):
    replies: list[bytes] | None  # None if the scorer failed
    took_s: float
    is_final: bool = False  # it has been waited for already, so it is not called again


_Inbox = SimpleQueue[None]  # wakes one thread, whose call is in `_running`


class Workers:
    """The queue of jobs for one kind of scorer, and the threads that score them."""

    def __init__(self, config: ScorerConfig) -> None:
        self._config = config
        self._queue = FairQueue()
        self._room = 0.0  # for jobs, at the last `consider`
        self._repeats: deque[_Call] = deque()  # these go first
        self._backlog = FairQueue()  # and these last
        self._running = OrderedDict[_Inbox, tuple[_Call, float]]()  # by when each call began
        self._jobs_running = 0
        self._idle: list[_Inbox] = []
        self._ended: deque[tuple[_Call, _Outcome]] = deque()  # for the loop to conclude
        self._taking = threading.Lock()  # held to take from a queue, or to change `_running`
        self._is_quick = False
        self._look: asyncio.TimerHandle | None = None
        self._times = CallTimes()
        self._preparer = Preparer(self._enqueue)
        self._turnstile = Turnstile()
        self._costly = CostlyJobs(lambda: self._turnstile.longest_computing_s())
        self._dispatch_is_due = False
        self._all_done = asyncio.Event()
        self._all_done.set()
        self._is_idle = True  # the same, but quicker to read
        self._last_expiry_s = 0.0
        self._live_deadline_s = math.inf  # no call may be too long for it, a replay's included
        self._retry_budget = Bucket(_RETRIES_PER_S, _RETRY_BURST)
        self._complaints = Bucket(rate_per_s=0.1, burst=3)
        self.scored = 0  # questions
        self.failures = 0  # calls
        self.fault = ""  # of the last call, if it failed
        self.scoring_s = 0.0

    def consider(
        self, scorer: OpenScorer, deadline_s: float, left_s: float
    ) -> tuple[bool, Capacity | None]:
        """Whether a batch could be scored in time, and how busy the scorer is, unless it hangs."""
        if self._running and self._is_stuck(deadline_s):
            return False, None
        if scorer.inline or not self._times:
            return True, None
        calls = self._turnstile.width or self._config.concurrency
        with self._taking:
            size = self._call_size(scorer, deadline_s)
            call_s = self._times.usual_s(size)
        capacity = Capacity(
            len(self._queue) + self._jobs_running,
            calls * size,
            math.ceil(call_s * 1e6) or 1,
            has_idle_call=len(self._running) + len(self._queue) < calls,
        )
        self._room = min(capacity.finishes_by(left_s, _QUEUEING_SHARE), MAX_QUEUED)
        return capacity.held + 1 <= self._room, capacity

    def has_room_for(self, share: Hashable) -> bool:
        """After `consider` has found no time, whether this share's turns would still be in time."""
        with self._taking:
            return self._queue.is_under_its_part(share, self._room)

    def score_at_once(
        self,
        scorer: OpenScorer,
        texts: Sequence[str],
        lists: Sequence[list[str]],
        findings: Sequence[bytes] = (),
    ) -> list[bytes]:
        """An inline scorer's replies to the first of these, while they need no queue or retry.

        The built-in ranker passes any jobs. A job costs more than that does, so a busy node that
        once had some would never be rid of them.
        """
        replies: list[bytes] = []
        if not self._is_idle and (self._running or not scorer.native_replies):
            return replies
        asked = findings if findings and scorer.takes_findings else texts
        started_s, until_s = time.monotonic(), time.thread_time() + _AT_ONCE_S
        try:
            while more := scorer.next_replies(asked, lists, len(replies)):
                replies += more
                self.fault = ""
                if len(replies) == len(texts) or time.thread_time() > until_s:
                    break
        except BaseException as error:  # it is then tried again as a job
            self.failures += 1
            self._complain(error)
        self.scored += len(replies)
        self.scoring_s += time.monotonic() - started_s
        return replies

    def submit(self, job: Job) -> None:
        """Queues a job for the scorer, by way of the preparer if its candidates are new."""
        self._last_expiry_s = max(self._last_expiry_s, job.expires_s)
        if job.epoch > CALIBRATION:
            self._live_deadline_s = job.deadline_s
        if job.scorer.is_prepared(job.candidates):
            self._enqueue(job)
        else:
            self._preparer.add(job)

    def _queue_of(self, job: Job) -> FairQueue:
        return self._backlog if job.is_backlog else self._queue

    def _enqueue(self, job: Job) -> None:
        with self._taking:
            self._costly.weigh(job)
            self._queue_of(job).offer(job)
        self._all_done.clear()
        self._is_idle = False
        self._dispatch_soon()  # once the rest of its batch is in, and every load report has left

    async def drain(self) -> None:
        """Wait until every job is finished or has expired."""
        with suppress(TimeoutError):
            async with asyncio.timeout(self._last_expiry_s - time.monotonic()):
                await self._preparer.finished()
                await self._all_done.wait()
        await asyncio.sleep(_LAST_REPLIES_S)

    def _is_stuck(self, deadline_s: float) -> bool:
        if len(self._running) < self._config.concurrency:
            return False
        return self._all_began_before(time.monotonic() - deadline_s)

    def _all_began_before(self, time_s: float) -> bool:
        with self._taking:
            return bool(self._running) and next(reversed(self._running.values()))[1] < time_s

    def _dispatch_soon(self) -> None:
        if not self._dispatch_is_due:
            self._dispatch_is_due = True
            asyncio.get_running_loop().call_soon(self._dispatch)

    def _dispatch(self, *, have_waited: bool = False) -> None:
        self._dispatch_is_due = False
        until_s = time.monotonic() + _INLINE_TURN_S
        while self._ended:
            ended, outcome = self._ended.popleft()
            self._repeats += self._conclude(ended, outcome)
            if outcome.replies is not None:
                with self._taking:
                    self._times.note(len(ended.jobs), outcome.took_s)
        while call := self._hand_out(have_waited):
            self._repeats += self._conclude(call, self._score(call.jobs))
            if time.monotonic() > until_s:
                self._dispatch_soon()
                return
        if not (self._running or self._ended or self._has_queued()):
            self._all_done.set()
            self._is_idle = True
        elif self._look is None and self._has_queued() and self._may_have_room_soon():
            self._look = asyncio.get_running_loop().call_later(_LOOK_S, self._look_again)

    def _may_have_room_soon(self) -> bool:
        if self._costly.has_one_running:
            return True
        return self._is_quick or not self._running or self._turnstile.room is not None

    def _has_queued(self) -> bool:
        return bool(self._queue or self._repeats or self._backlog or self._ended)

    def _look_again(self) -> None:
        self._look = None
        self._dispatch(have_waited=True)

    def _hand_out(self, have_waited: bool) -> _Call | None:
        """Gives calls to threads, until one is for the loop itself."""
        if not self._has_queued():
            return None
        most, self._is_quick = self._config.concurrency, self._times.share_under(_QUICK_S) > 1 / 3
        most = min(most, self._turnstile.room or most)
        if self._is_quick:
            if have_waited:
                more = 1 + len(self._queue) // _QUICK_CALLS_EACH
            else:
                more = not self._running or self._all_began_before(time.monotonic() - _LOOK_S)
            most = min(most, len(self._running) + more)
        with self._taking:
            while len(self._running) < most and (call := self._next_call()):
                # A scorer that some thread is in may not be safe to call from the loop as well.
                if call.jobs[0].scorer.inline and not self._running:
                    return call
                # The thread that worked last, since its memory is still in the processor's cache.
                if (inbox := self._idle.pop() if self._idle else self._start_thread()) is None:
                    self._repeats.appendleft(call)
                    break
                self._begin(inbox, call)
                inbox.put(None)
        return None

    def _begin(self, inbox: _Inbox, call: _Call) -> None:
        self._running[inbox] = call, time.monotonic()
        self._jobs_running += len(call.jobs)

    def _next_call(self) -> _Call | None:
        """The next unexpired jobs that one call can score."""
        while self._repeats:
            repeat = self._repeats.popleft()
            if unexpired := [job for job in repeat.jobs if job.time_left_s() > 0]:
                return _Call(unexpired, repeat.retries)
        jobs: list[Job] = []
        size = 1
        while (queue := self._queue or self._backlog) and len(jobs) < size:
            job = self._costly.first(queue)
            if not job or (jobs and job.scorer is not jobs[0].scorer):
                break
            if self._costly.take(queue.take(job)):
                jobs.append(job)
                size = self._call_size(job.scorer, min(job.deadline_s, self._live_deadline_s))
        return _Call(jobs) if jobs else None

    def _call_size(self, scorer: OpenScorer, deadline_s: float) -> int:
        if scorer.inline or not scorer.takes_batches:
            return 1
        return self._times.best_size(min(self._config.batch_size, MAX_QUEUED), deadline_s)

    def _start_thread(self) -> _Inbox | None:
        """None if the system has no more threads to give."""
        inbox: _Inbox = SimpleQueue()
        # A daemon, so that a scorer that hangs cannot keep the process from ending.
        loop = asyncio.get_running_loop()
        try:
            threading.Thread(target=self._work, args=(loop, inbox), daemon=True).start()
        except RuntimeError as error:
            if self._complaints.take(time.monotonic()):
                log.warning("calls must wait, with %d running: %s", len(self._running), error)
            return None
        return inbox

    def _work(self, loop: asyncio.AbstractEventLoop, inbox: _Inbox) -> None:
        while not loop.is_closed():
            inbox.get()
            while self._make_call(loop, inbox):
                pass

    def _make_call(self, loop: asyncio.AbstractEventLoop, inbox: _Inbox) -> bool:
        """Whether this thread has taken another. One that expires before its turn is dropped."""
        call, _ = self._running[inbox]
        is_alone = self._config.concurrency == 1
        # One that has nearly expired must hold newer ones back too, or a backlog all runs at once.
        left_s = max(_time_left_s(call), min(self._last_expiry_s - time.monotonic(), _USUAL_LEFT_S))
        with nullcontext() if is_alone else self._turnstile.passing(left_s):
            before_s = time.thread_time()
            outcome = self._score(call.jobs) if _time_left_s(call) > 0 else None
        with self._taking:
            self._jobs_running -= len(call.jobs)
            self._costly.end(call.jobs)
            if outcome and outcome.replies:
                self._costly.note_scored(call.jobs, outcome.took_s, time.thread_time() - before_s)
            if outcome:
                self._ended.append((call, outcome))
            is_sound = outcome is None or outcome.replies is not None  # or repeats must go first
            has_room = len(self._running) <= (self._turnstile.room or math.inf)
            if following := self._next_call() if is_sound and has_room else None:
                self._begin(inbox, following)
                self._running.move_to_end(inbox)
            else:
                del self._running[inbox]
                self._idle.append(inbox)
        if not (following and self._look):
            with suppress(RuntimeError):  # the loop has closed
                loop.call_soon_threadsafe(self._dispatch)
        return following is not None

    def _conclude(self, call: _Call, outcome: _Outcome) -> list[_Call]:
        """Send what can be sent, and return the calls to make again."""
        self.scoring_s += outcome.took_s
        with self._taking:
            for job in call.jobs:
                self._queue_of(job).charge(job, outcome.took_s / len(call.jobs))
        if outcome.replies is not None:
            self.scored += len(call.jobs)
            for job, reply in zip(call.jobs, outcome.replies, strict=True):
                if job.time_left_s() > 0:  # a hub that stood still could not tell that it was late
                    job.reply(reply)
            self._retry_budget.add(_RETRIES_PER_SUCCESS * len(call.jobs))
            return []
        self.failures += 1
        failed = []
        for job in call.jobs:
            if call.retries and not outcome.is_final and job.time_left_s() > outcome.took_s:
                failed.append(job)
            else:
                job.fail()
        if half := len(failed) // 2:
            repeats = [_Call(failed[:half]), _Call(failed[half:])]
        else:
            repeats = [_Call([job], call.retries - 1) for job in failed]
        if self._retry_budget.take(time.monotonic(), len(repeats)):
            return repeats
        for job in failed:
            job.fail()
        return []

    def _score(self, jobs: list[Job]) -> _Outcome:
        started_s, replies = time.monotonic(), None
        try:
            scorer, requests = jobs[0].scorer, [job.request for job in jobs]
            replies = patiently(
                lambda: scorer.replies(requests),
                lambda: 0 if scorer.inline else jobs[-1].time_left_s(),
            )
            self.fault = ""
        except Busy as error:
            self._complain(error)
            return _Outcome(None, time.monotonic() - started_s, is_final=True)
        except BaseException as error:  # SystemExit and CancelledError too, or a thread is lost
            self._complain(error)
        return _Outcome(replies, time.monotonic() - started_s)

    def _complain(self, error: BaseException) -> None:
        if isinstance(error, BadWeights | RuleError):
            fault = f"the scorer's weights are unusable: {error}"
        elif isinstance(error, Quotable):
            fault = f"the scorer failed: {error}"
        else:  # the error's own message is left out, since it may quote the question
            *_, (frame, line) = traceback.walk_tb(error.__traceback__)
            fault = f"the scorer raised {type(error).__name__} at {frame.f_code.co_filename}:{line}"
        self.fault = fault
        if self._complaints.take(time.monotonic()):
            log.error("%s", fault)


def _time_left_s(call: _Call) -> float:
    return max(job.time_left_s() for job in call.jobs)
