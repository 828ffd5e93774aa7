"""Scores a whole workload as a test cluster's nodes would, with no cluster."""

import tempfile
from collections.abc import Callable
from pathlib import Path

from concordance.lab.parallel import in_parallel
from concordance.lab.workload import PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled
from concordance.measure.score_files import ScoreFolder, load_scores, save_part
from concordance.merge.scaling import pack
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer


def score_workload(
    workload: Path,
    folder: Path | None = None,
    progress: Callable[[int, int], None] = lambda done, total: None,
) -> ScoreFolder:
    """Scores a workload as a test cluster's nodes would. The files stay in `folder`, if given."""
    corpora = find_corpora(workload)
    with tempfile.TemporaryDirectory(prefix="concordance-scores-") as scratch:
        out = folder or Path(scratch)
        in_parallel(_score_corpus, [(corpus, workload, out) for corpus in corpora], progress)
        return load_scores(out)


def _score_corpus(corpus: Path, workload: Path, out: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="concordance-index-") as data_dir:
        snapshots.ensure(Path(data_dir), corpus)
        snapshot = snapshots.listed(Path(data_dir))[-1]
        scorer = open_scorer(corpus.stem, {"snapshot": str(snapshot), "min_patients": 1})
        for part in PARTS:
            questions = read_labelled(workload / f"{part}.jsonl")
            replies = [pack(scorer.score(each.question, each.candidates)) for each in questions]
            save_part(out, part, questions, {corpus.stem: replies})
