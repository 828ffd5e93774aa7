"""Watches whether the promise holds on live questions, by their diagnoses and by their words.

People confirm what surprised them, or only what the set showed them. So only sampled answers count,
and nothing is assumed of those that nobody confirmed. The interval's low end takes them all as
misses. Its high end and the alarm take them all as covered. An alarm on those outcomes never has
more evidence than one on the true outcomes would, so no way of confirming makes it rise falsely.
That alarm is blind if few are confirmed. So a second one looks at the confirmed answers alone, and
says only that coverage is in doubt.

Both watches start afresh when an operator gives other cases or an edition adds conditions, and not
at every calibration: a diagnosis takes days to arrive, and nightly ones would leave none to count.
"""

import time
from bisect import bisect_left
from collections.abc import Sequence

from concordance.files.copies import originals
from concordance.hub.answering.coverage_alarm import RateAlarm
from concordance.hub.answering.question import Question
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.ledger.confirmations import (
    LEADS,
    NOT_PROVEN,
    REFUSED,
    Confirmation,
    Sample,
    Sampled,
)
from concordance.merge.binomial import wilson_interval
from concordance.wire.api import DEFAULT_SERVICE, LiveCoverage

NEWEST_SAMPLED = 2_000
_MOST_SAMPLED = 36_000  # as many as are drawn in the 90 days for which diagnoses usually may come
_CLOCKS_DIFFER_MS = 3_600_000
_SAMPLED_PER_RISK = 10_000
_QUESTIONS_PER_RISK = 10_000_000
_MOST_UNUSUAL = 0.05  # the share is 1% among questions that are like the calibration's
_WORDINGS_REMEMBERED = 10_000
_CHARACTERS_COMPARED = 120  # enough to tell cases apart, and little work for the event loop


def newest(drawn: Sequence[Sampled], sample: Sample, now_ms: int) -> list[Confirmation | None]:
    """What became of the newest draws, oldest first.

    Those from a clock that ran ahead push out no others. They still count, since it may be this
    hub's clock that is behind.
    """
    end = bisect_left(drawn, now_ms + _CLOCKS_DIFFER_MS, key=lambda each: each.time_ms)
    return [*_window(drawn[:end], sample), *_window(drawn[end:], sample)]


def _window(drawn: Sequence[Sampled], sample: Sample) -> list[Confirmation | None]:
    """Diagnoses can take weeks, so it reaches back until it holds the newest confirmed ones."""
    found, confirmed, length = list[Confirmation | None](), 0, NEWEST_SAMPLED
    for each in reversed(drawn[-_MOST_SAMPLED:]):
        found.append(sample.confirmation(each.answer_id))
        if found[-1]:
            confirmed, length = confirmed + 1, max(length, len(found))
            if confirmed == NEWEST_SAMPLED:
                break
    return found[:length][::-1]


def coverage_of(sampled: Sequence[Confirmation | None]) -> LiveCoverage | None:
    """The interval holds both for all the answers, and for those that were no repeats."""
    confirmed = [each for each in sampled if each]
    if not confirmed:
        return None
    unconfirmed, lows, highs = len(sampled) - len(confirmed), [], []
    for counted in confirmed, [each for each in confirmed if not each.is_repeat]:
        covered, total = sum(each.covered for each in counted), len(counted) + unconfirmed
        lows.append(wilson_interval(covered, total)[0])
        highs.append(wilson_interval(covered + unconfirmed, total)[1])
    share = sum(each.covered for each in confirmed) / len(confirmed)
    low, high = min(*lows, share), max(*highs, share)
    repeats = sum(each.is_repeat for each in confirmed)
    return LiveCoverage(share, low, high, len(confirmed), len(sampled), repeats)


def misses_too_often(sampled: Sequence[Confirmation | None], alpha: float) -> bool:
    """`sampled` is oldest first. Once the alarm is up, only confirmed answers bring it down."""
    alarm, copies = RateAlarm(alpha), _copies_in(sampled)
    for at, each in enumerate(sampled):
        if not (at in copies if each else alarm.rejected):
            alarm.bet(each is not None and not each.covered, 1 / _SAMPLED_PER_RISK)
    return alarm.rejected


