"""Reads labelled questions, and lists of candidates, from files as people save them."""

import io
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from concordance.files.rows import CsvRows, UnreadableFile, error_at, json_rows, reading
from concordance.wire.api import (
    MAX_CANDIDATE_CHARACTERS,
    MAX_CANDIDATES,
    MAX_QUESTION_CHARACTERS,
    LabelledQuestion,
)

MAX_FILE_BYTES = 1 << 30
_CANDIDATE_COLUMN = re.compile(r"candidate[ _-]?\d*")


@dataclass(frozen=True)
class QuestionFile:
    questions: list[LabelledQuestion]  # distinct, in the order of their first lines
    repeats: int
    rows: list[int]  # for each row of the file, repeats too: its index in `questions`


class _Row(msgspec.Struct):
    question: str
    answer: str
    candidates: list[str] | None = None
    group: str | int | None = None


def read_questions(path: Path, default_candidates: Sequence[str] | None = ()) -> QuestionFile:
    """Reads JSON Lines or CSV. A row with no candidates is checked against the default list.

    None stands for a default list that is not known yet.
    A row that repeats an earlier question and its answer counts once.
    """
    text = _read_text(path)
    is_json = path.suffix.lower() in (".jsonl", ".ndjson", ".json") or text.lstrip()[:1] == "{"
    indices: dict[tuple[str, str], int] = {}
    questions: list[LabelledQuestion] = []
    groups: dict[str, str] = {}
    rows = []
    for line, row in _json_rows(path, text) if is_json else _csv_rows(path, text):
        try:
            question = _checked(row, default_candidates)
        except ValueError as error:
            raise error_at(path, line, error) from None
        if question.group:  # "Rare" and "rare" are one group, spelt as it first was
            question.group = groups.setdefault(question.group.casefold(), question.group)
        rows.append(indices.setdefault((question.question, question.answer), len(indices)))
        if len(indices) > len(questions):
            questions.append(question)
    if not questions:
        raise UnreadableFile(f"{path}: the file holds no questions")
    return QuestionFile(questions, len(rows) - len(questions), rows)


def read_candidates(path: Path) -> list[str]:
    """One candidate on each line."""
    try:
        return _checked_candidates([line for line in _read_text(path).split("\n") if line.strip()])
    except ValueError as error:
        raise UnreadableFile(f"{path}: {error}") from None


def _read_text(path: Path) -> str:
    with reading(path):
        if path.stat().st_size > MAX_FILE_BYTES:
            raise UnreadableFile(f"{path}: the file is over {MAX_FILE_BYTES >> 20:,} MiB")
        try:
            return path.read_text(encoding="utf-8-sig")
        except UnicodeDecodeError as error:  # it was decoded whole, so the line is known
            line = error.object.count(b"\n", 0, error.start) + 1
            raise error_at(path, line, "not UTF-8 text; save the file as UTF-8") from None


def _checked(row: _Row, default_candidates: Sequence[str] | None) -> LabelledQuestion:
    question, answer = row.question.strip(), row.answer.strip()
    if not question or not answer:
        raise ValueError(f"the {'answer' if question else 'question'} is empty")
    if len(question) > MAX_QUESTION_CHARACTERS:
        raise ValueError(f"the question is over {MAX_QUESTION_CHARACTERS:,} characters")
    candidates = _checked_candidates(row.candidates) if row.candidates else None
    listed = candidates or default_candidates
    if listed is not None and not listed:
        raise ValueError("the question has no candidates, and there is no default list")
    if listed is not None and answer not in listed:
        place = "its" if candidates else "the default"
        raise ValueError(f"the answer {answer[:80]!r} is not among {place} candidates")
    group = "" if row.group is None else str(row.group).strip()
    return LabelledQuestion(question, answer, candidates, group or None)


def _checked_candidates(texts: list[str]) -> list[str]:
    candidates = list(map(str.strip, texts))
    if not 0 < len(candidates) <= MAX_CANDIDATES:
        raise ValueError(f"{len(candidates):,} candidates; a list holds 1 to {MAX_CANDIDATES:,}")
    if not all(candidates):
        raise ValueError("a candidate is empty")
    if max(map(len, candidates)) > MAX_CANDIDATE_CHARACTERS:
        raise ValueError(f"a candidate is over {MAX_CANDIDATE_CHARACTERS:,} characters")
    if len(set(candidates)) < len(candidates):
        repeated, _ = Counter(candidates).most_common(1)[0]
        raise ValueError(f"the candidate {repeated[:80]!r} is listed twice")
    return candidates


def _json_rows(path: Path, text: str) -> Iterator[tuple[int, _Row]]:
    return ((number, row) for number, _, row in json_rows(path, text.split("\n"), _json_row))


def _json_row(line: str) -> _Row:
    fields = msgspec.json.decode(line, type=dict[str, object])
    return msgspec.convert({name.strip().casefold(): value for name, value in fields.items()}, _Row)


def _csv_rows(path: Path, text: str) -> Iterator[tuple[int, _Row]]:
    required, optional = ("question", "answer"), ("candidates", "group")
    for line, pairs in CsvRows(path, io.StringIO(text), required, optional, MAX_FILE_BYTES):
        try:
            yield line, _csv_row(pairs)
        except ValueError as error:
            raise error_at(path, line, error) from None


def _csv_row(pairs: list[tuple[str, str]]) -> _Row:
    named = dict(pairs)
    candidates = _split_candidates(named.get("candidates", "").strip(), named["answer"].strip())
    candidates += [
        cell for name, cell in pairs if _CANDIDATE_COLUMN.fullmatch(name) and cell.strip()
    ]
    return _Row(named["question"], named["answer"], candidates, named.get("group"))


def _split_candidates(cell: str, answer: str) -> list[str]:
    """A JSON array, or texts between line breaks, bars or semicolons: the first kind present."""
    if re.match(r'\[\s*"', cell):
        return msgspec.json.decode(cell, type=list[str])
    for separator in "\n|;":
        if separator in cell:
            return [text for text in cell.split(separator) if text.strip()]
    if "," in cell and cell != answer:
        # Diagnoses hold commas, so splitting on them could silently cut candidates in two.
        raise ValueError("separate the candidates with | and not with commas")
    return [cell] if cell else []
