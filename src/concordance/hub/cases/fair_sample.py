"""Refuses where the stored cases can't stand for a new catalogue or default list.

Cases must be a fair sample of the patients whose answers can be given. A new edition changes which
patients those are, so the cases must change with it. If the hubs don't hold what that takes, the
operator has to give the file again.
"""

from collections.abc import Sequence

from concordance.epoch.record import ANY_CONDITION, Calibration
from concordance.hub.cases import lineage
from concordance.hub.cases.editions import Edition
from concordance.hub.refusal import HubRefusal
from concordance.wire.catalogue import Catalogue, fold


def require_cases_for_edition(edition: Edition, catalogue: Catalogue, stored: Calibration) -> None:
    """Refuses unless the stored cases show every patient of this edition as they are."""
    old, lacking = stored.catalogue, stored.history.lacking("file")
    cases = [each.asked for each in stored.cutoff]
    if remapped := edition.remapped:
        raise HubRefusal(
            "invalid_request",
            f"an earlier edition sent {remapped[0][:80]!r} to another condition, and the stored "
            "cases can't show which had that answer; give their first file again, with this map",
        )
    for was in lacking:
        if not (now := edition.carried(was)).candidates:
            condition = catalogue.conditions[now.answer]
            if lineage.is_narrower(condition, was.candidates):
                raise _which_patients(was.candidates[0], condition.text)
    if not cases:
        return
    added = edition.added
    if old is None:
        if any(each.candidates != stored.default_candidates for each in cases):
            raise _needs_the_file("the patients whose lists lacked their answers")
        listed = set(map(catalogue.place_of, stored.default_candidates))
        added = [each for at, each in enumerate(catalogue.conditions) if at not in listed]
    if added and not stored.history.is_whole:
        raise _needs_the_file(f"patients with {added[0].text!r}, as the catalogue adds it")
    if part := edition.parts_of_others.get(ANY_CONDITION):
        raise _needs_the_file(f"which patients have {part.text!r}")
    for each in cases:
        if old and each.answer in edition.subdivided:
            raise _which_patients(old.texts[each.answer], edition.subdivided[each.answer].text)
    former = dict(stored.history.former)  # a case that waits under a retired name may be too broad
    waiting = [each for each in lacking if fold(each.candidates[0]) in former]
    for each in map(edition.carried, [*cases, *waiting] if edition.split else ()):
        if not each.candidates and each.answer in edition.split:
            raise _which_patients(catalogue.texts[each.answer], edition.split[each.answer].text)


def require_cases_for_list(default: Sequence[str], stored: Calibration) -> None:
    """Refuses a default list with answers that the stored cases could not have had."""
    known = stored.catalogue.texts if stored.catalogue else stored.default_candidates
    cases = stored.cutoff
    if any(each.asked.candidates in ((), stored.default_candidates) for each in cases):
        folded = set(map(fold, known))
        if added := [each for each in default if fold(each) not in folded]:
            raise _needs_the_file(f"patients with {added[0]!r}, as the default list adds it")
    if lacking := stored.history.lacking("file"):
        raise HubRefusal(
            "invalid_request",
            f"{len(lacking):,} stored cases have answers that the catalogue lacks, which hubs can "
            "neither keep nor pay for without one; give a file in which each has a listed answer",
        )


def _which_patients(broad: str, narrow: str) -> HubRefusal:
    return _needs_the_file(f"which patients with {broad!r} have {narrow!r}")


def _needs_the_file(what: str) -> HubRefusal:
    return HubRefusal(
        "invalid_request",
        f"the stored cases can't show {what}; give a file with the cases of all patients. "
        "If none was left out or filed under a broader answer, `cases export` writes that file",
    )
