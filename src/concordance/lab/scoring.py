"""Runs nodes' scorers on labelled questions with no cluster, and records what they say."""

import multiprocessing
import os
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec

from concordance.epoch.record import CalibrationQuestion
from concordance.errors import ConcordanceError
from concordance.lab.scores import HELDOUT, Scores, load_scores, save_part
from concordance.merge.scaling import pack
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer

PARTS = ("calibration", HELDOUT)
_MOST_WORKERS = 8


class _Row(msgspec.Struct):
    question: str
    candidates: list[str]
    answer: str


def read_labelled(path: Path) -> list[CalibrationQuestion]:
    """A file's questions as a hub would send them, with the candidates sorted."""
    rows = msgspec.json.Decoder(_Row).decode_lines(path.read_bytes())
    return [
        CalibrationQuestion(
            row.question, tuple(sorted(row.candidates)), sorted(row.candidates).index(row.answer)
        )
        for row in rows
    ]


def score_workload(
    workload: Path,
    folder: Path | None = None,
    progress: Callable[[int, int], None] = lambda done, total: None,
) -> Scores:
    """Scores a workload as a test cluster's nodes would. The files stay in `folder`, if given."""
    corpora = sorted([*workload.glob("hospital-*.jsonl"), *workload.glob("hospital-*.snapshot")])
    if not corpora:
        raise ConcordanceError(f"{workload} holds no hospital-*.jsonl files")
    with tempfile.TemporaryDirectory(prefix="concordance-scores-") as scratch:
        out = folder or Path(scratch)
        in_parallel(_score_corpus, [(corpus, workload, out) for corpus in corpora], progress)
        return load_scores(out)


def in_parallel(
    work: Callable[..., object],
    tasks: Sequence[tuple[object, ...]],
    progress: Callable[[int, int], None] = lambda done, total: None,
) -> None:
    workers = min(len(os.sched_getaffinity(0)), _MOST_WORKERS, len(tasks))
    # Forking would copy the locks of the search library's threads.
    pool = ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"))
    try:
        for done, task in enumerate(as_completed(pool.submit(work, *each) for each in tasks), 1):
            task.result()
            progress(done, len(tasks))
    finally:
        pool.shutdown(cancel_futures=True)


def _score_corpus(corpus: Path, workload: Path, out: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="concordance-index-") as data_dir:
        snapshots.ensure(Path(data_dir), corpus)
        snapshot = snapshots.listed(Path(data_dir))[-1]
        scorer = open_scorer(corpus.stem, {"snapshot": str(snapshot), "min_patients": 1})
        for part in PARTS:
            questions = read_labelled(workload / f"{part}.jsonl")
            replies = [pack(scorer.score(each.question, each.candidates)) for each in questions]
            save_part(out, corpus.stem, part, questions, replies)
