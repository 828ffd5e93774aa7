"""The one blend must suit wordy hospitals too, whose many rare conditions resemble common ones."""

import random

import numpy as np

from concordance.files.documents import Document
from concordance.merge.levels import MOST_NAMED
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of

FAMILIES, SIZE = 20, 10
SYLLABLES = [first + second for first in "bdfgklmprtvz" for second in "aiou"]
WORDS = [f"{first}{second}x" for first in SYLLABLES for second in SYLLABLES]
CATALOGUE = [Condition(WORDS[place], f"K{place:03}") for place in range(FAMILIES * SIZE)]
FINDINGS = WORDS[len(CATALOGUE) :]
IS_RARE = np.arange(len(CATALOGUE)) % SIZE > 1


def case(dice):
    """A family shares 12 findings, and each member has 6 of its own. The rest are anybody's."""
    [place] = dice.choices(range(len(CATALOGUE)), np.where(IS_RARE, 1, 30))
    shared, own = FINDINGS[place // SIZE * 12 :][:12], FINDINGS[300 + place * 6 :][:6]
    told = [each for each in shared + own if dice.random() < 0.05]
    told += dice.sample(FINDINGS[-150:], 20)
    return place, ", ".join(dice.sample(told, len(told)))


def test_rare_conditions_do_not_crowd_the_answer_out_of_a_reply_to_a_long_vague_question(tmp_path):
    dice = random.Random(0)
    notes = (case(dice) for _ in range(15_000))
    coded = [
        Document(str(at), text, diagnoses=(CATALOGUE[place].id,))
        for at, (place, text) in enumerate(notes)
    ]
    ranker = scorer_of(tmp_path, coded).for_catalogue(CATALOGUE)
    asked = [case(dice) for _ in range(1000)]
    replies = [(place, *ranker.best(question, MOST_NAMED)) for place, question in asked]
    share = np.mean([np.average(IS_RARE[list(named)], weights=each) for _, named, each in replies])
    true_share = np.mean([IS_RARE[place] for place, _ in asked])
    assert true_share / 2 < share < 2 * true_share
    assert np.mean([place in named[:50] for place, named, _ in replies]) > 0.85


def test_a_rare_condition_has_the_findings_of_its_look_alike_that_its_own_notes_lack(tmp_path):
    def notes(code, text, count):
        return [Document(f"{text}{at}", text, diagnoses=(code,)) for at in range(count)]

    corpus = notes("K000", "wheeze, cough", 400) + notes("K000", "wheeze, cough, stridor", 100)
    corpus += notes("K001", "podagra, limp", 500) + notes("K009", "unwell", 2000)
    corpus += notes("K002", "cough, wheeze", 8) + notes("K003", "limp, podagra", 8)
    ranker = scorer_of(tmp_path, corpus).for_catalogue(CATALOGUE[:4])
    weights = dict(zip(*ranker.best("stridor", 4), strict=True))
    assert weights[0] > weights[2] > 2 * weights[3]
