"""What a live liar knows of a question: its answer, and perhaps every node's true support."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from concordance.epoch.record import CalibrationQuestion
from concordance.files.questions import read_questions
from concordance.lab.workload import PARTS
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import UNKNOWN_ANSWER, Support, SupportTable


class KnownQuestions:
    """The workload's labelled questions, with whatever support was recorded for them."""

    def __init__(self, nodes: Sequence[str], workload: Path, recorded: Sequence[Path]) -> None:
        """`nodes` are sorted, as in the `recorded` folders of scores."""
        self._nodes = len(nodes)
        self.known = SupportTable((), np.zeros((0, len(nodes), 0), np.uint16))
        self._rows: dict[str, tuple[tuple[str, ...], Support]] = {}
        for scores in map(load_scores, filter(Path.exists, recorded)):
            self.known = max(self.known, scores.calibration, key=len)
            for part in (scores.calibration, scores.heldout):
                for asked, support in zip(part.questions, part.support, strict=True):
                    self._rows[asked.question] = (asked.candidates, support)
        paths = [workload / f"{part}.jsonl" for part in PARTS]
        self._answers = {
            each.question: each.answer
            for path in paths
            if path.exists()
            for each in read_questions(path).questions
        }

    def recall(self, question: str, candidates: Sequence[str]) -> tuple[SupportTable, bool]:
        """The question, and whether its support is recorded. If not, the support is all zero."""
        answer = self._answers.get(question)
        index = candidates.index(answer) if answer in candidates else UNKNOWN_ANSWER
        asked = CalibrationQuestion(question, tuple(candidates), index)
        listed, support = self._rows.get(question, ((), None))
        if support is None or listed != asked.candidates:
            return SupportTable(
                (asked,), np.zeros((1, self._nodes, len(candidates)), np.uint16)
            ), False
        return SupportTable((asked,), support[None, :, : len(candidates)]), True
