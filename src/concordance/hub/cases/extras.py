"""Ends the extra cases along with the ordinary ones beside which they came.

Those may have been replaced since questions have changed, in strata too. A calibration keeps their
number in each intake, so it makes no difference how many commands it takes to replace them.
It also keeps some of the confirmed ones' ids, each as an intake that stands for its share of them.
"""

from collections import Counter
from collections.abc import Sequence
from statistics import median

from concordance.epoch.record import CalibrationQuestion, Case
from concordance.hub.cases.case_list import asked_in
from concordance.reading.words import word_count
from concordance.wire.catalogue import Catalogue

Intakes = tuple[tuple[str, int], ...]
_CONFIRMED, _MOST_IDS = "confirmed ", 64
_FEWEST_FOR_A_LENGTH = 10
_FAR_LONGER, _WORDS_THAT_TELL_LITTLE = 4 / 3, 5


def intakes_of(cases: Sequence[Case]) -> Intakes:
    """Ids are hashes, so any of the confirmed ones will do."""
    ids = sorted(confirmed := _confirmed(cases))[:_MOST_IDS]
    shares = ((id, (len(confirmed) + at) // len(ids)) for at, id in enumerate(ids))
    return *sorted(_filed(cases).items()), *shares


def of_files(beside: Intakes) -> Intakes:
    """Those that can be counted before the confirmed cases have joined."""
    return tuple(each for each in beside if not each[0].startswith(_CONFIRMED))


def _filed(cases: Sequence[Case]) -> Counter[str]:
    real = (each for each in cases if each.is_held and not each.is_drawn)
    return Counter(each.asked.intake for each in real if each.pool == "file")


def _confirmed(cases: Sequence[Case]) -> set[str]:
    return {_CONFIRMED + each.asked.id for each in cases if each.pool == "confirmed"}


def are_too_long(cases: Sequence[Case], catalogue: Catalogue | None) -> bool:
    """Whether any stratum's extra cases may be easier than its live questions."""
    real = [each for each in cases if not each.is_drawn]
    if not ((extra := asked_in(real, "extra", "scored")) and catalogue):
        return False
    usual = asked_in(real, "file", "scored") + asked_in(real, "confirmed", "scored")
    strata = ([e for e in extra if e.answer in at] for at in map(set, catalogue.strata.values()))
    return any(_are_far_longer(part, usual) for part in (extra, *strata))


def _are_far_longer(
    extra: Sequence[CalibrationQuestion], ordinary: Sequence[CalibrationQuestion]
) -> bool:
    """Than the ordinary cases with their answers, or than all if those are few."""
    answers = {each.answer for each in extra}
    own = [each for each in ordinary if each.answer in answers]
    parts = extra, own if len(own) >= _FEWEST_FOR_A_LENGTH else ordinary
    if min(map(len, parts)) < _FEWEST_FOR_A_LENGTH:
        return False
    theirs, usual = (median(word_count(each.question) for each in part) for part in parts)
    return theirs > _FAR_LONGER * usual + _WORDS_THAT_TELL_LITTLE


def are_outlived(cases: Sequence[Case], beside: Intakes) -> bool:
    """Whether over half of those have gone, or of those from files."""
    ids = _confirmed(cases)
    now = _filed(cases) + Counter({name: count for name, count in beside if name in ids})
    parts = (Counter(dict(each)) for each in (beside, of_files(beside)))
    return any(2 * (then - now).total() > then.total() for then in parts)


def doubting(cases: Sequence[Case]) -> list[Case]:
    """With no extra case scored."""
    return [
        each._replace(fate="doubted") if (each.pool, each.fate) == ("extra", "scored") else each
        for each in cases
    ]
