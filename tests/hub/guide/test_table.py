"""The guide's table: what it learns, from whom, and that every hub reads it alike."""

import hashlib
import random
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, strategies
from msgspec.structs import replace

from concordance.epoch.guide import CELL, CERTAIN, STEPS_IN_A_BIT, GuideScorer, terms_in
from concordance.hub.guide import shown_file
from concordance.hub.guide.fitting import fitted
from concordance.hub.guide.lesson import lesson_from, teachers_among
from concordance.hub.guide.lifts import Replies
from concordance.merge.levels import reply_of
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.guide.rare import BUDGET, CATALOGUE, DISEASES, cases, honest, reply_with, taught

SAMPLE = Path(__file__).parents[2] / "samples" / "shown-cases-1"
TEACHERS, OTHERS = cases(500, 1), cases(1_500, 2)


def sample_guide():
    return shown_file.read(SAMPLE)[1].guide


def size_at_97_percent(guide):
    scorer = GuideScorer(guide, CATALOGUE)
    chances = np.array([scorer.chances(each.question) for each in OTHERS])
    bar = np.quantile([row[each.answer] for row, each in zip(chances, OTHERS, strict=True)], 0.03)
    return (chances >= bar).sum(axis=1).mean()


def test_a_denial_lasts_to_the_end_of_its_sentence():
    read = terms_in("Nosebleeds and no FEVER, coughing.Rash; denies pain\nœdème")
    assert read == {"nosebl", "and", "!fever", "!coughi", "rash", "!pain", "œdème"}


def test_p5_a_stored_guide_gives_the_chances_that_it_gave_when_it_was_saved():
    scorer = GuideScorer(sample_guide(), CATALOGUE)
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
    chances = GuideScorer(guide, CATALOGUE).chances(question)
    assert chances == pytest.approx(CERTAIN * odds / odds.sum(), abs=1.01)


@pytest.mark.parametrize("backed", [2, 15])
@pytest.mark.parametrize("among", [DISEASES, 16])
def test_liars_that_back_wrong_conditions_for_each_word_lose_their_say(backed, among):
    dice = np.random.default_rng(0)

    def poisoned(word):
        logs = 7.0 * np.isin(range(DISEASES), dice.choice(among, backed))
        return [reply_with(logs)] * BUDGET + honest(word)[BUDGET:]

    silent = size_at_97_percent(taught(TEACHERS, lambda e: [None] * BUDGET + honest(e)[BUDGET:]))
    assert size_at_97_percent(taught(TEACHERS, poisoned)) < 1.5 * silent < DISEASES / 5


def test_nodes_that_say_nothing_of_single_words_give_no_guide():
    assert taught(TEACHERS, lambda _: [None, b"", reply_with(np.arange(DISEASES) / 9)]) is None


@pytest.mark.filterwarnings("error")
def test_no_replies_however_sparse_or_extreme_break_the_fit():
    dice, lesson, guides = random.Random(0), lesson_from(TEACHERS[:40], CATALOGUE), 0

    def reply(share):
        places = sorted(dice.sample(range(DISEASES), dice.choice([0, 1, 2, DISEASES])))
        named = [(place, dice.choice([0, 80, 159])) for place in places]
        return reply_of(named) if dice.random() < share else None

    for _ in range(80):
        shares = dice.choices([0, 0, 0.03, 0.1, 1], k=dice.choice([3, 5]))
        replies = [Replies.of([reply(share) for _ in lesson.terms]) for share in shares]
        if guide := fitted(lesson, replies, 0, len(shares) // 2, OTHERS[:20]):
            guides += 1
            assert 0 <= guide.caution <= CERTAIN
            assert CERTAIN - GuideScorer(guide, CATALOGUE).chances("").sum() in range(DISEASES)
    assert 20 < guides < 80


def test_a_guide_follows_its_conditions_into_a_later_edition_and_into_lists():
    guide, (first, second, *_) = sample_guide(), CATALOGUE.conditions
    question = next(each.question for each in cases(200, 3, typical=6) if each.answer == 0)
    edition = Catalogue([Condition("new"), second, Condition("renamed", first.id)])
    chances = GuideScorer(guide, edition).chances(question)
    listed = GuideScorer(guide, None).chances(question, ["new", second.text, first.text.upper()])
    places = list(map(edition.place_of, ("new", second.text, "renamed")))
    assert chances[places].tolist() == listed.tolist() and listed[2] > 0.9 * CERTAIN


def test_only_lists_whose_candidates_recur_give_a_lesson():
    recurring = [replace(each, candidates=tuple(CATALOGUE.texts)) for each in TEACHERS]
    own = [replace(each, candidates=(f"a {each.id}", "flu"), answer=0) for each in TEACHERS]
    assert set(lesson_from(recurring, None).listed) == set(CATALOGUE.texts)
    assert not lesson_from(own, None).candidates


def test_a_shown_intake_teaches_but_a_shown_wording_in_a_new_one_takes_its_chance():
    old, new = [replace(each, intake="old") for each in cases(100, 4)], OTHERS
    shown = {each.id for each in old + new[:300]}
    teachers = set(teachers_among(old + new, shown, random.Random(0)))
    assert len(teachers) == 533 and teachers >= set(old)
    assert 60 < len(teachers.intersection(new[:300])) < 115
