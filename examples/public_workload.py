"""Makes a workload from Banking77 or CLINC150. docs/workloads.md has their sources and credits.

    python examples/public_workload.py banking77 task-specific-datasets/banking_data workload

The text is real, but not clinical. A label stands for a diagnosis, and each document names its own.
"""

import argparse
import csv
import json
import random
from pathlib import Path

CANDIDATES = 50
CALIBRATION_QUESTIONS = 2500
QUESTIONS = CALIBRATION_QUESTIONS + 1500


def read_banking77(source):
    for split in ("train", "test"):
        with (source / f"{split}.csv").open(encoding="utf-8", newline="") as file:
            yield from ((row["text"], row["category"]) for row in csv.DictReader(file))


def read_clinc150(source):
    splits = json.loads((source / "data_full.json").read_bytes())
    for split in ("train", "val", "test"):
        yield from splits[split]


READERS = {"banking77": read_banking77, "clinc150": read_clinc150}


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
    labels = sorted({label for _, label in examples})
    # The code stops a label such as "time" from matching ordinary words.
    names = {label: f"{label.replace('_', ' ')} T{index:03}" for index, label in enumerate(labels)}
    corpora = deal(examples[QUESTIONS:], names, hospitals, dice)
    questions = [pose(text, label, names, dice) for text, label in examples[:QUESTIONS]]
    return {
        **{f"hospital-{number:02}": corpus for number, corpus in enumerate(corpora)},
        "calibration": questions[:CALIBRATION_QUESTIONS],
        "heldout": questions[CALIBRATION_QUESTIONS:],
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
        options.workload.mkdir(parents=True)
    except OSError as error:
        parser.error(str(error))
    for name, rows in make_files(examples, options.hospitals, random.Random(options.seed)).items():
        lines = "".join(json.dumps(row) + "\n" for row in rows)
        (options.workload / f"{name}.jsonl").write_text(lines, encoding="utf-8")


if __name__ == "__main__":
    main()
