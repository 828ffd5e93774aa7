"""Moves the sealed bytes of many links on a native thread, and wakes the loop once for them all.

A batch of questions is a write and a read for every node, and each write wakes another process.
Those system calls, and a waking for each reply, would take half of a hub's loop: journal/pump.md.
TLS, frames and every decision stay on the loop, so the thread parses nothing that a peer sends.

The thread *holds* what it reads for up to a millisecond, while any link that it has just written to
is still silent. Each link's bytes stay in order.

The thread may be short of processor time, which is no peer's fault. So a timer for replies begins
with `when_sent`, and ends with `when_read`.
"""

from __future__ import annotations

import asyncio
import socket
import threading
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Self

from concordance.wire import _pump
from concordance.wire.stream import Line, Listener, TlsStream


class Pump:
    """Its thread runs for the length of one `with` block, whose end also ends every line."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._bells = socket.socketpair()
        for bell in self._bells:
            bell.setblocking(False)
        flush_soon = partial(self._loop.call_soon, self.flush)
        self._native = _pump.make(self._bells[0].fileno(), self._bells[1].fileno(), flush_soon)
        self._listeners: dict[_pump.Line, Listener] = {}
        self._after_turns: deque[Callable[[], object]] = deque()
        self._thread = threading.Thread(None, _pump.run, "pump", [self._native], daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        self._loop.add_reader(self._bells[0].fileno(), self._hand_on)
        return self

    def __exit__(self, *exception: object) -> None:
        for listener in list(self._listeners.values()):
            listener.end()
        _pump.flush(self._native, 0, True)  # what is written still leaves
        self._thread.join()
        _pump.take(self._native)
        self._loop.remove_reader(self._bells[0].fileno())
        for bell in self._bells:
            bell.close()

    async def run(self) -> None:
        """Serves until it is cancelled."""
        with self:
            await self._loop.create_future()

    def carry(self, stream: TlsStream) -> None:
        """Takes over the stream's socket."""
        stream.move(self.line_on)

    def line_on(self, connection: socket.socket, listener: Listener) -> Line:
        """A line that owns the socket, which must not block."""
        line = _pump.open(self._native, connection.detach())
        self._listeners[line] = listener
        write = partial(_pump.write, self._native, line)
        return Line(write, partial(_pump.unsent, line), partial(self._close, line))

    def flush(self) -> None:
        """Has the thread begin on what is written, as it otherwise would in the next turn."""
        _pump.flush(self._native, 0, False)

    def when_sent(self, call: Callable[[], object]) -> None:
        """Calls it once all that is written by now has left, or waits only for its peer."""
        self._after_turns.append(call)
        _pump.flush(self._native, 1, False)

    def when_read(self, call: Callable[[], object]) -> None:
        """Calls it once all that has come by now has been heard."""
        self.when_sent(partial(self._loop.call_soon, call))

    def _close(self, line: _pump.Line) -> None:
        del self._listeners[line]
        _pump.close(self._native, line)

    def _hand_on(self) -> None:
        turns, reads = _pump.take(self._native)
        for _ in range(turns):
            try:
                self._after_turns.popleft()()
            except Exception as error:
                self._report(error)
        for line, data in reads:
            try:
                if (listener := self._listeners.get(line)) and data:
                    listener.hear(data)
                elif listener:
                    listener.end()
            except Exception as error:  # the other lines' bytes must not be lost
                self._report(error)

    def _report(self, error: Exception) -> None:
        self._loop.call_exception_handler(
            {"message": "a link's handler failed", "exception": error}
        )
