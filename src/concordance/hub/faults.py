"""Keeps a mistake in one of the hub's duties from ending the hub.

Nodes may send anything, so a duty that reads what they sent may meet what nobody foresaw. Only
storage and consensus may end the process, since they must not go on from a state that is in doubt.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import Any

from concordance.wire.bucket import Bucket

log = logging.getLogger(__name__)

Duty = Callable[[], Coroutine[Any, Any, object]]  # runs until it is done or cancelled

_RESTART_S = 1.0
_ALERT_S = 600.0

_failed_s: dict[str, float] = {}
_log_limits: dict[str, Bucket] = {}


@contextmanager
def contained(work: str) -> Iterator[None]:
    """Logs any error, raises the alert, and goes on. `work` holds nothing that a peer chose."""
    try:
        yield
    except Exception:
        _failed_s[work] = now_s = time.monotonic()
        if _log_limits.setdefault(work, Bucket(rate_per_s=1 / 60, burst=5)).take(now_s):
            log.exception("%s failed", work)


async def keep_going(work: str, duty: Duty) -> None:
    """Runs the duty, and starts it again whenever it fails."""
    while True:
        with contained(work):
            await duty()
            return
        await asyncio.sleep(_RESTART_S)


def alert() -> str | None:
    """Names the work that has failed lately."""
    failed = [work for work, at_s in _failed_s.items() if time.monotonic() < at_s + _ALERT_S]
    return f"{' and '.join(sorted(failed))} failed; see the log" if failed else None
