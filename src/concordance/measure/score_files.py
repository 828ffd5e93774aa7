"""A folder of recorded scores: one file for each node and file of questions.

Each file stands alone, so hospitals make theirs apart and someone else puts them in one folder.
It holds the labelled questions, the node's levels, any catalogue, and nothing from the documents.
Format 1, for lists, and format 2, for a catalogue, hold support. That is read as levels.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Annotated

import msgspec

from concordance.durable import write_durably
from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.errors import ConcordanceError
from concordance.files.copies import also_in
from concordance.hub.cases.choices import cases_of
from concordance.measure.support_table import SupportTable
from concordance.merge.levels import MOST_NAMED, fits, from_support
from concordance.wire.api import MAX_CANDIDATES
from concordance.wire.catalogue import Catalogue

HELDOUT = "heldout"
_LISTS, _OPEN, _LEVELS = 1, 2, 3  # the formats
_MOST_CELLS = 1 << 32  # in a table, at a byte each


@dataclass(frozen=True)
class ScoreFolder:
    """Everything in a folder of score files. A patient who is in two files counts once."""

    nodes: tuple[str, ...]
    catalogue: Catalogue | None
    parts: dict[str, list[ScoredQuestion]]  # by the name of the file of questions

    @cached_property
    def calibration(self) -> SupportTable:
        """Every part but `heldout`."""
        return self._table(name for name in self.parts if name != HELDOUT)

    @cached_property
    def heldout(self) -> SupportTable:
        """The scores for the held-out questions alone."""
        return self._table(self.parts.keys() & {HELDOUT})

    def pooled(self) -> SupportTable:
        """The scores for every file of questions, with the held-out ones last."""
        return self._table(sorted(self.parts, key=lambda name: name == HELDOUT))

    def _table(self, parts: Iterable[str]) -> SupportTable:
        records: list[ScoredQuestion] = []
        for scored in map(self.parts.__getitem__, parts):
            cases = (cases_of((r.asked for r in rs), self.catalogue) for rs in (scored, records))
            found = zip(scored, also_in(*cases), strict=True)
            records += [each for each, is_there in found if not is_there]
        if len(records) * len(self.nodes) * self._widest(records) > _MOST_CELLS:
            raise ConcordanceError(
                f"{len(records):,} questions with so many candidates need over "
                f"{_MOST_CELLS >> 30} GiB; use fewer questions"
            )
        return SupportTable.from_records(records, len(self.nodes), self.catalogue)

    def _widest(self, records: Sequence[ScoredQuestion]) -> int:
        """Roughly, for open questions."""
        if self.catalogue is not None:
            return min(len(self.catalogue), MOST_NAMED * len(self.nodes))
        return max((len(record.asked.candidates) for record in records), default=0)


class _Questions(msgspec.Struct):
    """Candidates recur from question to question, so each is spelled once."""

    vocabulary: list[str]
    # Question, candidates, answer
    rows: list[tuple[str, Annotated[list[int], msgspec.Meta(max_length=MAX_CANDIDATES)], int]]


class _Version(msgspec.Struct):
    format_version: int


class _File(_Version, omit_defaults=True):
    node: str
    part: str
    questions: msgspec.Raw  # a _Questions, left encoded so that files compare quickly
    support: bytes  # the replies end to end
    # From format 2
    catalogue: bytes = b""
    reply_bytes: list[Annotated[int, msgspec.Meta(ge=0)]] = []


def save_part(
    folder: Path,
    part: str,
    questions: Sequence[CalibrationQuestion],
    replies: Mapping[str, Sequence[bytes]],
    catalogue: Catalogue | None = None,
) -> list[Path]:
    """Writes a file for each node in `replies`. `part` names the file of questions."""
    vocabulary = sorted({text for asked in questions for text in asked.candidates})
    number = {text: index for index, text in enumerate(vocabulary)}.__getitem__
    rows = [(each.question, list(map(number, each.candidates)), each.answer) for each in questions]
    encoded = msgspec.Raw(msgspec.msgpack.encode(_Questions(vocabulary, rows)))
    folder.mkdir(parents=True, exist_ok=True)
    paths = {node: folder / f"{node}.{part}.scores" for node in replies}
    for node, path in paths.items():
        common = node, part, encoded, b"".join(replies[node])
        lengths = list(map(len, replies[node]))
        content = _File(_LEVELS, *common, catalogue.encoded if catalogue else b"", lengths)
        write_durably(path, msgspec.msgpack.encode(content), private=True)
    return list(paths.values())


def load_scores(folder: Path) -> ScoreFolder:
    """Reads a folder of `.scores` files, in which every node must have scored every part."""
    files = {path: _read(path) for path in sorted(folder.glob("*.scores"))}
    if not files:
        raise ConcordanceError(f"{folder} holds no .scores files; make them with `node score`")
    catalogue = _shared_catalogue(files)
    nodes = sorted({content.node for content in files.values()})
    by_part: dict[str, dict[Path, _File]] = defaultdict(dict)
    for path, content in files.items():
        by_part[content.part][path] = content
    parts = {part: _assemble(part, each, nodes, catalogue) for part, each in by_part.items()}
    return ScoreFolder(tuple(nodes), catalogue, parts)


def _read(path: Path) -> _File:
    try:
        encoded = path.read_bytes()
        version = msgspec.msgpack.decode(encoded, type=_Version).format_version
        if version not in (_LISTS, _OPEN, _LEVELS):
            raise ConcordanceError(
                f"{path} has format {version}, and this version reads {_LISTS} to {_LEVELS}"
            )
        return msgspec.msgpack.decode(encoded, type=_File)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ConcordanceError(f"{path} is not a whole scores file: {error}") from None


def _shared_catalogue(files: dict[Path, _File]) -> Catalogue | None:
    first_path, first = next(iter(files.items()))
    for path, content in files.items():
        if content.catalogue != first.catalogue:
            raise ConcordanceError(f"{path} and {first_path.name} don't share one catalogue")
    try:
        return Catalogue.decode(first.catalogue) if first.catalogue else None
    except (msgspec.DecodeError, ConcordanceError) as error:
        raise ConcordanceError(f"{first_path} is damaged: {error}") from None


def _assemble(
    part: str, files: dict[Path, _File], nodes: list[str], catalogue: Catalogue | None
) -> list[ScoredQuestion]:
    owners = [content.node for content in files.values()]
    for node in nodes:
        if owners.count(node) != 1:
            raise ConcordanceError(f"{node} has {owners.count(node)} files for {part}, not one")
    first_path, first = next(iter(files.items()))
    questions = _decode_questions(first_path, first.questions, catalogue)
    replies = {}
    for path, content in files.items():
        if content.questions != first.questions:
            raise ConcordanceError(f"{path} and {first_path.name} scored different questions")
        replies[content.node] = _replies(path, content, questions, catalogue)
    by_question = zip(*(replies[node] for node in nodes), strict=True)
    return list(map(ScoredQuestion, questions, by_question))


def _replies(
    path: Path, content: _File, questions: list[CalibrationQuestion], catalogue: Catalogue | None
) -> list[bytes]:
    version, lengths = content.format_version, content.reply_bytes
    if version == _LISTS:
        lengths = [2 * len(each.candidates) for each in questions]
    if len(lengths) != len(questions) or sum(lengths) != len(content.support):
        raise ConcordanceError(f"{path} is damaged: its support has the wrong length")
    replies = []
    for asked, (at, end) in zip(questions, pairwise(accumulate(lengths, initial=0)), strict=True):
        stored, choices = content.support[at:end], len(catalogue or asked.candidates)
        reply = stored if version == _LEVELS else from_support(stored, version == _OPEN)
        if reply is None or not fits(reply, choices, MOST_NAMED if catalogue else choices):
            raise ConcordanceError(f"{path} is damaged: a reply spends too much, or is malformed")
        replies.append(reply)
    return replies


def _decode_questions(
    path: Path, encoded: msgspec.Raw, catalogue: Catalogue | None
) -> list[CalibrationQuestion]:
    try:
        stored = msgspec.msgpack.decode(encoded, type=_Questions)
        questions = [
            CalibrationQuestion(text, tuple(map(stored.vocabulary.__getitem__, numbers)), answer)
            for text, numbers, answer in stored.rows
        ]
    except (msgspec.DecodeError, IndexError) as error:
        raise ConcordanceError(f"{path} is damaged: {error}") from None
    if not all(0 <= asked.answer < len(catalogue or asked.candidates) for asked in questions):
        raise ConcordanceError(f"{path} is damaged: an answer is not among its candidates")
    return questions
