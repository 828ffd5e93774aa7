"""Whom a question goes to, and what comes of it."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from concordance.epoch.rule import Responses
from concordance.merge.scaling import fits
from concordance.merge.sparse import MOST_NAMED, PAIR_BYTES, fits_sparse
from concordance.wire.catalogue import Catalogue
from concordance.wire.numbering import Numbering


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
    has_useful_bound: bool = False  # on the size of sets
    unawaited: frozenset[str] = frozenset()  # habitual stallers. Only this field ever changes.
    seats: dict[str, int] = field(init=False)

    def __post_init__(self) -> None:
        self.seats = {name: seat for seat, name in enumerate(self.names)}
        self.catalogue_digest = self.catalogue.digest if self.catalogue else b""
        self.deadline_s = self.deadline_ms / 1000
        self.quorum = len(self.names) - self.budget
        self.tolerated = self.budget + self.spare  # bad nodes that must not count as load
        self.nearly_all = len(self.names) - self.tolerated

    def seats_of(self, names: Iterable[str]) -> list[int]:
        """These members' seats, in order."""
        return sorted(map(self.seats.__getitem__, names))

    def choices(self, listed: Sequence[str]) -> int:
        """How many candidates a question with this list is scored on."""
        return len(self.catalogue or listed)

    def is_valid(self, support: bytes, choices: int) -> bool:
        """Whether these are well-formed scores for so many candidates."""
        if self.catalogue_digest:
            return fits_sparse(support, choices, MOST_NAMED)
        return fits(support, choices)

    def largest_reply_bytes(self, choices: int) -> int:
        """The most that a valid reply can hold."""
        return MOST_NAMED * PAIR_BYTES if self.catalogue_digest else 2 * choices


class Asked(NamedTuple):
    """A live question, as it went to the nodes."""

    caller: str
    question: str
    candidates: Sequence[str]  # empty in an open epoch


class Outcome(Struct, frozen=True):
    """A settled question. Once it is closed, `replies`, `waits_ms` and `pending` may be later ones.

    Everything else stays as it was when the answer left.
    """

    panel: Panel
    candidates: int
    responses: Responses  # all that the rule sees
    answerable: bool  # the replies keep within the budget, and prove that the epoch is current
    answer_ms: float  # how long the answer waited
    # By seat, absent nodes' too. A wait without a reply is a decline or a malformed reply.
    replies: tuple[bytes | None, ...]
    waits_ms: tuple[float | None, ...]
    pending: frozenset[str] = frozenset()  # asked, and not heard from
    absent: frozenset[str] = frozenset()
    unreceipted: frozenset[str] = frozenset()  # they could still send a receipt
    busy: frozenset[str] = frozenset()  # they failed the question for lack of time
    expired: bool = False  # whether the deadline ended the wait
    went_together: frozenset[str] = frozenset()  # absent, only just, and too many to be spared
    relieved: frozenset[str] = frozenset()  # the hub did not ask them, as they were behind
    excused: frozenset[str] = frozenset()  # nor these, whose replay check is not held against them

    @property
    def has_quorum(self) -> bool:
        """Whether all but the budget of members have valid replies."""
        return self.replies.count(None) <= self.panel.budget

    def without_reply(self) -> list[str]:
        """The members, muted ones too, that the question went without."""
        replies = self.with_muted().replies if self.answerable else self.replies
        if None not in replies:
            return []
        return [name for name, each in zip(self.panel.names, replies, strict=True) if each is None]

    def with_muted(self) -> Responses:
        """`responses`, and the replies that muted nodes sent after the answer."""
        replies = list(self.responses.replies)
        for name in self.panel.muted:
            replies[self.panel.seats[name]] = self.replies[self.panel.seats[name]]
        return self.responses._replace(replies=replies)

    def costs_ms(self) -> list[float]:
        """By seat, how long each node held the answer up, or would have if it were not muted.

        It is NaN for a node that was not asked, and infinite for one that was served as unfinished,
        unless it was absent or excused, or the hub chose not to wait for it.
        """
        panel = self.panel
        costs_ms = [
            (math.inf if name in self.pending else math.nan) if wait_ms is None else wait_ms
            for name, wait_ms in zip(panel.names, self.waits_ms, strict=True)
        ]
        # An absent node cost nothing if it had a spare place, since then others set the wait.
        most_ms = self.answer_ms if len(self.absent) > panel.spare else 0
        for name in self.absent:
            costs_ms[panel.seats[name]] = min(costs_ms[panel.seats[name]], most_ms)
        for seat in self.responses.unfinished if panel.spare else ():
            name = panel.names[seat]
            was_cut_short = name in panel.unawaited and self.replies[seat] is not None
            if not (was_cut_short or name in self.absent or name in self.excused):
                costs_ms[seat] = math.inf
        return costs_ms
