"""A made-up network in which each disease is known to only a few hospitals."""

import random
from itertools import product

import numpy as np

from concordance.epoch.record import CalibrationQuestion
from concordance.hub.guide.fitting import fitted
from concordance.hub.guide.lesson import lesson_from
from concordance.hub.guide.lifts import Replies
from concordance.merge.levels import reply_to
from concordance.wire.catalogue import Catalogue, Condition

NODES, BUDGET, DISEASES = 10, 2, 50
WORDS = ["".join(each) for each in product("bdfgklmprt", "aiou", "bdgkmprt", "aou", "xz")]
random.Random(0).shuffle(WORDS)
FINDINGS, SPARE_WORDS = WORDS[:120], WORDS[200:]
CATALOGUE = Catalogue([Condition(WORDS[120 + at], f"D{at}") for at in range(DISEASES)])
TYPICAL = [random.Random(at).sample(FINDINGS, 8) for at in range(DISEASES)]
KNOWING = [random.Random(-at).sample(range(NODES), 3) for at in range(DISEASES)]

_MARKS = {word: np.array([word in each for each in TYPICAL]) for word in FINDINGS}
_KNOWN = np.array([[node in each for each in KNOWING] for node in range(NODES)])


def patient(dice, disease, typical=None):
    found = dice.sample(TYPICAL[disease], typical or dice.randint(2, 5))
    return ", ".join(dict.fromkeys(found + dice.sample(FINDINGS, 7 - len(found)))) + "."


def cases(count, seed, typical=None, source=""):
    dice = random.Random(seed)
    return [
        CalibrationQuestion(
            patient(dice, at, typical), (), at, f"{seed}-{number}", source, str(seed)
        )
        for number, at in enumerate(dice.choices(range(DISEASES), k=count))
    ]


def reply_with(logs):
    return reply_to(range(DISEASES), np.exp(logs).tolist())


def honest(question):
    marks = sum(_MARKS.get(word.strip(",."), 0) for word in question.split())
    return [reply_with(known * marks * 1.5) for known in _KNOWN]


def taught(teachers, ask=honest, catalogue=CATALOGUE):
    lesson = lesson_from(teachers, catalogue)
    by_node = zip(*map(ask, lesson.questions), strict=True)
    return fitted(lesson, list(map(Replies.of, by_node)), 1)
