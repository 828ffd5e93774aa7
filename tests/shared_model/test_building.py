import tracemalloc
from functools import cache, partial
from itertools import product

import numpy as np
import pytest
from msgspec import msgpack

from concordance.shared_model import freezing, synonyms, vocabulary
from concordance.shared_model.building import Lesson, Trial, build
from concordance.shared_model.evidence import asked_in
from concordance.shared_model.features import IS_WORD, Features, as_reading, falling, features_in
from concordance.shared_model.freezing import frozen
from concordance.shared_model.model import PER_BIT, POSTING, Frozen, Model
from concordance.shared_model.names import Names
from concordance.shared_model.pool import Pool
from concordance.shared_model.table import (
    MOST_PATIENTS,
    BadTable,
    Table,
    decode_table,
    in_proportion,
)
from concordance.shared_model.teaching import START, log_chances
from tests.shared_model.consortium import (
    BUDGET,
    CATALOGUE,
    LATER,
    NODES,
    SIZE,
    TEACHING,
    built,
    findings,
    sets_of,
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
    model = Model(frozen(b"", (), lesson.entries, trial.evidence, trial.weights))
    texts = "odd knee pain, knee lump, knee lump", "no flank rash, had ailment x03", "nothing", ""
    asked = [*questions, *map(findings, texts)]
    fitted = log_chances(
        trial.evidence, trial.weights, asked_in(as_reading(asked), (), lesson.entries)
    )
    got = np.array([model.log_chances(each) for each in asked]) / PER_BIT
    assert np.abs(np.exp2(got) - np.exp(fitted)).max() < 0.06
    assert np.allclose(np.exp2(got).sum(axis=1), 0.997, atol=0.004)


def row_of(text, vocabulary):
    found = features_in(as_reading([findings(text)])).features
    return vocabulary.rows_of(found.keys[found.kinds != IS_WORD]).item()


def test_synonyms_are_joined_and_other_phrases_are_not():
    row = partial(row_of, vocabulary=Pool(tables(), BUDGET).vocabulary)
    assert row("knee pain") == row("knee ache") >= 0
    assert len({row(e) for e in ("knee pain", "knee rash", "knee swelling", "chest pain")}) == 4


def made_up(words):
    """A liar's table, in which every patient of some condition has each of these phrases."""
    said = Features(np.zeros(len(words), np.uint8), falling((2_000 + 2 * words).astype(np.uint32)))
    rows, ones, sizes = np.arange(len(words)), np.ones(len(words), int), np.full(SIZE, 99)
    counts = ones, sizes, sizes, rows * SIZE // len(rows), rows, 99 * ones
    return Table(1, 4_000, said.some(said.keys.argsort()), np.empty(0, np.uint32), *counts)


def test_a_grid_of_phrases_takes_bounded_memory_and_leaves_true_synonyms_joined(monkeypatch):
    """Unbounded, this one takes 244 MB, and one of 5 MB takes over 14 GB."""
    monkeypatch.setattr(synonyms, "_MOST_COSINES", 1_000_000)
    grid = made_up(100 * np.arange(6) + [*product(range(4), repeat=6)])
    given = [decode_table(grid.encode(), SIZE), *tables()[1:]]
    tracemalloc.start()
    try:
        vocabulary, peak_bytes = Pool(given, BUDGET).vocabulary, tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 100 << 20
    assert row_of("knee pain", vocabulary) == row_of("knee ache", vocabulary) >= 0


def test_made_up_phrases_fill_no_model_past_its_limit_and_crowd_out_no_true_one(monkeypatch):
    def postings(made):
        return len(msgpack.decode(made.encoded, type=Frozen).postings) // POSTING.itemsize

    given = [made_up(np.arange(48_000).reshape(-1, 6)), *tables()[1:]]
    whole, limit = built(given), 2 * postings(honest())
    monkeypatch.setattr(freezing, "_MOST_POSTINGS", limit)
    assert postings(cut := built(given)) <= limit < postings(whole) / 2
    assert (sets_of(cut) == sets_of(whole)).all()


def test_liars_cannot_set_the_rows_that_a_builds_time_and_memory_go_with(monkeypatch):
    liars = [made_up(np.arange(48_000).reshape(-1, 6) + 50_000 * e) for e in range(BUDGET)]
    given, rows = [*liars, *tables()[BUDGET:]], Pool(tables(), BUDGET).shape[0]
    assert Pool(given, BUDGET).shape[0] > 20 * rows
    whole = built(given)
    monkeypatch.setattr(vocabulary, "_FREE_RATES", 0)
    assert Pool(tables(), BUDGET).shape[0] == rows
    assert Pool(given, BUDGET).shape[0] <= 2 * rows
    assert size_of(built(given)) < 1.05 * size_of(whole)


def test_a_table_that_is_out_of_all_proportion_is_cut_and_no_other_is():
    given = dict(enumerate([made_up(np.arange(600_000).reshape(-1, 6)), *tables()]))
    huge, *rest = in_proportion(given, BUDGET).values()
    assert len(huge.users) == len(huge.having) == 30_000 and decode_table(huge.encode(), SIZE)
    assert [each.encode() for each in rest] == [each.encode() for each in tables()]


MARKS = [f"mark{'z' * (at % 7)}{chr(97 + at % 26)}" for at in range(SIZE)]


def knows_any(made, words):
    model = Model(made.encoded)
    return len({model.log_chances(findings(each)).tobytes() for each in ["", *words]}) > 1


def test_a_model_knows_no_word_of_its_teaching_cases_unless_it_says_so():
    teaching = [(findings(f"knee pain, {MARKS[answer]}"), answer) for _, answer in TEACHING]
    sent = [each.encode() for each in tables()]
    for may_recall in True, False:
        made = build(sent, CATALOGUE, teaching, BUDGET, may_recall=may_recall)
        assert made.recalls == knows_any(made, MARKS) == may_recall
    assert not honest().recalls


def test_a_model_knows_no_word_that_under_three_cases_of_a_condition_have():
    """Two cases of each condition have "twice", and two of the first have "ownword" too."""
    extras = ["twice, ownword"] * 2 + [""]
    teaching = [
        (findings(f"{MARKS[at]}, {extra if at == 0 else extra[:5]}"), at)
        for at in range(SIZE)
        for extra in [*extras, "", "", ""]
    ]
    made = built(tables(), teaching)
    assert knows_any(made, MARKS) and not knows_any(made, ["twice", "ownword"])


def test_cases_that_are_counted_fit_no_weight_to_their_own_words():
    """Each word goes with three cases of one condition by chance, and tells nothing of a fourth."""
    answers = np.arange(SIZE).repeat(9)
    words = ["zq" + "".join(e) for e in product("bcdfgh", repeat=3)]
    teaching = [(findings(words[at // 3]), answer) for at, answer in enumerate(answers.tolist())]
    assert not built(tables(), teaching).recalls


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


@pytest.mark.filterwarnings("error")
def test_no_counts_however_sparse_or_extreme_break_a_build():
    dice, extremes = np.random.default_rng(0), [0, 1, 2, 5, 1_000, MOST_PATIENTS]

    def doctored(counts, least=0):
        others = dice.choice(extremes, dice.choice([1, len(counts)]))
        is_changed = dice.random(len(counts)) < dice.choice([0, 0.05, 1])
        return np.where(is_changed, others, counts).clip(least)

    def lie(true):
        counted = doctored(true.counted)
        kept = (counted[true.conditions] > 0) & (
            dice.random(len(true.rows)) < dice.choice([0.01, 1])
        )
        counts = doctored(true.users), doctored(true.patients), counted
        cells = true.conditions[kept], true.rows[kept], doctored(true.having, 1)[kept]
        return Table(*dice.choice(extremes[1:], 2), true.features, true.fillers, *counts, *cells)

    models = 0
    for _ in range(40):
        given = [lie(table(0, 40)), lie(table(1, 40))]
        given += [table(node, 40) for node in range(dice.choice([0, 0, 1, 3]))]
        if made := built(given, TEACHING[:20]):
            models += 1
            assert not made.malformed and Model(made.encoded).size == SIZE
    assert models > 30
