"""Whom a question goes to, and what comes of it."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import compress, repeat
from operator import is_
from typing import NamedTuple

from msgspec import Struct

from concordance.epoch.shapes import reading_of
from concordance.hub.nodes.patience import Patience, worth_of
from concordance.merge.levels import ENTRY_BYTES, FULL_REACH, MOST_NAMED, fits
from concordance.reading.findings import as_text
from concordance.reading.questions import BY_NODES, OF_REFERENCE, PACKING, Read, packed
from concordance.wire.api import DEFAULT_SERVICE
from concordance.wire.catalogue import Catalogue
from concordance.wire.numbering import Numbering

_FEW_NODES = 40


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
    catalogue: Catalogue | None = None  # with one, questions have no list
    slack: int = 0  # the missing nodes that the size bound allows for, beside the liars
    numbering: Numbering | None = None  # of the usual candidates, if questions have lists
    has_useful_bound: bool = False  # on the size of sets
    patience: Patience | None = None  # without it, only `dispensable` nodes are passed over
    reach: int = FULL_REACH  # as in `Questions`
    readers: Mapping[str, str] = field(default_factory=dict)  # as in an epoch's record
    votes_that_fill: int = 0  # so many whole ones put every candidate in the set
    suspended: frozenset[str] = frozenset()  # they are `muted` too, and are never asked
    service: str = DEFAULT_SERVICE  # of live questions
    seats: dict[str, int] = field(init=False)

    def __post_init__(self) -> None:
        self.seats = {name: seat for seat, name in enumerate(self.names)}
        self.catalogue_digest = self.catalogue.digest if self.catalogue else b""
        self.deadline_s = self.deadline_ms / 1000
        self.size = len(self.names) - len(self.suspended)
        self.quorum = self.size - self.budget
        self.may_lack = self.budget + len(self.suspended)  # of all its names
        self.tolerated = self.budget + self.slack  # bad nodes that must not count as load
        # So many may be missing with no look at the set, since the bound allows for them. Liars can
        # make that useless, and must not thereby have every stall cost the deadline.
        is_large = bool(self.catalogue) and self.size >= _FEW_NODES
        is_far_from_full = is_large and self.votes_that_fill > 2 * self.slack
        self.dispensable = self.slack if self.has_useful_bound or is_far_from_full else 0
        self.nearly_all = self.size - self.tolerated

    def worth_s(self, replies: float) -> float:
        """For how long so many more replies are worth waiting."""
        return replies * worth_of(self.votes_that_fill, self.patience) * self.deadline_s

    def scorer_at(self, seat: int) -> str:
        """The `fingerprint` for that member's `Questions`."""
        if not (reader := self.readers.get(self.names[seat])):
            return self.fingerprints[seat]
        return f"{self.fingerprints[seat]} {PACKING}{OF_REFERENCE * reader.endswith(OF_REFERENCE)}"

    def reading_of(self, question: str) -> Read:
        """What its members are given or, if they all read text, what they make of it."""
        return reading_of(question, next(iter(self.readers.values()), BY_NODES))

    def worded(self, question: str, read: Read | None = None) -> tuple[str, bytes]:
        """A `Question`'s text and findings. Give its reading, if that has been made."""
        if not self.readers:
            return as_text(question), b""
        read = read or self.reading_of(question)
        return as_text(question), packed(read.findings) if read.packing is None else read.packing

    def seats_of(self, names: Iterable[str]) -> list[int]:
        """These members' seats, in order."""
        return sorted(map(self.seats.__getitem__, names))

    def silent_in(self, replies: Sequence[bytes | None]) -> list[str]:
        """The members that have none of these. It takes no step in Python for the others."""
        return [*compress(self.names, map(is_, replies, repeat(None)))]

    def choices(self, listed: Sequence[str]) -> int:
        """How many candidates a question with this list is scored on."""
        return len(self.catalogue or listed)

    def is_valid(self, reply: bytes, choices: int) -> bool:
        """Whether this is a well-formed reply for so many candidates."""
        return fits(reply, choices, self.most_named(choices))

    def most_named(self, choices: int) -> int:
        """How many of so many candidates one reply may name."""
        return MOST_NAMED if self.catalogue_digest else choices

    def largest_reply_bytes(self, choices: int) -> int:
        """The most that a valid reply can hold."""
        return ENTRY_BYTES * self.most_named(choices)


