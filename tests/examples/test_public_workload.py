"""The script that makes the public workloads, on made-up files in each source's form."""

import csv
import json
import re
import subprocess
import sys

import pytest

from concordance.files.questions import read_questions
from examples import public_workload

EXAMPLES = [(f"request {number},\nin full", f"label_{number % 60}") for number in range(9000)]
REPEATS = [(f" {text.upper()}", label) for text, label in EXAMPLES[:100]]


def write_sources(folder):
    for split, rows in (("train", EXAMPLES), ("test", REPEATS)):
        with (folder / f"{split}.csv").open("w", newline="") as file:
            csv.writer(file).writerows([("text", "category"), *rows])
    splits = {"train": EXAMPLES, "val": [], "test": REPEATS, "oos_test": [["other", "oos"]]}
    (folder / "data_full.json").write_text(json.dumps(splits))


@pytest.mark.parametrize("name", ["banking77", "clinc150"])
def test_each_distinct_text_becomes_one_question_or_one_document(name, tmp_path):
    write_sources(tmp_path)
    workload = tmp_path / "workload"
    subprocess.run([sys.executable, public_workload.__file__, name, tmp_path, workload], check=True)

    calibration = read_questions(workload / "calibration.jsonl").questions
    heldout = read_questions(workload / "heldout.jsonl").questions
    corpora = [path.read_text().splitlines() for path in workload.glob("hospital-*.jsonl")]
    assert (len(calibration), len(heldout), len(corpora)) == (2500, 1500, 40)
    texts = [each.question for each in [*calibration, *heldout]]
    texts += [json.loads(line)["text"].split(" Filed")[0] for lines in corpora for line in lines]
    assert sorted(map(str.lower, texts)) == sorted(text for text, _ in EXAMPLES)
    catalogue = map(json.loads, (workload / "catalogue.jsonl").read_text().splitlines())
    assert {each["text"] for each in catalogue} == {each.answer for each in calibration}


def test_phenopackets_become_findings_and_diseases_with_few_cases_are_rare(tmp_path):
    (folder := tmp_path / "notebooks" / "cohort" / "phenopackets").mkdir(parents=True)
    for disease, cases in enumerate([9, 14, *[15] * 50]):
        for case in range(cases):
            findings = [
                {"type": {"label": label}} for label in ("Ptosis", f"Sign {disease}.{case}")
            ]
            packet = {
                "phenotypicFeatures": [*findings, {"type": {"label": "Fever"}, "excluded": True}],
                "interpretations": [{"diagnosis": {"disease": {"label": f"disease {disease:02}"}}}],
            }
            (folder / f"{disease}-{case}.json").write_text(json.dumps(packet))
    workload = tmp_path / "workload"
    command = [sys.executable, public_workload.__file__, "phenopackets", tmp_path, workload]
    subprocess.run(command, check=True)

    catalogue = [*map(json.loads, (workload / "catalogue.jsonl").read_text().splitlines())]
    assert len(catalogue) == 51
    rare = {"id": "T000", "text": "disease 01 T000", "stratum": "rare"}
    assert [each for each in catalogue if "stratum" in each] == [rare]
    first = read_questions(workload / "heldout.jsonl").questions[0]
    assert re.fullmatch(r"Ptosis, sign [\d.]+\. no fever\.", first.question)
