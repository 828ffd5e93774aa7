"""A question's slips and short forms count as the hospital's own words, though no note has them."""

import random

import pytest

from concordance.errors import ConcordanceError
from concordance.node.search.layout import DOCUMENTS
from concordance.node.search.synonyms import learn_lexicon
from tests.search.corpora import scorer_of, snapshot_of
from tests.search.test_fitting import features, hospital, opened
from tests.search.test_synonyms import DISEASES, note

EXTRA = {20: "dyspnea", 21: "hypertension", 22: "hyperglycemia", 23: "painkiller", 24: "atypical"}


@pytest.fixture(scope="module")
def means_the_same(tmp_path_factory):
    dice = random.Random(0)
    notes = [
        f"{dice.choice(['Man', 'Woman'])}. {note(each, dice)}, {EXTRA.get(each, 'unwell')}"
        for each in [*range(DISEASES)] * 100
    ]
    notes += [f"{note(20, dice)}, dysp" for _ in range(40)] + ["Quillington"] * 4
    lexicon = learn_lexicon(scorer_of(tmp_path_factory.mktemp("slips"), notes)._index, 5)
    return lambda one, other: features(one, lexicon) == features(other, lexicon)


@pytest.mark.parametrize("form", ["dys", "dysp", "dypsnea", "dyspea", "dysspnea", "ydspnea"])
def test_a_short_form_or_a_slip_means_its_word(means_the_same, form):
    assert means_the_same(f"no {form}", "no dyspnea")


@pytest.mark.parametrize(
    "texts",
    [
        ("hyper", "hypertension"),
        ("hyper", "hyperglycemia"),
        ("pain", "painkiller"),
        ("typical", "atypical"),
        ("man", "woman"),
    ],
)
def test_an_ambiguous_form_or_a_word_of_its_own_does_not(means_the_same, texts):
    assert not means_the_same(*texts)


def test_v4_a_word_under_the_floor_has_no_forms(means_the_same):
    assert not means_the_same("Quilling", "Quillington")


def test_damaged_documents_are_refused_since_they_would_give_another_model(tmp_path):
    path = snapshot_of(tmp_path, hospital()) / DOCUMENTS
    path.write_bytes(path.read_bytes()[:500].ljust(path.stat().st_size, b"?"))
    with pytest.raises(ConcordanceError, match="unusable"):
        opened(path.parent)
