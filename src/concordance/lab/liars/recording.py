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
from concordance.files.settings import read_settings
from concordance.lab.cluster.layout import read_layout
from concordance.lab.liars.hideout import Hideout
from concordance.lab.parallel import in_parallel
from concordance.lab.scores import save_part
from concordance.lab.scoring import PARTS, newest_scorer, read_labelled, reply_to
from concordance.node.config import NodeConfig
from concordance.node.scorer import OpenScorer

_MOST_QUESTIONS = 25_000  # of each part: every liar holds them all in memory
# A node earns time with each question that it scores, so only a slow one is cut short.
_FIRST_ALLOWANCE_S = 2.0
_ALLOWANCE_PER_QUESTION_S = 0.01
_MOST_ALLOWANCE_S = 60.0


class _OutOfTime(BaseException):
    """Not an Exception, which a scorer might catch."""


def record_honest(hideout: Hideout, workload: Path, configs: Mapping[str, Path]) -> None:
    """Fills `hideout.scores`, unless that has been done."""
    hideout.folder.mkdir(exist_ok=True)
    with (hideout.folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if hideout.scores.exists():
            return
        tasks = [(hideout.folder.parent, workload, path) for path in configs.values()]
        recorded = dict(zip(configs, in_parallel(_record, tasks), strict=True))
        draft = hideout.scores.with_suffix(".draft")
        for part, questions in _questions(workload).items():
            reached = statistics.median_low(len(parts[part]) for parts in recorded.values())
            blanks = [bytes(2 * len(asked.candidates)) for asked in questions[:reached]]
            filled = {
                name: parts[part][:reached] + blanks[len(parts[part]) :]
                for name, parts in recorded.items()
            }
            save_part(draft, part, questions[:reached], filled)
        draft.rename(hideout.scores)


def _questions(workload: Path) -> dict[str, list[CalibrationQuestion]]:
    paths = {part: workload / f"{part}.jsonl" for part in PARTS}
    return {
        part: read_labelled(path)[:_MOST_QUESTIONS] if path.exists() else []
        for part, path in paths.items()
    }


def _record(cluster_dir: Path, workload: Path, config_path: Path) -> dict[str, list[bytes]]:
    """Runs in a worker, which must find a plug-in scorer where the node itself would."""
    layout = read_layout(cluster_dir)
    sys.path[:0] = [entry for entry in layout.import_path if entry not in sys.path]
    with suppress(OSError):
        os.chdir(layout.folder)
    questions = _questions(workload)
    replies: dict[str, list[bytes]] = {part: [] for part in PARTS}
    signal.signal(signal.SIGALRM, _give_up)
    with suppress(Exception, _OutOfTime):
        try:
            signal.setitimer(signal.ITIMER_REAL, _MOST_ALLOWANCE_S)
            _score(newest_scorer(read_settings(config_path, NodeConfig)), questions, replies)
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
    return replies


def _score(
    scorer: OpenScorer,
    questions: dict[str, list[CalibrationQuestion]],
    replies: dict[str, list[bytes]],
) -> None:
    started_s, allowance_s = time.monotonic(), _FIRST_ALLOWANCE_S
    for part in PARTS:
        for asked in questions[part]:
            allowance_s = min(allowance_s + _ALLOWANCE_PER_QUESTION_S, _MOST_ALLOWANCE_S)
            left_s = started_s + allowance_s - time.monotonic()
            signal.setitimer(signal.ITIMER_REAL, max(left_s, 1e-6))
            reply = bytes(2 * len(asked.candidates))
            with suppress(Exception):
                reply = reply_to(scorer, asked)
            replies[part].append(reply)


def _give_up(*signal_and_frame: object) -> NoReturn:
    raise _OutOfTime
