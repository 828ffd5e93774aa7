"""One calibration from start to end: score, choose, build, report and save."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import aclosing

from concordance.epoch.codec import calibration_digest
from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Member,
    ScoredQuestion,
)
from concordance.hub.calibration.questions import distinct, set_aside
from concordance.hub.calibration.report import report_on
from concordance.hub.calibration.scoring import Scoring, down_seats, too_many_down
from concordance.hub.config import HubConfig
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.muting.tuning import choose
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.tally import Panel
from concordance.hub.orders.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.hub.worker import Worker
from concordance.merge.errors import RuleError
from concordance.merge.limits import check_size, default_budget
from concordance.merge.rank import rank
from concordance.wire.api import CalibrationReport, CalibrationRequest, Progress
from concordance.wire.messages import CALIBRATION

log = logging.getLogger(__name__)

# Matches no node, so one that connects halfway through is not asked with an unknown snapshot.
_NEVER_REACHED = "never reached"
_ZERO_CUTOFF = (
    "the smallest cutoff is zero, so every set would hold every candidate: too many answers get "
    "no support once the budget's strongest nodes are left out. More documents, a lower privacy "
    "floor, a longer deadline, more calibration questions or a smaller budget would help"
)


class Calibrator:
    def __init__(
        self,
        config: HubConfig,
        secret: bytes,
        orders: StandingOrders,
        epochs: Epochs,
        links: NodeLinks,
        fanout: Fanout,
    ) -> None:
        self._config = config
        self._secret = secret
        self._orders = orders
        self._epochs = epochs
        self._links = links
        self._fanout = fanout
        self.progress: Progress | None = None

    async def calibrate(
        self, request: CalibrationRequest, abandoned: Callable[[], bool]
    ) -> CalibrationReport:
        """It stops if it is `abandoned` while scoring. After that, it runs to its end."""
        if self.progress is not None:
            raise HubRefusal("conflict", "this hub is already running a calibration")
        self.progress = Progress(0, 0)
        try:
            return await self._calibrate(request, self.progress, abandoned)
        except RuleError as error:
            raise HubRefusal("calibration_failed", str(error)) from error
        finally:
            self.progress = None

    async def _calibrate(
        self, request: CalibrationRequest, progress: Progress, abandoned: Callable[[], bool]
    ) -> CalibrationReport:
        previous, stored = await self._epochs.newest() or (None, None)
        if not request.trial:
            self._epochs.require_majority()
        default = sorted(
            request.default_candidates or (stored.default_candidates if stored else ())
        )
        questions = await asyncio.to_thread(_questions, request, default, stored)
        if request.default_candidates is None and not _suits(default, questions):
            default = []  # the stored list belongs to other questions
        _check_default(default, questions)
        aside = await asyncio.to_thread(set_aside, questions, self._secret)
        cutoff_rank = rank(len(questions) - len(aside), self._config.alpha)
        panel = self._panel(request, previous, len(questions) - len(aside))
        strict = bool(previous and previous.strict) if request.strict is None else request.strict
        if request.if_changed and previous and stored:
            same_questions = set(questions) == set(_stored_questions(stored))
            same_settings = (strict, tuple(default)) == (previous.strict, stored.default_candidates)
            if same_questions and same_settings and not _has_changed(panel, previous):
                return CalibrationReport(outcome="unchanged", epoch=previous.number)

        log.info("calibrating on %d questions", len(questions))
        progress.total = len(questions)
        scored = await Scoring(self._fanout, panel, progress, abandoned).run(
            questions, request.rate_per_s
        )
        calibration = Calibration(
            tuple(each for each in scored if each.asked.question not in aside),
            tuple(each for each in scored if each.asked.question in aside),
            tuple(default),
        )
        reports: list[CalibrationReport] = []

        async def change(newest: Epoch | None) -> Epoch:
            """Operators' mutings carry over from `newest`, so all that follows depends on it."""
            previous = newest.record if newest else None
            draft, notes = await self._draft(
                panel, scored, calibration, cutoff_rank, strict, previous
            )
            rule = await self._epochs.rule(draft, calibration)
            if rule.smallest_cutoff == 0:
                if not (request.force or request.trial):
                    detail = f"{_ZERO_CUTOFF}; --force saves it anyway"
                    raise HubRefusal("calibration_failed", detail)
                notes.append(_ZERO_CUTOFF)
            reports.append(await asyncio.to_thread(report_on, draft, calibration, rule))
            reports[-1].notes = notes
            return Epoch(draft, calibration)

        if request.trial:
            await change(await self._epochs.newest())
        else:
            record, acknowledged, _ = await self._epochs.propose(change)
            reports[-1].epoch = record.number
            reports[-1].outcome = "acknowledged" if acknowledged else "saved"
            log.info("epoch %d is %s", record.number, reports[-1].outcome)
        reports[-1].repeats = len(request.questions or questions) - len(questions)
        return reports[-1]

    def _panel(
        self, request: CalibrationRequest, previous: EpochRecord | None, questions: int
    ) -> Panel:
        """Each member at its newest snapshot."""
        names = self._orders.roster(self._config.members)
        if not names:
            raise HubRefusal(
                "calibration_failed", "there are no members; run `concordance member add`"
            )
        budgets = request.budget, previous and previous.budget, self._config.budget
        budget = next((b for b in budgets if isinstance(b, int)), default_budget(len(names)))
        check_size(len(names), budget, questions)
        deadline_ms = request.deadline_ms or (previous or self._config).deadline_ms
        away = [name for name in names if self._links.absence(name, "", None)]
        fingerprints = [
            _NEVER_REACHED if name in away else self._links.by_name[name].fingerprints[-1]
            for name in names
        ]
        panel = Panel(CALIBRATION, names, fingerprints, budget, deadline_ms)
        if len(away) > budget:
            raise too_many_down(away, panel)
        return panel

    async def _draft(
        self,
        panel: Panel,
        scored: list[ScoredQuestion],
        calibration: Calibration,
        cutoff_rank: int,
        strict: bool,
        previous: EpochRecord | None,
    ) -> tuple[EpochRecord, list[str]]:
        alpha = self._config.alpha
        down = down_seats(scored, panel)
        evidence = calibration.set_aside, panel.names, panel.budget, alpha, down, previous
        async with aclosing(Worker()) as worker:
            choice = await worker.run(choose, *evidence, int(time.time()))
        draft = EpochRecord(
            number=0,
            parent=previous.number if previous else 0,
            members=tuple(
                Member(name, "" if fingerprint == _NEVER_REACHED else fingerprint)
                for name, fingerprint in zip(panel.names, panel.fingerprints, strict=True)
            ),
            budget=panel.budget,
            alpha=alpha,
            rank=cutoff_rank,
            deadline_ms=panel.deadline_ms,
            power=choice.power,
            strict=strict,
            muted=choice.muted,
            released=choice.released,
            calibration_digest=await asyncio.to_thread(calibration_digest, calibration),
        )
        return draft, choice.notes


