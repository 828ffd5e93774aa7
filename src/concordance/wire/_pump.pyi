from collections.abc import Callable
from typing import NewType

Pump = NewType("Pump", object)
Line = NewType("Line", object)

READ_BYTES: int  # the most in one read

def make(loop_bell: int, thread_bell: int, flush_soon: Callable[[], object], /) -> Pump:
    """The bells are a pair of sockets that don't block. The first is readable when there is news.

    It calls `flush_soon` when something begins to wait for `flush`.
    """

def run(pump: Pump, /) -> None:
    """The thread's work, without the GIL. It returns after the last `flush`."""

def open(pump: Pump, socket: int, /) -> Line:
    """The pump then owns the socket. Like the next two, it takes effect with `flush`."""

def write(pump: Pump, line: Line, data: bytes, /) -> object:
    """Writes leave in the order of the calls. Raises ValueError if the line is closed."""

def close(pump: Pump, line: Line, /) -> object:
    """Drops what its socket has not taken, and what `take` has not given."""

def flush(pump: Pump, turns: int, is_last: bool, /) -> None:
    """Hands all that to the thread. So many turns end once it has written, and then read."""

def take(pump: Pump, /) -> tuple[int, list[tuple[Line, bytearray]]]:
    """How many turns have ended, and the reads. An empty one is the end of its line's stream."""

def unsent(line: Line, /) -> int:
    """The bytes for which its socket has had no room."""
