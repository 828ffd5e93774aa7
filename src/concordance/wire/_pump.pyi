from array import array
from collections.abc import Callable
from typing import NewType

Pump = NewType("Pump", object)
Line = NewType("Line", object)
Session = NewType("Session", object)

READ_BYTES: int  # the most in one read

def watch(path: str | None, /) -> bool:
    """Begins to note new TLS sessions, if this `_ssl` module lets its OpenSSL be seen."""

def session() -> Session | None:
    """The one that this thread has just made, if they are watched."""

def make(
    loop_bell: int, thread_bell: int, most_frame_bytes: int, flush_soon: Callable[[], object], /
) -> Pump:
    """The bells are a pair of sockets that don't block. The first is readable when there is news.

    It calls `flush_soon` when something begins to wait for `flush`.
    """

def run(pump: Pump, is_hand: bool, /) -> None:
    """The thread's work, or a hand's, without the GIL. It returns after the last `flush`."""

def open(pump: Pump, socket: int, session: Session, owner: object, /) -> Line:
    """The pump then owns the socket. It keeps the session's owner, which nobody else may use.

    Like the next three, it takes effect with `flush`.
    """

def write(pump: Pump, line: Line, data: bytes | bytearray | memoryview, /) -> object:
    """Writes leave in the order of the calls. Raises ValueError if the line is closed."""

def ask(
    pump: Pump,
    addressees: list[tuple[Line, int, bytes]],
    before: bytes,
    after: bytes,
    first_id: int,
    limits: array[int],
    responses: int,
    support_bytes: int,
    deadline_s: float,
    /,
) -> None:
    """Writes each open line a frame, with its own bytes between the two others. Then `turn`.

    Each then owes one block, under its seat. `limits` has two uint32 for each question, as `fits`
    takes them. The last three are only for `tally`.
    """

def close(pump: Pump, line: Line, /) -> object:
    """Drops what its socket has not taken, and what `take` has not given."""

def flush(pump: Pump, is_last: bool, /) -> None:
    """Hands all that to the thread."""

def turn(pump: Pump, is_urgent: bool, /) -> None:
    """A `flush` with a turn, which ends once the thread has written, and then read."""

def take(
    pump: Pump, /
) -> tuple[
    list[float],
    list[tuple[int, bool, list[int], list[list[bytes]], list[float]]],
    list[tuple[Line, bytearray | None, int]],
]:
    """The news, to be acted on in this order.

    For each turn that has ended, the seconds since it had written. Valid blocks, in groups, as
    `Blocks` has them. Other frames, each with the overhead of its reading, or None at the end of
    a line.
    """

def has_more(pump: Pump, /) -> bool:
    """Whether `take` has put off blocks, as their lines' earlier frames must be heard first."""

def tally(line: Line, /) -> tuple[int, int, float, int, int] | None:
    """Since the last call: what `ask` was given, and the number and bytes of blocks taken."""

def unsent(line: Line, /) -> int:
    """The bytes for which its socket has had no room."""
