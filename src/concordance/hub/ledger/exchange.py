"""Passes standing orders between replicas, and counts how many hold them.

Each link carries the sender's log of orders in pages, each with a report of what its disk holds.
From the reports a replica learns three things, on which hub/ledger/currency.py builds:

    recovered  Since it started, all the others have held exactly what it holds: it has *matched*
               them. If every majority has one among them that was voting, it has then got back
               whatever it vouched for before any loss of its disk, and it votes. If not, it must
               first get that back from the nodes: see incarnation.py.
    answered   A majority of voters have sent all that they hold, after seeing a round that this
               replica started. It then holds every order that was saved before that round.
    saved      A majority of voters have had exactly the same map on disk. Any two such maps share a
               voter, so one includes the other. That lets a single mark stand for all of them.

In a view, the majority that saves is all of its members, by reports that name the view. Loading one
takes the place of matching all the others: see epoch/views.py.

A report counts only while its link lasts. A replica that restarts must hear from this one on a new
link before it votes again, so a report from a disk that is now lost is never counted after that.

An answering-only hub only copies the orders. Replicas count none of its reports, and take from it
only endings: of tokens that were revoked there while it reached no replica, or that they have lost.
No replica waits for it when recovering, so it can't tell what is saved, and makes no mark.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import msgspec

from concordance.epoch.quorum import Awaited, Quorum
from concordance.epoch.store import DiskError
from concordance.hub import disk
from concordance.hub.consensus.peers import Peers
from concordance.hub.ledger.chain import HEAD
from concordance.hub.ledger.removed_cases import ENDING, LONE_STAMP, is_lone_ending
from concordance.hub.ledger.standing import Holdings, StandingOrders, key_of
from concordance.wire.channel import Channel
from concordance.wire.messages import Confirmations, Order, Orders, OrdersReport

log = logging.getLogger(__name__)

PAGE_ORDERS = 1_000  # about 200 KB
_PAGE_BYTES = 256 << 10  # and one entry more, which still fits a frame: see gate.py
DRAWS_GATHER_S = 0.25
_SAVING_S = 2.0  # after any sign of it
_RETRY_S = 0.5
_NO_ORDER = Order(0, None)
_SAMPLED = key_of("sampled", "")
_CONFIRMED = key_of("confirmed", "")


@dataclass
class _ReplicaLink:
    """What has passed over one connection to another replica."""

    channel: Channel
    theirs: OrdersReport | None = None  # the last received
    ours: OrdersReport | None = None  # the last sent
    sent: int = 0  # a place in this replica's log, before which the other has everything
    # The keys in which the maps may have differed as the link opened, that are yet to be sent, and
    # the place in the log that they stand for.
    unlike: deque[str] = field(default_factory=deque)
    unlike_before: int = 0
    pages: int = 0
    head: Order | None = None  # the other's, until all else that it holds has come: see chain.py
    answered: int = 0  # the highest round that the other has answered as a voter
    had_all: int | None = None  # the revision at which this hub first held all that the other did
    copied: tuple[str, Holdings] | None = None  # likewise, since the other entered that view
    stored: int = 0  # a place in the other's log, before which everything is on this disk
    # Later such places, each with the revision that this disk must reach first.
    unstored: deque[tuple[int, int]] = field(default_factory=deque)
    # At an answering-only hub: all that the other has sent, and a place in this hub's log before
    # which every order has been compared with that.
    held: dict[str, Order] = field(default_factory=dict)
    compared: int = 0
    looked: int = 0  # likewise, for endings to send


class OrderExchange:
    """Keeps a running hub's orders on disk. Wait on the orders' `changes` for its news."""

    kind: type[Orders] = Orders  # the message that carries this map

    def __init__(self, orders: StandingOrders, peers: Peers) -> None:
        self.is_recovered = self.has_matched = False
        self.saved_revision = -1  # the orders before this place in the log are saved
        self.disk_error: DiskError | None = None
        self._orders = orders
        self._peers = peers
        self._links: dict[str, _ReplicaLink] = {}
        self._round = 0
        self.quorum = Quorum.of_any_majority([peers.own_name, *peers.names])

    @property
    def reaches_majority(self) -> bool:
        """Whether enough replicas are linked, and vote or soon will."""
        voters = len(self.voters()) + self.is_recovered
        return not self._peers.away() or voters >= self._peers.majority or self._peers.expect_view

    @property
    def has_copied(self) -> bool:
        """Whether this disk has all that the other members held once they were in the view."""
        on_disk = self._orders.on_disk

        def is_copied(link: _ReplicaLink | None) -> bool:
            if not (link and link.copied and link.copied[0] == self.quorum.view):
                return False
            held = link.copied[1]
            return on_disk.revision >= held.revision and on_disk.mark >= held.mark

        others = self.quorum.members - {self._peers.own_name}
        return all(map(is_copied, map(self._links.get, others)))

    @property
    def awaited(self) -> Awaited:
        """The members that hold up the saving of this disk's map, or of its mark."""
        ours = self._orders.on_disk
        if self.saved_revision < ours.revision:
            return self._late(self.saved_revision, lambda report: report.summary == ours.summary)
        return (
            self._late(ours.mark, lambda report: report.mark >= ours.mark) if ours.mark else set()
        )

    @property
    def _only_copies(self) -> bool:
        return self.kind is Orders and not self._peers.is_replica

    def voters(self) -> list[str]:
        """The other replicas that are linked, and vote."""
        reports = self._reports()
        return [name for name in self._peers.linked() if name in reports and reports[name].voting]

    def unmatched(self) -> list[str]:
        """The replicas that aren't known to have on disk just what this one has."""
        ours = self._orders.on_disk
        held = {name: (each.summary, each.mark) for name, each in self._reports().items()}
        return [name for name in self._peers.names if held.get(name) != (ours.summary, ours.mark)]

    def ahead(self) -> list[str]:
        """The replicas that have yet to send all that they held as their present links opened."""
        linked = self._reports().keys() & self._peers.linked()
        return sorted(name for name in linked if self._links[name].had_all is None)

    def recover(self) -> None:
        """Lets a replica that has matched the others vote, now that it has heard the nodes."""
        assert self.has_matched
        self.is_recovered = True
        self._orders.changes.notify()

    def start_round(self) -> int:
        """Asks the replicas for all that they hold. Returns a number for `is_answered`."""
        self._round += 1
        self._orders.changes.notify()
        return self._round

    def is_answered(self, number: int) -> bool:
        """Whether a majority of voters has sent all its orders since that round began."""
        links = (self._links.get(name) for name in self._peers.names)
        others = sum(link.answered >= number for link in links if link)
        return others + self.is_recovered >= self._peers.majority

    def is_mark_saved(self, mark: bytes) -> bool:
        """Whether a majority of voters has this mark, or a higher one, on disk."""
        ours = self._orders.on_disk.mark >= mark
        return self._has_majority(lambda report: report.mark >= mark, ours)

    def linked_peers_hold(self, mark: bytes) -> bool:
        """Whether every linked replica that has reported holds at least this mark."""
        reports = self._reports()
        awaited = reports.keys() & set(self._peers.linked()) - self._peers.stalled
        return all(reports[name].mark >= mark for name in awaited)

    async def run(self) -> None:
        """Sends, receives and stores orders as they change, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._receive())
            tasks.create_task(self._keep_on_disk())
            while True:
                self._count()
                for link in self._links.values():
                    self._send(link)
                await self._orders.changes.next()

    async def _receive(self) -> None:
        await self._orders.changes.until(lambda: not self._orders.is_withheld)
        while True:
            channel, message = await self._peers.order_messages[self.kind].get()
            name = channel.peer.name
            link = self._links.get(name)
            if channel is not self._peers.channels.get(name):
                if link and link.channel is channel:
                    del self._links[name]
            elif message is None:
                self._links[name] = _ReplicaLink(channel)
            elif link:
                self._take(link, message)
            self._orders.changes.notify()

    def _take(self, link: _ReplicaLink, message: Orders) -> None:
        orders, report = self._orders, message.report
        is_replica = link.channel.peer.name in self._peers.names
        page = dict(message.entries if is_replica else self._from_answering_hub(message.entries))
        link.head = page.pop(HEAD, link.head)
        if link.head and report.complete:
            page[HEAD], link.head = link.head, None
        lacks_nothing = link.sent == len(orders.log)  # so its own page need not go back to it
        orders.merge(page)
        if (is_same := report.summary == orders.summary) or lacks_nothing:
            link.sent = len(orders.log)
            link.unlike.clear()
        elif message.parts is not None:
            link.unlike = deque(orders.parts.keys_unlike(message.parts))
            link.unlike_before = len(orders.log)
        if self._only_copies:
            link.held |= message.entries
        if is_replica and (is_same or report.complete):
            self._raise_mark(report.mark)
            link.had_all = len(orders.log) if link.had_all is None else link.had_all
            if not link.copied or link.copied[0] != report.view:
                link.copied = report.view, orders.holdings
            link.answered = max(link.answered, report.heard if report.voting else 0)
        if report.sent > (link.theirs.sent if link.theirs else 0):
            link.unstored.append((report.sent, len(orders.log)))
        link.theirs = report
        if self._only_copies:
            self._follow_replicas()

    def _from_answering_hub(self, entries: Mapping[str, Order]) -> Mapping[str, Order]:
        return {key: entry for key, entry in entries.items() if is_lone_ending(key, entry)}

    def _follow_replicas(self) -> None:
        """An answering-only hub gives up what every replica lacks, or no order could end it.

        Those are orders that were lost with their disks. It can't remove a key, so it withdraws it.
        While its mark is above theirs it keeps them all. An ending it hands back instead.
        """
        orders, reports = self._orders, self._reports().values()
        if sum(each.complete and each.voting for each in reports) < len(self._peers.names):
            return
        if orders.mark > max(each.mark for each in reports):
            return
        links = [self._links[name] for name in self._peers.names]
        lost = {}
        for key in orders.log[min(each.compared for each in links) :]:
            theirs = [each.held.get(key, _NO_ORDER) for each in links]
            if orders.entries[key] not in theirs and not is_lone_ending(key, orders.entries[key]):
                lost[key] = max(theirs, key=lambda order: order.version)
                if key.startswith(ENDING) and not lost[key].version:
                    lost[key] = Order(LONE_STAMP, None)
        if lost:
            log.warning("gave up %d standing orders that no replica holds", len(lost))
            orders.merge(lost, overrule=True)
        for each in links:
            each.compared = len(orders.log)

    def _send(self, link: _ReplicaLink) -> None:
        """Send the next page once the last was taken, and a report whenever it changes."""
        theirs, on_disk = link.theirs, self._orders.on_disk
        is_ready = theirs and theirs.pages_heard == link.pages and not self._only_copies
        page = self._next_page(link) if is_ready else {}
        if self._only_copies:
            page = self._lone_endings(link)
        while link.unstored and link.unstored[0][1] <= on_disk.revision:
            link.stored, _ = link.unstored.popleft()
        report = OrdersReport(
            round=self._round,
            heard=theirs.round if theirs else 0,
            pages=link.pages,
            pages_heard=theirs.pages if theirs else 0,
            complete=link.sent == len(self._orders.log),
            voting=self.is_recovered,
            summary=b"" if self._only_copies else on_disk.summary,  # so that it is sent everything
            mark=b"" if self._only_copies else on_disk.mark,
            sent=link.sent if self.kind is Confirmations else 0,  # orders need no such echo
            stored=link.stored,
            view=self.quorum.view,
            may_vote=self.quorum.may_vote,
        )
        if page or report != link.ours:
            # An answering-only hub must be sent every order, and those are few.
            compares = link.ours is None and self.kind is Confirmations
            link.ours, parts = report, dict(self._orders.parts.checksums) if compares else None
            link.channel.send(self.kind(page, report, parts))

    def _lone_endings(self, link: _ReplicaLink) -> dict[str, Order]:
        orders = self._orders
        keys, link.looked = orders.log[link.looked :], len(orders.log)
        return {
            key: orders.entries[key] for key in keys if is_lone_ending(key, orders.entries[key])
        }

    def _next_page(self, link: _ReplicaLink) -> dict[str, Order]:
        page: dict[str, Order] = {}
        orders, size_bytes = self._orders, 0
        for _ in range(PAGE_ORDERS):
            if size_bytes >= _PAGE_BYTES or (key := self._next_key(link)) is None:
                break
            page[key] = orders.entries[key]
            size_bytes += len(msgspec.msgpack.encode((key, page[key])))
        link.pages += bool(page)
        return page

    def _next_key(self, link: _ReplicaLink) -> str | None:
        while link.unlike:
            if (key := link.unlike.popleft()) in self._orders.entries:  # or it has just expired
                return key
        link.sent = max(link.sent, link.unlike_before)
        if link.sent == len(self._orders.log):
            return None
        link.sent += 1
        return self._orders.log[link.sent - 1]

    def _count(self) -> None:
        if not self._peers.is_replica:
            return
        orders, on_disk = self._orders, self._orders.on_disk
        is_level = self.quorum.is_loaded or (self.quorum.is_open and self._is_matching())
        if not self.is_recovered and is_level:
            before, self.has_matched, self.is_recovered = (
                self.has_matched,
                True,
                self._is_outlived(),
            )
            if self.is_recovered or not before:
                orders.changes.notify()
        if self.saved_revision < on_disk.revision and self._has_majority(
            lambda report: report.summary == on_disk.summary, True
        ):
            self.saved_revision = on_disk.revision
            self._raise_mark(on_disk.summary)
            orders.changes.notify()

    def _raise_mark(self, mark: bytes) -> None:
        self._orders.raise_mark(mark)

    def _is_outlived(self) -> bool:
        voters = sum(report.voting for report in self._reports().values())
        return voters + self._peers.majority > len(self._peers.names) + 1

    def _is_matching(self) -> bool:
        return self._orders.on_disk == self._orders.holdings and not self.unmatched()

    async def _keep_on_disk(self) -> None:
        orders = self._orders
        while True:
            await orders.changes.until(lambda: orders.holdings != orders.on_disk)
            since = orders.on_disk.revision
            try:
                await disk.write(orders.write, *orders.unwritten())
            except DiskError as error:
                if not self.disk_error:
                    log.error("%s", error)
                self.disk_error = error
                orders.changes.notify()
                await asyncio.sleep(_RETRY_S)
            else:
                self.disk_error = None
                orders.changes.notify()
                await self._gather(since)

    async def _gather(self, since: int) -> None:
        """Returns when the next write may begin. The last began at `since` in the log."""

    def _reports(self) -> dict[str, OrdersReport]:
        """Each linked replica's last report."""
        return {
            name: link.theirs
            for name, link in self._links.items()
            if link.theirs and name in self._peers.names
        }

    def _has_majority(self, holds: Callable[[OrdersReport], bool], holds_here: bool) -> bool:
        votes_here = self.is_recovered and self.quorum.may_vote and holds_here
        own = {self._peers.own_name} if votes_here else set()
        return self.quorum.is_met(self._backers(holds) | own)

    def _backers(self, holds: Callable[[OrdersReport], bool]) -> set[str]:
        return {
            name
            for name, each in self._reports().items()
            if each.voting and each.may_vote and each.view == self.quorum.view and holds(each)
        }

    def _late(self, write: object, holds: Callable[[OrdersReport], bool]) -> Awaited:
        late = self.quorum.awaited(self._backers(holds) | {self._peers.own_name})
        return {(name, write) for name in late}


