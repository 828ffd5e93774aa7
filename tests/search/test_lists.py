"""With no catalogue, a hospital weighs a list by a model of its own diagnoses."""

import hashlib
import json
import random
from itertools import product

import numpy as np
import pytest

from concordance.files.documents import Document
from concordance.node.search import indexing, stored_models
from concordance.node.search.verdicts import find_verdicts
from concordance.reading.headings import ASSESSMENT, VERDICT_TITLES
from concordance.wire.codes import Code
from tests.search.corpora import as_before_0_7, scorer_of, snapshot_of
from tests.search.test_fitting import CATALOGUE, NAMES, READER, cases_of, chances, opened, told

RECORDS = {
    "bare codes": lambda text, each: (f"{text}. Impression: likely {each.text}.", (each.id,)),
    "words": lambda text, each: (text, (each.text,)),
    "no diagnoses": lambda text, each: (f"{text}. Diagnosis: {each.text}.", ()),
}


def hospital(record=RECORDS["bare codes"]):
    dice = random.Random(0)
    for number in range(1500):
        text, diagnoses = record(f"Seen today. {told(number % 6, dice)}", CATALOGUE[number % 6])
        yield Document(str(number), text, diagnoses=diagnoses)


def some(count, text, *diagnoses):
    return [Document(f"{text} {at}", text, diagnoses=diagnoses) for at in range(count)]


def listed(scorer, question, candidates):
    weights = np.array(scorer.score(question, candidates))
    return weights / weights.sum()


def loss(chances_of):
    dice = random.Random(1)
    return np.mean([-np.log(chances_of(told(at % 6, dice))[at % 6]) for at in range(600)])


@pytest.mark.parametrize("record", RECORDS)
def test_a_list_is_weighed_about_as_well_as_a_catalogue(tmp_path, record):
    scorer = scorer_of(tmp_path, hospital(RECORDS[record]))
    ranker = scorer.for_catalogue(CATALOGUE)
    fitted = loss(lambda asked: listed(scorer, asked, NAMES))
    assert fitted < loss(lambda asked: chances(ranker, asked)) + 0.05
    scorer._own_fit = None
    assert fitted < loss(lambda asked: listed(scorer, asked, NAMES)) - 0.1


@pytest.mark.parametrize(("is_older", "least"), [(True, 0.7), (False, 2 / 3)])
def test_a_candidate_may_be_a_code_or_have_its_words_in_another_order(tmp_path, is_older, least):
    notes = some(60, "Jaundice, ascites, nausea. Impression: liver cirrhosis.", "K74.6")
    snapshot = snapshot_of(tmp_path, [*hospital(), *notes])
    scorer = opened(as_before_0_7(snapshot) if is_older else snapshot)
    for name in ("Cirrhosis of the liver", "K74.6"):
        assert listed(scorer, "jaundice", [name, "kuru", *NAMES])[0] > least


def test_a_name_is_not_taken_for_a_longer_one(tmp_path):
    notes = some(200, "Sneezing, hives, rash. Impression: allergic colitis.", "K52.2")
    notes += some(30, "Melena, tenesmus, bloating. Impression: colitis.", "K52.9")
    scorer, names = scorer_of(tmp_path, [*hospital(), *notes]), ["colitis", "allergic colitis"]
    assert listed(scorer, "sneezing, hives", names)[1] > 0.85
    assert listed(scorer, "melena, tenesmus", names)[0] > 0.85


def test_an_unknown_name_borrows_most_from_the_names_that_are_like_it(tmp_path):
    scorer = scorer_of(tmp_path, hospital())
    asthma, gout, kuru, *_ = listed(scorer, "podagra", ["rare asthma", "rare gout", "kuru", *NAMES])
    assert gout > kuru > asthma / 5 > 0


def test_a_name_that_no_note_has_is_likelier_to_be_a_scarce_conditions(tmp_path):
    notes = some(12, "Tremor, chorea, ataxia. Impression: kuru.", "A81")
    notes += some(200, "Sneezing, hives, rash. Impression: Ash syndrome.", "L50")
    scorer, names = scorer_of(tmp_path, [*hospital(), *notes]), ["kuru", "Ash syndrome", *NAMES]
    scarce, common = (
        listed(scorer, asked, ["Elm syndrome", *names])[0]
        for asked in ("tremor, chorea, ataxia", "sneezing, hives, rash")
    )
    assert scarce > 5 * common


def test_a_seldom_used_eponym_names_the_only_condition_that_has_it(tmp_path):
    notes = some(80, "Jaundice, ascites, nausea. Impression: cirrhosis.", "K74.6")
    notes += some(6, "Jaundice, ascites, nausea. Impression: Laennec disease.", "K74.6")
    scorer = scorer_of(tmp_path, [*hospital(), *notes])
    eponym, usual, *_ = listed(scorer, "jaundice", ["Laennec disease", "cirrhosis", *NAMES])
    assert eponym > usual / 2


def test_a_list_that_only_the_profiles_know_is_left_to_them(tmp_path):
    scorer = scorer_of(
        tmp_path, [*hospital(), *some(30, "Tremor. Kuru."), *some(30, "Sores. Yaws.")]
    )
    assert listed(scorer, "tremor", ["kuru", "yaws", "gout"])[0] > 0.9


