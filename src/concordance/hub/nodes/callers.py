"""What nodes learn of who asks: a number with each question, and a name afterwards.

Nodes serve callers in turn by the number, the question's `share`. The name is for their own
records. It is a token's or an issuer's, and never a person's.

A liar that knew the name beforehand could be honest just for spot checks and `evaluate`. So the
numbers last for one *period*, whose names are told once it has ended and all its questions are
settled. No number that has been tied to a name is used again.
"""

import asyncio
import secrets
from collections import deque
from dataclasses import dataclass, field
from itertools import pairwise

from concordance.hub.nodes.links import NodeLinks
from concordance.wire.api import DEFAULT_SERVICE
from concordance.wire.messages import Callers
from concordance.wire.sealed_names import seal

SPOT_CHECK = "spot check"  # in place of a token
_SHORTEST_S, _LONGEST_S = 1.0, 30.0  # of a period
_DEADLINES_IN_A_PERIOD = 4  # as one begins, a caller that fills a node's queue has two turns
_BATCH_AWAITED_S = 0.25
_SHARE_NUMBERS = (1 << 31) - 1
_TOKENS_RECALLED = 256


def holder_of(token: str, service: str) -> str:
    """A token has a share in each service, so that its flood of one spares its other questions."""
    return token if service == DEFAULT_SERVICE or token == SPOT_CHECK else f"{token} in {service}"


@dataclass(slots=True)
class _Period:
    key: bytes  # that seals its names
    shares: dict[str, int] = field(default_factory=dict)  # by token
    ids: dict[str, list[int]] = field(default_factory=dict)  # of the settled questions, likewise
    unsettled: int = 0


def _period_s(deadline_s: float) -> float:
    return min(max(_SHORTEST_S, _DEADLINES_IN_A_PERIOD * deadline_s), _LONGEST_S)


def longest_unnamed_s(deadline_s: float) -> float:
    """After so long, the period of any question that has been asked has closed."""
    return _period_s(deadline_s) + deadline_s + _BATCH_AWAITED_S


class CallerNames:
    """The periods whose names are yet to be told."""

    def __init__(self, links: NodeLinks, loop: asyncio.AbstractEventLoop) -> None:
        self._links = links
        self._loop = loop
        self._period = _Period(links.name_keys.begin_period())
        self._by_share: dict[int, _Period] = {}
        self._due: list[Callers] = []
        self._last_tokens = deque[str](maxlen=_TOKENS_RECALLED)

    def share_of(self, token: str, deadline_s: float) -> int:
        """The number for a new question, which must come back through `note`.

        A spot check's must not stand out, so it is that of a token which might well have come next.
        """
        last = self._last_tokens
        if token != SPOT_CHECK:
            last.append(token)
        elif last:
            token = secrets.choice([b for a, b in pairwise(last) if a == last[-1]] or last)
        return self.hold(token, deadline_s)

    def hold(self, token: str, deadline_s: float) -> int:
        """As `share_of`, for a second asking of a question, whose number no node is told."""
        period = self._period
        if not period.shares:
            self._loop.call_later(_period_s(deadline_s), self._end)
        while token not in period.shares:
            if (share := 1 + secrets.randbelow(_SHARE_NUMBERS)) not in self._by_share:
                period.shares[token], self._by_share[share] = share, period
        period.unsettled += 1
        return period.shares[token]

    def sealed(self, account: str, id: int, share: int) -> bytes:
        """The name that goes with an unsettled question, for a node that may miss the telling."""
        return seal(self._by_share[share].key, id, account)

    def note(self, account: str, id: int, share: int) -> None:
        """No reply can now change this question's answer. The hub's own may have no account."""
        period = self._by_share[share]
        if account:
            period.ids.setdefault(account, []).append(id)
        period.unsettled -= 1
        if not period.unsettled and period is not self._period:
            self._close(period)

    def tell_if_due(self) -> None:
        """Call it just before a batch leaves. Names that go with it wake no node by themselves."""
        while self._due:
            callers = self._due.pop(0)
            for name, link in list(self._links.by_name.items()):
                if name not in self._links.quarantined:
                    link.channel.send(callers)

    def _end(self) -> None:
        ended, self._period = self._period, _Period(self._links.name_keys.begin_period())
        if not ended.unsettled:
            self._close(ended)

    def _close(self, period: _Period) -> None:
        for share in period.shares.values():
            del self._by_share[share]
        self._links.name_keys.close_period(period.key)
        self._due.append(Callers(period.ids))
        self._loop.call_later(_BATCH_AWAITED_S, self.tell_if_due)
