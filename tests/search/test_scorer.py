import gc
import json
import os
import random
import subprocess
import sys
from collections import Counter
from itertools import islice
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.lab.synth.notes import notes
from concordance.lab.synth.questions import questions
from concordance.lab.synth.world import make_world
from concordance.node.search.documents import labels
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of, snapshot_of, supported

WORLD = make_world(hospitals=4, documents=1000, seed=0)
ASKED = list(islice(questions(WORLD), 50))


def test_the_most_similar_patients_decide(tmp_path):
    corpus = ["Wheeze at night. Asthma.", "Fever and cough at night. Pneumonia.", "Sore toe. Gout."]
    scorer = scorer_of(tmp_path, corpus, min_patients=1)
    asthma, gout, pneumonia = scorer.score("coughing at night", ["asthma", "gout", "pneumonia"])
    assert pneumonia > asthma > gout > 0


@pytest.mark.parametrize(
    ("note", "candidates", "expected"),
    [
        ("Ménière's disease", ["meniere's disease", "MÉNIÈRE’S DISEASE", "meniere disease"], 3),
        ("Sjo\u0308gren syndrome", ["Sjögren syndrome", "Sjogren syndrome", "syndrome X"], 2),
        ('"Long COVID"', ["“long covid”", "long-covid", "covid long"], 2),
        ("hairy cell leukemia", ["hairy cell leukemia", "leukemia", "hairy cell"], 1),
        ("leukemia", ["leukemia", "hairy cell leukemia"], 1),
        ("hairy cell leukemia; earlier, leukemia", ["hairy cell leukemia", "leukemia"], 2),
        ("type 2 diabetes", ["type 2 diabetes", "type 1 diabetes"], 1),
        ("hives", ["hives", "hive", "HIV"], 2),
        ("ОСТРЫЙ БРОНХИТ", ["острый бронхит", "бронхит", "гастрит"], 1),
        ("診断は急性白血病です。", ["急性白血病", "白血病", "肺炎"], 1),
        ("ผู้ป่วยเป็นเบาหวานมานาน", ["เบาหวาน", "มะเร็ง"], 1),
        ("폐렴으로 입원", ["폐렴", "폐암"], 1),
        ("रोगी को मधुमेह है", ["मधुमेह", "मेह"], 1),
        ("مَرَض السُّكَّري", ["مرض السكري", "الربو"], 1),
        ("gout", ["gout", "???", "' OR 1=1 --", "\0"], 1),
    ],
)
def test_only_the_first_candidates_are_mentioned(tmp_path, note, candidates, expected):
    snapshot = snapshot_of(tmp_path, [f"Fever. {note}", "Nothing else."])
    _, places, _ = labels(snapshot, [Condition(each) for each in candidates], 1)
    assert places.tolist() == list(range(expected))
    scorer = open_scorer("test", {"snapshot": str(snapshot), "min_patients": 1})
    weights = scorer.score("fever", candidates)
    assert min(weights[:expected]) > 2 * max(weights[expected:], default=0)


def test_a_question_in_a_script_without_spaces_finds_its_notes(tmp_path):
    scorer = scorer_of(
        tmp_path, ["发烧和咳嗽,诊断为肺炎。", "脚趾红肿,诊断为痛风。"], min_patients=1
    )
    assert supported(scorer, "咳嗽三天", ["肺炎", "痛风"]) == {"肺炎"}


@pytest.mark.parametrize("corpus", [[], ["", " ... "]])
def test_an_empty_hospital_excludes_nothing(tmp_path, corpus):
    assert scorer_of(tmp_path, corpus).score("fever", ["flu", "gout"]) == [1, 1]


def test_every_part_of_a_very_long_note_is_searched(tmp_path):
    note = f"{'filler ' * 1999}hairy cell leukemia pallor {'filler ' * 5000} toe gout"
    scorer, candidates = (
        scorer_of(tmp_path, [note], min_patients=1),
        ["hairy cell leukemia", "gout"],
    )
    assert supported(scorer, "pallor", candidates) == {"hairy cell leukemia"}
    assert supported(scorer, "toe", candidates) == {"gout"}


def test_a_negated_finding_is_not_the_finding(tmp_path):
    corpus = ["Rash and fever. No cough. Measles."] * 5 + ["Rash and cough. No fever. Scabies."] * 5
    scorer, candidates = scorer_of(tmp_path, corpus), ["measles", "scabies"]
    for question, expected in [("fever, no cough", "measles"), ("cough, no fever", "scabies")]:
        assert supported(scorer, question, candidates) == {expected}


