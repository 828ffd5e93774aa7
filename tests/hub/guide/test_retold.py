"""A stored patient is recognised in partly other words, and a new one is not taken for them."""

import random

from concordance.hub.guide.retold import retold
from tests.hub.clinic import Clinic


def reworded(text):
    words = text.split()
    random.Random(text).shuffle(words)
    return " ".join(["Referred today:", *words[3:], *(f"syn{each}" for each in words[:3])])


def test_a_quarter_of_the_words_may_change_and_new_patients_are_left_alone():
    clinic = Clinic(0, words=12)
    stored, new = ([each.question for each in clinic.patients(1_000)] for _ in range(2))
    again = {reworded(each): each for each in stored[:200]}
    assert retold(new, stored) == {}
    found = retold([*new, *again], stored)
    assert len(found.items() & again.items()) >= 180
    assert len(found.keys() & set(new)) <= 30
