from collections.abc import Callable, Sized
from typing import NewType

from concordance.node.record.files import Appending
from concordance.wire.stream import Session

Line = NewType("Line", object)
Habit = NewType("Habit", object)

def line(
    path: str | None,
    habits: dict[object, Habit],
    socket: int,
    session: Session,
    buffers: tuple[Sized, ...],
    read: Callable[[], object],
    hear: Callable[[bytes, int], object],
    send: Callable[[bytes], object],
    end: Callable[[], object],
    /,
) -> Line:
    """`path` is as in `_pump.watch`. All that follows `habits` is a `Bare`."""

def habit(
    batch: tuple[bytes, ...],
    entry: tuple[bytes, ...],
    block: tuple[bytes, ...],
    now_s: float,
    time_s: float,
    for_s: float,
    most_lag_ms: float,
    score: Callable[[list[bytes]], list[bytes]],
    counts: memoryview,
    appending: Appending,
    /,
) -> Habit:
    """The first three are encodings, cut at the fields that differ from batch to batch.

    Then come the monotonic and the Unix time. It lasts `for_s`, and takes a batch that came at
    most `most_lag_ms` after its `sent_ms`. It adds its questions and their seconds to `counts`.
    """

def serve(line: Line, /) -> None:
    """Call it when the socket is readable."""
