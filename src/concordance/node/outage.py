"""Tells a scorer whose service is down from one that can't bear some question.

A node whose scorer is down declines questions unread, and the hub then gives it a spare place. That
is only sound if declining has nothing to do with what is asked, so failed questions are no evidence
by themselves. After a failure, the scorer is given the last few questions that it did score. It is
down once all of those have failed too and the trouble has lasted, and until any question passes.
"""

import asyncio
import logging
import math
import time
import weakref
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from concordance.node.job import Job
from concordance.node.scorer import OpenScorer

log = logging.getLogger(__name__)

_QUESTIONS_KEPT = 4
# Coming back takes a check, so a moment's trouble must not count as an outage.
_LASTED_S = 1.0
_LASTED_FAILURES = 5
_CHECK_EVERY_S = 0.1
_PAUSE_SHARE = 0.05  # of an outage so far, so that a long one is checked less often
_LONGEST_PAUSE_S = 2.0


@dataclass(slots=True, kw_only=True)
class Check(Job):
    """A job that no hub asked for."""

    done: Callable[[bool], None]

    def reply(self, support: bytes) -> None:
        """Reports that the check passed. Nothing goes to a hub."""
        self.done(True)

    def fail(self) -> None:
        """Reports that the check failed. Nothing goes to a hub."""
        self.done(False)


class Outages:
    """Watches the jobs of one `Workers`, and sends its checks through the same queue."""

    def __init__(self, submit: Callable[[Job], None]) -> None:
        self._submit = submit
        self._scored: deque[tuple[str, list[str]]] = deque(maxlen=_QUESTIONS_KEPT)
        self._checking: set[str] = set()  # fingerprints
        self._down_since_s: dict[str, float] = {}  # since when every check has failed
        self._failures_in_a_row = 0

    def is_down(self, scorer: OpenScorer) -> bool:
        """Whether the scorer has failed its checks, and for long enough to decline unread."""
        since_s = self._down_since_s.get(scorer.fingerprint)
        return since_s is not None and (
            self._failures_in_a_row >= _LASTED_FAILURES or time.monotonic() - since_s >= _LASTED_S
        )

    def succeeded(self, job: Job) -> None:
        """Ends any outage, and keeps the question for later checks."""
        self._scored.append((job.question, job.candidates))
        self._failures_in_a_row = 0
        if job.scorer.fingerprint in self._down_since_s:
            del self._down_since_s[job.scorer.fingerprint]
            log.info("the scorer works again")

    def failed(self, job: Job) -> None:
        """Starts checks on questions that the scorer once scored, unless some are running."""
        fingerprint, channel, failed_list = job.scorer.fingerprint, job.channel, job.candidates
        self._failures_in_a_row += type(job) is not Check
        if not self._scored or fingerprint in self._checking:
            return
        self._checking.add(fingerprint)
        held = weakref.ref(job.scorer)  # checks must not keep a retired scorer in memory
        scored, loop = list(self._scored), asyncio.get_running_loop()

        def check(failures: int) -> None:
            if (scorer := held()) is None:
                self._down_since_s.pop(fingerprint, None)
                self._checking.remove(fingerprint)
                return
            question, candidates = scored[failures % len(scored)]
            asked = scorer, question, candidates or failed_list, math.inf  # none in an open epoch
            self._submit(Check(channel, 0, 0, False, *asked, done=partial(conclude, failures)))

        def conclude(failures: int, passed: bool) -> None:
            if passed:
                loop.call_later(_CHECK_EVERY_S, self._checking.remove, fingerprint)
            else:
                pause_s = self._mark_down(fingerprint) if failures + 1 >= len(scored) else 0
                loop.call_later(pause_s, check, failures + 1)

        loop.call_soon(check, 0)

    def _mark_down(self, fingerprint: str) -> float:
        """Returns how long to wait before the next check."""
        if fingerprint not in self._down_since_s:
            log.error("the scorer is down, and while that lasts, questions are declined unread")
            self._down_since_s[fingerprint] = time.monotonic()
        down_s = time.monotonic() - self._down_since_s[fingerprint]
        return min(_CHECK_EVERY_S + _PAUSE_SHARE * down_s, _LONGEST_PAUSE_S)
