"""Which guides a calibration gets, and which of its cases are secret from each.

A case is secret from a guide only if hubs can tell that liars didn't know it when that was frozen:

- It is a confirmed question that was asked later. That is the ordinary way to renew a guide.
- It is from a file, and the guide was frozen before any node had seen anything.
- It is from a file that an operator vouches for, and nothing that hubs have speaks against that.

A guide with too few secret cases is kept as the *successor*, until confirmed ones prove it.
"""

import math
import random
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.cohorts import main_cases, within
from concordance.epoch.guide import CERTAIN, Guide
from concordance.epoch.guided_rule import GuidedRule, secret_among
from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord
from concordance.hub.guide.lots import with_idle, with_lots, with_lots_found
from concordance.reading.questions import FIRST_READER, packed, read_question
from concordance.shared_model.building import Built, build

# The fewest secret cases, times alpha. A guide that nobody has asked for must be worth its time.
_FEWEST_MISSES, _FEWEST_MISSES_UNASKED = 10, 20
_MOST_CONDITIONS_UNASKED = 256
_TEACHING_SHARE, _ENOUGH_TO_TEACH, _MOST_LEARNT_FROM = 1 / 3, 1_000, 2_000
_RECALLED_SHARE, _LEFT_FOR_THE_BAR = 0.6, 1_000  # if the guide learns words from its cases too


class Cases(NamedTuple):
    """A calibration before it is scored."""

    outline: EpochRecord
    unscored: Calibration
    shown_ms: Mapping[str, int]  # by id, when a node first saw each case that one has seen
    stored: frozenset[str] = frozenset()  # the ids of those that the stored guides have judged
    stored_ms: Collection[int] = ()  # when those were frozen
    first_ms: int | None = None  # when nodes first saw any case at all

    @property
    def cutoff(self) -> list[CalibrationQuestion]:
        """The confirmed cases, and then those from files."""
        return [each.asked for each in self.unscored.cutoff]

    @property
    def ids(self) -> set[str]:
        """Those of all its cases, scored or not."""
        extra = (each.asked for each in self.unscored.extra)
        return {each.id for each in (*self.cutoff, *extra, *self.unscored.history.lacking("file"))}

    @property
    def scorers(self) -> tuple[str, ...]:
        """The fingerprints of the members that are there."""
        return tuple(each.fingerprint for each in self.outline.members if each.fingerprint)

    @property
    def by_cohort(self) -> list[Calibration]:
        """The cases of each cohort, and the main one's first."""
        return [within(each, self.unscored) for each in self.outline.cohorts] or [self.unscored]

    def fitting(self, guide: Guide | None) -> Guide | None:
        """The guide with those of the cases that it may know. None if it can't serve here.

        Liars knew those that were shown before it. They may also have known the patient of any
        later case from a file, unless it came before all else, and every node is there to show that
        it still has just the notes that taught it.
        """
        if not (guide and guide.model and self.unscored.catalogue):
            return None
        cohorts = [[each.asked for each in own.cutoff] for own in self.by_cohort]
        if guide.passed is None:
            guide = with_lots_found(guide, cohorts[0], self.shown_ms)
        ids, confirmed = self.ids, self.outline.confirmed.cases if self.outline.confirmed else 0
        if not ids.issuperset(guide.recalled):  # a removed case's words must go with it
            return None
        earlier = (id for id, time_ms in self.shown_ms.items() if time_ms < guide.frozen_ms)
        held = ids.union(
            each.asked.id for each in self.unscored.history.unscored
        )  # they may return
        known = held.intersection([*guide.known, *earlier])
        is_first = self.first_ms in (None, guide.frozen_ms)
        if not (is_first and sorted(self.scorers) == sorted(guide.scorers or ())):
            later = ids - self.stored if guide.frozen_ms in self.stored_ms else ids
            later = later - {each.id for each in self.cutoff[:confirmed]}  # which have their dates
            known.update(id for id in later if self.shown_ms.get(id) != guide.frozen_ms)
        teachers = tuple(id for id in guide.teachers if id in ids)
        passed = tuple(id for id in guide.passed or () if id in held)
        if guide.frozen_ms in self.stored_ms or teachers != guide.teachers:
            # One that has come back, or that has another id now, may have taught it.
            strangers = ids.difference(self.stored if guide.frozen_ms in self.stored_ms else passed)
            known.update(id for id in strangers if self.shown_ms.get(id) == guide.frozen_ms)
        filed = {each.id for each in self.cutoff[confirmed:]}
        is_fair = teachers == guide.teachers or filed <= self.stored
        known.difference_update(teachers)
        guide = replace(guide, teachers=teachers, passed=passed, known=tuple(sorted(known)))
        return with_idle(guide if is_fair else _without_teachers(guide), cohorts)

    def kept_of(self, stored: Calibration) -> list[Guide]:
        """Its guides that can serve here, oldest first."""
        intakes = {each.asked.id: each.asked.intake for each in stored.cutoff}
        moved = {e.id for e in self.cutoff if intakes.get(e.id, e.intake) != e.intake}
        return [
            _without_teachers(e) if 2 * len(moved.intersection(e.teachers)) > len(e.teachers) else e
            for e in map(self.fitting, (stored.guide, stored.successor))
            if e
        ]

    def secret_from(self, guide: Guide) -> int:
        """How many of them would count for that guide's rank."""
        return secret_among(self.cutoff, guide.set_aside.union(guide.known), self.outline)


