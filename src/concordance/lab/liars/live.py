"""A liar on a running cluster: a real node, with its real fingerprint, whose replies are replaced.

Every liar works out the whole band's replies and sends its own. They need not talk, because they
share the roster, the recorded scores, the epoch and the clock.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, fields
from itertools import count
from pathlib import Path

import numpy as np

from concordance.client.profile import read_profile
from concordance.lab.cluster.layout import read_layout
from concordance.lab.liars.band import Band
from concordance.lab.liars.epoch_reader import EpochReader
from concordance.lab.liars.garbage import send_garbage
from concordance.lab.liars.instructions import HiddenInstructions
from concordance.lab.liars.known_questions import KnownQuestions
from concordance.lab.liars.launch import LiarsFolder
from concordance.lab.liars.lies import parse
from concordance.measure.support_table import SupportTable
from concordance.node.config import NodeConfig
from concordance.node.job import Job
from concordance.node.process import Node
from concordance.provision.founding import PROFILE
from concordance.wire.messages import CALIBRATION

log = logging.getLogger(__name__)

_LOOK_EVERY_S = 2.0
_SCORER_SHARE_OF_TIME = 0.6  # after this, the liar lies without its own scores
_MOST_DELAY = 1.25  # as a share of the deadline


class Liar(Node):
    """A node that hands each question to its band, and sends the band's reply."""

    def __init__(self, config: NodeConfig, cluster_dir: Path, workload: Path, lie: str) -> None:
        super().__init__(config)
        self._name, self._lie = config.name, lie
        self._shared = LiarsFolder(cluster_dir)
        self._hubs = [hub.name for hub in config.consortium.hubs]
        self._nodes = sorted(read_layout(cluster_dir).nodes)
        self._index = self._nodes.index(config.name)
        recorded = [self._shared.scores(part) for part in parse(lie).recorded_parts]
        self._questions = KnownQuestions(self._nodes, workload, recorded)
        self._instructions = HiddenInstructions.in_corpus(
            config.corpus if parse(lie).strategy == "obey" else None
        )
        self._epochs = EpochReader(read_profile(cluster_dir / PROFILE), config.name)
        self._band = self._make_band(self._fellows())
        self._last_hub = 0
        self._news = asyncio.Event()
        self._garbage_turns = count()

    async def run(self, stopping: asyncio.Event) -> None:
        # Looking before it connects lets the liar price its first flood.
        for hub in range(len(self._hubs)):
            if self._epochs.active is None:
                await self._epochs.look(hub)
        situation = await self._adapt(None)
        async with asyncio.TaskGroup() as self._tasks:
            adapting = self._tasks.create_task(self._keep_adapting(situation))
            await super().run(stopping)
            adapting.cancel()

    def handle(self, job: Job) -> None:
        hub = self._hubs.index(job.hub)
        if job.epoch < CALIBRATION:
            self._tasks.create_task(self._repeat(job, hub))
        elif job.epoch == CALIBRATION and self._band.lie.calibration == "honest":
            super().handle(job)
        else:
            self._last_hub = hub
            if job.epoch > self._epochs.number:
                self._news.set()
            self._consider(job)

    async def _repeat(self, job: Job, hub: int) -> None:
        """Says what this node said at calibration, whether or not it was a liar then."""
        epoch = await self._epochs.epoch(hub, -job.epoch)
        said = epoch.said.get((job.question, tuple(job.candidates))) if epoch else None
        if said is None:
            super().handle(job)
        else:
            job.reply(said)

    def _consider(self, job: Job) -> None:
        asked, is_recorded = self._questions.recall(job.question, job.candidates)
        if is_recorded or self._band.lie.strategy == "garbage":
            self._send(job, asked)
            return

        def go_on(own: bytes | None) -> None:
            if own is not None:
                asked.support[0, self._index] = np.frombuffer(own, "<u2")
            self._send(job, asked)

        super().handle(_Overheard.of(job, go_on))

    def _send(self, job: Job, asked: SupportTable) -> None:
        band, calibrating = self._band, job.epoch == CALIBRATION
        delay = band.calibration_delay if calibrating else band.delay
        if delay and band.lie.strategy == "garbage":
            send_garbage(job, next(self._garbage_turns))
            return
        strategy = band.calibration if calibrating else band.strategy
        rows = strategy(band.turn(asked, time.time(), self._hubs.index(job.hub)))
        reply = rows[0, band.liars.index(self._index)].astype("<u2").tobytes()
        if delay:
            wait_s = min(delay, _MOST_DELAY) * job.time_left_s()
            asyncio.get_running_loop().call_later(wait_s, job.reply, reply)
        else:
            job.reply(reply)

    async def _keep_adapting(self, situation: object) -> None:
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._news.wait(), _LOOK_EVERY_S)
            await self._epochs.look(self._last_hub)
            self._news.clear()
            situation = await self._adapt(situation)

    async def _adapt(self, before: object) -> object:
        """Forms the band afresh if its members, the epoch or the missing nodes have changed."""
        fellows, epoch = self._fellows(), self._epochs.active
        missing = self._epochs.missing - fellows
        situation = (fellows, self._epochs.number, missing)
        if situation != before:
            band = self._make_band(fellows)
            if epoch and band.lie.recorded_parts:
                absent = [index for index, name in enumerate(self._nodes) if name in missing]
                seen = (epoch.record, epoch.calibration, self._nodes, absent)
                await asyncio.to_thread(band.see, *seen)
            if len(known := self._questions.known):  # the first question is slow, so spend it here
                await asyncio.to_thread(band.calibrate, known.take([0]))
            self._band = band
            log.info("%s in epoch %d, as one of %d", self._lie, situation[1], len(fellows))
        return situation

    def _fellows(self) -> set[str]:
        return self._shared.fellows(parse(self._lie).strategy) | {self._name}

    def _make_band(self, fellows: set[str]) -> Band:
        liars = [self._nodes.index(name) for name in fellows]
        own = {self._index: self._instructions}
        return Band(self._lie, liars, self._questions.known, instructions=own)


@dataclass(slots=True)
class _Overheard(Job):
    """A job whose true reply goes to the liar, and not to the hub."""

    hear: Callable[[bytes | None], None]
    patience: asyncio.TimerHandle | None = None

    @classmethod
    def of(cls, job: Job, hear: Callable[[bytes | None], None]) -> "_Overheard":
        overheard = cls(**{each.name: getattr(job, each.name) for each in fields(job)}, hear=hear)
        wait_s = _SCORER_SHARE_OF_TIME * job.time_left_s()
        overheard.patience = asyncio.get_running_loop().call_later(wait_s, overheard.fail)
        return overheard

    def reply(self, support: bytes | None) -> None:
        if self.patience is not None:
            self.patience.cancel()
            self.patience = None
            self.hear(support)

    def fail(self) -> None:
        self.reply(None)
