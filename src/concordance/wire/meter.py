"""How much of a hub one node may take. That outlasts its links, so dialling again earns nothing.

A *response* is a reply, a block of them, a decline, a load report, a piece of a table, the receipt
or a page of a deposit, or a heartbeat. Each that the hub asks for is owed for a few seconds, and
then lapses, so a node can't save them up. All other messages are *unasked*, and are charged for the
time that they take: see turns.py. So is each *errand*, which is work that goes on beside the link,
such as a replay. Those have another account, so that they never hold back a node's replies.

TLS has costs of its own, in tiny, padded or empty records and in changes of key. Each shows as
*overhead*: bytes that were read from the socket, and gave no data. A frame pays for its records.
"""

from collections import deque
from collections.abc import Callable, Collection
from contextlib import AbstractContextManager
from typing import get_args

from concordance.wire.bucket import Bucket
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    Collected,
    Deposited,
    Heartbeat,
    Hello,
    OrdersPin,
    Response,
    Standing,
    TablePiece,
)
from concordance.wire.turns import Account, Turns

RESPONSES = frozenset(get_args(Response | Deposited | Collected | TablePiece | Heartbeat))
_BYTES_LIKE_A_MESSAGE = 4_096
_RESPONSE_BYTES = 2 * _BYTES_LIKE_A_MESSAGE + 64  # besides its support, and with room for a repeat
_SPARE_PER_S, _SPARE = 100, 400
# What no timer sees of an unasked message. Some wake every duty that watches the nodes.
_MESSAGE_S, _WAKING_S, _BYTE_S = 50e-6, 300e-6, 5e-9
_NEWS_S = 3 * _WAKING_S
# Of messages that wait for their turn, with the replies behind them.
_HELD_BYTES_PER_S, _HELD_BYTES = 256 << 10, 2 << 20
# An honest node waits for a tenth to a half of a second before it dials again.
_DIALS_PER_S = 2
_DIALS_AT_ONCE = 20
# A record is all overhead until its last byte has come, and that is then given back.
_LARGEST_RECORD_BYTES = 17 << 10
_OVERHEAD_BYTES_PER_S, _OVERHEAD_BYTES = 16 << 10, 24 << 10
_FRAME_OVERHEAD_BYTES, _DATA_PER_OVERHEAD_BYTE = 32, 256
UNASKED = "sent far more than it was asked for"
_WASTEFUL = "sent far more TLS records than its messages need"


class Meters(dict[str, "Meter"]):
    """A hub's, by name. Each is made when it is first wanted."""

    def __init__(self) -> None:
        self.has_honest: Callable[[Collection[str]], bool] = bool  # among these, for certain
        self.is_idle: Callable[[], bool] = bool  # errands then hold back no question
        self._lines = [
            Turns(lambda names: self.has_honest(names)),
            Turns(lambda names: self.is_idle() or self.has_honest(names)),
        ]

    async def turn_among(self, name: str, waiting: Collection[str]) -> None:
        """An errand's turn, for work in which those that are `waiting` queue by themselves."""
        if not self.has_honest(waiting):
            await self[name].errands.turn()

    def __missing__(self, name: str) -> "Meter":
        self[name] = Meter(*(Account(name, line) for line in self._lines))
        return self[name]


class Meter:
    """One node's. A `tick` counts on its present link, and stands still with the hub."""

    def __init__(self, messages: Account, errands: Account) -> None:
        self.messages, self.errands = messages, errands
        self._asked_bytes = self._paid_bytes = 0  # since the start. What has lapsed counts as paid.
        self._lapsing: deque[tuple[int, int]] = deque()  # a tick, and the bytes asked before it
        self._spare = Bucket(_SPARE_PER_S, _SPARE)  # for responses that are not owed
        self._held = Bucket(_HELD_BYTES_PER_S, _HELD_BYTES)
        self._dials = Bucket(_DIALS_PER_S, _DIALS_AT_ONCE)
        self._overhead = Bucket(_OVERHEAD_BYTES_PER_S, _OVERHEAD_BYTES)
        self._earned_bytes = 0  # of overhead, by the frames of this read

    def check_overhead(self, now_s: float) -> None:
        """Raises `Violation` unless a new link could afford a record."""
        if self._overhead.wait_s(now_s, _LARGEST_RECORD_BYTES):
            raise Violation(_WASTEFUL)

    def charge_overhead(self, size_bytes: int, now_s: float) -> None:
        """Pays for one read, after its frames, or raises `Violation`."""
        size_bytes, self._earned_bytes = size_bytes - self._earned_bytes, 0
        if size_bytes <= 0:
            self._overhead.add(-size_bytes)
        elif not self._overhead.take(now_s, size_bytes):
            self._overhead.spend(now_s, size_bytes)
            raise Violation(_WASTEFUL)

    def open_link(self, now_s: float) -> None:
        """Forgets what the last link owed, or raises `Violation` if the node dials too often."""
        if not self._dials.take(now_s):
            raise Violation("dialled far too often")
        self._paid_bytes = self._asked_bytes
        self._lapsing.clear()

    def expect(self, responses: int, support_bytes: int) -> None:
        """The hub has asked for these."""
        self._asked_bytes += responses * _RESPONSE_BYTES + support_bytes

    def expect_news(self) -> None:
        """The hub has announced something to all, which may change each one's standing and pin."""
        self.messages.grant(_NEWS_S)

    def hold(self, size_bytes: int, now_s: float) -> None:
        """Pays for bytes that must wait, or raises `Violation`."""
        if not self._held.take(now_s, size_bytes):
            raise Violation(UNASKED)

    def release(self, size_bytes: int) -> None:
        """Their turn has come. What a link leaves unread is not given back."""
        self._held.add(size_bytes)

    def lapse(self, tick: int, last_tick: int) -> None:
        """Call it at each tick. What was asked since the last one is owed until `last_tick`."""
        self._lapsing.append((last_tick, self._asked_bytes))
        while self._lapsing[0][0] < tick:
            self._paid_bytes = max(self._paid_bytes, self._lapsing.popleft()[1])

    def note_frame(self, size_bytes: int) -> None:
        """A frame of this read pays for its records."""
        self._earned_bytes += _FRAME_OVERHEAD_BYTES + size_bytes // _DATA_PER_OVERHEAD_BYTE

    def paying_for(self, kind: type, size_bytes: int) -> AbstractContextManager[None]:
        """Charges for a block that handles one unasked message."""
        unseen_s = _WAKING_S if kind in (Standing, OrdersPin, Hello) else _MESSAGE_S
        return self.messages.timing(unseen_s + size_bytes * _BYTE_S)

    def charge_responses(self, responses: int, size_bytes: int, now_s: float) -> None:
        """Pays for so many, in frames of this size in all, or raises `Violation`."""
        self._paid_bytes += responses * _BYTES_LIKE_A_MESSAGE + size_bytes
        if (over_bytes := self._paid_bytes - self._asked_bytes) > 0:
            self._paid_bytes = self._asked_bytes
            if not self._spare.take(now_s, over_bytes / _BYTES_LIKE_A_MESSAGE):
                raise Violation(UNASKED)