class Asked(NamedTuple):
    """A live question, as it went to the nodes, and its answer."""

    caller: str
    question: str
    candidates: Sequence[str]  # empty in an open epoch
    kept: Sequence[tuple[int, int]] | None = None  # the set, as the rule gave it
    cohort: int | None = None  # its place among the epoch's


class NodeState(Enum):
    """Where one node stands with one question. The rule knows only whether it has replied."""

    # Not asked.
    AWAY = auto()  # `NodeLinks.absence` says why
    QUARANTINED = auto()
    RELIEVED = auto()  # it is behind, because of the question's token. It is asked if needed.
    # Asked. Only the first of these ever changes, and to one of the others.
    PENDING = auto()
    REPLIED = auto()
    FAILED = auto()  # it declined, or sent malformed scores
    BUSY = auto()  # it could not have finished in time
    LOST = auto()  # its link closed


class Outcome(Struct, frozen=True):
    """A settled question. Once it is closed, `replies`, `waits_ms` and `states` may be later ones.

    Everything else stays as it was when the answer left.
    """

    panel: Panel
    candidates: int
    counted: tuple[bytes | None, ...]  # by seat: all that the rule sees
    answerable: bool  # the replies keep within the budget, and prove that the epoch is current
    answer_ms: float  # how long the answer waited
    replies: tuple[bytes | None, ...]
    waits_ms: tuple[float | None, ...]  # until each response, valid or not
    states: tuple[NodeState, ...]
    expired: bool = False  # whether the deadline ended the wait
    id: int = 0  # under which the nodes were asked

    @property
    def has_quorum(self) -> bool:
        """Whether all but the budget of members have valid replies."""
        return self.replies.count(None) <= self.panel.may_lack

    def named(self, *states: NodeState) -> frozenset[str]:
        """The members that are in any of these states."""
        return frozenset(compress(self.panel.names, map(states.__contains__, self.states)))

    def without_reply(self) -> list[str]:
        """The members, muted ones too, that the question went without."""
        if None not in self.counted:
            return []
        replies = self.with_muted() if self.answerable else self.replies
        return [name for name in self.panel.silent_in(replies) if name not in self.panel.suspended]

    def with_muted(self) -> list[bytes | None]:
        """`counted`, and the replies that muted nodes sent after the answer."""
        replies = list(self.counted)
        for seat in self.panel.seats_of(self.panel.muted):
            replies[seat] = self.replies[seat]
        return replies

    def costs_ms(self) -> list[float]:
        """By seat, how long each node held the answer up, or would have if it were not muted.

        It is infinite for a node that failed the question or ran out the deadline, and NaN for one
        that was not asked or lost its link. One that was passed over cost the answer's own wait,
        unless more stayed silent than the size bound allows for.
        """
        panel, costs_ms, answer_ms = self.panel, [], self.answer_ms
        pending, replied = NodeState.PENDING, NodeState.REPLIED  # quicker to look up
        silent = self.named(NodeState.PENDING) - panel.muted
        is_costly = self.expired or len(silent) > panel.dispensable
        for name, state, wait_ms in zip(panel.names, self.states, self.waits_ms, strict=True):
            if state is pending:
                costs_ms.append(math.inf if is_costly or name in panel.muted else answer_ms)
            elif wait_ms is None:
                costs_ms.append(math.inf if state is NodeState.RELIEVED else math.nan)
            elif name in panel.muted:
                costs_ms.append(wait_ms)
            elif state is replied:
                costs_ms.append(wait_ms if wait_ms < answer_ms else answer_ms)
            else:
                costs_ms.append(math.inf)
        return costs_ms
