"""A folder of recorded scores: one file for each node and file of questions.

Each file stands alone, so hospitals make theirs apart and someone else puts them in one folder.
It holds the labelled questions and the node's support, and nothing from the documents.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from concordance.durable import write_durably
from concordance.epoch.record import CalibrationQuestion
from concordance.errors import ConcordanceError
from concordance.measure.support_table import SupportTable, join
from concordance.merge.scaling import UNIT

FORMAT_VERSION = 1
HELDOUT = "heldout"


@dataclass(frozen=True)
class ScoreFolder:
    """Everything in a folder of score files."""

    nodes: tuple[str, ...]
    calibration: SupportTable
    heldout: SupportTable  # empty unless a file of questions was named `heldout`

    def pooled(self) -> SupportTable:
        return join([self.calibration, self.heldout])


class _Questions(msgspec.Struct):
    """Candidates recur from question to question, so each is spelled once."""

    vocabulary: list[str]
    rows: list[tuple[str, list[int], int]]  # question, candidates, answer


class _Version(msgspec.Struct):
    format_version: int


class _File(_Version):
    node: str
    part: str
    questions: msgspec.Raw  # a _Questions, left encoded so that files compare quickly
    support: bytes  # the replies end to end


def save_part(
    folder: Path,
    part: str,
    questions: Sequence[CalibrationQuestion],
    replies: Mapping[str, Sequence[bytes]],
) -> list[Path]:
    """Writes a file for each node in `replies`. `part` names the file of questions."""
    vocabulary = sorted({text for asked in questions for text in asked.candidates})
    number = {text: index for index, text in enumerate(vocabulary)}.__getitem__
    rows = [(each.question, list(map(number, each.candidates)), each.answer) for each in questions]
    encoded = msgspec.Raw(msgspec.msgpack.encode(_Questions(vocabulary, rows)))
    folder.mkdir(parents=True, exist_ok=True)
    paths = {node: folder / f"{node}.{part}.scores" for node in replies}
    for node, path in paths.items():
        content = _File(FORMAT_VERSION, node, part, encoded, b"".join(replies[node]))
        write_durably(path, msgspec.msgpack.encode(content))
    return list(paths.values())


def load_scores(folder: Path) -> ScoreFolder:
    parts: dict[str, dict[Path, _File]] = defaultdict(dict)
    for path in sorted(folder.glob("*.scores")):
        content = _read(path)
        parts[content.part][path] = content
    if not parts:
        raise ConcordanceError(f"{folder} holds no .scores files; make them with `node score`")
    nodes = sorted({content.node for files in parts.values() for content in files.values()})
    table = {part: _assemble(part, files, nodes) for part, files in parts.items()}
    empty = SupportTable((), np.zeros((0, len(nodes), 0), np.uint16))
    heldout = table.pop(HELDOUT, empty)
    return ScoreFolder(tuple(nodes), join([empty, *table.values()]), heldout)


def _read(path: Path) -> _File:
    try:
        encoded = path.read_bytes()
        version = msgspec.msgpack.decode(encoded, type=_Version).format_version
        if version != FORMAT_VERSION:
            raise ConcordanceError(
                f"{path} has format {version}, and this version reads format {FORMAT_VERSION}"
            )
        return msgspec.msgpack.decode(encoded, type=_File)
    except msgspec.DecodeError as error:
        raise ConcordanceError(f"{path} is not a whole scores file: {error}") from None


def _assemble(part: str, files: dict[Path, _File], nodes: list[str]) -> SupportTable:
    owners = [content.node for content in files.values()]
    for node in nodes:
        if owners.count(node) != 1:
            raise ConcordanceError(f"{node} has {owners.count(node)} files for {part}, not one")
    first_path, first = next(iter(files.items()))
    questions = _decode_questions(first_path, first.questions)
    width = max((len(asked.candidates) for asked in questions), default=0)
    table = SupportTable(questions, np.zeros((len(questions), len(nodes), width), np.uint16))
    listed = table.is_listed
    for path, content in files.items():
        if content.questions != first.questions:
            raise ConcordanceError(f"{path} and {first_path.name} scored different questions")
        if len(content.support) != 2 * listed.sum():
            raise ConcordanceError(f"{path} is damaged: its support has the wrong length")
        row = table.support[:, nodes.index(content.node)]
        row[listed] = np.frombuffer(content.support, "<u2")
        if row.sum(axis=1).max(initial=0) > UNIT:
            raise ConcordanceError(f"{path} is damaged: a reply spends more than {UNIT}")
    return table


def _decode_questions(path: Path, encoded: msgspec.Raw) -> tuple[CalibrationQuestion, ...]:
    try:
        stored = msgspec.msgpack.decode(encoded, type=_Questions)
        questions = tuple(
            CalibrationQuestion(text, tuple(map(stored.vocabulary.__getitem__, numbers)), answer)
            for text, numbers, answer in stored.rows
        )
    except (msgspec.DecodeError, IndexError) as error:
        raise ConcordanceError(f"{path} is damaged: {error}") from None
    if not all(0 <= asked.answer < len(asked.candidates) for asked in questions):
        raise ConcordanceError(f"{path} is damaged: an answer is not among its candidates")
    return questions