class ConfirmationExchange(OrderExchange):
    """For a map that never stops changing, so that replicas may never hold exactly the same.

    No node pins it, and so it needs no mark. An entry is *stored* once its writer's disk has it,
    and a majority of voters have. A replica that starts votes once its disk has all that each other
    has held since then. That includes every entry that was stored with the help of its old vote.
    """

    kind = Confirmations
    _rounds_seen, _saving_until_s = 0, 0.0
    _unstored: int | None = None  # the earliest place that is waited for

    @property
    def awaited(self) -> Awaited:
        """The members that hold up `is_stored`."""
        if (revision := self._unstored) is None or self.is_stored(revision):
            return set()
        return self._late(revision, lambda report: report.stored >= revision)

    def is_stored(self, revision: int) -> bool:
        """Whether a majority of voters, and this disk, have all of this log before that place."""
        is_here = self._orders.on_disk.revision >= revision
        is_so = is_here and self._has_majority(lambda report: report.stored >= revision, True)
        if self._unstored is None or revision <= self._unstored:
            self._unstored = None if is_so else revision
        return is_so

    def lacking(self, revision: int) -> list[str]:
        """The other hubs whose disks aren't known to have all of this log before that place."""
        stored = {name: link.theirs.stored for name, link in self._links.items() if link.theirs}
        hubs = self._peers.names + self._peers.answering
        return [name for name in hubs if stored.get(name, 0) < revision]

    def unmatched(self) -> list[str]:
        """The replicas that may have held, since this one started, what its disk lacks."""
        revision = self._orders.on_disk.revision
        had_all = {name: link.had_all for name, link in self._links.items()}
        return [n for n in self._peers.names if (at := had_all.get(n)) is None or at > revision]

    def _raise_mark(self, mark: bytes) -> None:
        """Nothing reads it, and it would cost a write."""

    def _is_outlived(self) -> bool:
        return True  # no node keeps this map, so there is nobody else to ask

    def _is_matching(self) -> bool:
        return not self.unmatched()

    async def _gather(self, since: int) -> None:
        """Draws share a write, unless some hub may be saving something, which waits for them."""
        orders, now = self._orders, asyncio.get_running_loop().time

        def is_saving() -> bool:
            rounds = self._round + sum(each.round for each in self._reports().values())
            are_draws = all(key.startswith(_SAMPLED) for key in orders.log[since:])
            if rounds != self._rounds_seen or not (are_draws and self.is_recovered):
                self._rounds_seen, self._saving_until_s = rounds, now() + _SAVING_S
            return now() < self._saving_until_s

        await orders.changes.until(is_saving, DRAWS_GATHER_S)

    def _from_answering_hub(self, entries: Mapping[str, Order]) -> Mapping[str, Order]:
        """Its draws, and any confirmation or erasure that the replicas lost with their disks.

        Otherwise nothing could show that confirmation, or erase it.
        """
        return {
            key: entry
            for key, entry in entries.items()
            if (key.startswith(_SAMPLED) and entry.version == 0) or key.startswith(_CONFIRMED)
        }