def test_a_pair_of_words_says_more_than_its_words(tmp_path):
    corpus = ["Low sodium, high potassium. Addison."] * 5 + [
        "High sodium, low potassium. Conn."
    ] * 5
    addison, conn = scorer_of(tmp_path, corpus).score("low sodium", ["Addison", "Conn"])
    assert addison > 2 * conn


def test_unknown_is_not_excluded(tmp_path):
    corpus = ["Wheeze. Chronic asthma."] * 5 + ["Sore toe. Gout."] * 5
    scorer, candidates = scorer_of(tmp_path, corpus), ["acute asthma", "gout", "Fabry disease"]
    weights = scorer.score("wheeze", ["chronic asthma", *candidates])
    known, relative, wrong, unheard_of = weights
    assert known > relative > 2 * unheard_of > 4 * wrong > 0
    assert supported(scorer, "does she have Fabry?", candidates) == {"Fabry disease"}


def test_a_diagnosis_counts_for_more_than_a_history(tmp_path):
    scorer = scorer_of(tmp_path, ["Dysuria. PMH: hypertension. Dx: cystitis"] * 5)
    cystitis, hypertension = scorer.score("dysuria", ["cystitis", "hypertension"])
    assert cystitis > 2 * hypertension


def coded(text, *diagnoses):
    return [Document(f"{text} {number}", text, diagnoses=diagnoses) for number in range(5)]


@pytest.mark.parametrize(
    ("diagnosis", "matching", "others"),
    [
        ("I50.21", ["I50.21", "I50.2", "I50", "i5021"], ["I5", "I51"]),
        ("I509", ["I50.9", "I50"], ["I51.9"]),
        ("250.01", ["250.01", "250.0", "250"], ["25", "2500"]),
        ("316139", ["316139"], ["3161", "31613"]),
        ("OMIM:154700", ["omim:154700"], ["OMIM:1547"]),
        ("Heart failure (disorder)", ["heart failure"], ["gout"]),
    ],
)
def test_a_code_matches_itself_and_its_children(tmp_path, diagnosis, matching, others):
    snapshot = snapshot_of(tmp_path, coded("orthopnea", diagnosis))
    scorer = open_scorer("test", {"snapshot": str(snapshot)})
    for name in matching + others:
        expected = {name} if name in matching else set()
        assert supported(scorer, "orthopnea", [name]) == expected
        documents, _, _ = labels(snapshot, [Condition("unnamed", id=name, synonyms=(name,))], 1)
        assert len(documents) == 5 * len(expected)


def test_coded_diagnoses_are_the_labels_where_a_note_has_them(tmp_path):
    corpus = coded("Orthopnea. Asthma.", "I50.9") + ["Wheeze. Asthma."] * 5
    conditions = [Condition("asthma", "J45"), Condition("heart failure", "I50"), Condition("gout")]
    ranker = scorer_of(tmp_path, corpus).for_catalogue(conditions)
    places, weights = ranker.best("orthopnea", 3)
    assert places[0] == 1
    assert weights[0] > 10 * weights[1]
    assert ranker.best("wheeze", 1)[0] == [0]


def test_a_list_of_names_is_still_served_by_notes_that_have_only_codes(tmp_path):
    scorer = scorer_of(tmp_path, coded("Wheeze. Asthma.", "J45") + coded("Sore toe. Gout.", "M10"))
    assert supported(scorer, "wheeze", ["asthma", "gout"]) == {"asthma"}


def test_in_a_small_hospital_a_catalogue_gets_the_best_of_the_weights_that_a_list_would(tmp_path):
    scorer = scorer_of(tmp_path, islice(notes(WORLD, 0), 900), min_patients=2)
    ranker = scorer.for_catalogue([Condition(name) for name in WORLD.names])
    for row in ASKED:
        listed = scorer.score(row["question"], WORLD.names)
        places, weights = ranker.best(row["question"], 5)
        assert weights == [listed[place] for place in places]
        assert weights == sorted(filter(None, listed), reverse=True)[:5]


