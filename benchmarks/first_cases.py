"""How well cases from `node cases` stand in for typed questions.

    python benchmarks/first_cases.py WORKLOAD --count 250 --budget 2

Each hospital draws its cases and indexes the rest. An open epoch is calibrated on each kind of case
in turn, and on as many typed questions, and is asked typed ones. For each band of their lengths,
it gives the mean size, the coverage, and the coverage under attack, which for drawn cases are those
of leads. There the budget's liars back each case's answer, and hide each question's.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from concordance.epoch.record import CalibrationQuestion
from concordance.files.catalogue import read_catalogue
from concordance.files.documents import ReadOptions
from concordance.files.giveaways import giveaways
from concordance.files.questions import in_catalogue, read_questions
from concordance.hub.cases.choices import all_as_asked, cases_of
from concordance.lab.liars.band import Band, Replies
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium
from concordance.lab.workload import CATALOGUE, find_corpora
from concordance.measure.node_scoring import score_questions
from concordance.measure.score_files import load_scores, save_part
from concordance.measure.support_table import SupportTable
from concordance.merge.levels import UNNAMED
from concordance.node import snapshots
from concordance.node.config import DEFAULT_MIN_PATIENTS, ScorerConfig
from concordance.node.first_cases import write_cases
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue

# By name: the words that a case keeps, and whether the hospital has the catalogue.
WAYS = {
    "8 words": (8, True),
    "16 words": (16, True),
    "24 words": (24, True),
    "24 words, no catalogue": (24, False),
    "32 words": (32, True),
    "whole": (None, True),
}
LENGTHS = range(16), range(16, 24), range(24, 32), range(32, 10_000)


def draw(corpus: Path, folder: Path, catalogue: Catalogue, count: int) -> None:
    for number, (words, has_catalogue) in enumerate(WAYS.values()):
        out, known = folder / f"{corpus.stem}.way{number}", catalogue if has_catalogue else None
        write_cases(
            folder / corpus.stem, [corpus], out, ReadOptions(), known, count, lambda _: None, words
        )
    snapshots.build(folder / corpus.stem, [corpus])


def answerable(path: Path, catalogue: Catalogue) -> list[CalibrationQuestion]:
    """As `calibrate` does, it leaves out the cases whose answers the catalogue lacks."""
    cases = read_questions(path, None, catalogue, keeps_lacking=True).questions
    return all_as_asked(in_catalogue(cases, catalogue)[0], (), catalogue)


def score(name: str, folder: Path, catalogue: Catalogue, parts: dict) -> None:
    snapshot = snapshots.listed(folder / name)[-1]
    search = open_scorer(name, {"snapshot": str(snapshot), "min_patients": DEFAULT_MIN_PATIENTS})
    scorer = OpenScorer(search, snapshot, search.fingerprint, ScorerConfig())
    scorer = scorer.for_catalogue(catalogue)
    for part, questions in parts.items():
        replies = {name: score_questions(scorer, questions)}
        save_part(folder / "scores", part, questions, replies, catalogue)


def sets(labelled: SupportTable, asked: SupportTable, budget: int) -> np.ndarray:
    hubs = SimulatedConsortium(labelled, budget)
    return Replies.honest(asked).kept_by(hubs.rule(frozenset()).table, hubs.first.ramp)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--count", type=int, default=250, help="cases from each hospital")
    parser.add_argument("--budget", type=int, default=2)
    parser.add_argument("--asked", type=int, default=4000)
    options = parser.parse_args()
    corpora = find_corpora(options.workload)
    catalogue = Catalogue(read_catalogue(options.workload / CATALOGUE))
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        tasks = [(each, folder, catalogue, options.count) for each in corpora]
        in_parallel(draw, tasks, lambda done, total: None)
        parts = {}
        for way in (f"way{number}" for number in range(len(WAYS))):
            (folder / way).write_bytes(b"".join(map(Path.read_bytes, folder.glob(f"*.{way}"))))
            parts[way] = answerable(folder / way, catalogue)
        sizes = {"calibration": options.count * len(corpora), "heldout": options.asked}
        for part, size in sizes.items():
            parts[part] = answerable(options.workload / f"{part}.jsonl", catalogue)[:size]
        tasks = [(each.stem, folder, catalogue, parts) for each in corpora]
        in_parallel(score, tasks, lambda done, total: None)
        scores = load_scores(folder / "scores")
    asked = scores.heldout
    lengths = [len(each.question.split()) for each in asked.questions]
    bands = [np.isin(lengths, each) for each in LENGTHS]
    shares = (
        f"{e.start}+ words ({band.mean():.1%})" for e, band in zip(LENGTHS, bands, strict=True)
    )
    print("calibrated on | cases | name their diagnosis", *shares, "all", sep=" | ")
    names = {"calibration": "typed"} | {f"way{n}": name for n, name in enumerate(WAYS)}
    for part, name in names.items():
        labelled = SupportTable.from_records(scores.parts[part], len(corpora), catalogue)
        liars = list(range(options.budget))
        backed = Band("flood:high", liars, labelled).calibrate(labelled)
        kept = sets(labelled, asked, options.budget)
        attacked = sets(backed, asked.with_rows(liars, UNNAMED), options.budget)
        columns = np.array(
            [asked.set_sizes(kept), kept[asked.is_answer], attacked[asked.is_answer]]
        )
        figures = [
            "{:.0f}, {:.1%}, {:.1%}".format(*columns[:, band].mean(axis=1)) if band.any() else ""
            for band in (*bands, np.any(bands, axis=0))
        ]
        named = giveaways(cases_of(parts[part], catalogue), catalogue)
        print(name, len(parts[part]), named, *figures, sep=" | ")


if __name__ == "__main__":
    main()
