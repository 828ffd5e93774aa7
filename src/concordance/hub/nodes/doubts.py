"""Which nodes an earlier question may have silenced. It knows no sockets or clocks.

A plug-in can crash or block its node, and the next question is often on the same topic. So a node
is in doubt from when it leaves a question unfinished, at any hub, until it scores a newer one here.
"""

from collections.abc import Callable, Iterable

from concordance.hub.nodes.outcome import Outcome


class Doubts:
    """`tell_hubs` is given the nodes that took a question here, and then said nothing."""

    def __init__(self, tell_hubs: Callable[[list[str]], None]) -> None:
        self._tell_hubs = tell_hubs
        self.since_s: dict[str, float] = {}

    def add(self, names: Iterable[str], now_s: float) -> None:
        """Only scores for a question that is sent after `now_s` will end the doubt."""
        self.since_s.update(dict.fromkeys(names, now_s))

    def observe(self, outcome: Outcome, sent_s: float, now_s: float) -> None:
        """Call it as soon as the question is settled, so that it comes before any follow-up."""
        panel = outcome.panel
        for name in self.since_s.keys() & panel.seats.keys() if self.since_s else ():
            if self.since_s[name] < sent_s and outcome.replies[panel.seats[name]] is not None:
                del self.since_s[name]
        if outcome.responses.unfinished:
            # An early refusal can leave nodes unfinished before they have even sent a receipt.
            names = {panel.names[seat] for seat in outcome.responses.unfinished}
            names -= outcome.unreceipted
            self.add(names, now_s)
            if silent := names & outcome.pending:
                self._tell_hubs(sorted(silent))
