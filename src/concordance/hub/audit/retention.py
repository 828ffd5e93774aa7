"""Which day summaries are filed under, and which days' are too old to keep.

Every hub tells the others its date and its `keep_days`. A day is deleted only once each hub has
said, since this one started, that it is too old. So a hub that is away keeps what it last wanted,
and one right clock is enough to stop any number that run ahead.

Each hub with an archive also tells which old blocks that holds. No hub deletes a day before every
archive is known to hold all that any hub has of it. Until then it is copied and sealed as usual.

Every clock may jump ahead together, which looks just like a stop. So a hub deletes only what is too
old by a *paced* time, which it keeps on disk. That moves only while the hub runs, and never passes
its clock. It makes up for a jump once the hub has run for a whole retention since, as all that was
filed before the jump is then due in any case. It is never set back, even if it began too
fast, since that looks just like clocks that have become slow.

The last date that every hub's clock had reached is kept on disk, and nothing is filed under an
earlier one. So a hub whose clock has fallen back loses nothing, even if it hears no other. That
date comes down again when no hub's clock or paced time bears it out.
"""

import asyncio
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import date, timedelta

from concordance.durable import write_durably
from concordance.hub import disk
from concordance.hub.audit.archiving import Archiver
from concordance.hub.audit.blocks import DAY_S, day_of
from concordance.hub.audit.segments import Archived
from concordance.hub.audit.store import SummaryStore
from concordance.hub.config import AuditConfig
from concordance.hub.consensus.peers import Peers
from concordance.wire.messages import AuditHeld

FILE, PACED_FILE = "date", "paced-time"
_PACE = 1.0  # paced seconds for each that the hub runs. Any more could delete early.
_SAVE_PACED_EVERY_S = 3_600
_FIRST_DATE = date(1970, 1, 1)
_UNHEARD = AuditHeld({}, today=0, keep_days=0)


