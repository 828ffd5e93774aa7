"""Sets that claim 95% and have less, on made-up patients."""

import random

from msgspec.structs import replace

from concordance.epoch.rule import EpochRule
from concordance.hub.answering.live_watch import misses_too_often
from concordance.hub.epochs.prepared import summarise
from tests.hub.clinic import FILLER, SIGNS, Clinic, replies_to
from tests.hub.test_live_watch import outcomes
from tests.known_issues.showing import known, the_fault


@known("the 95% is an average over a cohort's lengths")
def test_the_shortest_questions_of_a_cohort_are_covered_or_refused():
    clinic = Clinic(0, words=6)
    cases = [e for words in range(6, 16) for e in Clinic(words, words=words).patients(25 * words)]
    clinic.calibrate(questions=cases, catalogue=clinic.catalogue())
    clinic.words = max(6, summarise(*clinic.epochs[-1]).fewest_words)
    shortfalls = clinic.shortfalls()  # whose own checks must not pass for the fault
    with the_fault():
        assert "the set" not in shortfalls


@known("the same confirmations could come from sets that cover")
def test_an_alert_rises_at_80_percent_if_people_seldom_confirm_a_miss():
    sampled = outcomes(random.Random(0), 2_000, 0.8, 1, 0.1)
    with the_fault():
        assert misses_too_often([each for each in sampled if each], 0.05)


@known("its denials are words that the cases use, and some cases have as few present findings")
def test_a_short_question_that_is_padded_with_denials_is_covered_or_refused():
    """One case in 20 has two present findings, which tell all. Any two others tell little."""
    dice, clinic = random.Random(0), Clinic(0, words=24)

    def padded(case, words):
        denied = ", ".join(dice.sample(FILLER, 22))
        return replace(case, question=f"{' '.join(words)}. No {denied}.")

    telling = [padded(e, dice.sample(SIGNS[e.answer], 2)) for e in clinic.patients(50)]
    clinic.calibrate(questions=clinic.patients(950) + telling, catalogue=clinic.catalogue())
    record, stored = clinic.epochs[-1]
    rule, texts = EpochRule(record, stored, 1), tuple(stored.catalogue.texts)
    asked = [padded(each, each.question.split()[:2]) for each in clinic.patients(400)]
    missed = sum(
        texts.index(each.answer)
        not in dict(own.decide(replies_to(each.question, texts), len(texts)))
        for each in asked
        if (own := rule.proven_for(each.question))
    )
    with the_fault():
        assert missed <= 0.1 * len(asked)
