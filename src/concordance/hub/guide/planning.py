"""Which guide a calibration gets: the stored one, that of an earlier trial, a new one or none.

A guide lasts exactly as long as all its teaching cases are stored.
"""

import math
import random
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.cohorts import within
from concordance.epoch.guide import Guide
from concordance.epoch.guided_rule import GuidedRule, secret_among
from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord
from concordance.hub.guide.fitting import fitted
from concordance.hub.guide.lesson import MOST_WORDS, Lesson, lesson_from, teachers_among
from concordance.hub.guide.lifts import Replies
from concordance.wire.api import MAX_CANDIDATES

# The fewest secret cases, times alpha. A guide that nobody has asked for must be worth its time.
_FEWEST_MISSES, _FEWEST_MISSES_UNASKED = 10, 20
_LONGEST_LIST_UNASKED = 256
_MOST_REPLIES = 160_000  # up to 120 MB


class Cases(NamedTuple):
    """A calibration before it is scored."""

    outline: EpochRecord
    unscored: Calibration
    shown_ms: Mapping[str, int]  # by id, when a node first saw each case that one has seen
    stored: frozenset[str] = frozenset()  # the ids of those that the stored guide has judged
    stored_ms: int = 0  # when that was frozen
    first_ms: int | None = None  # when nodes first saw any case at all

    @property
    def cutoff(self) -> list[CalibrationQuestion]:
        """The confirmed cases, and then those from files."""
        return [each.asked for each in self.unscored.cutoff]

    @property
    def scorers(self) -> tuple[str, ...]:
        """The fingerprints of the members that are there."""
        return tuple(each.fingerprint for each in self.outline.members if each.fingerprint)

    def fitting(self, guide: Guide | None) -> Guide | None:
        """The guide with those of the cases that it may know. None if a teaching case has gone.

        Liars knew those that were shown before it. They may also have known the patient of any
        later case from a file, unless it came before all else, and the nodes still have just the
        notes that taught it.
        """
        unscored = self.unscored
        every = (
            *self.cutoff,
            *(each.asked for each in unscored.extra),
            *unscored.history.lacking("file"),
        )
        ids = {each.id for each in every}
        if guide is None or not ids.issuperset(guide.teachers):
            return None
        earlier = (id for id, time_ms in self.shown_ms.items() if time_ms < guide.frozen_ms)
        known = ids.intersection([*guide.known, *earlier])
        is_first = self.first_ms in (None, guide.frozen_ms)
        if not (is_first and set(self.scorers) <= set(guide.scorers or ())):
            later = ids - self.stored if guide.frozen_ms == self.stored_ms else ids
            confirmed = self.outline.confirmed.cases if self.outline.confirmed else 0
            later = later - {each.id for each in self.cutoff[:confirmed]}  # which have their dates
            known.update(id for id in later if self.shown_ms.get(id) != guide.frozen_ms)
        known.difference_update(guide.teachers)
        return replace(guide, known=tuple(sorted(known)))

    def secret_from(self, guide: Guide) -> int:
        """How many of them would count for that guide's rank."""
        return secret_among(self.cutoff, {*guide.teachers, *guide.known}, self.outline)


class Prospect(NamedTuple):
    """What a calibration's guide would do."""

    guide: Guide
    secret: int
    rank: int
    size: float

    @staticmethod
    def of(cases: Cases, guide: Guide) -> "Prospect":
        """For a guide whose teaching cases are all there."""
        guide = cases.fitting(guide) or guide
        outline, teachers, cutoff = cases.outline, set(guide.teachers), cases.cutoff
        parts = [within(each, cases.unscored) for each in outline.cohorts] or [cases.unscored]
        if {e.intake for e in cutoff} != {e.intake for e in cutoff if e.id not in teachers}:
            # A file that teaches whole sets no bar, and its patients may be the harder ones.
            lowering = min(
                GuidedRule(outline, own, guide).lowering_for(outline, [e.asked for e in own.cutoff])
                for own in parts
            )
            guide = replace(guide, caution=math.floor(guide.caution * lowering))
        rule = GuidedRule(outline, parts[0], guide)
        return Prospect(guide, rule.secret, rule.rank, round(rule.size, 2))


def taught(cases: Cases, lesson: Lesson, replies: list[Replies], frozen_ms: int) -> Guide | None:
    """The guide from the nodes' replies to the lesson, if they said anything."""
    teachers = {each.id for each in lesson.teachers}
    others = [each for each in cases.cutoff if each.id not in teachers]
    guide = fitted(lesson, replies, frozen_ms, cases.outline.budget, others)
    known = tuple(cases.shown_ms)
    cases = cases._replace(first_ms=None)  # none of these is a later case
    return guide and cases.fitting(replace(guide, known=known, scorers=cases.scorers))


def planned(
    cases: Cases, stored: Guide | None, unsaved: Guide | None, is_wanted: bool, seed: bytes
) -> Guide | Lesson | str:
    """A guide to keep, the lesson for a new one, or why there can be neither."""
    if kept := cases.fitting(stored):
        return kept
    outline, cutoff = cases.outline, cases.cutoff
    fewest = math.ceil((_FEWEST_MISSES if is_wanted else _FEWEST_MISSES_UNASKED) / outline.alpha)
    filed = cutoff[outline.confirmed.cases if outline.confirmed else 0 :]  # the others come and go
    teachers = teachers_among(filed, cases.shown_ms, random.Random(seed))
    secret = secret_among(cutoff, {*cases.shown_ms, *(each.id for each in teachers)}, outline)
    if (unsaved := cases.fitting(unsaved)) and cases.secret_from(unsaved) > 1.5 * secret:
        return unsaved
    if secret < fewest:
        return (
            f"a new one needs {fewest:,} secret cases, and these give {secret:,}. A case is secret "
            f"if no node has been shown it, it doesn't teach, and none of the {outline.budget} "
            f"largest givers gave it. Add about {2 * fewest:,} unshown cases, from many hospitals"
        )
    most_words = min(MOST_WORDS, len(cutoff), _MOST_REPLIES // len(outline.members))
    lesson = lesson_from(teachers, cases.unscored.catalogue, most_words)
    longest = max([_LONGEST_LIST_UNASKED, *(len(each.candidates) for each in teachers)])
    if not lesson.candidates or len(lesson.listed) > (MAX_CANDIDATES if is_wanted else longest):
        return f"one needs a catalogue, or lists that share at most {MAX_CANDIDATES:,} candidates"
    return lesson if teachers and lesson.terms else "too few cases from files can teach one"
