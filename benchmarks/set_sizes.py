"""A scorer's coverage and mean set size on workloads, with lists and with no list.

    python benchmarks/set_sizes.py WORKLOAD... --min-patients 5

Each hospital's notes are indexed and scored as its node would. The calibration is a hub's, with
its choice of cap. In the flood, a fifth of the nodes calibrate honestly and then lift
as many wrong candidates as they can, before any is muted. No figure depends on the hardware.

With no list, the catalogue is the workload's own, or else every candidate of its questions.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from pkgutil import resolve_name

import numpy as np

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.files.catalogue import read_catalogue
from concordance.lab.compare.rules import Recorded
from concordance.lab.compare.trial import measure
from concordance.lab.liars.band import Band
from concordance.lab.workload import CATALOGUE, PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled, score_questions
from concordance.measure.support_table import SupportTable
from concordance.merge.limits import default_budget
from concordance.node import snapshots
from concordance.node.config import BUILT_IN_SCORER, DEFAULT_MIN_PATIENTS, ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.wire.catalogue import Catalogue, Condition

SUPPORT_STEP = 8  # a node's default


def conditions_of(workload: Path, questions: list[CalibrationQuestion]) -> list[Condition]:
    if (workload / CATALOGUE).exists():
        return list(read_catalogue(workload / CATALOGUE))
    return [Condition(text) for text in {text for each in questions for text in each.candidates}]


def replies_of(options, catalogue, questions, corpus: Path) -> list[list[bytes]]:
    """One hospital's replies to every question: with its list, and with none."""
    with tempfile.TemporaryDirectory() as folder:
        snapshots.ensure(Path(folder), corpus)
        snapshot = snapshots.listed(Path(folder))[-1]
        settings = {"snapshot": str(snapshot), "min_patients": options.min_patients}
        made = resolve_name(options.scorer)(corpus.stem, settings)
        scorer = OpenScorer(made, snapshot, made.fingerprint, ScorerConfig())
        return [
            score_questions(each, questions) for each in (scorer, scorer.for_catalogue(catalogue))
        ]


def sizes(records: list[ScoredQuestion], calibrating: int, catalogue: Catalogue | None) -> str:
    nodes = len(records[0].replies)
    budget = default_budget(nodes)
    table = SupportTable.from_records(records, nodes, catalogue)
    calibration = table.take(range(calibrating))
    heldout = table.take(range(calibrating, len(table)))
    liars = sorted(np.random.default_rng(0).choice(nodes, budget, replace=False).tolist())
    recorded = Recorded(calibration, heldout, budget, liars)
    consortium = recorded.consortium
    if consortium.rule(consortium.muted_in(consortium.first)).smallest_cutoff == 0:
        return "refused | | | "
    rule = recorded.product(None, 0)
    coverage, size = measure(rule, None, heldout)
    _, flooded = measure(rule, Band("flood", liars, calibration), heldout)
    return f"{coverage:.1%} | {size:.2f} | {flooded:.1f} | {consortium.first.whole_from:.3g}"


def start(pool: ProcessPoolExecutor, options, workload: Path) -> list:
    """Scores a workload, and returns its rows, each with the future of its figures."""
    calibration, heldout = (read_labelled(workload / f"{part}.jsonl") for part in PARTS)
    listed = calibration + heldout
    catalogue = Catalogue(conditions_of(workload, listed))
    unlisted = [
        CalibrationQuestion(each.question, (), catalogue.place_of(each.candidates[each.answer]))
        for each in listed
    ]
    hospitals = list(
        pool.map(partial(replies_of, options, catalogue, listed), find_corpora(workload))
    )
    rows = []
    for way, (questions, used) in enumerate([(listed, None), (unlisted, catalogue)]):
        replies = zip(*(hospital[way] for hospital in hospitals), strict=True)
        records = list(map(ScoredQuestion, questions, replies))
        among = f"no list, of {len(used)}" if used else f"lists of {len(listed[0].candidates)}"
        rows.append(
            (f"{workload.name} | {among}", pool.submit(sizes, records, len(calibration), used))
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--min-patients", type=int, default=DEFAULT_MIN_PATIENTS)
    parser.add_argument("--scorer", default=BUILT_IN_SCORER, metavar="MODULE:FACTORY")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    print("workload | candidates | floor | coverage | mean size | under a flood | cap")
    with ProcessPoolExecutor(options.jobs) as pool:
        rows = [row for workload in options.workloads for row in start(pool, options, workload)]
        for label, figures in rows:
            print(label, options.min_patients, figures.result(), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
