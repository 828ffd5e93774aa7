"""Times a node's looks at its files, so that they share one waking of the process."""

import time

_START_S = time.monotonic()  # nodes on one machine must not all wake together


def until_next_look_s(period_s: float) -> float:
    """How long to wait. A timer that fires a little early does not cause a second look."""
    return 1.1 * period_s - (time.monotonic() - _START_S) % period_s
