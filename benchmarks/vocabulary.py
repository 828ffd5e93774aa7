"""Set sizes on Phenopackets whose findings come as names, as codes or as HPO's own synonyms.

    python benchmarks/vocabulary.py PHENOPACKETS hp.obo

The cases and hospitals are those of examples/public_workload.py, with no list and a floor of 1.
Each finding's synonym is drawn from all that HPO has for it. `--notes synonyms` words the notes in
that way too. Each row has two calibrations: on cases in names, and on cases in its own wording.
The last lines time the vocabulary, on one core.
"""

import argparse
import json
import random
import runpy
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from pkgutil import resolve_name
from statistics import median

import fastobo

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.files.vocabularies import read_vocabulary
from concordance.lab.compare.rules import Recorded
from concordance.lab.compare.trial import measure
from concordance.measure.node_scoring import score_questions
from concordance.measure.support_table import SupportTable
from concordance.merge.limits import default_budget
from concordance.node import snapshots
from concordance.node.config import BUILT_IN_SCORER, ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.reading.questions import read_question
from concordance.reading.vocabulary import Vocabulary, compiled
from concordance.wire.catalogue import Catalogue, Condition

PUBLIC = runpy.run_path(str(Path(__file__).parents[1] / "examples/public_workload.py"))
HOSPITALS = 40


def wordings(ontology: Path, dice: random.Random) -> dict:
    """Each gives a finding's wording from its name. One that HPO has since renamed stays."""
    codes, synonyms = {}, {}
    for frame in fastobo.load(str(ontology)):
        for name in (each.name for each in frame if each.raw_tag() == "name"):
            codes[name] = str(frame.id)
            synonyms[name] = [each.synonym.desc for each in frame if each.raw_tag() == "synonym"]
    return {
        "names": lambda name: name,
        "codes": lambda name: codes.get(name, name),
        "synonyms": lambda name: dice.choice(synonyms.get(name) or [name]),
    }


def sentence(case: dict, word) -> str:
    absent = f" No {', '.join(map(word, case['absent']))}." if case["absent"] else ""
    return f"{', '.join(map(word, case['present']))}.{absent}"


def workload(source: Path, seed: int) -> tuple[dict, dict]:
    """The workload's files, and the case that each of its texts stands for."""
    examples = PUBLIC["distinct"](PUBLIC["read_phenopackets"](source))
    cases = {sentence(each, str).capitalize(): each for each in PUBLIC["phenopacket_cases"](source)}
    return PUBLIC["make_files"](examples, HOSPITALS, random.Random(seed)), cases


def replies_of(catalogue, questions, notes: list[dict]) -> list[bytes]:
    with tempfile.TemporaryDirectory() as folder:
        corpus = Path(folder, "hospital.jsonl")
        corpus.write_text("".join(json.dumps(each) + "\n" for each in notes))
        snapshots.ensure(Path(folder), corpus)
        snapshot = snapshots.listed(Path(folder))[-1]
        settings = {"snapshot": str(snapshot), "min_patients": 1}
        made = resolve_name(BUILT_IN_SCORER)(corpus.stem, settings)
        scorer = OpenScorer(made, snapshot, made.fingerprint, ScorerConfig())
        return score_questions(scorer.for_catalogue(catalogue), questions)


def figures(catalogue, cases: list[ScoredQuestion], heldout: list[ScoredQuestion]) -> str:
    table = SupportTable.from_records(cases + heldout, HOSPITALS, catalogue)
    parts = table.take(range(len(cases))), table.take(range(len(cases), len(table)))
    budget = default_budget(HOSPITALS)
    recorded = Recorded(*parts, budget, list(range(budget)))
    consortium = recorded.consortium
    if consortium.rule(consortium.muted_in(consortium.first)).smallest_cutoff == 0:
        return "refused"
    coverage, size = measure(recorded.product(None, 0), None, parts[1])
    return f"{size:.2f} at {coverage:.1%}"


