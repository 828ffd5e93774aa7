"""Records what a test cluster's nodes would truly say, since a live liar can't see the others.

It opens each node's own scorer on the snapshot that the node already has, so nothing is indexed
again. A scorer may be slow, hang or raise. The recording then ends early, and liars guess the rest.
"""

import fcntl
import os
import signal
import statistics
import sys
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from concordance.epoch.record import CalibrationQuestion
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.lab.cluster.layout import read_layout
from concordance.lab.liars.launch import LiarsFolder
from concordance.lab.parallel import in_parallel
from concordance.measure.node_scoring import newest_scorer, read_labelled, score_questions
from concordance.measure.score_files import save_part
from concordance.node.config import NodeConfig
from concordance.node.scorer import OpenScorer
from concordance.reading.questions import read_question
from concordance.wire.catalogue import Catalogue

_MOST_QUESTIONS = 25_000  # every liar holds them all in memory
# A node earns time with each question that it scores, so only a slow one is cut short.
_FIRST_ALLOWANCE_S = 2.0
_ALLOWANCE_PER_QUESTION_S = 0.01
_MOST_ALLOWANCE_S = 60.0


class _OutOfTime(BaseException):
    """Not an Exception, which a scorer might catch."""


def record_honest(
    cluster_dir: Path, file: Path, catalogue: Catalogue | None, configs: Mapping[str, Path]
) -> None:
    """Records each node's scores for one file of questions, unless that has been done.

    It records nothing if the file is missing, has no lists, or has answers outside the catalogue.
    """
    folder = LiarsFolder(cluster_dir).scores(file.stem, catalogue)
    folder.parent.mkdir(exist_ok=True)
    with (folder.parent / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if folder.exists():
            return
        try:
            questions = read_labelled(file, (), catalogue)[:_MOST_QUESTIONS]
        except ConcordanceError:
            return
        tasks = [(cluster_dir, questions, catalogue, config) for config in configs.values()]
        recorded = in_parallel(_record, tasks)
        reached = statistics.median_low(map(len, recorded))
        blanks = [b""] * reached
        filled = [replies[:reached] + blanks[len(replies) :] for replies in recorded]
        draft, by_node = folder.with_suffix(".draft"), dict(zip(configs, filled, strict=True))
        save_part(draft, file.stem, questions[:reached], by_node, catalogue)
        draft.rename(folder)


def _record(
    cluster_dir: Path,
    questions: list[CalibrationQuestion],
    catalogue: Catalogue | None,
    config_path: Path,
) -> list[bytes]:
    """Runs in a worker, which must find a plug-in scorer where the node itself would."""
    layout = read_layout(cluster_dir)
    sys.path[:0] = [entry for entry in layout.import_path if entry not in sys.path]
    with suppress(OSError):
        os.chdir(layout.folder)
    replies: list[bytes] = []
    signal.signal(signal.SIGALRM, _give_up)
    with suppress(Exception, _OutOfTime):
        try:
            signal.setitimer(signal.ITIMER_REAL, _MOST_ALLOWANCE_S)
            config = read_settings(config_path, NodeConfig)
            _score(newest_scorer(config, catalogue), questions, replies)
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    return replies


def _score(scorer: OpenScorer, questions: list[CalibrationQuestion], replies: list[bytes]) -> None:
    for first in questions[:1]:
        read_question(first.question)  # compiling the reader's rules is not the scorer's time
    started_s, allowance_s = time.monotonic(), _FIRST_ALLOWANCE_S
    for asked in questions:
        allowance_s = min(allowance_s + _ALLOWANCE_PER_QUESTION_S, _MOST_ALLOWANCE_S)
        signal.setitimer(signal.ITIMER_REAL, max(started_s + allowance_s - time.monotonic(), 1e-6))
        reply = b""
        with suppress(Exception):
            [reply] = score_questions(scorer, [asked])
        replies.append(reply)


def _give_up(*signal_and_frame: object) -> NoReturn:
    raise _OutOfTime
