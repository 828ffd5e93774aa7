import gc
import json
import os
import random
import shutil
import subprocess
import sys
from itertools import islice
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.lab.synth.notes import notes
from concordance.lab.synth.questions import questions
from concordance.lab.synth.world import make_world
from concordance.node.search.scorer import open_scorer
from tests.search.corpora import scorer_of, snapshot_of, supported

SAMPLE = Path(__file__).parents[1] / "samples" / "snapshot-2"
WORLD = make_world(hospitals=4, documents=1000, seed=0)
ASKED = list(islice(questions(WORLD), 50))


def test_the_most_similar_notes_decide(tmp_path):
    corpus = ["Wheeze at night. Asthma.", "Fever and cough at night. Pneumonia.", "Sore toe. Gout."]
    scorer = scorer_of(tmp_path, corpus, min_patients=1)
    asthma, gout, pneumonia = scorer.score("coughing at night", ["asthma", "gout", "pneumonia"])
    assert pneumonia > asthma > gout == 0


@pytest.mark.parametrize(
    ("note", "candidates", "expected"),
    [
        ("Ménière's disease", ["meniere's disease", "MÉNIÈRE’S DISEASE", "meniere disease"], 2),
        ("Sjo\u0308gren syndrome", ["Sjögren syndrome", "Sjogren syndrome", "syndrome X"], 2),
        ('"Long COVID"', ["“long covid”", "long-covid", "covid long"], 2),
        ("hairy cell leukemia", ["hairy cell leukemia", "leukemia", "hairy cell"], 1),
        ("leukemia", ["leukemia", "hairy cell leukemia"], 1),
        ("hairy cell leukemia; earlier, leukemia", ["hairy cell leukemia", "leukemia"], 2),
        ("type 2 diabetes", ["type 2 diabetes", "type 1 diabetes"], 1),
        ("hives", ["hives", "HIV", "hive"], 1),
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
    scorer = scorer_of(tmp_path, [f"Fever. {note}", "Nothing else."], min_patients=1)
    assert supported(scorer, "fever", candidates) == set(candidates[:expected])


def test_a_question_in_a_script_without_spaces_finds_its_notes(tmp_path):
    scorer = scorer_of(
        tmp_path, ["发烧和咳嗽,诊断为肺炎。", "脚趾红肿,诊断为痛风。"], min_patients=1
    )
    assert supported(scorer, "咳嗽三天", ["肺炎", "痛风"]) == {"肺炎"}


@pytest.mark.parametrize("corpus", [[], ["", " ... "]])
def test_an_empty_hospital_finds_nothing(tmp_path, corpus):
    assert scorer_of(tmp_path, corpus).score("fever", ["flu", "gout"]) == [0, 0]


def test_every_part_of_a_very_long_note_is_searched(tmp_path):
    note = f"{'filler ' * 1999}hairy cell leukemia pallor {'filler ' * 5000} toe gout"
    scorer, candidates = (
        scorer_of(tmp_path, [note], min_patients=1),
        ["hairy cell leukemia", "gout"],
    )
    assert supported(scorer, "pallor", candidates) == {"hairy cell leukemia"}
    assert supported(scorer, "toe", candidates) == {"gout"}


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


def test_a_saved_snapshot_keeps_its_fingerprint_and_scores():
    scorer = open_scorer("test", {"snapshot": str(SAMPLE), "min_patients": 1})
    expected = json.loads(SAMPLE.with_suffix(".json").read_text())
    assert scorer.fingerprint == expected["fingerprint"]
    weights = scorer.score(expected["question"], expected["candidates"])
    assert weights == pytest.approx(expected["weights"], rel=1e-12)


def test_another_format_is_refused_by_name(tmp_path):
    snapshot = shutil.copytree(SAMPLE, tmp_path / "snapshot")
    (snapshot / "snapshot.json").write_text('{"format": 99}')
    with pytest.raises(ConcordanceError, match="format 99"):
        open_scorer("test", {"snapshot": str(snapshot)})


@pytest.mark.parametrize("name", ["postings.bin", "passages.bin", "words.bin"])
def test_a_truncated_snapshot_is_refused(tmp_path, name):
    snapshot = snapshot_of(tmp_path, ["fever flu"] * 20)
    os.truncate(snapshot / name, 32)
    with pytest.raises(ConcordanceError, match=f"{name} has the wrong size"):
        open_scorer("test", {"snapshot": str(snapshot)})


@pytest.mark.parametrize("name", ["postings.bin", "passages.bin"])
def test_numbers_out_of_range_fail_the_search_and_not_the_process(tmp_path, name):
    snapshot = snapshot_of(tmp_path, ["fever flu"] * 20)
    good = (snapshot / name).read_bytes()
    (snapshot / name).write_bytes(good[:16] + b"\x7f" * (len(good) - 16))
    scorer = open_scorer("test", {"snapshot": str(snapshot), "min_patients": 1})
    with pytest.raises(ValueError, match="damaged"):
        scorer.score("fever", ["flu"])


@pytest.mark.parametrize("options", [{"snapshot": None}, {"snapshot": "x", "min_patients": 0}])
def test_unusable_options_are_refused(options):
    with pytest.raises(ConcordanceError, match=r"no snapshot|min_patients"):
        open_scorer("test", options)


def test_serving_loads_no_numpy():
    script = (
        "import sys, concordance.node.snapshots, concordance.node.search.scorer as s;"
        f"s.open_scorer('test', {{'snapshot': {str(SAMPLE)!r}}}).score('cough', ['flu']);"
        "sys.exit('numpy' in sys.modules)"
    )
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_dropped_scorer_lets_go_of_its_files_without_the_garbage_collector(tmp_path):
    gc.disable()
    try:
        scorer = scorer_of(tmp_path, ["fever flu"] * 5)
        assert any(scorer.score("fever", ["flu"]))
        assert str(tmp_path) in Path("/proc/self/maps").read_text()
        del scorer
        assert str(tmp_path) not in Path("/proc/self/maps").read_text()
    finally:
        gc.enable()
