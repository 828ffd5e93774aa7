"""Which day summaries are filed under, and which days' are too old to keep.

Every hub tells the others its date and its `keep_days`. A day is deleted only once each hub has
said, since this one started, that it is too old. So a hub that is away keeps what it last wanted,
and one right clock is enough to stop any number that run ahead.

The last date that every hub's clock had reached is kept on disk, and nothing is filed under an
earlier one. So a hub whose clock has fallen back loses nothing, even if it hears no other.

Every clock may jump ahead together, which looks just like a stop. So a hub deletes only what is too
old by a *paced* time, which it keeps on disk. That moves only while the hub runs, and never passes
its clock. It makes up for a jump once the hub has run for a whole retention since, as all that was
filed before the jump is then due in any case.
"""

import asyncio
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from datetime import date, timedelta
from pathlib import Path

from concordance.durable import write_durably
from concordance.hub import disk
from concordance.hub.audit.blocks import DAY_S
from concordance.hub.consensus.peers import Peers
from concordance.wire.messages import AuditHeld

FILE, PACED_FILE = "date", "paced-time"
_PACE = 1.0  # paced seconds for each that the hub runs. Any more could delete early.
_SAVE_PACED_EVERY_S = 3_600
_FIRST_DATE = date(1970, 1, 1)


class Retention:
    """`told` has each other hub's last report, and its owner keeps it up to date."""

    def __init__(
        self, folder: Path, peers: Peers, keep_days: int, told: Mapping[str, AuditHeld]
    ) -> None:
        self.keep_days = keep_days
        self._peers = peers
        self._told = told
        self._path = folder / FILE
        self._reached = 0  # the day on disk
        with suppress(OSError, ValueError):  # it is written again once every hub is heard
            self._reached = (date.fromisoformat(self._path.read_text().strip()) - _FIRST_DATE).days
        self._paced_path = folder / PACED_FILE
        self._paced_on_disk_s = 0
        self._ahead_s = 0.0  # a paced time that began at a later reading of the clock
        self._doubted_s = 0.0  # for how long the hub has run since that reading
        with suppress(OSError, ValueError):
            stored = [*map(int, self._paced_path.read_text().split()), 0, 0]
            self._paced_on_disk_s, self._ahead_s, self._doubted_s = stored[:3]
        self._paced_s: float = self._paced_on_disk_s
        self._paced_at_s: float | None = None  # on the monotonic clock

    def own_day(self) -> int:
        """This hub's date, in days of Unix time."""
        return int(time.time()) // DAY_S

    def today(self) -> int:
        """The latest date of any hub in reach, since too early a one would lose summaries.

        Hubs out of reach count only if all have told of a later date.
        """
        linked = [each.today for name, each in self._told.items() if self._peers.is_connected(name)]
        told = min((each.today for each in self._told.values()), default=0)
        return max(self.own_day(), self._reached, told, *linked)

    def counted_day(self) -> int:
        """The day from which to keep what is stored now, if a slow clock has dated it earlier."""
        return min(self.today(), int(self._paced_s) // DAY_S)

    def has_expired(self, time_ms: int) -> bool:
        """Whether an answer of that time is past the longest retention that this hub knows of."""
        return time_ms // 1000 // DAY_S < self.own_day() - self._longest_days()

    def first_day(self, kept_days: int | None = None) -> int:
        """Older volumes are too old for every hub. So is anything else that is kept that long."""
        paced = int(self._paced_s) // DAY_S
        return min(min(day, paced) - (kept_days or days) for day, days in self._of_every_hub())

    async def keep_pace(self, days_on_disk: Collection[int]) -> None:
        """Moves the paced time on. It skips to the oldest summaries' day, in case it began slow."""
        now_s = asyncio.get_running_loop().time()
        ran_s, self._paced_at_s = now_s - (self._paced_at_s or now_s), now_s
        step_s, clock_s = _PACE * ran_s, time.time()
        if not self._paced_s:  # the clock may have jumped since the last summaries were filed
            ends_s = ((day + 1) * DAY_S for day in days_on_disk if day < self.own_day())
            self._paced_s = max(ends_s, default=clock_s)
        allowed_s = max(self._paced_s + step_s, min(days_on_disk, default=0) * DAY_S)
        self._ahead_s = min(self._ahead_s + step_s, clock_s)
        self._doubted_s += step_s
        all_are_heard = (0, 0) not in self._of_every_hub()
        if self._doubted_s > (self._longest_days() + 1) * DAY_S and all_are_heard:
            allowed_s = max(allowed_s, self._ahead_s)
        self._paced_s = max(self._paced_s, min(allowed_s, clock_s))
        if self._ahead_s < self._paced_s + _SAVE_PACED_EVERY_S:  # there is nothing to wait for
            self._ahead_s, self._doubted_s = clock_s, 0
        if (paced_s := int(self._paced_s)) >= self._paced_on_disk_s + _SAVE_PACED_EVERY_S:
            with suppress(OSError):
                text = f"{paced_s} {self._ahead_s:.0f} {self._doubted_s:.0f}\n"
                await disk.write(write_durably, self._paced_path, text.encode())
                self._paced_on_disk_s = paced_s

    async def save_date(self) -> None:
        """Writes the date that every hub has reached, if that has risen and the disk takes it."""
        if (reached := min(day for day, _ in self._of_every_hub())) > self._reached:
            with suppress(OSError):
                text = f"{_FIRST_DATE + timedelta(reached)}\n"
                await disk.write(write_durably, self._path, text.encode())
                self._reached = reached

    def _longest_days(self) -> int:
        return max([self.keep_days, *(each.keep_days for each in self._told.values())])

    def _of_every_hub(self) -> list[tuple[int, int]]:
        """Each one's date and `keep_days`, or zeros if it has yet to be heard."""
        peers = self._peers
        told = map(self._told.get, filter(peers.may_report_audit, peers.names + peers.answering))
        others = [(each.today, each.keep_days) if each else (0, 0) for each in told]
        return [(self.own_day(), self.keep_days), *others]
