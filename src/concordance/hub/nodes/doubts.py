"""Which nodes a question may have silenced. It knows no sockets or clocks.

A plug-in can crash or block its node, and the next question is often on the same topic. So a node
is in doubt from when it leaves a question unfinished, at any hub, until it scores a newer one here.

An attacker can cut nodes off for one question. Those that have stayed away for a while can have
been picked for only one question in all that time.
"""

import math
from collections.abc import Callable, Iterable

from concordance.hub.nodes.outcome import Outcome
from concordance.wire.bucket import Bucket

# Sets can be full for this long when many nodes go at once.
_JUST_GONE_S = 1.0
_FIRST_CHECK_DEADLINES = 16  # a plug-in's first replays take so many calls
_EXCUSED_SHARE = 0.01  # of the time, once those are spent


class _Excuse:
    """One node's time for checks. It is rationed, as liars can drag a check out or repeat it."""

    def __init__(self, deadline_ms: int) -> None:
        self._deadline_s = deadline_ms / 1000
        self._deadlines = Bucket(_EXCUSED_SHARE / self._deadline_s, _FIRST_CHECK_DEADLINES)
        self._until_s = -math.inf

    def holds(self, now_s: float) -> bool:
        if now_s >= self._until_s and self._deadlines.take(now_s):
            self._until_s = now_s + self._deadline_s
        return now_s < self._until_s


class Doubts:
    """`tell_hubs` is given the nodes that took a question here, and then said nothing."""

    def __init__(self, tell_hubs: Callable[[list[str]], None]) -> None:
        self._tell_hubs = tell_hubs
        self.since_s: dict[str, float] = {}
        self._absent_since_s: dict[str, float] = {}
        self._excuses: dict[tuple[str, int], _Excuse] = {}  # by node and deadline

    def long_away(self, now_s: float) -> set[str]:
        """The nodes that have been absent from every live question for a while."""
        return {name for name, at_s in self._absent_since_s.items() if now_s - at_s > _JUST_GONE_S}

    def excused(self, checked: Iterable[str], deadline_ms: int, now_s: float) -> frozenset[str]:
        """Those not to blame for their check."""
        return frozenset(
            name
            for name in checked
            if self._excuses.setdefault((name, deadline_ms), _Excuse(deadline_ms)).holds(now_s)
        )

    def excuse_again(self) -> None:
        """After the hub has lost its links, on each of which a node may owe a whole check."""
        self._excuses.clear()

    def came_back(self, names: Iterable[str]) -> None:
        """If these are absent again, they have only just gone, though no question came between."""
        for name in names:
            self._absent_since_s.pop(name, None)

    def add(self, names: Iterable[str], now_s: float) -> None:
        """Only scores for a question that is sent after `now_s` will end the doubt."""
        self.since_s.update(dict.fromkeys(names, now_s))

    def observe(self, outcome: Outcome, sent_s: float, now_s: float) -> None:
        """Call it as soon as the question is settled, so that it comes before any follow-up."""
        panel = outcome.panel
        if panel.epoch > 0:
            earlier_s = self._absent_since_s
            self._absent_since_s = {name: earlier_s.get(name, sent_s) for name in outcome.absent}
        for name in self.since_s.keys() & panel.seats.keys() if self.since_s else ():
            if self.since_s[name] < sent_s and outcome.replies[panel.seats[name]] is not None:
                del self.since_s[name]
        if outcome.responses.unfinished:
            # An early refusal can leave nodes unfinished before they have even sent a receipt.
            names = {panel.names[seat] for seat in outcome.responses.unfinished}
            names -= outcome.unreceipted | outcome.absent
            self.add(names, now_s)
            if silent := names & outcome.pending:
                self._tell_hubs(sorted(silent))
