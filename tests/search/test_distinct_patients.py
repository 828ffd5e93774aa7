"""Floors count distinct patients, whatever the catalogue, and however many notes one has."""

import random
from collections import defaultdict

import pytest

from concordance.files.documents import Document
from concordance.node.search import tables
from concordance.node.search.cases import count_patients
from concordance.node.search.index import Index
from concordance.node.search.manifest import read_manifest
from concordance.node.search.own_conditions import find_own
from concordance.node.showing_counts import counts_in
from concordance.wire.catalogue import Condition
from tests.search.corpora import snapshot_of
from tests.search.test_fitting import told

FLOOR = 5


def made_up(dice):
    """A word that stemming leaves as it is."""
    return "z" + "".join(dice.choice("bdfgkmptv") + dice.choice("aou") for _ in range(4)) + "k"


def index_of(folder, notes):
    """From triples of a patient, a text and its diagnoses."""
    documents = (Document(str(at), e[1], e[0], tuple(e[2])) for at, e in enumerate(notes))
    return Index(snapshot := snapshot_of(folder, documents), read_manifest(snapshot))


@pytest.mark.parametrize("seed", range(4))
def test_v4_no_table_has_a_word_of_too_few_patients_and_no_catalogue_moves_a_filler(tmp_path, seed):
    """Families of up to six share a surname, and the first has a note on every condition."""
    dice, notes, bearers = random.Random(seed), [], defaultdict(set)
    names = [made_up(dice) for _ in range(220)]
    for family in range(500):
        surname = made_up(dice)
        for member in range(dice.choice([1, 4]) if family == 0 else dice.choice([1, 1, 4, 6])):
            bearers[surname].add(patient := f"{family}-{member}")
            own = [len(notes) % len(names)] * dice.choice([1, 1, 1, 9])
            for at in own if family else range(len(names)):
                text = f"{surname.title()} attends. Apparently {told(at % 6, dice)}."
                coded = (patient, text, [names[at]])
                notes.append(
                    coded if seed % 2 else (patient, f"{text} Diagnosis: {names[at]}.", [])
                )
    for at in range(5 * len(names)):
        notes.append((f"p{at}", f"Apparently {told(at % 5, dice)}.", [names[at % len(names)]]))
    index, plain = index_of(tmp_path, notes), [Condition(each) for each in names]
    target = dice.choice(names)
    alike = [Condition(f"form {at}", f"urn:system-{at}|A1", (target,)) for at in range(250)]
    fillers = set()
    for catalogue in plain, plain + alike, alike, dice.sample(plain, 3):
        table = tables.table_of(index, catalogue, FLOOR, seed)
        shown = list(counts_in(table, catalogue, index.snapshot))
        words = {w for e in shown for w in (e.phrase or e.word or e.filler or "").split()}
        assert "podagra" in words
        assert not [each for each in words & bearers.keys() if len(bearers[each]) < FLOOR]
        fillers.add(frozenset(each.filler for each in shown if each.filler))
    (same,) = fillers
    assert "appar" in same and same.isdisjoint(bearers)


def patients_with_gout(index):
    cases = tables.cases_in(index, [Condition("gout", "M10")], FLOOR)
    return count_patients(cases.names, cases.patients).sum()


@pytest.mark.parametrize(
    "others",
    [
        ("Toe pain. History of gout.", ["M10"]),  # which would seem a comorbidity
        ("Toe pain.", ["M10", "R10"]),  # and these codes out of order
    ],
)
def test_v4_one_patients_many_notes_change_nobody_elses_cases(tmp_path, others):
    crowd = [(f"g{at}", *others) for at in range(30)]
    crowd += [(f"c{at}", "Cramp.", ["R10"]) for at in range(40)]
    crowd += [(f"k{at}", "Knee swelling.", ["M10"]) for at in range(10)]  # so no word is its twin
    found = []
    for count in 1, 300:
        stay = [("long", "Wheeze.", ["J45", "M10"])] * count
        found.append(patients_with_gout(index_of(tmp_path, crowd + stay)))
    assert found[0] == found[1] == 40


def test_v4_one_patients_many_notes_hide_none_of_a_hospitals_own_conditions(tmp_path):
    crowd = [(f"g{at}", "Toe pain.", ["M10"]) for at in range(30)]
    crowd += [(f"n{at}", "Toe pain.", ["M10.1"]) for at in range(6)]
    few, many = (
        find_own(index_of(tmp_path, crowd + [("long", "Toe pain.", ["M10.1"])] * count), FLOOR)
        for count in (1, 300)
    )
    assert few == many
