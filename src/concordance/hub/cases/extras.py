"""Ends the extra cases along with the ordinary ones beside which they came.

Those may have been replaced since questions have changed, in strata too. A calibration keeps their
number in each cohort, so it makes no difference how many commands it takes to replace them.
It also keeps some of the confirmed ones' ids, each as a cohort that stands for its share of them.
"""

from collections import Counter
from collections.abc import Sequence

from concordance.hub.cases.case_list import Case, asked_in, terms_of
from concordance.hub.epochs.doubts import are_far_longer
from concordance.wire.catalogue import Catalogue

Cohorts = tuple[tuple[str, int], ...]
_CONFIRMED, _MOST_IDS = "confirmed ", 64


def cohorts_of(cases: Sequence[Case]) -> Cohorts:
    """Ids are hashes, so any of the confirmed ones will do."""
    ids = sorted(confirmed := _confirmed(cases))[:_MOST_IDS]
    shares = ((id, (len(confirmed) + at) // len(ids)) for at, id in enumerate(ids))
    return *sorted(_filed(cases).items()), *shares


def of_files(beside: Cohorts) -> Cohorts:
    """Those that can be counted before the confirmed cases have joined."""
    return tuple(each for each in beside if not each[0].startswith(_CONFIRMED))


def _filed(cases: Sequence[Case]) -> Counter[str]:
    return Counter(each.asked.cohort for each in cases if each.pool == "file" and each.is_held)


def _confirmed(cases: Sequence[Case]) -> set[str]:
    return {_CONFIRMED + each.asked.id for each in cases if each.pool == "confirmed"}


def are_too_long(cases: Sequence[Case], catalogue: Catalogue | None, alpha: float) -> bool:
    """Whether any stratum's typed ones may be easier than its live questions.

    Drawn ones need no check, since they raise the word limit.
    """
    extra = asked_in((each for each in cases if not each.fewest_words), "extra", "scored")
    if not (extra and catalogue):
        return False
    limit = terms_of(cases, alpha).fewest_words
    usual = asked_in(cases, "file", "scored") + asked_in(cases, "confirmed", "scored")
    strata = ([e for e in extra if e.answer in at] for at in map(set, catalogue.strata.values()))
    return any(are_far_longer(part, usual, limit) for part in (extra, *strata))


def are_outlived(cases: Sequence[Case], beside: Cohorts) -> bool:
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
