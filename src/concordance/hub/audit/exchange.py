"""Makes this replica hold every summary that any other holds, until it is too old to keep.

Each replica keeps one request open at each other: how many blocks it has on disk, of each volume.
The other replies as soon as it has more. Blocks never change, so a reply that is late, lost or
repeated does no harm. That one exchange copies new blocks, and refills a lost or an old disk.
Another hub's blocks are passed on only after a second, by when their writer has usually sent them.

The request also carries the asker's date and retention, so that one wrong clock deletes nothing.

An answering-only hub is asked like any other, but never asks. So its store has only the blocks that
it packed, and it is never counted as having another's or as a clock.
"""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Awaitable

from concordance.epoch.store import DiskError
from concordance.hub import disk
from concordance.hub.audit.blocks import DAY_S, day_of
from concordance.hub.audit.store import Counts, SummaryStore
from concordance.hub.consensus.peers import Peers
from concordance.hub.waiting import Changes
from concordance.wire.messages import AuditBlock, AuditBlocks, AuditHeld

log = logging.getLogger(__name__)

_PAGE_BYTES = 256 << 10
_ASK_AGAIN_S = 1.0
_STALLED_S = 1.0  # for one page to be written
_LATE_S = 10  # for a block to be copied, before that raises an alert


class SummaryExchange:
    """Copies summaries between replicas, and deletes old ones."""

    def __init__(self, store: SummaryStore, peers: Peers, keep_days: int) -> None:
        self.changes = Changes()
        self._store = store
        self._peers = peers
        self._keep_days = keep_days
        self._held: dict[str, AuditHeld] = {}  # each replica's last request
        self._first_held: dict[str, Counts] = {}  # and its first, since this one started
        self._unanswered: set[str] = set()
        self._replies: dict[str, AuditBlocks] = {}
        self._copying_since_s: dict[str, float] = {}  # by sender
        self.own: dict[int, int] = {}  # the counts of the volumes that this run has written
        self._counts_by_second: deque[Counts] = deque([{}, {}], maxlen=_LATE_S)
        self._errors: dict[str, DiskError] = {}  # by what was being done

    @property
    def today(self) -> int:
        """The latest date of any replica in reach, since too early a one would lose summaries.

        Replicas out of reach count only if all have told of a later date.
        """
        linked = [self._held[peer].today for peer in self._peers.linked() if peer in self._held]
        told = min((each.today for each in self._held.values()), default=0)
        return max(self._own_day(), told, *linked)

    @property
    def unrecovered(self) -> list[str]:
        """The linked replicas that held summaries when this one started, which it still lacks."""

        def is_owed(peer: str) -> bool:
            if peer not in self._held:
                return True
            first, now = self._first_held[peer], self._held[peer].counts
            owed = {volume: min(count, now.get(volume, 0)) for volume, count in first.items()}
            return bool(self._beyond(owed, self._store.on_disk))

        linked = self._peers.linked() if self._peers.is_replica else []
        return [peer for peer in linked if peer in self._peers.keeping_audit and is_owed(peer)]

    @property
    def cannot_copy(self) -> str | None:
        """Why this disk lacks the last blocks that another hub sent, if it does."""
        if error := self._errors.get("copy"):
            return str(error)
        stalled_s = asyncio.get_running_loop().time() - _STALLED_S
        is_stalled = any(since_s < stalled_s for since_s in self._copying_since_s.values())
        return "its disk is too slow" if is_stalled else None

    @property
    def lag(self) -> str | None:
        """Why this replica may lack summaries that others hold, in plain words."""
        if self._errors:
            return str(next(iter(self._errors.values())))
        if peers := self.unrecovered:
            return f"recovering: copying the audit record from {', '.join(peers)}"
        return None

    @property
    def problem(self) -> str | None:
        """The `lag`, or else that this replica has been alone in holding some summaries."""
        is_alone = self._peers.names and not self.are_copied(self._counts_by_second[0])
        return self.lag or ("some answers are on record at no other replica" if is_alone else None)

    def offer(self, blocks: tuple[AuditBlock, ...]) -> None:
        """Takes this hub's new blocks, which others may copy before this disk has them."""
        self._store.unsaved += blocks
        self.own |= {block.volume: block.number + 1 for block in blocks}
        self.changes.notify()

    def are_copied(self, counts: Counts) -> bool:
        """Whether each of these blocks was on another replica's disk when that one last asked."""
        lacking = [self._beyond(counts, held.counts).keys() for held in self._held.values()]
        return not set(counts).intersection(*lacking)

    def stores_with(self, counts: Counts) -> set[str]:
        """The hubs, this one too, whose stores are known to have had all these blocks."""
        stores: dict[str, Counts] = {name: held.counts for name, held in self._held.items()}
        stores[self._peers.own_name] = self._store.on_disk
        return {name for name, held in stores.items() if not self._beyond(counts, held)}

    def are_on_two(self, counts: Counts) -> bool:
        """Whether two stores have had each of these blocks."""
        return all(len(self.stores_with({volume: n})) >= 2 for volume, n in counts.items())

    def are_kept(self, counts: Counts) -> bool:
        """Whether this store has these blocks, or else two others have those that it lacks."""
        return self.are_on_two({v: counts[v] for v in self._beyond(counts, self._store.on_disk)})

    async def run(self) -> None:
        """Exchanges blocks with every replica, and deletes old ones, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._receive(tasks))
            for peer in self._peers.names:
                tasks.create_task(self._supply(peer))
            while True:
                await asyncio.sleep(1)
                self._counts_by_second.append(self._store.counts)
                self.changes.notify()
                await self._try("expire", disk.write(self._store.expire, self._first_day()))

    def _own_day(self) -> int:
        return int(time.time()) // DAY_S

    def _first_day(self) -> int:
        """Older volumes are too old for every replica in reach, and those are a majority."""
        others = [self._held[peer] for peer in self._peers.linked() if peer in self._held]
        days = [self._own_day() - self._keep_days, *(e.today - e.keep_days for e in others)]
        return min(days) if self._peers.is_replica + len(others) >= self._peers.majority else 0

    def _beyond(self, counts: Counts, others: Counts) -> dict[int, int]:
        """The volumes still worth keeping in which `counts` go further, and where `others` end."""
        first_day = self._first_day()
        return {
            volume: others.get(volume, 0)
            for volume, count in counts.items()
            if count > others.get(volume, 0) and day_of(volume) >= first_day
        }

    async def _receive(self, tasks: asyncio.TaskGroup) -> None:
        followed: set[str] = set()
        while True:
            peer, message = await self._peers.audit_messages.get()
            if isinstance(message, AuditHeld):
                if peer in self._peers.names:
                    self._held[peer] = message
                    self._first_held.setdefault(peer, message.counts)
                    self._unanswered.add(peer)
            elif message is not None:
                self._replies[peer] = message
            else:
                self._counts_by_second += [self._store.counts] * 2  # a new link gets all at once
                if self._peers.is_replica:
                    self._ask(peer)
                    if peer not in followed:
                        followed.add(peer)
                        tasks.create_task(self._follow(peer))
            self.changes.notify()

    def _ask(self, peer: str) -> None:
        held = AuditHeld(dict(self._store.on_disk), self._own_day(), self._keep_days)
        self._peers.send_audit(peer, held)

    async def _follow(self, peer: str) -> None:
        while True:
            if await self.changes.until(lambda: peer in self._replies, _ASK_AGAIN_S):
                self._copying_since_s[peer] = asyncio.get_running_loop().time()
                blocks = self._replies.pop(peer).blocks
                is_saved = await self._try("copy", disk.write(self._store.add, blocks))
                del self._copying_since_s[peer]
                if not is_saved:
                    await asyncio.sleep(_ASK_AGAIN_S)
                # Every replica is told, so that no other sends the same blocks.
                for each in dict.fromkeys([*self._peers.names, peer]):
                    self._ask(each)
                self.changes.notify()
            else:
                self._ask(peer)

    async def _supply(self, peer: str) -> None:
        def wanted() -> dict[int, int]:
            if peer not in self._unanswered:
                return {}
            offered = {**self._counts_by_second[-2], **self.own}
            return self._beyond(offered, self._held[peer].counts)

        while True:
            await self.changes.until(wanted)
            firsts = wanted()
            self._unanswered.remove(peer)
            page: list[AuditBlock] = []
            await self._try(f"supply {peer}", asyncio.to_thread(self._fill, page, firsts))
            if page:
                self._peers.send_audit(peer, AuditBlocks(page))

    def _fill(self, page: list[AuditBlock], firsts: Counts) -> None:
        """The volumes that lack least go first, so that no backlog holds up new answers."""
        counts, size_bytes = self._store.counts, 0
        for volume in sorted(firsts, key=lambda each: counts.get(each, 0) - firsts[each]):
            for block in self._store.blocks_of(volume, firsts[volume]):
                page.append(block)
                if (size_bytes := size_bytes + len(block.data)) >= _PAGE_BYTES:
                    return

    async def _try(self, job: str, work: Awaitable[None]) -> bool:
        try:
            await work
        except DiskError as error:
            if job not in self._errors:
                log.error("%s", error)
            self._errors[job] = error
            return False
        self._errors.pop(job, None)
        return True
