"""Makes a workload of reference documents from public data. docs/developers.md has the credits.

    python -m examples.reference_workload diseases HPO_FOLDER PHENOPACKETS workload --share 0.5
    python -m examples.reference_workload requests BANKING77 workload --share 0.5

For `diseases`, each document is one source's summary of a rare disease, from the Human Phenotype
Ontology's `phenotype.hpoa` and `hp.obo`. The questions are published cases. For `requests`, each
document is one of a bank's past requests, under its topic. Each hospital holds each document with
the chance that `--share` gives.
"""

import argparse
import csv
import json
import random
import re
from collections import defaultdict
from pathlib import Path

from examples.public_workload import (
    CALIBRATION_QUESTIONS,
    CANDIDATES,
    QUESTIONS,
    distinct,
    phenopacket_cases,
    read_banking77,
)


def summaries(ontology):
    """Each disease's code and name, with the findings that one source gives it."""
    terms = (ontology / "hp.obo").read_text("utf-8")
    names = dict(re.findall(r"^id: (HP:\d+)\nname: (.*)", terms, re.MULTILINE))
    found = defaultdict(list)
    with (ontology / "phenotype.hpoa").open(encoding="utf-8") as file:
        lines = (line for line in file if not line.startswith("#"))
        for row in csv.DictReader(lines, delimiter="\t", quoting=csv.QUOTE_NONE):
            is_absent = row["qualifier"] == "NOT" or row["frequency"].startswith("0/")
            if row["aspect"] == "P" and not is_absent:
                key = row["database_id"], row["disease_name"], row["reference"].split(";")[0]
                found[key].append(names[row["hpo_id"]])
    return [(code, name, list(dict.fromkeys(each))) for (code, name, _), each in found.items()]


def diseases(ontology, cases, dice):
    """The documents' texts, and questions with their answers. Each answer has a document."""
    found = summaries(ontology)
    texts = [f"{name}\n{', '.join(findings)}." for _, name, findings in found]
    names = {name.casefold(): name for _, name, _ in found}
    asked = distinct(
        (f"{', '.join(case['present'])}.".capitalize(), names[case["disease"].casefold()])
        for case in phenopacket_cases(cases)
        if case["disease"].casefold() in names
    )
    return texts, dice.sample(asked, QUESTIONS)


def requests(source, dice):
    """The same. No question is also a document."""
    examples = [(text, label.replace("_", " ")) for text, label in distinct(read_banking77(source))]
    dice.shuffle(examples)
    texts = [f"{label}\n{' '.join(text.split())}" for text, label in examples[QUESTIONS:]]
    return texts, examples[:QUESTIONS]


def with_lists(asked, dice):
    """The wrong candidates are other questions' answers."""
    answers = sorted({answer for _, answer in asked})
    for question, answer in asked:
        wrong = dice.sample([each for each in answers if each != answer], CANDIDATES - 1)
        yield {"question": question, "candidates": sorted([answer, *wrong]), "answer": answer}


def deal(texts, hospitals, share, dice):
    """Each hospital's documents. One that no hospital drew goes to one of them."""
    held = [[] for _ in range(hospitals)]
    for number, text in enumerate(texts):
        for own in [each for each in held if dice.random() < share] or [dice.choice(held)]:
            own.append({"id": str(number), "text": text, "reference": True})
    return held


def write(workload, texts, asked, hospitals, share, dice):
    questions = list(with_lists(asked, dice))
    held = deal(texts, hospitals, share, dice)
    files = {f"hospital-{number:02}": own for number, own in enumerate(held)}
    files["calibration"] = questions[:CALIBRATION_QUESTIONS]
    files["heldout"] = questions[CALIBRATION_QUESTIONS:]
    workload.mkdir(parents=True)
    for name, rows in files.items():
        lines = "".join(json.dumps(row) + "\n" for row in rows)
        (workload / f"{name}.jsonl").write_text(lines, encoding="utf-8")
    return questions


READERS = {"diseases": diseases, "requests": requests}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("name", choices=READERS)
    parser.add_argument("sources", type=Path, nargs="+", help="the folders with the data's files")
    parser.add_argument("workload", type=Path, help="a new folder")
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--share", type=float, default=0.5)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    dice = random.Random(options.seed)
    texts, asked = READERS[options.name](*options.sources, dice)
    write(options.workload, texts, asked, options.hospitals, options.share, dice)


if __name__ == "__main__":
    main()
