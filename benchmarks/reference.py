"""Measures the scorer of reference documents: its sets beside plain BM25's, and its speed.

    python -m benchmarks.reference sizes diseases HPO PHENOPACKETS --shares 1 0.5 0.25
    python -m benchmarks.reference sizes requests BANKING77 --shares 0.5 0.1
    python -m benchmarks.reference speed HPO PHENOPACKETS FOLDER --documents 2000000

examples/reference_workload.py describes the data. `sizes` needs `pip install bm25s`, which gives
the plain sets: one search of all the documents, with no liars.
"""

import argparse
import json
import random
import resource
import tempfile
import time
from itertools import accumulate
from pathlib import Path

import numpy as np
import Stemmer

from concordance.lab.compare.trial import TrialSetup
from concordance.lab.parallel import in_parallel
from concordance.lab.workload import PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled
from concordance.measure.score_files import save_part
from concordance.merge.rank import rank
from concordance.node import snapshots
from concordance.node.config import ScorerConfig
from concordance.node.reference.scorer import open_reference
from concordance.node.scorer import OpenScorer
from concordance.reading.questions import packed, read_question
from examples import reference_workload as public

HOSPITALS, BUDGET = 40, 8
ATTACKS = "none", "hide", "flood", "flood:cliff", "stall", "stall:honest"
RULES = "defaults, 0 s", "defaults, 30 s"


def opened(snapshot):
    scorer = open_reference(snapshot)
    return OpenScorer(scorer, snapshot, scorer.fingerprint, ScorerConfig())


def plain_sets(texts, questions):
    """Coverage and size. A candidate has its best document's score, as a share of the best's."""
    import bm25s

    def words(some):
        stemmer = Stemmer.Stemmer("english")
        return bm25s.tokenize(some, return_ids=False, stemmer=stemmer, show_progress=False)

    (index := bm25s.BM25()).index(words(texts), show_progress=False)
    titled = {}
    for number, text in enumerate(texts):
        titled.setdefault(text.partition("\n")[0].casefold(), []).append(number)
    rows, rights = [], []
    for case, asked in zip(questions, words([e["question"] for e in questions]), strict=True):
        scores = index.get_scores(asked or [""])
        best = np.array([scores[titled[each.casefold()]].max() for each in case["candidates"]])
        rows.append(best / max(best.max(), 1e-9))
        rights.append(rows[-1][case["candidates"].index(case["answer"])])
    count = public.CALIBRATION_QUESTIONS
    cutoff = sorted(rights[:count])[rank(count) - 1]
    return np.mean(rights[count:] >= cutoff), (rows[count:] >= cutoff).sum(axis=1).mean()


def with_findings(path):
    questions = read_labelled(path)
    return questions, [packed(read_question(each.question).findings) for each in questions]


def score(corpus, parts, out):
    with tempfile.TemporaryDirectory() as data:
        scorer = opened(snapshots.build(Path(data), [corpus]))
        for part, (questions, findings) in parts.items():
            requests = zip(findings, (each.candidates for each in questions), strict=True)
            save_part(out, part, questions, {corpus.stem: scorer.replies([*requests])})


def trials(scores, seed, attack):
    return TrialSetup(scores, BUDGET, seed).run(0, [(rule, attack) for rule in RULES])


def sizes(options):
    for share in options.shares:
        with tempfile.TemporaryDirectory() as scratch:
            dice, workload, scores = random.Random(options.seed), *(Path(scratch, e) for e in "ws")
            texts, asked = public.READERS[options.name](*options.sources, dice)
            questions = public.write(workload, texts, asked, HOSPITALS, share, dice)
            coverage, size = plain_sets(texts, questions)
            print(f"share {share}: {len(texts):,} documents; plain BM25 {coverage:.1%} {size:.1f}")
            parts = {each: with_findings(workload / f"{each}.jsonl") for each in PARTS}
            in_parallel(score, [(each, parts, scores) for each in find_corpora(workload)])
            for found in in_parallel(trials, [(scores, options.seed, e) for e in options.attacks]):
                said = (f"{e.rule}: {e.coverage:.1%} {e.mean_set_size:.1f}" for e in found)
                print(f"  {found[0].attack:12}", *said, sep="   ", flush=True)


def write_many(path, found, weights, count, dice):
    """Made-up summaries of real diseases. A few have tens of thousands, under varied titles."""
    with path.open("w") as file:
        for number, (_, name, own) in enumerate(dice.choices(found, cum_weights=weights, k=count)):
            findings = dice.choices(own, k=12) + dice.choices(dice.choice(found)[2], k=12)
            title = f"{name}: {dice.choice(own)}" if number % 2 else name
            text = f"{', '.join(findings)}. Unlike {dice.choice(found)[1]}."
            file.write(json.dumps({"id": number, "title": title, "text": text}) + "\n")


def speed(options):
    dice, corpus = random.Random(options.seed), options.folder / "documents.jsonl"
    options.folder.mkdir(exist_ok=True)
    dice.shuffle(found := public.summaries(options.ontology))
    names = [name for _, name, _ in found]
    weights = list(accumulate(1 / (place + 10) for place in range(len(found))))
    if not snapshots.listed(options.folder):
        write_many(corpus, found, weights, options.documents, random.Random(options.seed))
        started_s = time.monotonic()
        snapshot = snapshots.build(options.folder, [], reference=[corpus])
        megabytes = sum(each.stat().st_size for each in snapshot.iterdir()) >> 20
        peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(f"indexed in {time.monotonic() - started_s:.0f} s: {megabytes} MB, peak {peak} MB")
    scorer = opened(snapshots.listed(options.folder)[-1])
    asked = public.diseases(options.ontology, options.cases, dice)[1]
    for kind, chances in ("any diseases", None), ("the most written of", weights):
        waits_ms = []
        for question, answer in asked:
            listed = [answer, *dice.choices(names, cum_weights=chances, k=49)]
            findings = packed(read_question(question).findings)
            started_s = time.perf_counter()
            scorer.next_replies([findings], [listed], 0)
            waits_ms.append(1000 * (time.perf_counter() - started_s))
        p50, p99, most = np.percentile(waits_ms, [50, 99, 100])
        print(f"new lists of {kind}: p50 {p50:.2f}, p99 {p99:.2f}, most {most:.1f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)
    (sized := commands.add_parser("sizes")).set_defaults(run=sizes)
    sized.add_argument("name", choices=public.READERS)
    sized.add_argument("sources", type=Path, nargs="+")
    sized.add_argument("--shares", type=float, nargs="+", default=[1, 0.5, 0.25])
    sized.add_argument("--attacks", nargs="+", default=ATTACKS)
    (timed := commands.add_parser("speed")).set_defaults(run=speed)
    for name in "ontology", "cases", "folder":
        timed.add_argument(name, type=Path)
    timed.add_argument("--documents", type=int, default=2_000_000)
    for each in sized, timed:
        each.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
