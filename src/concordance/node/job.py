"""One question that a node owes a hub."""

import math
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field

from concordance.node.record.entries import DECLINED, Sent
from concordance.node.scorer import OpenScorer, Request
from concordance.wire.catalogue import Catalogue
from concordance.wire.channel import Channel
from concordance.wire.messages import Decline, DeclineReason, Reply


@dataclass(slots=True)
class Job:
    """It ends with one call of `reply` or `fail`, or with neither if it expires first."""

    channel: Channel
    id: int
    epoch: int
    confirmed: bool  # as the pin stood when it admitted this epoch
    scorer: OpenScorer
    question: str
    candidates: list[str]
    expires_s: float
    deadline_s: float = field(default=math.inf, kw_only=True)  # the whole time that it was given
    findings: bytes | None = field(default=None, kw_only=True)  # if the hub has read it
    # It came so late that the hub has probably answered without it.
    is_backlog: bool = field(default=False, kw_only=True)
    # Writes it in the record, and says whether it may be sent.
    note: Callable[[Sent], bool] = field(default=lambda _: True, kw_only=True)
    share: Hashable = field(default=None, kw_only=True)  # stands for its caller: see shares.py
    charged_s: float = field(default=0.0, kw_only=True)  # to that share, as a guess
    new: int = field(default=0, kw_only=True)  # candidates that a plug-in has not scored lately

    @property
    def hub(self) -> str:
        """The name of the hub that asked."""
        return self.channel.peer.name

    @property
    def catalogue(self) -> Catalogue | None:
        """In an open epoch, what it chooses from. It then has no candidates, and a sparse reply."""
        return self.scorer.catalogue

    @property
    def request(self) -> Request:
        """What its scorer is given."""
        if self.findings is None:
            return self.question, self.candidates
        return self.scorer.given(self.question, self.findings), self.candidates

    def time_left_s(self) -> float:
        """The time until the hub stops waiting. It is negative after that."""
        return self.expires_s - time.monotonic()

    def reply(self, support: bytes) -> None:
        """Sends the hub this node's support, already scaled and packed."""
        if self.note(support):
            self.channel.send(Reply(self.id, self.confirmed, support))
        else:
            self.fail()

    def fail(self) -> None:
        """Tells the hub that no scores will come, so that it need not wait."""
        self.decline("failed")

    def decline(self, reason: DeclineReason) -> None:
        """Like `fail`, for any reason."""
        self.note(DECLINED)
        self.channel.send(Decline(self.id, reason))