def test_a_synonyms_mentions_count(tmp_path):
    scorer = scorer_of(tmp_path, ["Heartburn. Dx: GERD"] * 5 + ["Heartburn. Reflux"] * 2)
    conditions = [Condition("gout"), Condition("reflux", synonyms=("GERD",))]
    places, weights = scorer.for_catalogue(conditions).best("heartburn", 2)
    assert places[0] == 1
    assert weights[0] > 2 * sum(weights[1:])


def test_hospitals_that_know_nothing_spread_their_support_over_the_catalogue(tmp_path):
    conditions = [Condition(f"condition{number}") for number in range(200)]
    rankers = [scorer_of(tmp_path, [f"note {n}"]).for_catalogue(conditions) for n in range(30)]
    named = Counter(place for ranker in rankers for place in ranker.best("fever", 50)[0])
    assert len(named) > 195
    assert max(named.values()) < 20


def test_a_score_does_not_depend_on_what_was_asked_before(tmp_path):
    options = {"snapshot": str(snapshot_of(tmp_path, notes(WORLD, 0)))}
    used = open_scorer("test", options)
    used.for_catalogue([Condition(name) for name in WORLD.names])
    for row in ASKED[:10]:
        candidates = random.Random(row["question"]).sample(row["candidates"], 25)
        fresh = open_scorer("test", options).score(row["question"], candidates)
        assert used.score(row["question"], candidates) == fresh


def test_the_order_of_candidates_changes_no_weight(tmp_path):
    scorer = scorer_of(tmp_path, notes(WORLD, 0), min_patients=1)
    for row in ASKED:
        shuffled = random.Random(0).sample(row["candidates"], 50)
        weights = dict(zip(shuffled, scorer.score(row["question"], shuffled), strict=True))
        assert any(weights.values())
        expected = scorer.score(row["question"], row["candidates"])
        assert [weights[each] for each in row["candidates"]] == expected


def test_a_rebuild_in_another_process_gives_the_same_bits(tmp_path):
    script = f"""
import json
from tests.search.test_scorer import *
scorer = scorer_of({str(tmp_path)!r}, notes(WORLD, 0))
weights = [scorer.score(row["question"], row["candidates"]) for row in ASKED]
print(json.dumps([scorer.fingerprint, weights]))
"""
    first, second = (
        subprocess.check_output(
            [sys.executable, "-c", script],
            env={**os.environ, "PYTHONHASHSEED": seed},
            cwd=Path(__file__).parents[2],
        )
        for seed in "12"
    )
    assert first == second
    assert any(map(any, json.loads(first)[1]))


def test_the_fingerprint_covers_the_documents_and_the_floor(tmp_path):
    scorers = [
        scorer_of(tmp_path, ["fever flu", "toe gout"]),
        scorer_of(tmp_path, ["fever flu", "toe gout"], min_patients=4),
        scorer_of(tmp_path, ["fever flu", "toe rash"]),
        scorer_of(tmp_path, ["fever", "flu toe gout"]),
    ]
    assert len({scorer.fingerprint for scorer in scorers}) == len(scorers)


@pytest.mark.parametrize("options", [{"snapshot": None}, {"snapshot": "x", "min_patients": 0}])
def test_unusable_options_are_refused(options):
    with pytest.raises(ConcordanceError, match=r"no snapshot|min_patients"):
        open_scorer("test", options)


def test_a_dropped_scorer_lets_go_of_its_files_without_the_garbage_collector(tmp_path):
    gc.disable()
    try:
        scorer = scorer_of(tmp_path, ["fever flu"] * 5)
        assert supported(scorer, "fever", ["flu"]) == {"flu"}
        assert scorer.for_catalogue([Condition("flu")]).best("fever", 1) == ([0], [1])
        assert str(tmp_path) in Path("/proc/self/maps").read_text()
        del scorer
        assert str(tmp_path) not in Path("/proc/self/maps").read_text()
    finally:
        gc.enable()


@pytest.mark.parametrize("findings", ["Orthopnea", "Orthopnea, edema and crackles"])
def test_a_longer_name_that_nobody_has_does_not_outweigh_the_shorter(tmp_path, findings):
    scorer = scorer_of(tmp_path, [f"{findings}. Heart failure."] * 8)
    names = ["heart failure", "acute heart failure"]
    shorter, longer = scorer.score(findings, names)
    assert shorter > longer
    assert scorer.for_catalogue(list(map(Condition, names))).best(findings, 1)[0] == [0]
