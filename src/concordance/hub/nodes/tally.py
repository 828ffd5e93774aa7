"""Collects the replies to one question. It knows no sockets or clocks.

The hub waits for every unmuted node that it asked, never for the first K - A: eight liars and
eight honest nodes not waited for would make sixteen. It waits for a muted node only while the
replies in hand are too few to answer at all.
"""

import math
from collections.abc import Iterable, Set
from dataclasses import dataclass, field

from concordance.epoch.fence import enough
from concordance.merge.scaling import fits
from concordance.merge.sparse import MOST_NAMED, PAIR_BYTES, fits_sparse
from concordance.wire.catalogue import Catalogue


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
    seats: dict[str, int] = field(init=False)

    def __post_init__(self) -> None:
        self.seats = {name: seat for seat, name in enumerate(self.names)}
        self.catalogue_digest = self.catalogue.digest if self.catalogue else b""
        self.quorum = len(self.names) - self.budget


class Tally:
    """What each node of a panel has said to one question so far."""

    def __init__(self, panel: Panel, candidates: int) -> None:
        self.panel = panel
        self.candidates = len(panel.catalogue) if panel.catalogue else candidates
        self._fits = _fits_open if panel.catalogue else fits
        # By seat. A wait without a reply means that the node declined or sent a malformed one.
        self.replies: list[bytes | None] = [None] * len(panel.names)
        self.waits_ms: list[float | None] = [None] * len(panel.names)
        self.pending: set[str] = set()  # asked, and not yet heard from
        self.expired = False  # whether the deadline ended it
        self.hub_stalled = False  # if so, whether the hub itself stood still for part of the time
        self.replied = 0
        self._confirmed = 0

    def ask(self, names: Iterable[str]) -> None:
        self.pending = set(names)

    def take(self, name: str, support: bytes | None, confirmed: bool, wait_ms: float) -> bool:
        """Only a node's first response counts. None is a response without scores.

        Returns False if neither `has_quorum` nor `settled` can have changed, as with most replies.
        """
        pending, panel = self.pending, self.panel
        if name not in pending:
            return False
        pending.remove(name)
        seat = panel.seats[name]
        self.waits_ms[seat] = wait_ms
        if support is None or not self._fits(support, self.candidates):
            return True
        self.replies[seat] = support
        self.replied += 1
        self._confirmed += confirmed
        return self.replied == panel.quorum or len(pending) <= len(panel.muted)

    def expire(self, hub_stalled: bool) -> None:
        self.expired, self.hub_stalled = True, hub_stalled

    @property
    def largest_reply_bytes(self) -> int:
        return MOST_NAMED * PAIR_BYTES if self.panel.catalogue else 2 * self.candidates

    @property
    def has_gaps(self) -> bool:
        return self.replied < len(self.replies)

    @property
    def has_quorum(self) -> bool:
        return self.replied >= self.panel.quorum

    @property
    def quorum_ms(self) -> float:
        """How long the first K - A replies took."""
        pairs = zip(self.replies, self.waits_ms, strict=True)
        waits_ms = sorted(wait_ms or 0 for reply, wait_ms in pairs if reply is not None)
        return waits_ms[self.panel.quorum - 1] if self.has_quorum else math.inf

    @property
    def answerable(self) -> bool:
        """Whether the replies keep within the budget, and prove that the epoch is current."""
        return enough(self.replied, self._confirmed, len(self.replies), self.panel.budget)

    @property
    def settled(self) -> bool:
        """Whether waiting longer could change neither the set nor a refusal."""
        if not self.pending:
            return True
        if self.panel.epoch <= 0:
            return False  # calibration and replays want every reply that comes in time
        hopeless = self.replied + len(self.pending) < self.panel.quorum
        return hopeless or (self.pending <= self.panel.muted and self.answerable)

    @property
    def late(self) -> Set[str]:
        """The unmuted nodes that were asked, and let the deadline pass."""
        return self.pending - self.panel.muted if self.expired else frozenset()

    def without_reply(self) -> list[str]:
        pairs = zip(self.panel.names, self.replies, strict=True)
        return [name for name, reply in pairs if reply is None]


def _fits_open(support: bytes, conditions: int) -> bool:
    return fits_sparse(support, conditions, MOST_NAMED)
