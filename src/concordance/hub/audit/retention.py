"""Which day summaries are filed under, and which days' are too old to keep.

Every hub tells the others its date and its `keep_days`. A day is deleted only once each hub has
said, since this one started, that it is too old. So a hub that is away keeps what it last wanted,
and one right clock is enough to stop any number that run ahead.
"""

import time
from collections.abc import Mapping

from concordance.hub.audit.blocks import DAY_S
from concordance.hub.consensus.peers import Peers
from concordance.wire.messages import AuditHeld


class Retention:
    """`told` has each other hub's last report, and its owner keeps it up to date."""

    def __init__(self, peers: Peers, keep_days: int, told: Mapping[str, AuditHeld]) -> None:
        self.keep_days = keep_days
        self._peers = peers
        self._told = told

    def own_day(self) -> int:
        """This hub's date, in days of Unix time."""
        return int(time.time()) // DAY_S

    def today(self) -> int:
        """The latest date of any hub in reach, since too early a one would lose summaries.

        Hubs out of reach count only if all have told of a later date.
        """
        linked = [each.today for name, each in self._told.items() if self._peers.is_connected(name)]
        told = min((each.today for each in self._told.values()), default=0)
        return max(self.own_day(), told, *linked)

    def has_expired(self, time_ms: int) -> bool:
        """Whether an answer of that time is past the longest retention that this hub knows of."""
        longest = max([self.keep_days, *(each.keep_days for each in self._told.values())])
        return time_ms // 1000 // DAY_S < self.own_day() - longest

    def first_day(self) -> int:
        """Older volumes are too old for every hub."""
        days = [self.own_day() - self.keep_days]
        for name in filter(self._peers.may_report_audit, self._peers.names + self._peers.answering):
            told = self._told.get(name)
            days.append(told.today - told.keep_days if told else 0)
        return min(days)