class Retention:
    """`told` has each other hub's last report, and its owner keeps it up to date."""

    def __init__(
        self,
        store: SummaryStore,
        peers: Peers,
        config: AuditConfig,
        archivers: Sequence[Archiver],
        told: Mapping[str, AuditHeld],
    ) -> None:
        self.keep_days, self._replies_days = config.keep_days, config.keep_replies_days or 0
        self._store, self._peers, self._archivers = store, peers, archivers
        self._told = told
        self._path = config.folder / FILE
        self._reached = 0  # the day on disk
        with suppress(OSError, ValueError):  # it is written again once every hub is heard
            self._reached = (date.fromisoformat(self._path.read_text().strip()) - _FIRST_DATE).days
        self._paced_path = config.folder / PACED_FILE
        self._paced_on_disk_s = 0
        self._ahead_s = 0.0  # a paced time that began at a later reading of the clock
        self._doubted_s = 0.0  # for how long the hub has run since that reading
        with suppress(OSError, ValueError):
            stored = [*map(int, self._paced_path.read_text().split()), 0, 0]
            self._paced_on_disk_s, self._ahead_s, self._doubted_s = stored[:3]
        self._paced_s: float = self._paced_on_disk_s
        self._paced_at_s: float | None = None  # on the monotonic clock

    @property
    def paced_day(self) -> int:
        """The paced time's."""
        return int(self._paced_s) // DAY_S

    @property
    def problem(self) -> str | None:
        """Says so while summaries are kept past their time, for want of an archive."""
        if (day := self.first_day()) >= self.due_day():
            return None
        since = _FIRST_DATE + timedelta(day)
        return f"no summaries expire, since an archive is not known to hold those of {since}"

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
        """The day from which to keep what is stored now, if a slow clock has dated it earlier.

        The paced time may yet skip to the oldest summaries' day, so it is not before that.
        """
        today = self.today()
        return min(today, max(self.paced_day, min(self._store.days, default=today)))

    def has_expired(self, time_ms: int) -> bool:
        """Whether an answer of that time is past the longest retention that this hub knows of."""
        return time_ms // 1000 // DAY_S < self.own_day() - self._longest_days()

    def due_day(self, kept_days: int | None = None) -> int:
        """Older volumes are too old for every hub. So is anything else that is kept that long."""
        terms = [
            (self.own_day(), self.keep_days),
            *((e.today, e.keep_days) for e in self._others()),
        ]
        return min(min(day, self.paced_day) - (kept_days or days) for day, days in terms)

    def first_day(self) -> int:
        """Older volumes are too old, and no hub waits for an archive to take them."""
        waiting = self._store.unarchived_day, *(each.unarchived_day for each in self._others())
        return min([self.due_day(), *filter(None, waiting)])

    def archived_from(self, day: int) -> list[Archived]:
        """The old blocks in each of this hub's archives, from that day on."""
        holdings = (each.holds.items() for each in self._archivers)
        return [{v: runs for v, runs in each if day_of(v) >= day} for each in holdings]

    async def expire(self) -> None:
        """Deletes some of what may go, or raises `DiskError`. Only replicas archive for others."""
        replicas = (self._told[name] for name in self._peers.names if name in self._told)
        archives = [*(e.holds for e in self._archivers), *(a for e in replicas for a in e.archives)]
        await disk.write(self._store.expire, self.first_day(), archives)

    async def keep_pace(self) -> None:
        """Moves the paced time on. It skips to the oldest summaries' day, in case it began slow."""
        now_s, others = asyncio.get_running_loop().time(), self._others()
        ran_s, self._paced_at_s = now_s - (self._paced_at_s or now_s), now_s
        step_s, clock_s, days_on_disk = _PACE * ran_s, time.time(), self._store.days
        all_are_heard = _UNHEARD not in others
        if not self._paced_s:  # the clock may have jumped since the last summaries were filed
            ends_s = ((day + 1) * DAY_S for day in days_on_disk if day < self.own_day())
            self._paced_s = max(ends_s, default=clock_s)
        allowed_s = max(self._paced_s + step_s, min(days_on_disk, default=0) * DAY_S)
        self._ahead_s = min(self._ahead_s + step_s, clock_s)
        self._doubted_s += step_s
        longest_days = max(self._longest_days(), self._replies_days)
        if self._doubted_s > (longest_days + 1) * DAY_S and all_are_heard:
            allowed_s = max(allowed_s, self._ahead_s)
        self._paced_s = max(self._paced_s, min(allowed_s, clock_s))
        if self._ahead_s < self._paced_s + _SAVE_PACED_EVERY_S:  # there is nothing to wait for
            self._ahead_s, self._doubted_s = clock_s, 0
        if (paced_s := int(self._paced_s)) - self._paced_on_disk_s >= _SAVE_PACED_EVERY_S:
            with suppress(OSError):
                text = f"{paced_s} {self._ahead_s:.0f} {self._doubted_s:.0f}\n"
                await disk.write(write_durably, self._paced_path, text.encode())
                self._paced_on_disk_s = paced_s

    async def save_date(self) -> None:
        """Writes the date that every hub has reached, if that has changed and the disk takes it."""
        if _UNHEARD in (others := self._others()):
            return
        dates = [self.own_day(), *(each.today for each in others)]
        latest = max(*dates, self.paced_day, *(each.paced_day for each in others))
        if (reached := min(max(self._reached, min(dates)), latest)) != self._reached:
            with suppress(OSError):
                text = f"{_FIRST_DATE + timedelta(reached)}\n"
                await disk.write(write_durably, self._path, text.encode())
                self._reached = reached

    def _longest_days(self) -> int:
        return max([self.keep_days, *(each.keep_days for each in self._told.values())])

    def _others(self) -> list[AuditHeld]:
        """The last report of each other hub that may keep a record."""
        names = filter(self._peers.may_report_audit, self._peers.names + self._peers.answering)
        return [self._told.get(name, _UNHEARD) for name in names]
