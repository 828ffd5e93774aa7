"""Other ways to treat a condition's several names, as scorers for the benchmarks.

export PYTHONPATH=journal/experiments/names
python benchmarks/set_sizes.py WORKLOAD --scorer ways:union_of_common
python benchmarks/snooping.py 4000 --scorer ways:union_of_common
"""

from concordance.node.search.candidates import Name
from concordance.node.search.profiles import Profiler
from concordance.node.search.scorer import open_scorer

each_alone = Profiler._labelled


def together(self, names, longer):
    if not names:
        return []
    name = Name(b"".join(each.spelled for each in names), names[0].scope, names[0].family)
    found = self._findings(name.spelled, longer, name.scope)
    return [(name, found)] if found else []


def union_of_common(name, options):
    """The names that pass the floor make one group."""
    Profiler._labelled = lambda self, candidate, longer: together(
        self, [name for name, _ in each_alone(self, candidate, longer)], longer
    )
    return open_scorer(name, options)


def commonest(name, options):
    """Only the name with the most patients counts."""
    Profiler._labelled = lambda self, candidate, longer: sorted(
        each_alone(self, candidate, longer), key=lambda each: -each[1].patients * each[1].certainty
    )[:1]
    return open_scorer(name, options)
