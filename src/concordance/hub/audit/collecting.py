"""Brings deposits back from the nodes, puts them on two hubs' disks, and has them deleted.

Every hub that has a partner does so, for any hub's deposits. So it makes no difference whether the
hub that made them has returned, has lost its disk or has been removed.

A node gives its oldest file, a page at a time. A liar can withhold its copy, which an honest node
also has. It can't forge a deposit, and one that it gives again is skipped or is listed once.
"""

import asyncio
from contextlib import suppress

from concordance.hub.audit.deposits import Seals
from concordance.hub.audit.frames import Pending
from concordance.hub.audit.old_entries import catalogue_of
from concordance.hub.audit.retention import Retention
from concordance.hub.audit.two_disks import TwoDisks
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.waiting import Changes
from concordance.wire.api import service_of
from concordance.wire.channel import Channel
from concordance.wire.messages import DEPOSITS_PAGE_BYTES, Collect, Collected, Holding, Release

_REST_S, _SUMMARIES_PER_S = 0.05, 5_000  # after each page, and for all: questions come first
_RETRY_S = 1.0
_PAGE_S = 10.0
_MOST_PAGES = 512  # far more than an honest file has
_MOST_RECALLED = 200_000  # of the deposits with no replies, which cost little to take again


class Collector:
    """Follows each node that says that it holds some, until it holds none."""

    def __init__(
        self, seals: Seals, disks: TwoDisks, retention: Retention, links: NodeLinks, epochs: Epochs
    ) -> None:
        self._seals, self._disks, self._retention, self._epochs = seals, disks, retention, epochs
        self._meters = links.meters
        self.changes = Changes()
        self._holding: dict[Channel, asyncio.Future[Collected] | None] = {}  # with the next page
        self._new = asyncio.Queue[Channel]()
        self._keeping = asyncio.Lock()
        self._with_replies: set[bytes] = set()  # the nonces of deposits that are on two disks
        self._without: set[bytes] = set()
        links.listeners[Holding], links.listeners[Collected] = self._take_news, self._take_page

    @property
    def lag(self) -> str | None:
        """Says so while an honest node is sure to hold deposits, and this hub is taking them."""
        if not ((epoch := self._epochs.active) and self._disks.is_paired):
            return None
        names = {channel.peer.name for channel in self._holding if channel.responsive}
        cause = "catching up: copying from the nodes what a hub answered alone"
        return cause if len(names & epoch.panel.seats.keys()) > epoch.panel.budget else None

    async def run(self) -> None:
        """Collects until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                errands = self._meters[(channel := await self._new.get()).peer.name].errands
                tasks.create_task(errands.paying_for(self._follow(channel)))

    def _take_news(self, channel: Channel, _: Holding) -> None:
        if channel not in self._holding:
            self._holding[channel] = None
            self._new.put_nowait(channel)

    def _take_page(self, channel: Channel, page: Collected) -> None:
        if (awaited := self._holding.get(channel)) and not awaited.done():
            awaited.set_result(page)
            if not page.file:  # at once, since news of the next deposit may follow in this frame
                del self._holding[channel]

    async def _follow(self, channel: Channel) -> None:
        while channel.close_reason is None:
            await self._meters.turn_among(channel.peer.name, {e.peer.name for e in self._holding})
            with suppress(TimeoutError):
                if self._disks.is_paired and self._epochs.active:
                    file, data = await self._fetch(channel)
                    if not file:
                        break
                    if await self._keep(data):
                        channel.send(Release(file))
                        continue
            await asyncio.sleep(_RETRY_S)
        else:
            self._holding.pop(channel, None)
        self.changes.notify()

    async def _fetch(self, channel: Channel) -> tuple[int, bytes]:
        """The number and the content of the node's oldest file, or 0 if it has none."""
        file, data = 0, bytearray()
        for _ in range(_MOST_PAGES):
            awaited = self._holding[channel] = asyncio.get_running_loop().create_future()
            channel.allow(1, DEPOSITS_PAGE_BYTES, _PAGE_S)
            channel.send(Collect(file, len(data)))
            page = await asyncio.wait_for(awaited, _PAGE_S)
            if not (file := page.file):
                return 0, b""
            data += page.data
            await asyncio.sleep(_REST_S)
            if len(page.data) < DEPOSITS_PAGE_BYTES:
                return file, bytes(data)
        raise TimeoutError

    async def _keep(self, data: bytes) -> bool:
        """Whether all that the file holds is now on two hubs' disks."""
        async with self._keeping:
            first_day = self._retention.first_day()
            opened = await asyncio.to_thread(self._seals.open, data, first_day, self._is_known)
            pending = [each for same in opened.values() for each in same]
            newest = max((each.epoch for mark, each in pending if mark), default=0)
            if not (epoch := self._epochs.active) or epoch.panel.epoch < newest:
                return False  # this hub has yet to learn the names of their conditions
            if pending and not await self._disks.keep(await self._with_catalogues(pending)):
                return False
            if len(self._without) > _MOST_RECALLED:
                self._without.clear()
            for nonce, same in opened.items():
                has_replies = any(each.entry for _, each in same)
                (self._with_replies if has_replies else self._without).add(nonce)
            await asyncio.sleep(len(pending) / _SUMMARIES_PER_S)
            return True

    def _is_known(self, nonce: bytes) -> bool:
        return nonce in self._with_replies or nonce in self._without

    async def _with_catalogues(self, pending: list[Pending]) -> list[Pending]:
        wanted = sorted({(e.epoch, service_of(e.answer_id)) for mark, e in pending if mark})
        found = {each: await catalogue_of(self._epochs, *each) for each in wanted}
        return [(mark and found[e.epoch, service_of(e.answer_id)], e) for mark, e in pending]