def compare(files: dict, cases: dict, word_note, ways: dict, jobs: int, indexed=str) -> None:
    """`word_note` and each of the `ways` give a case's text. The first way is the usual one."""
    catalogue = Catalogue([Condition(each["text"], each["id"]) for each in files["catalogue"]])
    rows, calibrating = files["calibration"] + files["heldout"], len(files["calibration"])
    asked = {
        label: [
            CalibrationQuestion(way(cases[e["question"]]), (), catalogue.place_of(e["answer"]))
            for e in rows
        ]
        for label, way in ways.items()
    }
    distinct = list(dict.fromkeys(each for some in asked.values() for each in some))
    hospitals = [
        [
            each | {"text": indexed(word_note(cases[text]) + filed + diagnosis)}
            for each in files[f"hospital-{number:02}"]
            for text, filed, diagnosis in [each["text"].rpartition(" Filed under: ")]
        ]
        for number in range(HOSPITALS)
    ]
    with ProcessPoolExecutor(jobs) as pool:
        replies = zip(*pool.map(partial(replies_of, catalogue, distinct), hospitals), strict=True)
        by_case = dict(zip(distinct, replies, strict=True))
        scored = {k: [ScoredQuestion(e, by_case[e]) for e in some] for k, some in asked.items()}
        usual = next(iter(scored.values()))
        results = {
            label: [
                pool.submit(figures, catalogue, each[:calibrating], own[calibrating:])
                for each in (usual, own)
            ]
            for label, own in scored.items()
        }
        print(f"questions | calibrated on {next(iter(ways))} | calibrated on the same")
        for label, both in results.items():
            print(label, *(each.result() for each in both), sep=" | ", flush=True)


def timed(function, *arguments):
    began_s = time.perf_counter()
    return function(*arguments), time.perf_counter() - began_s


def time_questions(vocabulary: Vocabulary, label: str, questions: list[str]) -> None:
    for _ in range(2):  # the second time, the caches are warm
        new, rewording = zip(*(timed(vocabulary.reworded, e) for e in questions), strict=True)
        reads, reading = zip(*(timed(read_question, each) for each in new), strict=True)
        marking = [timed(vocabulary.annotated, each.findings)[1] for each in reads]
    steps = {"rewording": rewording, "reading": reading, "marking": marking}
    print(f"{label}:", ", ".join(f"{k} {median(e) * 1e6:,.0f} µs" for k, e in steps.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("phenopackets", type=Path)
    parser.add_argument("ontology", type=Path)
    parser.add_argument("--notes", choices=("names", "synonyms"), default="names")
    parser.add_argument("--indexed", action="store_true", help="nodes have the vocabulary too")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    terms, reading_s = timed(read_vocabulary, [options.ontology])
    stored, compiling_s = timed(compiled, terms)
    vocabulary, loading_s = timed(Vocabulary, stored)
    files, cases = workload(options.phenopackets, options.seed)
    words = wordings(options.ontology, random.Random(options.seed))
    plain = {label: partial(sentence, word=word) for label, word in words.items()}
    ways = {
        f"{label}, with the vocabulary": lambda case, way=way: vocabulary.reworded(way(case))
        for label, way in plain.items()
    }
    compare(files, cases, plain[options.notes], plain, options.jobs)
    indexed = vocabulary.in_both_wordings if options.indexed else str
    compare(files, cases, plain[options.notes], ways, options.jobs, indexed)
    print(
        f"{len(vocabulary):,} findings in {len(stored):,} bytes: reading {reading_s:.1f} s,",
        end=" ",
    )
    print(f"compiling {compiling_s:.1f} s, loading {loading_s * 1000:.0f} ms")
    asked = [cases[each["question"]] for each in files["heldout"]]
    for label, way in plain.items():
        time_questions(vocabulary, f"median question in {label}", list(map(way, asked)))
    longest = " ".join(map(plain["synonyms"], asked))[:15_000]
    time_questions(vocabulary, "15,000 characters", [longest] * 5)
    notes = list(map(plain["synonyms"], asked))
    _, took_s = timed(list, map(vocabulary.in_both_wordings, notes))
    print(f"notes: {sum(map(len, notes)) / took_s / 1e6:.1f} MB a second")


if __name__ == "__main__":
    main()
