"""Sets that claim 95% and have less, on made-up patients."""

import random

from concordance.hub.answering.live_watch import misses_too_often
from concordance.hub.epochs.prepared import summarise
from tests.hub.clinic import Clinic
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
