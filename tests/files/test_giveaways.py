"""Cases that name their own diagnosis."""

import pytest

from concordance.files.giveaways import giveaways, objection_to_giveaways
from concordance.wire.catalogue import Catalogue, Condition

CATALOGUE = Catalogue(
    [
        Condition("Heart failure, unspecified", "I50.9", ("CHF",)),
        Condition("Kidney stone (disorder)"),
        Condition("Hepatitis B"),
        Condition("肺炎"),
    ]
)


@pytest.mark.parametrize(
    ("question", "answer", "is_named"),
    [
        ("Imp: HEART-FAILURE.", "I50.9", True),
        ("Treating as chf", "Heart failure, unspecified", True),
        ("Coded I50.9", "Heart failure, unspecified", True),
        ("Stones in both kidneys", "Kidney stone (disorder)", True),
        ("诊断为肺炎。", "肺炎", True),
        ("Racing heart", "I50.9", False),
        ("Had hepatitis A", "Hepatitis B", False),
    ],
)
def test_a_name_is_found_as_clinicians_write_it(question, answer, is_named):
    assert giveaways([(question, answer)], CATALOGUE) == is_named


@pytest.mark.parametrize(
    ("named", "count", "is_refused"), [(49, 1000, False), (50, 1000, True), (4, 10, False)]
)
def test_a_few_such_cases_are_no_objection(named, count, is_refused):
    cases = [("likely gout", "gout")] * named + [("sore toe", "gout")] * (count - named)
    assert bool(objection_to_giveaways(cases, None)) == is_refused


def test_naming_every_option_gives_nothing_away():
    assert giveaways([("gout or flu?", answer) for answer in ["flu"] * 9 + ["gout"] * 9], None) == 0


@pytest.mark.parametrize(
    "pair",
    [
        ("Anaemia", "anemia"),
        ("Oesophagitis", "esophagitis"),
        ("brain tumour", "Brain tumor"),
        ("Crohns disease", "Crohn's disease"),
        ("Crohn disease", "Crohn’s disease"),
        ("pulmonary emboli", "Pulmonary embolus"),
        ("type II diabetes", "Type 2 diabetes"),
        ("B-12 deficiency", "B 12 deficiency"),
        ("pre-eclampsia", "Preeclampsia"),
        ("post-traumatic stress", "Post traumatic stress"),
        ("β thalassaemia", "Beta thalassemia"),
    ],
)
def test_a_name_is_found_in_each_spelling_that_the_scorer_knows(pair):
    for written, answer in pair, pair[::-1]:
        assert giveaways([(f"Referred with {written}.", answer)], None) == 1


def test_an_age_is_no_spelling_of_a_code():
    assert giveaways([("A 41 year old", "A41")], None) == 0
