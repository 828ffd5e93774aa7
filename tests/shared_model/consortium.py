"""A made-up consortium whose tables are counted with no privacy rule but a floor."""

from functools import cache

import numpy as np

from concordance.reading.questions import packed, read_question
from concordance.shared_model.building import build
from concordance.shared_model.features import as_reading, features_in
from concordance.shared_model.model import Model
from concordance.shared_model.table import Table
from concordance.wire.catalogue import Catalogue, Condition

SITES = ["knee", "chest", "flank", "scalp", "wrist", "ankle", "groin", "thigh", "cheek", "elbow"]
SIGNS = [("pain", "ache"), ("swelling", "puffiness"), ("rash",), ("lump",), ("itch",), ("spasm",)]
SIZE, NODES, BUDGET = 40, 10, 2
CATALOGUE = Catalogue(Condition(f"ailment x{at:02}") for at in range(SIZE))
_FINDINGS = [[f"{site} {word}" for word in sign] for site in SITES for sign in SIGNS]
_PROFILES = [np.random.default_rng(e).choice(len(_FINDINGS), 6, replace=False) for e in range(SIZE)]
_PREVALENCE = 1 / np.arange(5, SIZE + 5)


def findings(text):
    return packed(read_question(text).findings)


@cache
def cases(seed, count, told=0.5):
    """Each as packed findings, and the place of its answer."""
    dice, made = np.random.default_rng([seed, 1]), []
    for answer in dice.choice(SIZE, count, p=_PREVALENCE / _PREVALENCE.sum()).tolist():
        shown = [*_PROFILES[answer][dice.random(6) < told], dice.integers(len(_FINDINGS))]
        words = [_FINDINGS[each][dice.integers(len(_FINDINGS[each]))] for each in shown]
        made.append((findings(", ".join(words)), answer))
    return made


@cache
def table(node, count=1500):
    return counts_of(cases(100 + node, count), SIZE)


def counts_of(patients, size):
    (texts, answers), count = zip(*patients, strict=True), len(patients)
    said, answers = features_in(as_reading(texts)), np.array(answers)
    rows, owners = np.divmod(np.unique(said.rows * count + said.texts), count)
    users, patients = np.bincount(rows), np.bincount(answers, minlength=size)
    cells, having = np.unique(answers[owners] * len(users) + rows, return_counts=True)
    places = np.divmod(cells, len(users))
    none = np.empty(0, np.uint32)
    return Table(1, count, said.features, none, users, patients, patients, *places, having)


def tables():
    return [table(node) for node in range(NODES)]


TEACHING, LATER = cases(0, 400), cases(1, 2000)
ANSWERS = np.array([answer for _, answer in LATER])


def built(given, teaching=TEACHING):
    return build([each and each.encode() for each in given], CATALOGUE, teaching, BUDGET)


def sets_of(made):
    """For the later cases, at the bar that covers 95% of them."""
    model = Model(made.encoded)
    logs = np.array([model.log_chances(each) for each, _ in LATER])
    return logs >= np.quantile(logs[np.arange(len(logs)), ANSWERS], 0.05)


def size_of(made):
    return sets_of(made).sum(axis=1).mean()
