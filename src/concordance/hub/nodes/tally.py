"""Collects the replies to one question. It knows no sockets or clocks.

The hub waits for every unmuted node that took the question, never for the first K - A: eight liars
and eight honest nodes not waited for would make sixteen. It does not wait for a node that the roll
call found absent, and does not use its reply. It waits for muted, absent and stalled nodes only
while the replies in hand are too few to answer at all.
"""

import math
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from concordance.epoch.fence import enough
from concordance.epoch.rule import Responses
from concordance.hub.nodes.roll_call import RollCall
from concordance.merge.scaling import fits
from concordance.merge.sparse import MOST_NAMED, PAIR_BYTES, fits_sparse
from concordance.wire.catalogue import Catalogue
from concordance.wire.numbering import Numbering

_NO_ROLL = RollCall(0, (), ())


@dataclass(eq=False)
class Panel:
    """Whom a kind of question goes to, and on what terms."""

    epoch: int  # not positive for calibration and replays: see wire/messages.py
    names: list[str]
    fingerprints: list[str]
    budget: int
    deadline_ms: int
    muted: frozenset[str] = frozenset()
    replay_key: bytes | None = None  # names the replay check that a node must pass to be asked
    catalogue: Catalogue | None = None  # with one, questions have no list and replies are sparse
    spare: int = 0  # how many overdue nodes a question may go on without
    numbering: Numbering | None = None  # of the usual candidates, if questions have lists
    unawaited: frozenset[str] = frozenset()  # habitual stallers. Only this field ever changes.
    seats: dict[str, int] = field(init=False)

    def __post_init__(self) -> None:
        self.seats = {name: seat for seat, name in enumerate(self.names)}
        self.catalogue_digest = self.catalogue.digest if self.catalogue else b""
        self.quorum = len(self.names) - self.budget
        self.tolerated = self.budget + self.spare  # bad nodes that must not count as load
        self.nearly_all = len(self.names) - self.tolerated


class Asked(NamedTuple):
    """A live question, as it went to the nodes."""

    caller: str
    question: str
    candidates: Sequence[str]  # empty in an open epoch


class Served(NamedTuple):
    """An answered question, as its observers see it. Nothing in it changes."""

    responses: Responses  # the very ones that decided the set
    with_muted: Responses  # the same, and the replies that muted nodes sent after the answer
    candidates: int
    # By seat, how long each node held the answer up, or would have if it were not muted. It is
    # NaN for a node that was not asked, and infinite for one that was served as unfinished.
    costs_ms: Sequence[float]
    answer_ms: float  # how long the answer really waited


