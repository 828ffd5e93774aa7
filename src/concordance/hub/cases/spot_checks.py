"""Known-answer questions through the live path: the only sign that there are too many liars."""

import asyncio
import logging
import math
import random

from concordance.epoch.cohorts import cohorts_of
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.shapes import shape_of
from concordance.files.copies import also_in
from concordance.files.questions import read_questions
from concordance.hub.answering.answerer import Answerer
from concordance.hub.answering.coverage_alarm import CoverageAlarm
from concordance.hub.answering.question import Question
from concordance.hub.cases.editions import Edition
from concordance.hub.config import SpotCheckConfig
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.guide.shown import ShownCases
from concordance.hub.nodes.callers import SPOT_CHECK
from concordance.hub.refusal import HubRefusal
from concordance.reading.vocabulary import vocabulary_in
from concordance.wire.api import AskRequest, LabelledQuestion
from concordance.wire.cohorts import place_of

log = logging.getLogger(__name__)

_MOST_FAILURES = 10  # in a row


class SpotChecks:
    """Asks one of its questions now and then, and keeps the count of misses."""

    def __init__(
        self, config: SpotCheckConfig, epochs: ServiceEpochs, answerer: Answerer, shown: ShownCases
    ) -> None:
        self._shown, self._service = shown, config.service
        self._interval_s = config.interval_s
        self._epochs = epochs
        self._answerer = answerer
        self._questions = read_questions(config.questions, None, skips_identifying=True).questions
        self._written_ms = 1000 * config.questions.stat().st_mtime
        self._calibration = b""
        self._pool: list[LabelledQuestion] = []
        self._alarm: CoverageAlarm | None = None
        self._random = random.SystemRandom()
        self._failures = 0  # since the last check that was answered
        self._last_failure = ""
        self.covered = 0
        self.missed = 0

    @property
    def coverage_low(self) -> bool:
        """Whether the checks have missed too often for the promise to be holding."""
        return self._alarm is not None and self._alarm.rejected

    @property
    def problem(self) -> str | None:
        """Why no checks are being made, if so."""
        if self._calibration and not self._pool:
            return (
                "every spot-check question was used for calibration, has no candidates, or has "
                "too long a list, too few words or an answer that was split"
            )
        if self._failures >= _MOST_FAILURES:
            return f"the last {self._failures:,} spot checks got no answer: {self._last_failure}"
        return None

    async def run(self) -> None:
        """Asks one known question at a time, at random moments, until cancelled."""
        while True:
            # At random times, so that nodes can't tell a check by its rhythm.
            await asyncio.sleep(self._random.expovariate(1 / self._interval_s))
            if (epoch := self._epochs.current()) and not epoch.summary.unproven:
                try:
                    await self._follow(epoch)
                except (EOFError, OSError) as error:  # from the child process
                    log.warning("cannot choose the spot checks: %s", error)
                    self._failures, self._last_failure = self._failures + 1, str(error)
                    continue
                if self._pool and self._alarm is not None:
                    await self._check(self._random.choice(self._pool), self._alarm)

    async def _follow(self, epoch: PreparedEpoch) -> None:
        """Start afresh at each calibration, without the questions that it has seen."""
        if epoch.record.calibration_digest != self._calibration:
            await self._shown.note(each.question for each in self._questions)
            study = self._epochs.tables.study
            longest = math.inf if epoch.calibration.catalogue else epoch.summary.longest_list
            fitting = [each for each in self._questions if len(each.candidates or ()) <= longest]
            self._pool = await study(
                unseen, epoch.record, epoch.calibration, fitting, self._written_ms
            )
            if too_long := len(self._questions) - len(fitting):
                log.warning("%d spot checks have longer lists than the epoch takes", too_long)
            self._alarm = CoverageAlarm(epoch.record.alpha, len(self._pool)) if self._pool else None
            self._calibration = epoch.record.calibration_digest

    async def _check(self, known: LabelledQuestion, alarm: CoverageAlarm) -> None:
        request = AskRequest(known.question, [*known.candidates] if known.candidates else None)
        try:
            answer = await self._answerer.answer(
                Question(request, SPOT_CHECK, service=self._service)
            )
        except HubRefusal as refusal:  # it keeps the promise, but shows nothing
            self._failures, self._last_failure = self._failures + 1, refusal.problem.code
            return
        self._failures = 0
        covered = answer.holds(known.answer)
        self.covered += covered
        self.missed += not covered
        was_low = alarm.rejected
        alarm.observe(covered)
        if alarm.rejected and not was_low:
            log.error("spot checks show that coverage has fallen below its promise")


def unseen(
    record: EpochRecord,
    calibration: Calibration,
    questions: list[LabelledQuestion],
    written_ms: float = math.inf,
) -> list[LabelledQuestion]:
    """Those of the questions that this calibration's epochs can take, and that it has not used.

    An answer may be too broad if an edition has split it since their file was written.
    """
    split = {text for text, ms in calibration.history.split_ms if ms > written_ms}
    scored = calibration.cutoff + calibration.extra
    cohorts, default = cohorts_of(record, calibration), calibration.default_candidates
    vocabulary = vocabulary_in(calibration.vocabulary)

    def has_cohort(case: LabelledQuestion) -> bool:
        listed = () if calibration.catalogue else case.candidates or default
        shape = shape_of(vocabulary.reworded(case.question), listed, cohorts[0].reader)
        return place_of(shape, cohorts) is not None

    askable = list(filter(has_cohort, _askable(questions, calibration)))
    askable = [each for each in askable if not (calibration.catalogue and each.answer in split)]
    seen = also_in(
        [(each.question, each.answer) for each in askable],
        [(each.asked.question, calibration.answer_text(each.asked)) for each in scored],
    )
    return [each for each, is_seen in zip(askable, seen, strict=True) if not is_seen]


def _askable(known: list[LabelledQuestion], calibration: Calibration) -> list[LabelledQuestion]:
    """As this calibration's epochs take them, those whose answers are surely among the choices."""
    if (catalogue := calibration.catalogue) is None:
        default = calibration.default_candidates
        return [each for each in known if each.answer in (each.candidates or default)]
    edition = Edition(catalogue, calibration, {})
    answers = {each.answer for each in known}
    clear = answers - edition.doubts(answers).keys()
    places = {each: catalogue.place_of(edition.read(each)[0]) for each in clear}
    return [
        LabelledQuestion(each.question, catalogue.texts[place])
        for each in known
        if (place := places.get(each.answer)) is not None
    ]