def _without_teachers(guide: Guide) -> Guide:
    """New patients may take their ids by reading alike. Those are the hard ones, so they count."""
    return replace(guide, teachers=(), known=tuple(sorted({*guide.known, *guide.teachers})))


class Prospect(NamedTuple):
    """What a calibration's guide would do."""

    guide: Guide
    secret: int
    rank: int
    size: float
    for_ceilings: float  # the part of it that buys cover for chosen conditions

    @staticmethod
    def of(cases: Cases, guide: Guide) -> "Prospect":
        """For a guide that can serve."""
        guide = replace(cases.fitting(guide) or guide, caution=CERTAIN)
        outline, teachers, cutoff = cases.outline, set(guide.teachers), cases.cutoff
        parts = cases.by_cohort
        rule = GuidedRule(outline, parts[0], guide)
        intakes = {each.intake for each in cutoff if each.id not in teachers}
        if rule.rank and intakes != {each.intake for each in cutoff}:
            # A file that teaches whole sets no bar, and its patients may be the harder ones.
            lowering = min(
                GuidedRule(outline, own, guide).lowering_for(outline, [e.asked for e in own.cutoff])
                for own in parts
            )
            guide = replace(guide, caution=math.floor(CERTAIN * lowering))
            rule = GuidedRule(outline, parts[0], guide)
        return Prospect(guide, rule.secret, rule.rank, round(rule.size, 2), rule.for_ceilings)


class Guides(NamedTuple):
    """What a calibration has of them."""

    proven: Prospect | None = None
    successor: Guide | None = None
    why_none: str = ""  # if it has neither

    @staticmethod
    def among(cases: Cases, guides: Sequence[Guide]) -> "Guides":
        """From at most two, oldest first. The rank pays for the choice."""
        prospects = [Prospect.of(cases, each) for each in guides]
        best = min(
            (e for e in prospects[::-1] if e.rank),
            key=lambda e: e.size - e.for_ceilings,
            default=None,
        )
        return Guides(best, None if best is prospects[-1] else prospects[-1].guide)


class Lesson(NamedTuple):
    """All of a guide that is fixed before a node is asked."""

    teachers: list[CalibrationQuestion]  # in random order
    has_secrets: bool  # or else it waits for confirmed cases
    spare: Sequence[CalibrationQuestion] = ()  # that teach too, if its cases' words prove useful


class Terms(NamedTuple):
    """On which a new guide may be taught."""

    is_wanted: bool
    is_first: bool  # no node has seen anything
    is_vouched_for: bool
    seed: bytes  # for lots that no node can foresee


def planned(cases: Cases, unsaved: Guide | None, terms: Terms) -> Guide | Lesson | str:
    """An earlier trial's guide, the lesson for a new one, or why there can be neither."""
    outline, cutoff, catalogue = cases.outline, cases.cutoff, cases.unscored.catalogue
    if catalogue is None:
        return "one needs a catalogue"
    misses = _FEWEST_MISSES if terms.is_wanted else _FEWEST_MISSES_UNASKED
    fewest, dice = math.ceil(misses / outline.alpha), random.Random(terms.seed)
    main = {each.asked.id for each in main_cases(outline, cases.unscored).cutoff}
    teachers = teachers_among(cutoff, cases.shown_ms, dice, main)
    secret = secret_among(cutoff, {*cases.shown_ms, *(each.id for each in teachers)}, outline)
    if (unsaved := cases.fitting(unsaved)) and unsaved.frozen_ms not in cases.stored_ms:
        may_be_secret = terms.is_first or terms.is_vouched_for
        if cases.secret_from(unsaved) >= max(fewest, 1.5 * secret * may_be_secret):
            return unsaved
    if not terms.is_wanted and len(catalogue) > _MOST_CONDITIONS_UNASKED:
        return "with so many conditions, one is taught only if that is asked for"
    if secret >= fewest:
        spare = _spare(cases, teachers, dice, main)
        used = {*cases.shown_ms, *(each.id for each in (*teachers, *spare))}
        return Lesson(
            teachers, True, spare if secret_among(cutoff, used, outline) >= 2 * fewest else ()
        )
    if terms.is_wanted and not terms.is_vouched_for:
        return Lesson(dice.sample(cutoff, len(cutoff)), has_secrets=False)
    return (
        f"a new one needs {fewest:,} secret cases, and these give {secret:,}. A case is secret "
        f"if no node has been shown it, it doesn't teach, and none of the {outline.budget} "
        f"largest givers gave it. Add about {2 * fewest:,} unshown cases, from many hospitals"
    )


