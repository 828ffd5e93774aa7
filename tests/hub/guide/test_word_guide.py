"""A guide that release 0.6.0 stored is read alike by every hub."""

import hashlib
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, strategies

from concordance.epoch.guide import CERTAIN
from concordance.epoch.word_guide import CELL, STEPS_IN_A_BIT, WordScorer, terms_in
from concordance.hub.guide import shown_file
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.guide.rare import CATALOGUE, DISEASES, cases

SAMPLE = Path(__file__).parents[2] / "samples" / "shown-cases-1"
TEACHERS, OTHERS = cases(500, 1), cases(1_500, 2)


def sample_guide():
    return shown_file.read(SAMPLE)[1].guide


def test_a_denial_lasts_to_the_end_of_its_sentence():
    read = terms_in("Nosebleeds and no FEVER, coughing.Rash; denies pain\nœdème")
    assert read == {"nosebl", "and", "!fever", "!coughi", "rash", "!pain", "œdème"}


def test_p5_a_stored_guide_gives_the_chances_that_it_gave_when_it_was_saved():
    scorer = WordScorer(sample_guide(), CATALOGUE)
    chances = [scorer.chances(each.question).tolist() for each in OTHERS]
    assert hashlib.sha256(repr(chances).encode()).hexdigest()[:16] == "8a7fa512384223e0"


@given(strategies.text(), strategies.sampled_from(OTHERS))
def test_the_integers_are_a_softmax_of_the_summed_weights(noise, case):
    guide, question = sample_guide(), f"{case.question} {noise}"
    rows = [at for at, term in enumerate(guide.terms) if term in terms_in(question)]
    sums = np.zeros(DISEASES)
    for place, weight in np.frombuffer(guide.cells, CELL).reshape(len(guide.terms), -1)[rows].flat:
        sums[place] += weight
    length = int(np.linalg.norm([guide.rarities[at] for at in rows]))
    odds = 2 ** (sums // length / STEPS_IN_A_BIT)
    chances = WordScorer(guide, CATALOGUE).chances(question)
    assert chances == pytest.approx(CERTAIN * odds / odds.sum(), abs=1.01)


def test_a_guide_follows_its_conditions_into_a_later_edition_and_into_lists():
    guide, (first, second, *_) = sample_guide(), CATALOGUE.conditions
    question = next(each.question for each in cases(200, 3, typical=6) if each.answer == 0)
    edition = Catalogue([Condition("new"), second, Condition("renamed", first.id)])
    chances = WordScorer(guide, edition).chances(question)
    listed = WordScorer(guide, None).chances(question, ["new", second.text, first.text.upper()])
    places = list(map(edition.place_of, ("new", second.text, "renamed")))
    assert chances[places].tolist() == listed.tolist() and listed[2] > 0.9 * CERTAIN
