"""Makes a workload from a public data set. docs/developers.md has their sources and credits.

    python examples/public_workload.py banking77 task-specific-datasets/banking_data workload

Only Phenopackets is clinical. Elsewhere, a label stands for a diagnosis.
Each document names its own label.
"""

import argparse
import csv
import json
import random
from collections import Counter
from pathlib import Path

CANDIDATES = 50
CALIBRATION_QUESTIONS = 2500
QUESTIONS = CALIBRATION_QUESTIONS + 1500
MOST_PERCENT_ASKED = 45  # a small set has fewer questions, so that documents are left
FEWEST_CASES = 10
RARE_BELOW_CASES = 15


def read_banking77(source):
    for split in ("train", "test"):
        with (source / f"{split}.csv").open(encoding="utf-8", newline="") as file:
            yield from ((row["text"], row["category"]) for row in csv.DictReader(file))


def read_clinc150(source):
    splits = json.loads((source / "data_full.json").read_bytes())
    for split in ("train", "val", "test"):
        yield from splits[split]


def read_phenopackets(source):
    cases = list(phenopacket_cases(source))
    counts = Counter(case["disease"] for case in cases)
    for case in cases:
        if counts[case["disease"]] >= FEWEST_CASES:
            absent = f" No {', '.join(case['absent'])}." if case["absent"] else ""
            yield f"{', '.join(case['present'])}.{absent}".capitalize(), case["disease"]


def phenopacket_cases(source):
    """Each case's first disease and its findings, from the store or from an extract of it."""
    if (source / "cases.jsonl").exists():
        yield from map(json.loads, (source / "cases.jsonl").read_bytes().splitlines())
        return
    for path in sorted(source.glob("notebooks/*/phenopackets/*.json")):
        packet = json.loads(path.read_bytes())
        diseases = [each["term"] for each in packet.get("diseases", ())]
        diseases += [each["diagnosis"]["disease"] for each in packet.get("interpretations", ())]
        present, absent = [], []
        for finding in packet.get("phenotypicFeatures", ()):
            (absent if finding.get("excluded") else present).append(finding["type"]["label"])
        if diseases and len(present) >= 2:
            yield {"disease": diseases[0]["label"], "present": present, "absent": absent}


READERS = {
    "banking77": read_banking77,
    "clinc150": read_clinc150,
    "phenopackets": read_phenopackets,
}


def distinct(examples):
    """One of each text, so that no question is also a document."""
    return list({text.strip().lower(): (text.strip(), label) for text, label in examples}.values())


def deal(examples, names, hospitals, dice):
    """Hospitals differ in size, and in their share of each label."""
    sizes = [dice.lognormvariate(0, 0.5) for _ in range(hospitals)]
    shares = {label: [dice.gammavariate(size, 1) for size in sizes] for label in names}
    corpora = [[] for _ in sizes]
    for number, (text, label) in enumerate(examples):
        (corpus,) = dice.choices(corpora, shares[label])
        corpus.append({"id": str(number), "text": f"{text} Filed under: {names[label]}."})
    return corpora


def pose(text, label, names, dice):
    wrong = dice.sample([other for other in names if other != label], CANDIDATES - 1)
    candidates = sorted(names[each] for each in [label, *wrong])
    return {"question": text, "candidates": candidates, "answer": names[label]}


def make_files(examples, hospitals, dice):
    # The sources' own splits are sorted by label, and Banking77's differ in balance.
    dice.shuffle(examples)
    counts = Counter(label for _, label in examples)
    labels = sorted(counts)
    # The code stops a label such as "time" from matching ordinary words.
    names = {label: f"{label.replace('_', ' ')} T{index:03}" for index, label in enumerate(labels)}
    catalogue = [
        {"id": name.split()[-1], "text": name}
        | ({"stratum": "rare"} if counts[label] < RARE_BELOW_CASES else {})
        for label, name in names.items()
    ]
    asked = min(QUESTIONS, len(examples) * MOST_PERCENT_ASKED // 100)
    calibrating = asked * CALIBRATION_QUESTIONS // QUESTIONS
    corpora = deal(examples[asked:], names, hospitals, dice)
    questions = [pose(text, label, names, dice) for text, label in examples[:asked]]
    return {
        **{f"hospital-{number:02}": corpus for number, corpus in enumerate(corpora)},
        "calibration": questions[:calibrating],
        "heldout": questions[calibrating:],
        "catalogue": catalogue,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("name", choices=READERS)
    parser.add_argument("source", type=Path, help="the folder with the data set's files")
    parser.add_argument("workload", type=Path, help="a new folder")
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    try:
        examples = distinct(READERS[options.name](options.source))
        if len({label for _, label in examples}) < CANDIDATES:
            parser.error(f"{options.source} holds examples of fewer than {CANDIDATES} labels")
        options.workload.mkdir(parents=True)
    except OSError as error:
        parser.error(str(error))
    for name, rows in make_files(examples, options.hospitals, random.Random(options.seed)).items():
        lines = "".join(json.dumps(row) + "\n" for row in rows)
        (options.workload / f"{name}.jsonl").write_text(lines, encoding="utf-8")


if __name__ == "__main__":
    main()