def _copies_in(sampled: Sequence[Confirmation | None]) -> set[int]:
    """The repeats that a file would count once too. The others are patients who read alike."""
    confirmed = [(at, each) for at, each in enumerate(sampled) if each]
    firsts = originals(
        [((e.question or "")[:_CHARACTERS_COMPARED], e.diagnosis.text) for _, e in confirmed]
    )
    return {at for n, (at, each) in enumerate(confirmed) if each.is_repeat and firsts[n] != n}


class UnusualShare:
    """Whether too many questions are unusual. One that is asked again and again counts once."""

    def __init__(self) -> None:
        self.alarm = RateAlarm(_MOST_UNUSUAL)
        self._wordings: set[int] = set()

    def observe(self, question: str, is_unusual: bool) -> None:
        """Adds one question to the evidence."""
        if (wording := hash(question)) not in self._wordings:
            if len(self._wordings) >= _WORDINGS_REMEMBERED:
                self._wordings.clear()
            self._wordings.add(wording)
            self.alarm.bet(is_unusual, 1 / _QUESTIONS_PER_RISK)


class LiveWatch:
    """Samples callers' answers, and says what they show about an epoch's labelled questions."""

    def __init__(self, sample: Sample | None, service: str = DEFAULT_SERVICE) -> None:
        """A hub with no audit record has no `sample`, since it could check no confirmation."""
        self._sample, self._service = sample, service
        self._number, self._cases = 0, ""  # of the newest epoch that it has seen
        self._unusual = UnusualShare()
        self._revision = -1  # of the sample, for which `_verdict` holds
        self._verdict: tuple[LiveCoverage | None, bool] = None, False
        self._confirmed_miss_too_often = False

    def observe(self, question: Question, ticket: str = "") -> bool:
        """Takes a question that is on record, and says whether it is sampled.

        It counts toward the coverage of the epoch that took it, which may have ended since, and
        toward none if that claimed nothing.
        """
        epoch = question.epoch
        assert epoch is not None
        if epoch.watch == self._cases or epoch.record.number > self._number:
            self._follow(epoch)
            if question.is_unusual or not question.lack_of_proof:  # it may be refused for that
                self._unusual.observe(question.request.question, question.is_unusual)
        unproven = LEADS if question.request.accept_unproven else NOT_PROVEN
        cases = unproven if question.lack_of_proof else epoch.watch
        now_ms = time.time_ns() // 1_000_000
        return self._sample is not None and self._sample.draw(
            question.answer_id, cases, now_ms, ticket
        )

    def observe_refusal(self, id: str, ticket: str) -> None:
        """Draws a refused question as an answer is. It costs a rank, unless a copy is confirmed."""
        if self._sample is not None:
            self._sample.draw(id, REFUSED, time.time_ns() // 1_000_000, ticket=ticket)

    def are_questions_unusual(self, epoch: PreparedEpoch) -> bool:
        """Whether this hub's recent questions are worded unlike the labelled ones."""
        self._follow(epoch)
        return self._unusual.alarm.rejected

    def coverage(self, epoch: PreparedEpoch) -> tuple[LiveCoverage | None, bool]:
        """The figure from every hub's sampled answers, and whether they miss too often."""
        self._follow(epoch)
        if (sample := self._sample) and self._revision != sample.revision:
            drawn = [each for each in sample.answers(self._service) if each.cases == self._cases]
            sampled = newest(drawn, sample, time.time_ns() // 1_000_000)
            self._verdict = coverage_of(sampled), misses_too_often(sampled, epoch.record.alpha)
            confirmed = [each for each in sampled if each]
            self._confirmed_miss_too_often = misses_too_often(confirmed, epoch.record.alpha)
            self._revision = sample.revision
        return self._verdict

    def is_in_doubt(self, epoch: PreparedEpoch) -> bool:
        """Whether coverage is too low unless misses are confirmed more readily than the rest."""
        return not self.coverage(epoch)[1] and self._confirmed_miss_too_often

    def _follow(self, epoch: PreparedEpoch) -> None:
        self._number = max(self._number, epoch.record.number)
        if epoch.watch != self._cases:
            self._cases, self._unusual, self._revision = epoch.watch, UnusualShare(), -1
