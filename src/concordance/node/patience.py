"""Waits for a scorer whose server is busy or still starting, instead of pressing it."""

import logging
import random
import time
from collections.abc import Callable
from typing import TypeVar

from concordance.errors import ConcordanceError

log = logging.getLogger(__name__)

_FIRST_WAIT_S, _LONGEST_WAIT_S = 0.02, 5.0

Result = TypeVar("Result")


class Busy(ConcordanceError, OSError):
    """A plug-in raises this when its server says "not now", as HTTP's 429 and 503 do."""

    def __init__(self, message: str, retry_after_s: float = 0) -> None:
        super().__init__(message)
        self.retry_after_s = retry_after_s


def patiently(
    call: Callable[[], Result], time_left_s: Callable[[], float], logged_as: str = ""
) -> Result:
    """Calls again after each `Busy`, with waits that double, until the next would not fit."""
    longest_s = _FIRST_WAIT_S
    while True:
        try:
            return call()
        except Busy as busy:
            # Calls that were turned away together must not come back together.
            wait_s = busy.retry_after_s + longest_s * random.uniform(0.5, 1)
            if wait_s >= time_left_s():
                raise
            if logged_as and longest_s == _FIRST_WAIT_S:
                log.warning("%s must wait: %s", logged_as, busy)
        time.sleep(wait_s)
        longest_s = min(2 * longest_s, _LONGEST_WAIT_S)
