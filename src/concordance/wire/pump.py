"""Serves many links on a native thread, and wakes the loop once for a batch's replies.

A batch of questions is a write and a read for every node. On the loop, those would take most of a
hub's time: journal/pump.md. So the thread takes over each link's socket and TLS session after the
handshake. It seals a batch for every node, and picks out each *block* that answers the whole of one
with valid replies. The loop gets those in one list.

It decides nothing. Every other frame goes to the link's channel, and no block passes one.
The channel learns of the blocks from a *tally* before it meters anything. So a link behaves alike
if it is left on the loop, as it is in the simulator, and if Python hides its OpenSSL's symbols.

The thread *holds* what it reads for up to a millisecond, while any link that it has just asked is
still silent. It holds a block for longer if many others are still to come, but for no more than
8 ms, or an eighth of the time that the block took. Each waking of the loop costs as much as dozens
of blocks do.

Other threads, its *hands*, share the work whenever 64 lines or more have some at once.

The thread may be short of processor time, which is no peer's fault. So a timer for replies begins
with `when_sent`, and ends with `when_read`.
"""

from __future__ import annotations

import asyncio
import socket
import threading
import time
from array import array
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, Self

import msgspec

from concordance.wire import _pump
from concordance.wire.channel import WITH_NODE, Channel
from concordance.wire.messages import Questions
from concordance.wire.stream import Line, Listener, Session, TlsStream, watch_sessions

_BLANK = "\0" * 31  # in place of a fingerprint. No number before it has so many zeros.
_OWN_CORES, _MOST_HANDS = 2, 3  # the first are for the loop and the thread

Addressee = tuple["_pump.Line", int, bytes]

_encode = msgspec.msgpack.Encoder().encode


class Owed(NamedTuple):
    """What each node may send for a batch."""

    first_id: int
    limits: array[int]  # for each question, its candidates and the most that a reply may name
    responses: int  # this and the rest are as in `Channel.allow`
    support_bytes: int
    deadline_s: float


class Blocks(NamedTuple):
    """Some nodes' valid replies to the same questions. Each list has an item for each node."""

    first_id: int
    is_confirmed: bool
    seats: Sequence[int]
    supports: Sequence[Sequence[bytes]]
    came_s: Sequence[float]  # when the hub had each, though its loop may have been busy


class Pump:
    """Its thread runs for the length of one `with` block, whose end also ends every line."""

    def __init__(self, cores: int = 1) -> None:
        self._loop = asyncio.get_running_loop()
        watch_sessions()
        hands = min(max(cores - _OWN_CORES, 0), _MOST_HANDS)
        self._bells = socket.socketpair()
        for bell in self._bells:
            bell.setblocking(False)
        near, far = (bell.fileno() for bell in self._bells)
        self._native = _pump.make(near, far, WITH_NODE.receive_limit_bytes, self._flush_soon)
        self._listeners: dict[_pump.Line, Listener] = {}
        self._after_turns: deque[Callable[[float], object]] = deque()
        self._threads = [
            threading.Thread(None, _pump.run, "pump", [self._native, at > 0], daemon=True)
            for at in range(1 + hands)
        ]
        self.lines: dict[Channel, _pump.Line] = {}  # the open ones
        self.on_blocks: Callable[[Blocks], None] = lambda blocks: None

    def __enter__(self) -> Self:
        for thread in self._threads:
            thread.start()
        self._loop.add_reader(self._bells[0].fileno(), self._hand_on)
        return self

    def __exit__(self, *exception: object) -> None:
        for listener in list(self._listeners.values()):
            listener.end()
        _pump.flush(self._native, True)  # what is written still leaves
        for thread in self._threads:
            thread.join()
        _pump.take(self._native)
        self._loop.remove_reader(self._bells[0].fileno())
        for bell in self._bells:
            bell.close()

    async def run(self) -> None:
        """Serves until it is cancelled."""
        with self:
            await self._loop.create_future()

    def carry(self, stream: TlsStream, channel: Channel) -> None:
        """Takes over the channel's stream. Call it as soon as that is open."""
        stream.move(partial(self.line_on, channel))

    def addressee(self, channel: Channel, seat: int, fingerprint: str) -> Addressee | None:
        """What `ask` needs for this channel's node, if the pump carries it."""
        line = self.lines.get(channel)
        return None if line is None else (line, seat, _encode(fingerprint))

    def ask(self, batch: Questions, addressees: list[Addressee], owed: Owed) -> None:
        """Sends the batch with `when_sent`, to those of them whose lines are still open."""
        blank = msgspec.structs.replace(batch, fingerprint=_BLANK)
        before, _, after = _encode([blank]).partition(_encode(_BLANK))
        _pump.ask(self._native, addressees, before, after, *owed)

    def when_sent(self, call: Callable[[float], object]) -> None:
        """Calls it once all that is written by now has left, or waits only for its peer.

        The call may be held like a reply, so it is given that time.
        """
        _pump.turn(self._native, False)
        self._after_turns.append(call)

    def when_read(self, call: Callable[[], object]) -> None:
        """Calls it once all that has come by now has been heard."""
        _pump.turn(self._native, True)
        self._after_turns.append(lambda _: self._loop.call_soon(call))

    def line_on(
        self, channel: Channel, connection: socket.socket, session: Session, listener: Listener
    ) -> Line:
        """A line that owns the session and the socket, which must not block."""
        line = _pump.open(self._native, connection.detach(), *session)
        self._listeners[line], self.lines[channel] = listener, line
        channel.tally = partial(_pump.tally, line)
        write = partial(_pump.write, self._native, line)
        return Line(write, partial(_pump.unsent, line), partial(self._close, channel))

    def _flush_soon(self) -> None:
        self._loop.call_soon(_pump.flush, self._native, False)

    def _close(self, channel: Channel) -> None:
        del self._listeners[line := self.lines.pop(channel)]
        _pump.close(self._native, line)

    def _hand_on(self) -> None:
        has_more = True
        while has_more:
            turns, groups, reads = _pump.take(self._native)
            before = time.monotonic().__sub__
            for ago_s in turns:
                self._contain(self._after_turns.popleft(), before(ago_s))
            for id, is_confirmed, seats, supports, ages_s in groups:
                came_s = [*map(before, ages_s)]
                self._contain(self.on_blocks, Blocks(id, is_confirmed, seats, supports, came_s))
            for line, data, overhead_bytes in reads:
                if (listener := self._listeners.get(line)) and data is not None:
                    self._contain(listener.hear, data, overhead_bytes)
                elif listener:
                    self._contain(listener.end)
            has_more = _pump.has_more(self._native)

    def _contain(self, call: Callable[..., object], *arguments: object) -> None:
        try:
            call(*arguments)
        except Exception as error:  # the rest of the news must not be lost
            about = {"message": "a link's handler failed", "exception": error}
            self._loop.call_exception_handler(about)