def _stored_questions(stored: Calibration) -> list[CalibrationQuestion]:
    return [each.asked for each in stored.cutoff + stored.set_aside]


def _questions(
    request: CalibrationRequest, default: list[str], stored: Calibration | None
) -> list[CalibrationQuestion]:
    if request.questions is not None:
        return distinct(request.questions, default)
    if stored is None:
        raise HubRefusal("not_calibrated", "no questions are stored yet; give a file of them")
    return _stored_questions(stored)


def _suits(default: list[str], questions: list[CalibrationQuestion]) -> bool:
    return not questions or len(default) <= max(len(each.candidates) for each in questions)


def _check_default(default: list[str], questions: list[CalibrationQuestion]) -> None:
    if len(set(default)) < len(default):
        raise HubRefusal("invalid_request", "the default list has duplicate candidates")
    if not _suits(default, questions):
        raise HubRefusal(
            "invalid_request", "the default list is longer than every calibration list"
        )


def _has_changed(panel: Panel, previous: EpochRecord) -> bool:
    """A node that is away now is no change. One that was down and is back is."""
    down = {mute.name for mute in previous.muted if mute.cause == "down"}
    before = {m.name: "" if m.name in down else m.fingerprint for m in previous.members}
    return (
        (panel.budget, panel.deadline_ms) != (previous.budget, previous.deadline_ms)
        or panel.names != list(before)
        or any(
            fingerprint not in (_NEVER_REACHED, before[name])
            for name, fingerprint in zip(panel.names, panel.fingerprints, strict=True)
        )
    )
