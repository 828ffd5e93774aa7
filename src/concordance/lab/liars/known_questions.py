"""What a live liar knows of a question: its answer, and perhaps every node's true support."""

from collections.abc import Iterable
from pathlib import Path

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.files.questions import read_questions
from concordance.lab.workload import PARTS, SERVICES
from concordance.measure.score_files import load_scores
from concordance.measure.support_table import UNKNOWN_ANSWER, SupportTable
from concordance.node.job import Job
from concordance.reading.findings import as_text
from concordance.reading.questions import packed, read_question
from concordance.wire.catalogue import Catalogue

_Key = tuple[Catalogue | None, str, tuple[str, ...]]


class KnownQuestions:
    """The workload's labelled questions, with whatever support was recorded for them."""

    def __init__(self, nodes: int, workload: Path, recorded: Iterable[Path]) -> None:
        self._nodes = nodes
        # The calibration questions' support: with their lists (None), and with each catalogue.
        self.studied: dict[Catalogue | None, SupportTable] = {
            None: SupportTable.from_records([], nodes)
        }
        self._recorded: dict[_Key, ScoredQuestion] = {}
        for scores in map(load_scores, recorded):
            if len(scores.calibration) or scores.catalogue not in self.studied:
                self.studied[scores.catalogue] = scores.calibration
            for each in (each for part in scores.parts.values() for each in part):
                text = as_text(each.asked.as_read)  # as a node is given it
                self._recorded[scores.catalogue, text, each.asked.candidates] = each
        folders = [*sorted(workload.glob(f"{SERVICES}/*")), workload]
        paths = [folder / f"{part}.jsonl" for folder in folders for part in PARTS]
        self._answers = {
            as_text(each.question): each.answer
            for path in paths
            if path.exists()
            for each in read_questions(path, None).questions
        }

    def cases(self, catalogue: Catalogue, most: int) -> list[tuple[bytes, int]]:
        """The last of those that the catalogue answers, as packed findings and a place."""
        last = [(text, catalogue.place_of(e)) for text, e in list(self._answers.items())[-most:]]
        return [(packed(read_question(text).findings), at) for text, at in last if at is not None]

    def recall(self, job: Job) -> SupportTable | None:
        """The question with every node's true support, if that was recorded."""
        record = self._recorded.get((job.catalogue, job.question, tuple(job.candidates)))
        if record is None:
            return None
        return SupportTable.from_records([record], self._nodes, job.catalogue)

    def with_only(self, job: Job, node: int, reply: bytes | None) -> SupportTable:
        """The question with one node's support, and zeros for the rest."""
        answer = self.answer_to(job.question, job.candidates, job.catalogue)
        asked = CalibrationQuestion(job.question, tuple(job.candidates), answer)
        replies = tuple(reply if each == node else None for each in range(self._nodes))
        record = ScoredQuestion(asked, replies)
        return SupportTable.from_records([record], self._nodes, job.catalogue)

    def answer_to(self, question: str, candidates: list[str], catalogue: Catalogue | None) -> int:
        """Its place among the candidates, or else in the catalogue."""
        answer = self._answers.get(question, "")
        if catalogue is None:
            return candidates.index(answer) if answer in candidates else UNKNOWN_ANSWER
        place = catalogue.place_of(answer)
        return UNKNOWN_ANSWER if place is None else place
