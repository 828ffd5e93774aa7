"""A fit sets its constants by its own notes, and an older snapshot's fits stay as they were."""

import random
import shutil

import numpy as np
import pytest

from concordance.files.documents import Document
from concordance.node.search import fitting
from concordance.node.search.recipes import for_notes
from concordance.wire.catalogue import Condition
from tests.search.corpora import as_before_0_8, snapshot_of
from tests.search.test_blend import WORDS
from tests.search.test_fitting import opened

SIZE = 400
CATALOGUE = [Condition(WORDS[place], f"K{place:03}") for place in range(SIZE)]
PREVALENCE = 1 / (np.arange(SIZE) + 5)
_DICE = random.Random(0)
FINDINGS = [" ".join(_DICE.sample(WORDS[SIZE:][:600], _DICE.randint(1, 3))) for _ in range(1500)]
PROFILES = [_DICE.sample(FINDINGS, 15) for _ in CATALOGUE]


def cases(count, seed):
    """Terse notes, of a long tail of conditions that have no families."""
    dice = random.Random(seed)
    for place in dice.choices(range(SIZE), PREVALENCE.tolist(), k=count):
        yield place, ", ".join([*dice.sample(PROFILES[place], 4), dice.choice(FINDINGS)])


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    notes = [
        Document(str(at), text, diagnoses=(CATALOGUE[place].id,))
        for at, (place, text) in enumerate(cases(4000, 1))
    ]
    return snapshot_of(tmp_path_factory.mktemp("sparse"), notes)


def loss_of(snapshot):
    ranker, losses = opened(snapshot).for_catalogue(CATALOGUE), []
    for place, question in cases(1000, 2):
        places, weights = ranker.best(question, SIZE)
        losses.append(np.log(sum(weights) / weights[places.index(place)]))
    return np.mean(losses)


def test_a_sparse_hospital_foresees_new_cases_better_than_with_fixed_constants(snapshot, tmp_path):
    older = as_before_0_8(shutil.copytree(snapshot, tmp_path / "older"))
    assert loss_of(snapshot) < loss_of(older) - 0.1


def test_indexing_again_changes_the_fingerprint_but_draws_no_new_lots(snapshot, tmp_path):
    older = as_before_0_8(shutil.copytree(snapshot, tmp_path / "older"))
    new, old = (opened(each).fingerprint for each in (snapshot, older))
    assert new != old and new.split()[0] == old.split()[0]


def test_no_word_of_a_catalogue_moves_a_constant(snapshot, monkeypatch):
    made = []
    monkeypatch.setattr(fitting, "for_notes", lambda *of: made.append(of) or for_notes(*of))
    probes = [Condition(f"{e.text} {PROFILES[at][0]}", e.id) for at, e in enumerate(CATALOGUE)]
    renamed = [Condition(f"{each.text} disease", each.id) for each in CATALOGUE]
    for catalogue in (probes, renamed):
        opened(snapshot).for_catalogue(catalogue)
    assert len(made) == 2 and made[0] == made[1]


def test_only_long_notes_with_weak_marks_are_weighed_as_wordy():
    terse = for_notes(0.3, 25, 3.3)
    assert for_notes(0.3, 25, 1) == for_notes(0.3, 500, 3.3) == terse != for_notes(0.3, 500, 1)
    assert for_notes(1, 0, 99) == for_notes(0.55, 25, 3.3)  # nothing is extrapolated
