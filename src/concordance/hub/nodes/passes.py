"""What hubs remember of the processes that need not repeat every case. There is no I/O or clock.

A *pass* says that a node's process gave a row (see catches.py), or has repeated it. It says nothing
of any other row, since two processes may agree on some cases and differ on others.

Hubs merge their passes, so one hub's replays serve them all.
"""

from collections.abc import Iterable, Mapping

from concordance.wire.api import MAX_SERVICES
from concordance.wire.messages import Pass

NOBODY = b"none"  # in place of a process: the row is no new one, so only its passes excuse any
_MOST = 64 * MAX_SERVICES  # of one member's, the newest

Passed = Mapping[str, tuple[Pass, ...]]  # by member


def rows_of(process: bytes, passes: Iterable[Pass]) -> set[bytes]:
    """Those that this process need not repeat."""
    return {each.row for each in passes if each.process == process}


def newest(passes: Iterable[Pass]) -> tuple[Pass, ...]:
    """One member's, with one for each row and process."""
    latest = {(each.row, each.process): each for each in sorted(passes)}
    return tuple(sorted(latest.values())[-_MOST:])
