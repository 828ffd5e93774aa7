"""A made-up network in which each disease is known to only a few hospitals."""

import random
from functools import cache
from itertools import product

import numpy as np
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, Member, ScoredQuestion
from concordance.hub.guide import planning
from concordance.hub.guide.planning import Cases, Lesson
from concordance.merge.levels import reply_to
from concordance.reading.questions import packed, read_question
from concordance.shared_model.features import as_reading, features_in
from concordance.shared_model.table import Table
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.made_up_epochs import record_for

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


def table_of(patients, conditions):
    """Exact counts, from pairs of a text and a place."""
    texts, places = zip(*patients, strict=True)
    said = features_in(as_reading([packed(read_question(each).findings) for each in texts]))
    width, places = len(said.features.kinds), np.array(places)
    owners, rows = np.divmod(np.unique(said.texts * width + said.rows), width)
    cells, having = np.unique(places[owners] * width + rows, return_counts=True)
    counts, users = np.bincount(places, minlength=conditions), np.bincount(rows)
    parts = np.zeros(0, np.uint32), users, counts, counts, *np.divmod(cells, width), having
    return Table(1, len(texts), said.features, *parts).encode()


@cache
def honest_table(node, miscoded=None):
    """The patients of a `miscoded` disease have the next one's findings."""
    dice = random.Random(f"notes {node}")
    known = [at for at in range(DISEASES) if node in KNOWING[at]]
    return table_of([(patient(dice, at + (at == miscoded)), at) for at in 20 * known], DISEASES)


def unscored(every, catalogue=CATALOGUE):
    return Calibration(tuple(ScoredQuestion(each, ()) for each in every), (), catalogue=catalogue)


def taught(teachers, tables=None, frozen_ms=1):
    members = tuple(Member(f"hospital-{node:02}", "") for node in range(NODES))
    outline = record_for(stored := unscored(cases(200, 0)), members=members, budget=BUDGET)
    tables = tables or list(map(honest_table, range(NODES)))
    guide = planning.taught(Cases(outline, stored, {}), Lesson(teachers, True), tables)
    return replace(guide, frozen_ms=frozen_ms, share=0.0, passed=())  # it drew no lots