def test_v4_a_word_in_a_few_verdicts_names_nothing(tmp_path):
    """Ten patients are called Quill. Two have gout, and their verdicts have the surname."""
    notes = some(2, "Podagra, aura, fever. Impression: Quill has gout.", "K10")
    notes += some(2, "Tremor, chorea, ataxia. Impression: Quill has kuru.", "A81")
    notes += some(6, "Tremor, chorea, ataxia. Impression: kuru.", "A81")
    scorer = scorer_of(tmp_path, [*hospital(), *notes, *some(6, "Quill.", "Z23")])
    for question in ("podagra", "tremor"):
        quill, nobody, *_ = listed(scorer, question, ["Quill", "Nobody", *NAMES])
        assert quill == pytest.approx(nobody, rel=0.2)


def test_v4_a_job_that_a_few_verdicts_share_by_chance_names_nothing(tmp_path):
    """One patient in twenty is a plumber, and so are three of the twenty with kuru."""
    notes = some(3, "Tremor, chorea, ataxia. Impression: plumber with kuru.", "A81")
    notes += some(3, "Tremor, chorea, ataxia. Impression: shakes.", "A81")
    notes += some(14, "Tremor, chorea, ataxia. Impression: kuru.", "A81")
    for each, job in product(CATALOGUE[:6], ["plumber", "joiner"]):
        notes += some(12, f"Seen again today. Impression: {job} with {each.text}.", each.id)
    scorer = scorer_of(tmp_path, [*hospital(), *notes, *some(2, "Shakes.", "Z23")])
    plumber, joiner, shakes, *_ = listed(scorer, "tremor", ["plumber", "joiner", "shakes", *NAMES])
    assert plumber == pytest.approx(joiner, rel=0.2) and shakes > 2 * joiner


@pytest.mark.parametrize(
    ("edition", "is_older", "bits"),
    [
        (3, True, "a7996d3cbb32a112"),
        (4, True, "255395447e7006cd"),
        (indexing.EDITION, False, "0edc10f5200423ef"),
    ],
)
def test_every_machine_weighs_a_list_to_these_bits_whatever_was_asked_before(
    tmp_path, monkeypatch, edition, is_older, bits
):
    """If a change alters them, it must alter `_FIT` too. A restart fits nothing."""
    monkeypatch.setattr(indexing, "EDITION", edition)  # the fingerprint seeds the fit
    # As the snapshots of 0.6.0 have these codes, so that their scores are seen to stay.
    monkeypatch.setattr(Code, "filed_under", lambda code: [each.value for each in code.lineage()])
    snapshot, names = snapshot_of(tmp_path, hospital()), [*NAMES, "rare gout", "kuru", ""]
    snapshot = as_before_0_7(snapshot) if is_older else snapshot
    weights = opened(snapshot).score("wheeze, podagra", names)
    monkeypatch.setattr(stored_models, "fit_own", None)
    (restarted := opened(snapshot)).score("aura", [f"gout {number}" for number in range(100)])
    assert restarted.score("wheeze, podagra", names[::-1]) == weights[::-1]
    assert restarted.score("", []) == []
    assert hashlib.sha256(json.dumps(weights).encode()).hexdigest()[:16] == bits


@pytest.mark.parametrize(
    ("ending", "verdict"),
    [
        ("A/P: likely gout. Rule out asthma.", "likely gout"),
        ("\nFINAL DIAGNOSIS\n1. Pneumonia, left\n2. Gout", "Pneumonia, left"),
        ("Falls assessment reviewed.", ""),
        ("Impression:", ""),
        ("Impression: 1.", ""),
    ],
)
def test_a_verdict_is_the_sentence_under_its_heading(tmp_path, ending, verdict):
    index = scorer_of(tmp_path, [f"Summary: cough, fever and a rash. {ending}"] * 2)._index
    for _, start, stop in zip(*find_verdicts(index, np.arange(2)), strict=True):
        assert index.terms[start:stop].tolist() == READER.read([verdict]).terms.tolist()


def test_each_title_of_a_verdict_is_an_assessments():
    assert all(ASSESSMENT.fullmatch(f"{title}:") for title in VERDICT_TITLES)


def test_a_case_ends_at_its_verdict_though_the_catalogue_words_that_otherwise(tmp_path):
    scorer = scorer_of(tmp_path, some(5, "Hot red toe. Impression: podagra. Colchicine.", "K10"))
    expected = READER.read(["Hot red toe"] * 5)
    assert cases_of(scorer, CATALOGUE).texts.terms.tolist() == expected.terms.tolist()


def test_a_comorbidity_that_is_coded_first_gives_way_though_no_text_names_either(tmp_path):
    notes = some(30, "Wheeze.", "K00", "K10") + some(10, "Cough.", "K10", "K00")
    cases = cases_of(scorer_of(tmp_path, notes + some(6, "Podagra.", "K10")), CATALOGUE)
    assert np.bincount(cases.names).tolist() == [40, 6]
