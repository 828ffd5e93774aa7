"""A hospital's node: its scorers, and an outbound link to every hub."""

import asyncio
import sys
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from pathlib import Path

from concordance.node import pausing, running, snapshots, troubles
from concordance.node.config import NodeConfig, RecordConfig
from concordance.node.deposits import DepositBox
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.giving import Giver, table_to_give
from concordance.node.intake import AtOnce
from concordance.node.job import Job
from concordance.node.links import HubLinks
from concordance.node.looking import until_next_look_s
from concordance.node.memory import Memory
from concordance.node.record.recorder import Recorder
from concordance.node.renewing import Newest, keep_renewed
from concordance.node.scorer import OpenScorer
from concordance.node.versions import ScorerVersions
from concordance.node.workers import Workers
from concordance.wire.addresses import AddressBook
from concordance.wire.catalogue import Condition
from concordance.wire.channel import Handler
from concordance.wire.consortium import HubEntry
from concordance.wire.dialling import keep_linked
from concordance.wire.messages import Capacity
from concordance.wire.stream import watch_sessions
from concordance.wire.tls import Credentials, Introduction

_LOOK_AT_CERTIFICATE_S = 0.5
_SWITCH_INTERVAL_S = 0.0005  # a link waits a few of these for a scorer that holds the GIL
_TIMER_SLACK_NS = Path("/proc/self/timerslack_ns")


class Node:
    """Joins the parts. If a subclass wraps `handle`, every question passes through it."""

    def __init__(self, config: NodeConfig) -> None:
        config.check_support_step()
        # By default even a plug-in's `sleep(0)` gives up the core, and so its caches, on Linux.
        with suppress(OSError):
            _TIMER_SLACK_NS.write_text("1")
        self._config = config
        self._newest = Newest(config)
        self._credentials = Credentials(self._newest.files())
        running.lock(config.data_dir)
        snapshots.upgrade_exclusions(ExclusionsFile.of(config))
        self._versions = ScorerVersions(config)
        self._recorder = Recorder(config.data_dir, config.record or RecordConfig())
        self._deposits = DepositBox(config.data_dir, self._recorder.config.max_bytes)
        # Former settings keep their own limits: that scorer may not be safe in more threads.
        self._workers: dict[tuple[str, int, int], Workers] = {}

    def handle(self, job: Job) -> None:
        """Score one question, and reply now or later."""
        self._workers_for(job.scorer).submit(job)

    def at_once_for(self, scorer: OpenScorer, is_live: bool) -> AtOnce | None:
        """What replies to such batches as they arrive, with no job, if anything can."""
        if scorer.inline and type(self).handle is Node.handle:
            return partial(self._workers_for(scorer).score_at_once, scorer)
        return None

    def consider(
        self, scorer: OpenScorer, deadline_s: float, left_s: float
    ) -> tuple[bool, Capacity | None]:
        """Whether a batch that has not been read yet could be scored in time."""
        return self._workers_for(scorer).consider(scorer, deadline_s, left_s)

    def table_for(
        self, config: NodeConfig, snapshot: Path, conditions: Sequence[Condition]
    ) -> bytes:
        """The table of counts that hubs are given. It is called in a thread."""
        return table_to_give(config, snapshot, conditions)

    def wrap(self, links: HubLinks) -> Handler:
        """What the links' messages are given to. A subclass may stand in between."""
        return links

    async def run(self, stopping: asyncio.Event) -> None:
        """Keeps a link to every hub until `stopping`, and then finishes the questions it holds."""
        sys.setswitchinterval(_SWITCH_INTERVAL_S)
        config = self._config
        book = AddressBook(config.consortium, config.tls.authority, config.data_dir)
        self._credentials.introduction = Introduction(lambda: book.encoded)
        kept = Memory(config.consortium.id, config.data_dir)
        parts = self._versions, self.consider, self.handle, kept, self._recorder
        giver = Giver(config, self._recorder, self.table_for) if config.gives_counts else None
        links = HubLinks(book.consortium, book, *parts, self._deposits, giver, book.former)
        links.intake.has_room_for = lambda each, share: self._workers_for(each).has_room_for(share)
        links.intake.at_once_for = self.at_once_for
        links.intake.forms_habits = type(self) is Node and watch_sessions()
        with self._metrics(links), self._recorder.running():
            await self._serve(links, book, stopping)

    def _metrics(self, links: HubLinks) -> AbstractContextManager[None]:
        if (address := self._config.metrics_listen) is None:
            return nullcontext()
        from concordance.node.metrics import NodeMetrics  # most nodes needn't load an HTTP server

        parts = self._credentials, links, self._workers, self._recorder
        return NodeMetrics(self._config, *parts).served_at(address)

    async def _serve(self, links: HubLinks, book: AddressBook, stopping: asyncio.Event) -> None:
        drain = partial(self._drain, links)
        duties = [
            pausing.follow(self._config.data_dir, self._recorder, links.withdraw, drain),
            self._versions.run(links.versions_changed),
            self._follow_certificate(links),
            self._recorder.eraser.run(),
            self._recorder.refilling.run(),
            self._deposits.run(),
            troubles.keep_written(self._config.data_dir, partial(self._troubles, links)),
            keep_renewed(self._config, book),
            self._dial_every_hub(book, self.wrap(links)),
        ]
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, duties))
            await stopping.wait()
            links.leave()
            await drain()
            for task in tasks:
                task.cancel()

    def _troubles(self, links: HubLinks) -> Iterator[str]:
        if links.is_quarantined:
            yield "the operator has quarantined this node, so it gets no questions"
        for objection in links.objections:
            yield f"a hub leaves this node out, as {objection}; ask the operator"
        if self._recorder.is_failing:
            yield "the node's record can't be written; its log has the cause"
        scorers = filter(None, map(self._versions.find, self._versions.fingerprints))
        for fault in sorted({self._workers_for(each).fault for each in scorers} - {""}):
            yield f"the running node's last call failed: {fault}"

    async def _drain(self, links: HubLinks) -> None:
        await links.intake.drain()
        for workers in list(self._workers.values()):
            await workers.drain()

    async def _dial_every_hub(self, book: AddressBook, handler: Handler) -> None:
        """Links come and go with the answering-only hubs."""
        config, hubs = self._config, dict[str, HubEntry]()
        dialling: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                book.changed.clear()
                for name in dialling.keys() - book.hubs.keys():
                    dialling.pop(name).cancel()
                for name, hub in book.hubs.items():
                    hubs[name] = config.routed(hub)
                    if name not in dialling:
                        linking = keep_linked(name, hubs, self._credentials, handler, config.proxy)
                        dialling[name] = group.create_task(linking)
                await book.changed.wait()

    def _workers_for(self, scorer: OpenScorer) -> Workers:
        config = scorer.config
        kind = config.factory, config.concurrency, config.batch_size
        if kind not in self._workers:
            self._workers[kind] = Workers(config)
        return self._workers[kind]

    async def _follow_certificate(self, links: HubLinks) -> None:
        while True:
            await asyncio.sleep(until_next_look_s(_LOOK_AT_CERTIFICATE_S))
            if self._credentials.refresh(self._newest.files()):
                links.close_all("is being dialled again with the new certificate")
