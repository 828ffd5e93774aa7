"""How much of a hub's time one node may take. It knows no sockets or clocks.

The unit is a message. A *response* is a reply, a block of them, a decline, a load report, a piece
of a table, or the receipt or a page of a deposit. Each that the hub asks for is owed for a few
seconds, and then lapses, so a node can't save them up. All other messages cost the hub more, and
have a small allowance of their own. That belongs to the node and not to its link, so dialling again
earns nothing.

TLS has costs of its own, in tiny, padded or empty records and in changes of key. Each shows as
*overhead*: bytes that were read from the socket, and gave no data. A frame pays for its records.
"""

from collections import deque
from collections.abc import Sequence
from typing import get_args

from concordance.wire.bucket import Bucket
from concordance.wire.frames import Violation
from concordance.wire.messages import Collected, Deposited, Response, TablePiece

_is_response = frozenset(get_args(Response | Deposited | Collected | TablePiece)).__contains__
_BYTES_LIKE_A_MESSAGE = 4_096
_RESPONSE_BYTES = 2 * _BYTES_LIKE_A_MESSAGE + 64  # besides its support, and with room for a repeat
_UNASKED_PER_S = 100
_BURST = 400
# An honest node waits for a tenth to a half of a second before it dials again.
_DIALS_PER_S = 2
_DIALS_AT_ONCE = 20
# A record is all overhead until its last byte has come, and that is then given back.
_LARGEST_RECORD_BYTES = 17 << 10
_OVERHEAD_BYTES_PER_S, _OVERHEAD_BYTES = 16 << 10, 24 << 10
_FRAME_OVERHEAD_BYTES, _DATA_PER_OVERHEAD_BYTE = 32, 256
_UNASKED = "sent far more than it was asked for"
_WASTEFUL = "sent far more TLS records than its messages need"


class Meter:
    """One node's account. A `tick` counts on its present link, and stands still with the hub."""

    def __init__(self) -> None:
        self._asked_bytes = self._paid_bytes = 0  # since the start. What has lapsed counts as paid.
        self._lapsing: deque[tuple[int, int]] = deque()  # a tick, and the bytes asked before it
        self._spare = Bucket(_UNASKED_PER_S, _BURST)  # for responses that are not owed
        self._unasked = Bucket(_UNASKED_PER_S, _BURST)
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
        """The hub has announced something, which may change the node's standing and its pin."""
        self._unasked.add(2)

    def lapse(self, tick: int, last_tick: int) -> None:
        """Call it at each tick. What was asked since the last one is owed until `last_tick`."""
        self._lapsing.append((last_tick, self._asked_bytes))
        while self._lapsing[0][0] < tick:
            self._paid_bytes = max(self._paid_bytes, self._lapsing.popleft()[1])

    def charge(self, batch: Sequence[object], size_bytes: int, now_s: float) -> None:
        """Pays for one frame, or raises `Violation`."""
        self._earned_bytes += _FRAME_OVERHEAD_BYTES + size_bytes // _DATA_PER_OVERHEAD_BYTE
        responses = sum(map(_is_response, map(type, batch)))
        self.charge_responses(responses, size_bytes, now_s)
        if (unasked := (len(batch) or 1) - responses) and not self._unasked.take(now_s, unasked):
            raise Violation(_UNASKED)

    def charge_responses(self, responses: int, size_bytes: int, now_s: float) -> None:
        """Pays for so many, in frames of this size in all, or raises `Violation`."""
        self._paid_bytes += responses * _BYTES_LIKE_A_MESSAGE + size_bytes
        if (over_bytes := self._paid_bytes - self._asked_bytes) > 0:
            self._paid_bytes = self._asked_bytes
            if not self._spare.take(now_s, over_bytes / _BYTES_LIKE_A_MESSAGE):
                raise Violation(_UNASKED)
