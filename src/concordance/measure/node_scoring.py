"""Runs one node's scorer on labelled questions, with no hub."""

from collections.abc import Callable, Sequence
from pathlib import Path

from concordance.epoch.record import CalibrationQuestion
from concordance.errors import ConcordanceError
from concordance.files.questions import read_questions
from concordance.hub.cases.choices import all_as_asked
from concordance.node import snapshots
from concordance.node.config import NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.scorer import OpenScorer, open_configured
from concordance.reading.findings import as_text
from concordance.reading.questions import packed, read_question
from concordance.wire.api import Evidence
from concordance.wire.catalogue import Catalogue


def read_labelled(
    path: Path, default_candidates: Sequence[str] = (), catalogue: Catalogue | None = None
) -> list[CalibrationQuestion]:
    """A file's questions as a hub would send them, with the candidates sorted."""
    labelled = read_questions(path, default_candidates, catalogue).questions
    return all_as_asked(labelled, sorted(default_candidates), catalogue)


def newest_scorer(
    config: NodeConfig, catalogue: Catalogue | None = None, evidence: Evidence = "notes"
) -> OpenScorer:
    """The scorer that this node would calibrate with. It is safe beside the running node."""
    if config.corpus is not None and not snapshots.listed(config.data_dir):
        snapshots.ensure(config.data_dir, config.corpus, config.reading, ExclusionsFile.of(config))
    scorer = open_configured(config, max(snapshots.listed(config.data_dir), default=None))
    if evidence == "reference" and scorer.reference:
        if catalogue:
            raise ConcordanceError("reference documents are searched only for lists")
        return scorer.reference
    return scorer.for_catalogue(catalogue) if catalogue else scorer


def score_questions(
    scorer: OpenScorer,
    questions: Sequence[CalibrationQuestion],
    progress: Callable[[int, int], None] = lambda done, total: None,
) -> list[bytes]:
    """What a node would publish for each question. A failure is not an opinion, so it ends."""
    step = scorer.config.batch_size if scorer.takes_batches else 1
    replies: list[bytes] = []

    def given(question: str) -> object:
        return scorer.given(as_text(question), packed(read_question(question).findings))

    for start in range(0, len(questions), step):
        batch = [
            (given(each.question), list(each.candidates))
            for each in questions[start : start + step]
        ]
        try:
            replies += scorer.replies(batch)
        except Exception as error:
            raise ConcordanceError(
                f"the scorer failed at question {start + 1}: {error!r}"
            ) from error
        progress(len(replies), len(questions))
    return replies
