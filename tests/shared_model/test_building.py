from functools import cache

import numpy as np

from concordance.shared_model.building import Lesson, Trial, build
from concordance.shared_model.evidence import Names, asked_in
from concordance.shared_model.features import IS_WORD, as_reading, features_in
from concordance.shared_model.freezing import frozen
from concordance.shared_model.model import PER_BIT, Model
from concordance.shared_model.pool import Pool
from concordance.shared_model.table import BadTable, decode_table
from concordance.shared_model.teaching import START, handicaps_for, log_chances
from tests.shared_model.consortium import (
    BUDGET,
    CATALOGUE,
    LATER,
    NODES,
    SIZE,
    TEACHING,
    built,
    findings,
    size_of,
    table,
    tables,
)


@cache
def honest():
    return built(tables())


def test_honest_tables_give_small_sets():
    assert size_of(honest()) < 3
    assert Model(honest().encoded).catalogue_digest == CATALOGUE.digest


def test_a_frozen_model_gives_the_chances_that_were_fitted():
    questions, answers = zip(*TEACHING, strict=True)
    pool, names = Pool(tables(), BUDGET), Names(CATALOGUE.conditions)
    lesson = Lesson(pool, names, as_reading(questions), np.array(answers))
    trial = Trial(lesson, np.arange(NODES), START)
    model = Model(frozen(b"", (), lesson.entries, trial.evidence, trial.weights, np.zeros(SIZE)))
    texts = "odd knee pain, knee lump, knee lump", "no flank rash, had ailment x03", "nothing", ""
    asked = [*questions, *map(findings, texts)]
    fitted = log_chances(
        trial.evidence, trial.weights, asked_in(as_reading(asked), (), lesson.entries)
    )
    got = np.array([model.log_chances(each) for each in asked]) / PER_BIT
    assert np.abs(np.exp2(got) - np.exp(fitted)).max() < 0.06
    assert np.allclose(np.exp2(got).sum(axis=1), 0.997, atol=0.004)


def test_common_conditions_get_a_handicap_only_if_rare_answers_would_be_missed():
    prevalences = np.log(np.array([0.4, 0.4, *[0.01] * 20], np.float32))
    evidence = np.random.default_rng(0).normal(0, 1, (1000, 22))

    def handicaps(biases):
        chances = np.exp(biases + evidence)
        return handicaps_for(np.log(chances / chances.sum(axis=1)[:, None]), prevalences)

    assert not handicaps(0).any()
    assert (handicaps(prevalences) > 0).tolist() == [True] * 2 + [False] * 20


def test_synonyms_are_joined_and_other_phrases_are_not():
    vocabulary = Pool(tables(), BUDGET).vocabulary

    def row(text):
        found = features_in(as_reading([findings(text)])).features
        return vocabulary.rows_of(found.keys[found.kinds != IS_WORD]).item()

    assert row("knee pain") == row("knee ache") >= 0
    assert len({row(e) for e in ("knee pain", "knee rash", "knee swelling", "chest pain")}) == 4


def test_tables_that_mix_up_the_conditions_are_dropped():
    given = tables()
    for seat in 3, 7:
        own = given[seat]
        order = np.lexsort((own.rows, moved := (own.conditions + 1) % SIZE))
        given[seat] = own._replace(
            counted=np.roll(own.counted, 1) * 1000,
            conditions=moved[order],
            rows=own.rows[order],
            having=own.having[order] * 1000,
        )
    made = built(given)
    assert {3, 7} <= set(made.dropped)
    assert size_of(made) < 1.1 * size_of(honest())


def test_missing_and_malformed_tables_count_for_nothing():
    given = [None, b"junk", *(each.encode() for each in tables()[2:])]
    made = build(given, CATALOGUE, TEACHING, BUDGET)
    assert made.malformed == [1]
    assert made.encoded == built([None, None, *tables()[2:]]).encoded
    assert build([None, b"junk"], CATALOGUE, TEACHING, BUDGET) is None


def test_one_table_or_no_teaching_case_is_enough():
    assert size_of(built([table(0)])) < 4
    assert size_of(built(tables(), teaching=[])) < 4


def test_a_table_whose_only_words_are_fillers_gives_a_model_of_prevalence():
    own = table(0)
    made = built([own._replace(fillers=np.unique(own.features.words)[1:])])
    assert size_of(made) > SIZE / 2


def test_no_table_that_passes_the_checks_breaks_a_build():
    dice, sent, tried = np.random.default_rng(0), table(0, 40).encode(), 0
    while tried < 25:
        doctored = np.frombuffer(sent, np.uint8).copy()
        doctored[dice.integers(len(sent), size=2)] = dice.choice([0, 1, 59, 255], 2)
        try:
            decode_table(doctored.tobytes(), SIZE)
        except BadTable:
            continue
        others = [table(node, 40).encode() for node in range(tried % 4)]
        made = build([doctored.tobytes(), *others], CATALOGUE, TEACHING[:20], 1)
        assert Model(made.encoded).log_chances(LATER[0][0]).max() > -12 * PER_BIT
        tried += 1