class Tally:
    """What each node of a panel has said to one question so far."""

    def __init__(self, panel: Panel, candidates: int) -> None:
        self.panel = panel
        self.candidates = len(panel.catalogue) if panel.catalogue else candidates
        self._is_open = panel.catalogue is not None
        # By seat, absent nodes' too. A wait without a reply is a decline or a malformed reply.
        self.replies: list[bytes | None] = [None] * len(panel.names)
        self.waits_ms: list[float | None] = [None] * len(panel.names)
        self.pending: set[str] = set()  # asked, and not yet heard from
        self.expired = False  # whether the deadline ended it
        self.responses = Responses(())  # what the rule is to see, from `freeze` on
        self._settled_ms = math.inf
        self.replied = 0
        self.roll = _NO_ROLL
        self._quarantined: Set[str] = frozenset()
        self._excused: Set[str] = panel.muted  # and those that took the question and then stalled
        self._confirmed = 0

    def ask(
        self, names: Iterable[str], roll: RollCall = _NO_ROLL, quarantined: Set[str] = frozenset()
    ) -> None:
        """A node that the roll doesn't await sends no receipts, so it counts as having sent one."""
        self.pending, self.roll, self._quarantined = set(names), roll, quarantined

    def take(self, name: str, support: bytes | None, confirmed: bool, wait_ms: float) -> bool:
        """Only a node's first response counts. None is a response without scores.

        Returns False if neither `is_nearly_done` nor `settled` can have changed, as is usual.
        """
        pending, panel, roll = self.pending, self.panel, self.roll
        if name not in pending:
            return False
        pending.remove(name)
        if name in roll.unreceipted and not roll.closed:
            roll.mark_gone(name)  # it skipped its receipt, which no honest node does
        seat = panel.seats[name]
        self.waits_ms[seat] = wait_ms
        if support is None or not (
            fits_sparse(support, self.candidates, MOST_NAMED)
            if self._is_open
            else fits(support, self.candidates)
        ):
            return True
        self.replies[seat] = support
        self.replied += 1
        self._confirmed += confirmed
        unawaited = len(self._excused) + len(roll.absent) + len(roll.given_up)
        return self.replied == panel.nearly_all or len(pending) <= unawaited

    def stop_waiting_for(self, name: str) -> None:
        """The node has stalled. It is unfinished, unless its reply still beats the answer."""
        self._excused = self._excused | {name}

    def expire(self) -> None:
        """Records that the deadline has passed."""
        self.expired = True

    def freeze(self, wait_ms: float) -> None:
        """Fixes `responses`. Call it as soon as the tally is settled, `wait_ms` after the send."""
        self._settled_ms = wait_ms
        if not (self.has_gaps or self.roll.absent):
            self.responses = Responses(tuple(self.replies))
            return
        replies, seats = self.replies.copy(), self.panel.seats
        for seat in self._late_seats()[: max(self.replied - self.panel.quorum, 0)]:
            replies[seat] = None
        silent = set(self.without_reply()) - self.roll.absent - self.panel.muted
        unfinished = sorted(seats[name] for name in silent - self._quarantined)
        quarantined = sorted(seats[name] for name in self._quarantined)
        self.responses = Responses(tuple(replies), unfinished, quarantined)

    @property
    def largest_reply_bytes(self) -> int:
        """The most that a valid reply to this question can hold."""
        return MOST_NAMED * PAIR_BYTES if self.panel.catalogue else 2 * self.candidates

    @property
    def has_gaps(self) -> bool:
        """Whether any member has no valid reply."""
        return self.replied < len(self.replies)

    @property
    def has_quorum(self) -> bool:
        """Whether all but the budget of members have valid replies."""
        return self.replied >= self.panel.quorum

    @property
    def is_nearly_done(self) -> bool:
        """Whether all but the tolerated number have replied. Bad nodes can't put that off."""
        return self.replied >= self.panel.nearly_all

    @property
    def answerable(self) -> bool:
        """Whether the replies keep within the budget, and prove that the epoch is current."""
        return enough(self.replied, self._confirmed, len(self.replies), self.panel.budget)

    @property
    def awaited(self) -> Set[str]:
        """The nodes that have not responded, and are neither absent nor excused."""
        return self.pending - self._excused - self.roll.absent - self.roll.given_up

    @property
    def settled(self) -> bool:
        """Whether the hub should wait no longer. Once true, it stays so."""
        if not self.pending or self.expired:
            return True
        if self.panel.epoch <= 0:
            return False  # calibration and replays want every reply that comes in time
        if self.replied + len(self.pending) < self.panel.quorum:
            return True
        if not (self.roll.closed and self.answerable) or self.awaited:
            return False
        # An absent node's reply is let in only once nobody else could make up the quorum.
        on_time = self.replied - len(self._late_seats())
        return on_time >= self.panel.quorum or self.pending <= self.roll.absent

    def served(self) -> Served:
        """Call it once the question is closed, so that the muted nodes have had their time."""
        panel, responses = self.panel, self.responses
        replies = list(responses.replies)
        for name in panel.muted:
            replies[panel.seats[name]] = self.replies[panel.seats[name]]
        costs_ms = [
            (math.inf if name in self.pending else math.nan) if wait_ms is None else wait_ms
            for name, wait_ms in zip(panel.names, self.waits_ms, strict=True)
        ]
        # An absent node cost nothing if it had a spare place, since then others set the wait.
        most_ms = self._settled_ms if len(self.roll.absent) > panel.spare else 0
        for name in self.roll.absent:
            costs_ms[panel.seats[name]] = min(costs_ms[panel.seats[name]], most_ms)
        for seat in responses.unfinished if panel.spare else ():
            costs_ms[seat] = math.inf
        with_muted = responses._replace(replies=replies)
        return Served(responses, with_muted, self.candidates, costs_ms, self._settled_ms)

    def without_reply(self) -> list[str]:
        """The members that have no valid reply, muted ones too."""
        pairs = zip(self.panel.names, self.replies, strict=True)
        return [name for name, reply in pairs if reply is None]

    def _late_seats(self) -> list[int]:
        seats = sorted(self.panel.seats[name] for name in self.roll.absent)
        return [seat for seat in seats if self.replies[seat] is not None]
