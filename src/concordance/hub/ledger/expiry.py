"""Which confirmations expire: those of answers that were not sampled, oldest first.

No calibration or estimate of coverage reads those. Draws, sampled answers' confirmations and
erasures all stay.

The map has a *horizon*, which is an entry like any other, so the highest wins. An unsampled
confirmation whose version is under the horizon's is dropped, and is ignored if it is heard of
again. That depends on nothing but the two entries, so hubs agree in whatever order they hear
things. The ledger gives every later write a version above the horizon's, and no clock has a part.
"""

import heapq
from collections.abc import Iterator

import msgspec

from concordance.wire.messages import Order

HORIZON = "ledger/horizon"
MOST_KEPT = 500_000  # all are in memory
_AT_ONCE = 500  # so that dropping them makes no long turn of the event loop
_CONFIRMED = "confirmed/"


class _Confirmation(msgspec.Struct, array_like=True):
    """The start of confirmations.py's."""

    asker: msgspec.Raw
    diagnosis: msgspec.Raw
    covered: msgspec.Raw
    question: None


_decode = msgspec.json.Decoder(_Confirmation).decode


def can_expire(key: str, entry: Order) -> bool:
    """Only a sampled answer's confirmation has its question."""
    if not (key.startswith(_CONFIRMED) and entry.value):
        return False
    try:
        return bool(_decode(entry.value))
    except msgspec.DecodeError:
        return False


class Expiring:
    """The changes in a map's log that wrote such a confirmation."""

    def __init__(self) -> None:
        self._heap: list[tuple[int, int]] = []  # each one's version, and its place in the log

    def __len__(self) -> int:
        return len(self._heap)

    def add(self, version: int, place: int) -> None:
        """Notes one."""
        heapq.heappush(self._heap, (version, place))

    def places_under(self, horizon: int) -> Iterator[int]:
        """Forgets each as it gives it."""
        while self._heap and self._heap[0][0] < horizon:
            yield heapq.heappop(self._heap)[1]

    def horizon_due(self) -> Order | None:
        """The next, if the map holds too many."""
        if len(self._heap) <= MOST_KEPT:
            return None
        oldest = [heapq.heappop(self._heap) for _ in range(min(_AT_ONCE, MOST_KEPT // 10) + 1)]
        for each in oldest:
            heapq.heappush(self._heap, each)
        return Order(oldest[-1][0] + 1, None)
