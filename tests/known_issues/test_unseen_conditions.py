"""A snapshot that 0.7.0 made gives this condition 0.025, and a new one 0.003."""

from concordance.wire.catalogue import Condition
from tests.known_issues.showing import known, the_fault
from tests.search.corpora import scorer_of
from tests.search.test_fitting import CATALOGUE, chances, hospital


@known("the four recipes give far less benefit of the doubt than 0.7.0's constants did")
def test_a_condition_that_nobody_has_keeps_half_a_percent(tmp_path):
    conditions = [*CATALOGUE, Condition("tophaceous gout"), Condition("kuru")]
    ranker = scorer_of(tmp_path, hospital()).for_catalogue(conditions)
    *_, relative, unheard_of = chances(ranker, "podagra")
    assert relative > 0.005 and unheard_of > 0
    with the_fault():
        assert unheard_of > 0.005
