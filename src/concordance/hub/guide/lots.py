"""Keeps the cases that set a guide's bar a fair sample of all the cases.

Lots take a share of the first cases to teach the guide, and those set no bar. If later cases all
did, the first ones' patients would weigh too little. So each later case faces a lot with the same
chance, and is *idle* if that falls on it: it neither teaches nor sets the bar.
"""

import hashlib
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from concordance.epoch.guide import Guide
from concordance.epoch.record import CalibrationQuestion

Cohorts = Sequence[Sequence[CalibrationQuestion]]  # the cases of each


def with_idle(guide: Guide, cohorts: Cohorts) -> Guide:
    """A cohort that has none of the cases that faced the first lots needs no others."""
    passed = set(guide.passed or ())
    settled, idle = passed.union(guide.teachers), set[str]()
    for cases in cohorts:
        ids = {each.id for each in cases}
        if not passed.isdisjoint(ids):
            idle.update(id for id in ids - settled if _lot(guide, id) < guide.share)
    return replace(guide, idle=tuple(sorted(idle)))


def with_lots(guide: Guide, drawn: int, passed: Sequence[str]) -> Guide:
    """Lots made so many cases its teachers, and passed over these."""
    return replace(guide, share=drawn / (drawn + len(passed) or 1), passed=tuple(sorted(passed)))


def with_lots_found(
    guide: Guide, main: Sequence[CalibrationQuestion], shown_ms: Mapping[str, int]
) -> Guide:
    """One that 0.7.0 stored says only who taught it. The others of their day and file passed."""
    teachers = set(guide.teachers)
    intakes = {each.intake for each in main if each.id in teachers}
    alike = [each for each in main if each.intake in intakes and each.id not in teachers]
    passed = [each for each in alike if shown_ms.get(each.id, 0) <= guide.frozen_ms] or alike
    intakes = {each.intake for each in passed}  # any other taught whole
    drawn = sum(each.id in teachers and each.intake in intakes for each in main)
    return with_lots(guide, drawn, [each.id for each in passed])


def _lot(guide: Guide, id: str) -> float:
    """It is the same at every calibration. No node is told a guide's time or a case's id."""
    digest = hashlib.sha256(f"{guide.frozen_ms} {guide.share} {id}".encode()).digest()
    return int.from_bytes(digest[:6]) / (1 << 48)
