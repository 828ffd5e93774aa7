"""What hubs remember of the processes that need not repeat every case. There is no I/O or clock.

A *pass* says that a node's process gave a row (see catches.py), or has repeated it. A process that
has repeated another's row stands for that one, and so has its other rows too. One that was only
scored afresh has no earlier row.

Hubs merge their passes, so one hub's replays serve them all.
"""

from collections.abc import Collection, Iterable, Mapping

from concordance.wire.messages import Pass

_MOST = 64  # of one member's, the newest

Passed = Mapping[str, tuple[Pass, ...]]  # by member


def rows_of(process: bytes, passes: Collection[Pass]) -> set[bytes]:
    """Those that this process need not repeat."""
    processes, rows = {process}, set[bytes]()
    while more := {each.row for each in passes if each.process in processes} - rows:
        rows |= more
        processes |= {each.process for each in passes if each.row in more}
    return rows


def newest(passes: Iterable[Pass]) -> tuple[Pass, ...]:
    """One member's, with one for each row and process."""
    latest = {(each.row, each.process): each for each in sorted(passes)}
    return tuple(sorted(latest.values())[-_MOST:])
