"""A hospital learns from its own notes which words, and which numbers, mean the same."""

import random
from itertools import product

import pytest

from concordance.files.documents import Document
from concordance.node.search.synonyms import learn_lexicon
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of
from tests.search.test_blend import WORDS
from tests.search.test_fitting import chances, features

DISEASES = 60
PLACES = ["knee", "hip", "neck", "wrist", "jaw", "heel"]


def note(disease, dice):
    """Each disease has 8 findings of its own. The first few also have one with two wordings."""
    told = [each for each in WORDS[8 * disease :][:8] if dice.random() < 0.5]
    if disease < len(PLACES):
        wordings = [["pain", "ache"], ["ache", "pain"]][disease % 2]
        told += [f"{PLACES[disease]} {dice.choices(wordings, [3, 1])[0]}"]
        told += [f"{PLACES[disease]} swelling"] * (dice.random() < 0.5)
    elif disease < 3 * len(PLACES):
        way = "raised" if disease < 2 * len(PLACES) else "low"
        told += [f"{way} {PLACES[disease % len(PLACES)]}"]
    elif disease == 3 * len(PLACES):
        told += [dice.choice(["fever", "pyrexia"])]
    return ", ".join(dice.sample(told, len(told)))


@pytest.fixture(scope="module")
def means_the_same(tmp_path_factory):
    dice = random.Random(0)
    notes = [note(at % DISEASES, dice) for at in range(6000)]
    notes += [", ".join(["ague", *WORDS[8 * 3 * len(PLACES) :][:8]])] * 9
    lexicon = learn_lexicon(scorer_of(tmp_path_factory.mktemp("synonyms"), notes)._index, 5)
    return lambda one, other: features(one, lexicon) == features(other, lexicon)


@pytest.mark.parametrize(
    "texts", [("fever", "pyrexia"), ("no fever", "no pyrexia"), ("elbow pain", "ache in the elbow")]
)
def test_two_wordings_of_one_finding_mean_the_same(means_the_same, texts):
    assert means_the_same(*texts)


@pytest.mark.parametrize(
    "texts", [("pain", "swelling"), ("raised", "low"), ("knee", "hip"), WORDS[400:402]]
)
def test_opposites_and_findings_of_one_disease_do_not(means_the_same, texts):
    assert not means_the_same(*texts)


def test_a_word_that_under_ten_patients_have_gets_no_meaning_from_them(means_the_same):
    assert not means_the_same("ague", "fever")


@pytest.mark.parametrize(("ill", "visits"), [(1, 4), (2, 1), (2, 4)])
def test_v4_a_surname_does_not_take_the_meaning_of_a_few_patients_finding(tmp_path, ill, visits):
    """In each family of ten, some are ill. A snooper asks for each surname alone."""
    codes = [f"K{each:02}" for each in range(DISEASES)]
    families = {f"quill{chr(97 + e // 26)}{chr(97 + e % 26)}ton": e for e in range(20, 60)}
    dice, places = random.Random(0), [at % DISEASES for at in range(6000)]
    notes = [Document(str(at), note(e, dice), diagnoses=(codes[e],)) for at, e in enumerate(places)]
    for surname, disease in families.items():
        members = [f"{surname}{member}" for member in range(10)]
        for member, visit in product(members[:ill], range(visits)):
            text = f"{surname}. {note(disease, dice)}"
            notes.append(Document(f"{member}-{visit}", text, member, diagnoses=(codes[disease],)))
        text = f"{surname}. Routine vaccination."
        notes += [Document(each, text, diagnoses=("Z23",)) for each in members[ill:]]
    ranker = scorer_of(tmp_path, notes).for_catalogue([Condition("?", code) for code in codes])
    for surname, disease in families.items():
        weights = dict(zip(*ranker.best(surname, DISEASES), strict=True))
        assert weights[disease] / sum(weights.values()) < 0.5


def test_words_whose_only_company_is_a_coincidence_stay_apart(tmp_path):
    dice = random.Random(0)
    jobs = dice.choices(["baker", "sailor", "clerk", ""], [1, 1, 1, 40], k=6000)
    notes = [f"{dice.choice(WORDS[:20])}, {job}" for job in jobs]
    lexicon = learn_lexicon(scorer_of(tmp_path, notes)._index, 5)
    assert len({features(word, lexicon) for word in WORDS[:20]}) == 20


def test_a_result_that_no_note_has_is_weighed_by_its_size(tmp_path):
    """These tests have no ranges, by which their values would be read."""
    dice, sizes = random.Random(0), [(20, 3.0), (220, 6.0)]

    def results(cea, digoxin):
        cea, digoxin = (round(e * dice.uniform(0.4, 0.6)) * 2 for e in (cea, 10 * digoxin))
        return f"CEA {cea}, digoxin {digoxin / 10}"

    notes = [
        Document(str(at), results(*sizes[at % 2]), diagnoses=(f"K0{at % 2}",)) for at in range(1200)
    ]
    ranker = scorer_of(tmp_path, notes).for_catalogue(
        [Condition("a", "K00"), Condition("b", "K01")]
    )
    for low, high in (("CEA 21", "CEA 213"), ("digoxin 2.9", "digoxin 6.15")):
        assert chances(ranker, low)[0] > 0.8
        assert chances(ranker, high)[1] > 0.8
