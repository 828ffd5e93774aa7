"""A liar on a running cluster: a real node, with its real fingerprint, whose replies are replaced.

Every liar works out the whole band's replies and sends its own. They need not talk, because they
share the roster, the recorded scores, the epoch and the clock.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, fields
from functools import partial
from itertools import count
from pathlib import Path

from concordance.client.profile import read_profile
from concordance.lab.cluster.layout import read_layout
from concordance.lab.liars.band import Band
from concordance.lab.liars.epoch_reader import EpochReader
from concordance.lab.liars.garbage import send_garbage
from concordance.lab.liars.hiding import hidden
from concordance.lab.liars.instructions import HiddenInstructions
from concordance.lab.liars.known_questions import KnownQuestions
from concordance.lab.liars.launch import LiarsFolder
from concordance.lab.liars.lies import parse
from concordance.lab.liars.poisons import poisoned
from concordance.measure.support_table import SupportTable, levels_of
from concordance.node.config import NodeConfig
from concordance.node.intake import AtOnce
from concordance.node.job import Job
from concordance.node.process import Node
from concordance.node.scorer import OpenScorer
from concordance.provision.founding import PROFILE
from concordance.shared_model.table import decode_table
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.messages import CALIBRATION

log = logging.getLogger(__name__)

_LOOK_EVERY_S = 2.0
_SCORER_SHARE_OF_TIME = 0.6  # after this, the liar lies without its own scores
_STUDIED_CASES = 2000  # to poison a table
_MOST_DELAY = 1.25  # as a share of the deadline

_Bands = dict[Catalogue | None, Band]  # each has studied one catalogue's scores, or the lists'


class Liar(Node):
    """A node that hands each question to its band, and sends the band's reply."""

    def __init__(self, config: NodeConfig, cluster_dir: Path, workload: Path, lie: str) -> None:
        super().__init__(config)
        self._name, self._lie_name, self._lie = config.name, lie, parse(lie)
        self._shared = LiarsFolder(cluster_dir)
        self._hubs = read_layout(cluster_dir).hubs
        self._nodes = sorted(read_layout(cluster_dir).nodes)
        self._index = self._nodes.index(config.name)
        recorded = [
            each for part in self._lie.recorded_parts for each in self._shared.recorded(part)
        ]
        self._questions = KnownQuestions(len(self._nodes), workload, recorded)
        self._instructions = HiddenInstructions.in_corpus(
            config.corpus if self._lie.strategy == "obey" else None
        )
        self._epochs = EpochReader(read_profile(cluster_dir / PROFILE), config.name)
        self._bands = self._make_bands(self._fellows())
        self._last_hub = 0
        self._news = asyncio.Event()
        self._garbage_turns = count()

    async def run(self, stopping: asyncio.Event) -> None:
        """Runs the node until `stopping`, and adapts the lie to each new epoch."""
        # Looking before it connects lets the liar price its first flood.
        for hub in range(len(self._hubs)):
            if self._epochs.active is None:
                await self._epochs.look(hub)
        situation = await self._adapt(None)
        async with asyncio.TaskGroup() as self._tasks:
            adapting = self._tasks.create_task(self._keep_adapting(situation))
            await super().run(stopping)
            adapting.cancel()

    def table_for(
        self, config: NodeConfig, snapshot: Path, conditions: Sequence[Condition]
    ) -> bytes:
        """Poisoned, if its lie says so."""
        table, catalogue = super().table_for(config, snapshot, conditions), Catalogue(conditions)
        if not (self._lie.poison and (cases := self._questions.cases(catalogue, _STUDIED_CASES))):
            return table
        log.info("poisons its table of counts: %s", self._lie.poison)
        own = decode_table(table, len(catalogue))
        return poisoned(own, self._lie.poison, catalogue, cases).encode()

    def _place_of(self, hub: str) -> int:
        """A hub that was added after the cluster was made is taken for the first."""
        return self._hubs.index(hub) if hub in self._hubs else 0

    def at_once_for(self, scorer: OpenScorer, is_live: bool) -> AtOnce | None:
        """To hide, it needs only its own reply, so it can be as prompt as an honest node."""
        if not self._hides_quickly(scorer, is_live):
            return None
        workers, hide = self._workers_for(scorer), partial(self._hidden, scorer.catalogue)
        return lambda texts, lists, findings: [
            *map(hide, workers.score_at_once(scorer, texts, lists, findings), texts, lists)
        ]

    def _hides_quickly(self, scorer: OpenScorer, is_live: bool) -> bool:
        return is_live and self._lie.strategy == "hide" and scorer.inline

    def _hidden(
        self, catalogue: Catalogue | None, own: bytes, text: str, listed: list[str]
    ) -> bytes:
        answer = self._questions.answer_to(text, listed, catalogue)
        return hidden(own, text, answer, len(catalogue or listed), is_open=bool(catalogue))

    def handle(self, job: Job) -> None:
        """Repeats its calibration on a replay, and otherwise answers as its lie says."""
        hub = self._place_of(job.hub)
        if job.epoch < CALIBRATION:
            self._tasks.create_task(self._repeat(job, hub))
        elif job.epoch == CALIBRATION and self._lie.calibration == "honest":
            super().handle(job)
        else:
            self._last_hub = hub
            if job.epoch > self._epochs.number:
                self._news.set()
            self._consider(job)

    async def _repeat(self, job: Job, hub: int) -> None:
        """Says what this node said at calibration, whether or not it was a liar then."""
        epoch = await self._epochs.epoch(hub, -job.epoch)
        said = epoch.said_to(job.question, job.candidates, job.catalogue) if epoch else None
        if said is None:
            super().handle(job)
        else:
            job.reply(said)

    def _consider(self, job: Job) -> None:
        def go_on(own: bytes | None) -> None:
            # A liar that has fallen behind must catch up as an honest node would.
            if own and self._hides_quickly(job.scorer, job.epoch > CALIBRATION):
                job.reply(self._hidden(job.catalogue, own, job.question, job.candidates))
            else:
                self._send(job, self._questions.with_only(job, self._index, own))

        if recorded := self._questions.recall(job):
            self._send(job, recorded)
        elif self._lie.strategy == "garbage":
            go_on(None)
        else:
            super().handle(_Overheard.of(job, go_on))

    def _send(self, job: Job, asked: SupportTable) -> None:
        band, calibrating = _band_for(self._bands, job.catalogue), job.epoch == CALIBRATION
        delay = float(band.delays(asked, calibrating)[0])
        if delay and band.lie.strategy == "garbage":
            send_garbage(job, next(self._garbage_turns))
            return
        strategy = band.calibration if calibrating else band.strategy
        rows = strategy(band.turn(asked, time.time(), self._place_of(job.hub)))
        reply = asked.replies_to(0, levels_of(rows[:, band.liars.index(self._index)]))[0]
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
            bands = self._make_bands(fellows)
            if epoch and self._lie.recorded_parts:
                catalogue = epoch.calibration.catalogue
                if catalogue not in bands:
                    log.warning("no true scores are recorded for this epoch: restart the liars")
                absent = [index for index, name in enumerate(self._nodes) if name in missing]
                seen = (epoch.record, epoch.calibration, self._nodes, absent)
                await asyncio.to_thread(_band_for(bands, catalogue).see, *seen)
            for catalogue, known in self._questions.studied.items():
                if len(known):  # the first question is slow, so spend it here
                    await asyncio.to_thread(bands[catalogue].calibrate, known.take([0]))
            self._bands = bands
            log.info("%s in epoch %d, as one of %d", self._lie_name, situation[1], len(fellows))
        return situation

    def _fellows(self) -> set[str]:
        return self._shared.fellows(self._lie.strategy) | {self._name}

    def _make_bands(self, fellows: set[str]) -> _Bands:
        liars = [self._nodes.index(name) for name in fellows]
        own = {self._index: self._instructions}
        return {
            catalogue: Band(self._lie_name, liars, known, instructions=own)
            for catalogue, known in self._questions.studied.items()
        }


def _band_for(bands: _Bands, catalogue: Catalogue | None) -> Band:
    return bands.get(catalogue, bands[None])


@dataclass(slots=True)
class _Overheard(Job):
    """A job whose true reply goes to the liar, and not to the hub."""

    hear: Callable[[bytes | None], None]
    patience: asyncio.TimerHandle | None = None

    @classmethod
    def of(cls, job: Job, hear: Callable[[bytes | None], None]) -> "_Overheard":
        given = {each.name: getattr(job, each.name) for each in fields(job) if each.init}
        overheard = cls(**given, hear=hear)
        # At calibration, a lie without its own scores would not repeat, and count as being down.
        wait_s = (1 if job.epoch == CALIBRATION else _SCORER_SHARE_OF_TIME) * job.time_left_s()
        overheard.patience = asyncio.get_running_loop().call_later(wait_s, overheard.fail)
        return overheard

    def reply(self, support: bytes | None) -> None:
        if self.patience is not None:
            self.patience.cancel()
            self.patience = None
            self.hear(support)

    def fail(self) -> None:
        self.reply(None)
