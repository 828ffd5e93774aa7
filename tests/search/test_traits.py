"""A fitted model's use of age and sex, and what a group shows of them."""

import random

import numpy as np
import pytest

from concordance.node.search.cells import choose_cells
from concordance.node.search.synonyms import learn_lexicon
from concordance.node.search.traits import features_of_traits
from concordance.reading import meanings
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of
from tests.search.test_fitting import cases_of, chances, features

LEXICON = meanings.lexicon_of(meanings.wording_meanings() | meanings.marked_numbers())
# Each has its patients, their mean age, the share who are women, and its one sign.
KINDS = {
    "early kuru": (300, 30, 0.5, "tremor"),
    "late yaws": (300, 70, 0.5, "tremor"),
    "pinta": (300, 50, 0.9, "rash"),
    "bejel": (300, 50, 0.1, "rash"),
    "infantile kuru": (12, 70, 0.5, "tremor"),
}
CONDITIONS = list(map(Condition, KINDS))


@pytest.fixture(scope="module")
def scorer(tmp_path_factory):
    dice, notes = random.Random(0), []
    for name, (count, age, women, sign) in KINDS.items():
        for _ in range(count):
            who = f"{round(dice.gauss(age, 9))} year old {'wo' * (dice.random() < women)}man"
            notes.append(f"{who} with {sign}, pulse {dice.randrange(20, 99)}. Diagnosis: {name}.")
    return scorer_of(tmp_path_factory.mktemp("traits"), notes)


def cells_of(scorer, seed=0):
    cases, index = cases_of(scorer, CONDITIONS), scorer._index
    return choose_cells(index, cases, learn_lexicon(index, 5), 5, seed)


def test_an_age_is_one_feature_however_it_is_put_and_no_other_number_is():
    ages = {features(e, LEXICON) for e in ("aged 45", "45 yo", "45 years old", "45-year-old")}
    [age] = frozenset.intersection(*ages)
    assert age in features_of_traits()
    for text in "pulse 45", "for 45 years", "mother aged 45", "history of gout aged 45":
        assert age not in features(text, LEXICON), text
    assert features("pulse 45", LEXICON) == features("pulse 45")
    assert features("also describes knee pain", LEXICON) == features("knee pain")


def test_age_and_sex_tell_conditions_apart_and_another_number_does_not(scorer):
    ranker = scorer.for_catalogue(CONDITIONS)

    def odds(question, first=0):
        one, other = chances(ranker, question)[first : first + 2]
        return one / other

    assert odds("aged 25, tremor") > 5 > 1 / 5 > odds("aged 78, tremor")
    assert 1 / 2 < odds("pulse 25, tremor") < 2
    assert odds("woman with rash", 2) > 3 > 1 / 3 > odds("man with rash", 2)


def test_a_small_group_shows_neither_and_no_group_has_a_cell_of_them(scorer):
    cells = cells_of(scorer)
    assert cells.patients.all() and len(cells.traits) == 2
    for trait in cells.traits:
        assert trait.patients[:4].all() and trait.patients[4] == trait.sums[4] == 0
    assert not np.isin(cells.vocabulary, features_of_traits()).any()


def test_a_mean_is_shown_in_steps_of_twice_its_error_and_is_right_on_average(scorer):
    shown = [cells_of(scorer, seed).traits[0] for seed in range(12)]
    means, age = np.array([e.sums[:4] / e.patients[:4] for e in shown]), shown[0]
    steps = (means - age.mean) / (2 * np.sqrt(age.variance / age.patients[:4]))
    assert steps == pytest.approx(np.rint(steps))
    assert means.mean(axis=0) == pytest.approx([30, 70, 50, 50], abs=2)
