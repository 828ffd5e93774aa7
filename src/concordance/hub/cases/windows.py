"""Which part of the sample a calibration takes, when no operator has fixed that.

Liars have a say in the choice. They pick which questions are refused, and they can name any time
for their notes. So every part that could be taken has a share of the risk of its own, which is
fixed by its place in the sample alone. Whichever is then taken, it covers.

A *window* is a run of 300, 1,000 or 3,000 sampled questions, and one of each size starts every
half of that size. Hubs prove an epoch on the confirmed cases of one window, with nothing drawn
beside them. Waiting for a window's diagnoses takes no further risk, since each one that is lacking
is charged as a miss.
"""

from bisect import bisect_left
from collections.abc import Collection
from itertools import accumulate
from typing import NamedTuple

from concordance.hub.ledger.confirmations import Drawn, Draws
from concordance.hub.muting.ramps import choices, fewest_to_choose
from concordance.merge.rank import paid_rank, parts_after

SIZES = 300, 1_000, 3_000
_NEXT_CUT = 0.8  # of the questions that the last one leaves


class Window(NamedTuple):
    """A run of sampled questions."""

    start: int
    size: int
    parts: int  # it has one of so many parts of the risk
    lost: int  # its questions that give no case
    rank: int  # about the one that is left after those

    @property
    def worth(self) -> float:
        """The share of its cases that may be misses. A higher one gives smaller sets."""
        return self.rank / self.size

    def of(self, sampled: Draws) -> Draws:
        """Its questions."""
        return sampled[self.start : self.start + self.size]


def parts_for(place: int) -> int:
    """For the window of one size that has so many before it. All the shares add up to 1."""
    return len(SIZES) * (place + 1) * (place + 2)


def is_case(drawn: Drawn) -> bool:
    """Whether hubs have its question and its diagnosis."""
    return bool(drawn.confirmation and drawn.confirmation.question)


def best_windows(sampled: Draws, since_ms: int, alpha: float, tries: int) -> list[Window]:
    """Best first: those from `since_ms` on that would leave a rank to the try of this number."""
    early = (at + 1 for at, each in enumerate(sampled) if each.time_at_nodes_ms < since_ms)
    first, lacking = max(early, default=0), [0, *accumulate(not is_case(e) for e in sampled)]
    found = []
    for size in SIZES:
        for place, start in enumerate(range(0, len(sampled) - size + 1, size // 2)):
            lost = lacking[start + size] - lacking[start]
            if start >= first and lost < alpha * size and size - lost >= fewest_to_choose(alpha):
                ramps = max(parts for *_, parts in choices(size - lost))
                parts = parts_for(place) * ramps * parts_after(tries)
                rank = paid_rank(size, alpha, nodes=1, budget=0, muted=0, parts=parts) - lost
                found.append(Window(start, size, parts_for(place), lost, rank))
    return sorted((each for each in found if each.rank > 0), key=lambda each: -each.worth)


def after_cut(sampled: Draws, since_ms: int, stated_ms: Collection[int]) -> tuple[Draws, int]:
    """An operator's period from about `since_ms` on, and the parts into which its risk is split.

    That time is among those which the nodes have `stated`. It is moved on to one of a few fixed
    cuts. Leaving out nothing has half of the risk, and leaving out all a quarter, since those are
    usual. The risk stays whole if all the times give one cut, as liars then had no choice.
    """
    by_time = sorted(sampled, key=lambda each: each.time_at_nodes_ms)
    times_ms, counts = [each.time_at_nodes_ms for each in by_time], [len(sampled)]
    while counts[-1]:
        counts.append(int(counts[-1] * _NEXT_CUT))

    def left_by(time_ms: int) -> int:
        later = len(times_ms) - bisect_left(times_ms, time_ms)
        return next(count for count in counts if count <= later)

    left = left_by(since_ms)
    parts = {0: 4, len(sampled): 2}.get(left, 4 * (len(counts) - 2))
    return by_time[len(by_time) - left :], parts if len(set(map(left_by, stated_ms))) > 1 else 1
