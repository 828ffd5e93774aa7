"""Decides which questions go to the nodes, and shares the nodes' time between tokens.

Load is shed here, and never after a node has seen the question. A later refusal would let liars
choose, by timing, which questions are answered.

Two limits can be full. `InflightLimit` counts places, of which a question takes more the longer
it will keep a node busy. `Room` counts questions, for scorers that say how fast they are. While
neither is full, every question goes. After that, only those of tokens under an equal share do.
"""

import time
from collections import Counter
from collections.abc import Sequence

from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.inflight import InflightLimit, Stay
from concordance.hub.nodes.tally import Panel
from concordance.hub.refusal import overloaded
from concordance.wire.catalogue import MAX_CONDITIONS

_MOST_PLACES = 4_096
_QUEUEING_SHARE = 0.3  # of the deadline. Work that would take this long fills every place.
_BYTES_IN_A_PLACE = 1_024  # so that the places fill before the links do
# What the built-in scorer spends at worst, by benchmarks/costly_text.py. The limit follows the
# real waits, so these need only be roughly right.
_ORDINARY_S = 0.5e-3  # what the first place pays for
_CHARACTER_S = 1e-6
_FURTHER_BYTE_S = 3e-6  # of a character in UTF-8. In Chinese, each character is a word.
_LONGEST_READING_S = 25e-3
_NEW_CANDIDATE_S = 1e-3
_PLUG_IN_DISCOUNT = 32  # its costs are unknown, and it may score many questions at once


class Shares:
    """How much of one limit each token holds."""

    def __init__(self) -> None:
        self.total = 0
        self._held: dict[str, Counter[int]] = {}  # by token, and then by order of size
        self._capacity = 0  # the least total since the limit last had room

    def allows(self, token: str, amount: int, *, is_full: bool, may_be_cheap: bool = True) -> bool:
        """A token within its share goes past a full limit, and the others then wait for longer.

        Until the total is twice the capacity, so does a token's only question, however costly.
        So does one that is cheaper than those which fill its share, since callers share tokens.
        """
        if not (is_full and self.total):
            self._capacity = self.total + amount
            return True
        self._capacity, held = min(self._capacity, self.total), self._held.get(token, Counter())
        share = self._capacity / (len(self._held) + (not held))
        if held.total() + amount <= share:
            return True
        no_larger = sum(each for order, each in held.items() if order <= amount.bit_length())
        is_cheap = may_be_cheap and no_larger + amount <= share / 2
        return (is_cheap or not held) and self.total < 2 * self._capacity

    def add(self, token: str, amount: int) -> None:
        """A negative amount gives it back."""
        self.total += amount
        held = self._held.get(token) or self._held.setdefault(token, Counter())
        held[amount.bit_length()] += amount
        if not held.total():
            del self._held[token]


class Admission:
    """One hub's door."""

    def __init__(self, fanout: Fanout) -> None:
        self._fanout = fanout
        self._limit = InflightLimit(
            smallest=8, first=_MOST_PLACES, largest=_MOST_PLACES, queueing_share=_QUEUEING_SHARE
        )
        self._places, self._questions = Shares(), Shares()
        self._familiar: set[str] = set()  # the candidates of recent answers

    def check(self, token: str, places: int = 1, *, may_be_cheap: bool = True) -> None:
        """Raises `overloaded` unless this token may ask now."""
        has_no_room = self._fanout.room.is_full(time.monotonic())
        if self._fanout.congested or not (
            self._places.allows(token, places, is_full=self._limit.full, may_be_cheap=may_be_cheap)
            and self._questions.allows(token, 1, is_full=has_no_room)
        ):
            raise overloaded()

    def enter(
        self, token: str, panel: Panel, question: str, unnumbered: Sequence[str], *, again: bool
    ) -> Stay:
        """Lets a question in, or raises `overloaded`. One that is asked `again` always goes."""
        places = self._places_for(panel, question, unnumbered)
        if not again:
            self._fanout.room.refresh(time.monotonic(), panel)
            self.check(token, places)
            self._fanout.room.take(time.monotonic())

        def hold(sign: int) -> None:
            self._places.add(token, sign * places)
            self._questions.add(token, sign)

        hold(1)
        return self._limit.enter(places, lambda: hold(-1))

    def note_answered(self, unnumbered: Sequence[str]) -> None:
        """The nodes have now prepared these candidates, and keep as many as a catalogue has."""
        if len(self._familiar) > MAX_CONDITIONS:
            self._familiar.clear()
        self._familiar.update(unnumbered)

    def _places_for(self, panel: Panel, question: str, unnumbered: Sequence[str]) -> int:
        size = len(question.encode())
        for_bytes = (size + len("".join(unnumbered).encode())) // _BYTES_IN_A_PLACE
        new = sum(
            text not in self._familiar and not (panel.numbering and panel.numbering.pack([text]))
            for text in unnumbered
        )
        reading_s = len(question) * _CHARACTER_S + (size - len(question)) * _FURTHER_BYTE_S
        work_s = min(reading_s, _LONGEST_READING_S) + new * _NEW_CANDIDATE_S - _ORDINARY_S
        place_s = _QUEUEING_SHARE * panel.deadline_ms / 1000 / _MOST_PLACES
        if self._fanout.room.speaks_for(panel):
            work_s /= _PLUG_IN_DISCOUNT
        return 1 + min(max(int(work_s / place_s), for_bytes), _MOST_PLACES)