def teachers_among(
    cases: Sequence[CalibrationQuestion],
    shown: Collection[str],
    dice: random.Random,
    main: Collection[str],
) -> list[CalibrationQuestion]:
    """Each intake that was mostly shown teaches, and lots are drawn for any more that are needed.

    No single case teaches for having been shown: short, hard questions recur, and would be lost.
    Lots are only for those of the `main` cohort, since the others have no cases to spare.
    """
    whole = _mostly_shown(cases, shown)
    spent = [each for each in cases if each.intake in whole]
    others = [each for each in cases if each.intake not in whole and each.id in main]
    wanted = min(int(_TEACHING_SHARE * (len(spent) + len(others))), _ENOUGH_TO_TEACH)
    teachers = spent + dice.sample(others, max(wanted - len(spent), 0))
    dice.shuffle(teachers)
    return teachers


def _mostly_shown(cases: Sequence[CalibrationQuestion], shown: Collection[str]) -> set[str]:
    """Those of their intakes that are."""
    balance = Counter[str]()
    for each in cases:
        balance[each.intake] += 1 if each.id in shown else -1
    return {intake for intake, lead in balance.items() if lead > 0}


def _spare(
    cases: Cases, teachers: list[CalibrationQuestion], dice: random.Random, main: Collection[str]
) -> list[CalibrationQuestion]:
    taken = {each.id for each in teachers}
    others = [each for each in cases.cutoff if each.id in main and each.id not in taken]
    every = len(teachers) + len(others)
    wanted = min(int(_RECALLED_SHARE * every), every - _LEFT_FOR_THE_BAR, _MOST_LEARNT_FROM)
    return dice.sample(others, max(wanted - len(teachers), 0))


def taught(cases: Cases, lesson: Lesson, tables: Sequence[bytes | None]) -> Guide | None:
    """The guide from the members' tables, if they hold anything. It has yet to be given a time."""
    outline, catalogue = cases.outline, cases.unscored.catalogue
    assert catalogue is not None
    whole = _mostly_shown(cases.cutoff, cases.shown_ms)
    # Confirmed cases will replace the teachers of one that waits, so it must hold none of them. Nor
    # may it hold a file that teaches whole, or none of that could show how hard its patients are.
    may_recall = lesson.has_secrets and not whole

    def built_from(some: list[CalibrationQuestion]) -> Built | None:
        teaching = [
            (packed(read_question(e.as_read, outline.reader or FIRST_READER).findings), e.answer)
            for e in some[:_MOST_LEARNT_FROM]
        ]
        return build(tables, catalogue, teaching, outline.budget, may_recall=may_recall)

    teachers = lesson.teachers
    if (built := built_from(teachers)) and built.recalls and lesson.spare:
        built = built_from(teachers := [*teachers, *lesson.spare])
    if not built:
        return None
    dropped = {*built.dropped, *built.malformed}
    given = {seat: outline.members[seat].name for seat, table in enumerate(tables) if table}
    guide = Guide(
        0,
        teachers=tuple(each.id for each in teachers),
        known=tuple(sorted(cases.shown_ms if lesson.has_secrets else cases.ids)),
        candidates=tuple((each.text, each.id or "") for each in catalogue.conditions),
        budget=outline.budget,
        scorers=cases.scorers,
        model=built.encoded,
        givers=tuple(name for seat, name in given.items() if seat not in dropped),
        dropped=tuple(name for seat, name in given.items() if seat in dropped),
        margin=built.margin,
        ceilings=tuple(built.ceilings.tolist()),
        recalled=tuple(e.id for e in teachers[:_MOST_LEARNT_FROM]) if built.recalls else (),
        service=outline.service,
    )
    main = {e.asked.id for e in cases.by_cohort[0].cutoff if e.asked.intake not in whole}
    passed = main.difference(guide.teachers)
    return with_lots(guide, len(main - passed) if passed else 0, [*passed])
