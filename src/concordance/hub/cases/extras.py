"""Ends the extra cases along with the ordinary ones beside which they came.

Those may have been replaced since questions have changed, in strata too. A calibration keeps their
number in each cohort, so it makes no difference how many commands it takes to replace them.
"""

from collections import Counter
from collections.abc import Sequence

from concordance.hub.cases.case_list import Case

Cohorts = tuple[tuple[str, int], ...]


def cohorts_of(cases: Sequence[Case]) -> Cohorts:
    """Of the cases from files."""
    counts = Counter(each.asked.cohort for each in cases if each.pool == "file" and each.is_held)
    return tuple(sorted(counts.items()))


def are_outlived(cases: Sequence[Case], beside: Cohorts) -> bool:
    """Whether over half of those have gone."""
    then = Counter(dict(beside))
    return 2 * (then - Counter(dict(cohorts_of(cases)))).total() > then.total()


def doubting(cases: Sequence[Case]) -> list[Case]:
    """With no extra case scored."""
    return [
        each._replace(fate="doubted") if (each.pool, each.fate) == ("extra", "scored") else each
        for each in cases
    ]
