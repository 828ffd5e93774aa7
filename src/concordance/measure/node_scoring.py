"""Runs one node's scorer on labelled questions, with no hub."""

from collections.abc import Callable, Sequence
from pathlib import Path

from concordance.epoch.record import CalibrationQuestion
from concordance.errors import ConcordanceError
from concordance.files.questions import read_questions
from concordance.hub.calibration.questions import as_asked
from concordance.node import snapshots
from concordance.node.config import NodeConfig
from concordance.node.scorer import OpenScorer, open_configured


def read_labelled(path: Path, default_candidates: Sequence[str] = ()) -> list[CalibrationQuestion]:
    """A file's distinct questions as a hub would send them, with the candidates sorted."""
    labelled = read_questions(path, default_candidates).questions
    return [as_asked(each, default_candidates, f"a question in {path}") for each in labelled]


def newest_scorer(config: NodeConfig) -> OpenScorer:
    """The scorer that this node would calibrate with. It is safe beside the running node."""
    if config.corpus is not None and not snapshots.listed(config.data_dir):
        snapshots.ensure(config.data_dir, config.corpus, needs_patients=config.needs_patients)
    return open_configured(config, max(snapshots.listed(config.data_dir), default=None))


def reply_to(scorer: OpenScorer, asked: CalibrationQuestion) -> bytes:
    weights = scorer.scorer.score(asked.question, list(asked.candidates))
    return scorer.support(weights, len(asked.candidates))


def score_questions(
    config: NodeConfig,
    questions: Sequence[CalibrationQuestion],
    progress: Callable[[int, int], None],
) -> list[bytes]:
    """What this node would publish for each question. A failure is not an opinion, so it ends."""
    scorer = newest_scorer(config)
    score_batch = getattr(scorer.scorer, "score_batch", None)
    step = config.scorer.batch_size if score_batch else 1
    replies: list[bytes] = []
    for start in range(0, len(questions), step):
        batch = questions[start : start + step]
        try:
            if score_batch is None:
                replies.append(reply_to(scorer, batch[0]))
            else:
                weights = score_batch([(each.question, list(each.candidates)) for each in batch])
                replies += map(scorer.support, weights, (len(each.candidates) for each in batch))
                if len(weights) != len(batch):
                    raise ValueError(f"{len(weights)} results for {len(batch)} requests")
        except Exception as error:
            raise ConcordanceError(
                f"the scorer failed at question {start + 1}: {error!r}"
            ) from error
        progress(len(replies), len(questions))
    return replies
