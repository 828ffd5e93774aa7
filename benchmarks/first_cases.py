"""How well cases from `node cases` stand in for typed questions.

    python benchmarks/first_cases.py WORKLOAD --count 250 --budget 2

Each hospital draws its cases and indexes the rest. The epoch is open, and no node lies. It is
calibrated on each kind of case in turn, and on as many typed questions, and is asked typed ones.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from concordance.files.catalogue import read_catalogue
from concordance.files.documents import ReadOptions
from concordance.files.giveaways import giveaways
from concordance.hub.calibration.choices import cases_of
from concordance.lab.liars.band import Replies
from concordance.lab.parallel import in_parallel
from concordance.lab.simulation import SimulatedConsortium
from concordance.lab.workload import CATALOGUE, find_corpora
from concordance.measure.node_scoring import read_labelled, score_questions
from concordance.measure.score_files import load_scores, save_part
from concordance.measure.support_table import SupportTable
from concordance.node import snapshots
from concordance.node.config import DEFAULT_MIN_PATIENTS, ScorerConfig
from concordance.node.first_cases import write_cases
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue

WAYS = ("with-catalogue", "without-catalogue", "shortened")
TYPED_WORDS = 32  # the mean, in the general hospitals' workload


def draw(corpus: Path, folder: Path, catalogue: Catalogue, count: int) -> None:
    ways = zip(WAYS, (catalogue, None, catalogue), (None, None, TYPED_WORDS), strict=True)
    for way, known, words in ways:
        out, lines = folder / f"{corpus.stem}.{way}", []
        write_cases(
            folder / corpus.stem, [corpus], out, ReadOptions(), known, count, lines.append, words
        )
        print(*lines, sep="\n", flush=True)
    snapshots.build(folder / corpus.stem, [corpus])


def score(name: str, folder: Path, catalogue: Catalogue, parts: dict) -> None:
    snapshot = snapshots.listed(folder / name)[-1]
    search = open_scorer(name, {"snapshot": str(snapshot), "min_patients": DEFAULT_MIN_PATIENTS})
    scorer = OpenScorer(search, snapshot, search.fingerprint, 1, ScorerConfig())
    scorer = scorer.for_catalogue(catalogue)
    for part, questions in parts.items():
        replies = {name: score_questions(scorer, questions)}
        save_part(folder / "scores", part, questions, replies, catalogue)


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
        for way in WAYS:
            (folder / way).write_bytes(b"".join(map(Path.read_bytes, folder.glob(f"*.{way}"))))
        parts = {way: read_labelled(folder / way, (), catalogue) for way in WAYS}
        sizes = {"calibration": options.count * len(corpora), "heldout": options.asked}
        for part, size in sizes.items():
            parts[part] = read_labelled(options.workload / f"{part}.jsonl", (), catalogue)[:size]
        tasks = [(each.stem, folder, catalogue, parts) for each in corpora]
        in_parallel(score, tasks, lambda done, total: None)
        scores = load_scores(folder / "scores")
    asked = scores.heldout
    print("calibrated on | cases | words | name their diagnosis | cap | coverage | mean set size")
    for part in ("calibration", *WAYS):
        labelled = SupportTable.from_records(scores.parts[part], len(corpora), catalogue)
        consortium = SimulatedConsortium(labelled, options.budget)
        kept = Replies.honest(asked).kept_by(consortium.rule(frozenset()))
        words = np.mean([len(each.question.split()) for each in parts[part]])
        named = giveaways(cases_of(parts[part], catalogue), catalogue)
        covered, size = kept[asked.is_answer].mean(), asked.set_sizes(kept).mean()
        figures = len(parts[part]), round(words), named, consortium.first.cap
        print(part, *figures, f"{covered:.1%}", f"{size:.1f}", sep=" | ", flush=True)


if __name__ == "__main__":
    main()
