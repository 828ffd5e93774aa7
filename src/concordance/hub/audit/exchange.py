"""Makes this replica hold every summary that any other holds, until it is too old to keep.

Each hub reports to each other how many blocks it has, of each volume. A replica is sent a page of
those that it lacks, and no other page on that link until it has dealt with this one. Blocks never
change, so one that comes from two hubs does no harm. That one exchange copies new blocks, and
refills a lost or an old disk. Another hub's blocks are passed on only after a second, by when their
writer has usually sent them.

Blocks that have been sealed into segments are not in pages. A report offers those files in their
place, and fetching.py copies them. The newest go first, since new blocks must wait for them.

A report may be old, since a link can be slow and a hub paused. So a replica that must know that it
lacks nothing starts a *round*. Each other hub packs what it has, and echoes the round in a report.

An answering-only hub reports like any other, but is sent nothing. So its store has only the blocks
that it packed, and it is never counted as having another's.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from importlib.util import find_spec
from itertools import islice
from typing import NamedTuple

from concordance.epoch.store import DiskError
from concordance.hub import disk
from concordance.hub.audit.archiving import Archiver
from concordance.hub.audit.blocks import day_of
from concordance.hub.audit.fetching import Fetcher
from concordance.hub.audit.retention import Retention
from concordance.hub.audit.segments import Segment
from concordance.hub.audit.store import Counts, SummaryStore
from concordance.hub.config import AuditConfig
from concordance.hub.consensus.peers import Peers
from concordance.hub.waiting import Changes
from concordance.wire.channel import Channel
from concordance.wire.messages import AuditBlock, AuditBlocks, AuditHeld

log = logging.getLogger(__name__)

_PAGE_BYTES = 256 << 10
_MOST_OFFERED = 256  # segments, in one report
_REPORT_EVERY_S = 1.0
_STALLED_S = 1.0  # for one page to be written
_LATE_S = 10  # for a block to be copied, before that raises an alert


class _Owed(NamedTuple):
    """What another hub had when it echoed a round."""

    round: int
    told_s: float
    counts: Counts


@dataclass
class _Link:
    """What has passed over one connection."""

    channel: Channel
    theirs: AuditHeld | None = None  # the last received
    is_answered: bool = True  # that report
    pages: int = 0
    pages_told: int = 0  # that the other has sent
    pages_heard: int = 0  # and that this hub has dealt with
    heard: int = 0  # the other's last round that this hub has echoed
    promised: Counts = field(default_factory=dict)  # what it had then, which is sent without delay
    owed: list[_Owed] = field(default_factory=list)  # the oldest and the newest that are unmet
    met: int = -1  # the last round whose blocks are on this disk. A link's first report is round 0.
    unoffered: Iterator[Segment] = field(default_factory=lambda: iter(()))


class SummaryExchange:
    """Copies summaries between replicas, and deletes old ones."""

    def __init__(
        self, store: SummaryStore, peers: Peers, config: AuditConfig, archivers: Sequence[Archiver]
    ) -> None:
        self.changes = Changes()
        self._store = store
        self._peers = peers
        self._told: dict[str, AuditHeld] = {}  # each hub's last report, on any link
        self.retention = Retention(store, peers, config, archivers, self._told)
        self._links: dict[str, _Link] = {}
        self._round = 0
        self._recovered: set[str] = set()  # the hubs that this run has once been level with
        self._replies: dict[str, AuditBlocks] = {}  # until they are dealt with
        self._copying_since_s: dict[str, float] = {}  # by sender
        self.own: dict[int, int] = {}  # the counts of the volumes that this run has written
        self._counts_by_second: deque[Counts] = deque([{}, {}], maxlen=_LATE_S)
        self._errors: dict[str, DiskError] = {}  # by what was being done
        self._fetcher = Fetcher(store, peers, self._note_added)
        self._reads_segments = find_spec("pyarrow") is not None

    @property
    def unrecovered(self) -> list[str]:
        """The linked replicas that may hold summaries which this one lost before it started."""
        linked = self._peers.linked() if self._peers.is_replica else []
        return [peer for peer in linked if peer in self._peers.keeping_audit - self._recovered]

    def without_segments(self, *, with_ids: bool) -> list[str]:
        """The hubs that may need blocks, since they have not said that they read such segments."""
        told = self._told.items()
        able = {name for name, e in told if e.reads_segments and (e.reads_ids or not with_ids)}
        unable = [e for e in self._peers.names if self._peers.may_report_audit(e) and e not in able]
        return unable if self._reads_segments else [self._peers.own_name, *unable]

    def start_round(self) -> int:
        """Asks every hub what it has now. Returns a number for `unread`."""
        self._round += 1
        for peer in self._peers.keeping_audit:
            self._report(peer)
        return self._round

    def unread(self, number: int) -> list[str]:
        """The hubs that may have had summaries, when that round began, which this disk lacks."""
        peers = self._peers

        def is_read(name: str) -> bool:
            if not (peers.is_connected(name) and name in peers.greeted):
                return False
            if not peers.may_report_audit(name):
                return True
            if (link := self._present(name)) is None:
                return False
            return link.met >= number

        return [name for name in peers.names + peers.answering if not is_read(name)]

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
        """Why this replica is known to lack summaries that others hold, in plain words."""
        if self._errors:
            return str(next(iter(self._errors.values())))
        if problem := self._fetcher.problem:
            return problem
        if peers := self.unrecovered:
            return f"recovering: copying the audit record from {', '.join(peers)}"
        linked = filter(self._peers.is_connected, sorted(self._links))
        links = map(self._present, linked if self._peers.is_replica else ())
        if peers := [e.channel.peer.name for e in links if e and e.owed and self._is_ahead(e)]:
            return f"catching up: copying the audit record from {', '.join(peers)}"
        return self.lack()

    def lack(self, first_day: int = 0) -> str | None:
        """Says so if summaries of that day or later are missing, and no replica may have them."""
        linked = filter(self._peers.is_connected, self._peers.names)
        restoring = (e for e in linked if e in self._told and self._told[e].is_restoring)
        elsewhere = (f"a restore at {name} has yet to copy older summaries" for name in restoring)
        return next(elsewhere, None) or self._store.lack(max(first_day, self.retention.first_day()))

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
        """Whether each of these blocks was on another replica's disk at that one's last report."""
        lacking = [self._beyond(counts, self._reach(e), e.first_day) for e in self._of_replicas()]
        return not set(counts).intersection(*lacking)

    def are_on_two(self, counts: Counts) -> bool:
        """Whether two stores have had each of these blocks."""
        stores = [
            *map(self._reach, self._of_replicas()),
            {**self._store.on_disk, **self._store.broken},
        ]
        return all(sum(not self._beyond({v: n}, e) for e in stores) >= 2 for v, n in counts.items())

    def are_kept(self, counts: Counts) -> bool:
        """Whether this store has these blocks, or else two others have those that it lacks."""
        return self.are_on_two({v: counts[v] for v in self._beyond(counts, self._store.on_disk)})

    async def run(self, pack: Callable[[], Awaitable[bool]]) -> None:
        """Exchanges blocks with every replica, and deletes old ones, until cancelled.

        `pack` offers the summaries that wait, and says whether it could.
        """
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._receive(tasks))
            tasks.create_task(self._echo(pack))
            tasks.create_task(self._expire())
            tasks.create_task(self._fetcher.run())
            tasks.create_task(self._peers.for_each(self._supply))
            while True:
                await asyncio.sleep(1)
                self._counts_by_second.append(self._store.counts)
                self.changes.notify()

    async def _expire(self) -> None:
        while True:
            await asyncio.sleep(1)
            await self._try("expire", self.retention.expire())
            await self.retention.keep_pace()
            await self.retention.save_date()

    def _of_replicas(self) -> list[AuditHeld]:
        return [self._told[name] for name in self._peers.names if name in self._told]

    def _reach(self, held: AuditHeld) -> Counts:
        """Its counts, but past the gaps of volumes that have one here too. Those may be final."""
        shared = {volume: n for volume, n in held.broken.items() if volume in self._store.broken}
        return held.counts | shared if shared else held.counts

    def _present(self, peer: str) -> _Link | None:
        link = self._links.get(peer)
        return link if link and link.channel is self._peers.channels.get(peer) else None

    def _is_ahead(self, link: _Link) -> bool:
        """Whether this disk lacks what the other had as the link opened, or some time ago."""
        late_s = asyncio.get_running_loop().time() - _LATE_S
        return link.met < 0 or any(each.told_s < late_s for each in link.owed)

    def _beyond(self, counts: Counts, others: Counts, first_day: int = 0) -> dict[int, int]:
        """The volumes still worth keeping in which `counts` go further, and where `others` end."""
        first_day = max(first_day, self.retention.first_day())
        return {
            volume: others.get(volume, 0)
            for volume, count in counts.items()
            if count > others.get(volume, 0) and day_of(volume) >= first_day
        }

    def _wanted(self, counts: Counts, held: AuditHeld) -> dict[int, int]:
        return self._beyond(counts, held.counts, held.first_day)

    async def _receive(self, tasks: asyncio.TaskGroup) -> None:
        followed: set[str] = set()
        while True:
            channel, message = await self._peers.audit_messages.get()
            peer = channel.peer.name
            if (link := self._links.get(peer)) is None or link.channel is not channel:
                link = _Link(channel, promised=self._store.counts)
                if channel is self._peers.channels.get(peer):
                    self._links[peer] = link
            if isinstance(message, AuditHeld):
                self._take(link, message)
            elif message is not None:
                self._replies[peer], link.pages_told = message, message.page
            else:
                self._report(peer)
            if peer not in followed:
                followed.add(peer)
                tasks.create_task(self._follow(peer))
            self.changes.notify()

    def _take(self, link: _Link, held: AuditHeld) -> None:
        self._told[link.channel.peer.name] = link.theirs = held
        link.pages_told, link.is_answered = held.pages, False
        now_s = asyncio.get_running_loop().time()
        link.owed[1:] = [_Owed(held.heard, now_s, held.counts | held.unsaved)]
        self._note_met(link)
        self._fetcher.offer(link.channel, filter(None, map(Segment.named, held.segments)))

    def _note_met(self, link: _Link) -> None:
        while link.theirs and link.owed:
            now = link.theirs.counts | link.theirs.unsaved  # it may have deleted some since
            owed = {volume: min(n, now.get(volume, 0)) for volume, n in link.owed[0].counts.items()}
            if self._beyond(owed, self._store.counts):
                return
            link.met = link.owed.pop(0).round
            self._recovered.add(link.channel.peer.name)

    def _report(self, peer: str) -> None:
        if (link := self._present(peer)) is None or peer not in self._peers.keeping_audit:
            return
        if peer not in self._replies:
            link.pages_heard = link.pages_told
        held = AuditHeld(
            counts=dict(self._store.on_disk),
            today=self.retention.own_day(),
            keep_days=self.retention.keep_days,
            unsaved={block.volume: block.number + 1 for block in self._store.unsaved},
            first_day=self.retention.first_day(),
            round=self._round,
            heard=link.heard,
            pages=link.pages,
            pages_heard=link.pages_heard,
            reads_segments=self._reads_segments,
            reads_ids=True,
            segments=self._segments_for(link),
            is_restoring=self._store.segments.is_restoring,
            broken=dict(self._store.broken),
            paced_day=self.retention.paced_day,
            oldest_day=min(self._store.days, default=self.retention.own_day()),
            unarchived_day=self._store.unarchived_day,
            archives=self.retention.archived_from(link.theirs.oldest_day if link.theirs else 0),
        )
        link.channel.send(held)

    def _segments_for(self, link: _Link) -> list[str]:
        """The newest, and others in turn, since counts don't show those that it has after a gap."""
        held, sealed = link.theirs, self._store.segments.by_volume
        if not (held and link.channel.peer.name in self._peers.names):
            return []
        firsts = self._wanted({volume: same[-1].end for volume, same in sealed.items()}, held)
        newest_first = sorted(firsts, reverse=True)
        lacking = (e for volume in newest_first for e in sealed[volume] if e.end > firsts[volume])
        offered = list(islice(lacking, half := _MOST_OFFERED // 2))
        if len(offered) == half:
            if not (further := list(islice(link.unoffered, half))):
                link.unoffered, further = lacking, list(islice(lacking, half))
            offered += further
        return [each.name for each in offered]

    def _note_added(self, *senders: str) -> None:
        """Every replica is told, so that no other sends the same."""
        for each in dict.fromkeys([*self._peers.names, *senders]):
            self._report(each)
        for link in self._links.values():
            self._note_met(link)
        self.changes.notify()

    async def _echo(self, pack: Callable[[], Awaitable[bool]]) -> None:
        def asking() -> list[tuple[_Link, int]]:
            links = self._links.values()
            return [(e, e.theirs.round) for e in links if e.theirs and e.theirs.round > e.heard]

        while True:
            await self.changes.until(asking)
            asked = asking()
            if not await pack():
                await asyncio.sleep(_REPORT_EVERY_S)
                continue
            for link, number in asked:
                link.heard, link.promised = number, self._store.counts
                self._report(link.channel.peer.name)
            self.changes.notify()

    async def _follow(self, peer: str) -> None:
        while True:
            if await self.changes.until(lambda: peer in self._replies, _REPORT_EVERY_S):
                await self._copy(peer, self._replies[peer])
                self._note_added(peer)
            else:
                self._report(peer)

    async def _copy(self, peer: str, page: AuditBlocks) -> None:
        self._copying_since_s[peer] = asyncio.get_running_loop().time()
        is_saved = await self._try("copy", disk.write(self._store.add, page.blocks))
        del self._copying_since_s[peer]
        if not is_saved:
            await asyncio.sleep(_REPORT_EVERY_S)
        if self._replies[peer] is page:  # or a new link has brought another
            del self._replies[peer]

    async def _supply(self, peer: str) -> None:
        def wanted() -> dict[int, int]:
            link = self._present(peer)
            if link is None or link.is_answered or (held := link.theirs) is None:
                return {}
            if held.pages_heard != link.pages:
                return {}
            offered = {**self._counts_by_second[-2], **self.own}
            return self._wanted(offered, held) | self._wanted(link.promised, held)

        while True:
            await self.changes.until(wanted)
            firsts, link = wanted(), self._links[peer]
            link.is_answered = True
            page: list[AuditBlock] = []
            await self._try(f"supply {peer}", asyncio.to_thread(self._fill, page, firsts))
            if page:
                link.pages += 1
                link.channel.send(AuditBlocks(page, link.pages))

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
