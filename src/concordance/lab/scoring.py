"""Scores a whole workload as a test cluster's nodes would, with no cluster."""

import tempfile
from collections.abc import Callable
from pathlib import Path

from concordance.epoch.record import CalibrationQuestion
from concordance.lab.parallel import in_parallel
from concordance.lab.workload import PARTS, find_corpora
from concordance.measure.node_scoring import read_labelled, score_questions
from concordance.measure.score_files import ScoreFolder, load_scores, save_part
from concordance.node import snapshots
from concordance.node.config import ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Catalogue


def score_workload(
    workload: Path,
    folder: Path | None = None,
    progress: Callable[[int, int], None] = lambda done, total: None,
    *,
    catalogue: Catalogue | None = None,
    min_patients: int = 1,
) -> ScoreFolder:
    """The files stay in `folder`, if given. With a catalogue, it scores as in an open epoch."""
    corpora = find_corpora(workload)
    questions = {part: read_labelled(workload / f"{part}.jsonl", (), catalogue) for part in PARTS}
    with tempfile.TemporaryDirectory(prefix="concordance-scores-") as scratch:
        out = folder or Path(scratch)
        tasks = [(corpus, questions, out, catalogue, min_patients) for corpus in corpora]
        in_parallel(_score_corpus, tasks, progress)
        return load_scores(out)


def _score_corpus(
    corpus: Path,
    parts: dict[str, list[CalibrationQuestion]],
    out: Path,
    catalogue: Catalogue | None,
    min_patients: int,
) -> None:
    with tempfile.TemporaryDirectory(prefix="concordance-index-") as data_dir:
        snapshots.ensure(Path(data_dir), corpus)
        snapshot = snapshots.listed(Path(data_dir))[-1]
        search = open_scorer(corpus.stem, {"snapshot": str(snapshot), "min_patients": min_patients})
        scorer = OpenScorer(search, snapshot, search.fingerprint, ScorerConfig())
        scorer = scorer.for_catalogue(catalogue) if catalogue else scorer
        for part, questions in parts.items():
            replies = {corpus.stem: score_questions(scorer, questions)}
            save_part(out, part, questions, replies, catalogue)
