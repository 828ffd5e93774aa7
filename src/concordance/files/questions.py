"""Reads labelled questions, and lists of candidates, from files as people save them."""

import io
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial
from pathlib import Path

import msgspec

from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_conditions
from concordance.files.copies import originals
from concordance.files.phenopackets import as_row, as_rows, files_at
from concordance.files.rows import NULLS, CsvRows, is_json, json_objects, split_cell
from concordance.files.streams import UnreadableFile, error_at, read_text
from concordance.files.typography import respeller
from concordance.reading.findings import Finding
from concordance.reading.identifiers import identifiers_in, objection_to_identifiers
from concordance.reading.phenopackets import Phenopacket, with_packet
from concordance.wire.api import (
    CASE_ID_PATTERN,
    DRAW_PATTERN,
    MAX_CANDIDATE_CHARACTERS,
    MAX_CANDIDATES,
    MAX_QUESTION_CHARACTERS,
    NAME_PATTERN,
    LabelledQuestion,
    tidied,
    whole_question,
)
from concordance.wire.catalogue import Catalogue, fold

_CANDIDATE_COLUMN = re.compile(r"candidates?[\W_]*((no|nr|number)?[\W_]*\d+|[\W_][a-z])?\W*")

_EXPORTED = "fewest_words", "lasting_id", "given_by", "draw_mark"
_BLANKS = NULLS - {"None"}  # which may be a real answer

_fold = lru_cache(1 << 16)(fold)  # the same candidates come in row after row


class WrongCatalogue(ConcordanceError):
    """It lacks the answers of most of the cases."""


@dataclass(frozen=True)
class QuestionFile:
    """The labelled questions of one file."""

    questions: list[LabelledQuestion]  # one for each patient, in the file's order
    repeats: int  # the copies that were left out
    rows: list[int]  # for each row of the file, copies too: its index in `questions`
    lacking: int = 0  # the cases that were left out, since the catalogue lacks their answers
    catalogue: Catalogue | None = None  # a hub's, if the answers were read in it


class _Row(msgspec.Struct):
    answer: str | int | None = None
    question: str = ""
    candidates: list[str] | None = None
    group: str | int | None = None
    occurrence: int | None = None
    fewest_words: int | str | None = None
    lasting_id: str | None = None
    given_by: str | None = None
    draw_mark: str | None = None
    findings: list[Finding] | None = None
    phenopacket: Phenopacket | None = None

    def __post_init__(self) -> None:
        if self.answer is None and self.phenopacket is None:
            raise ValueError("Object missing required field `answer`")


class Unlabelled(msgspec.Struct):
    """A question to ask, with any id that its file gives it."""

    question: str = ""
    candidates: list[str] | None = None
    id: str | int | None = None
    findings: list[Finding] | None = None  # `read_unlabelled` moves them into `question`
    phenopacket: Phenopacket | None = None  # likewise


def read_unlabelled(path: Path) -> list[tuple[int, Unlabelled]]:
    """Every row, copies too, with its line. It is for the hubs to refuse a question."""
    if not (rows := [each for file in files_at(path) for each in _unlabelled_in(file)]):
        raise UnreadableFile(f"{path}: the file holds no questions")
    return rows


def _unlabelled_in(path: Path) -> list[tuple[int, Unlabelled]]:
    text = read_text(path)
    if is_json(path, text):
        rows = list(json_objects(path, as_rows(text), Unlabelled, as_row))
    else:
        table = CsvRows(path, io.StringIO(text), [("question",)])
        table.check_distinct("question", "candidates", "id")
        rows = [
            (line, Unlabelled(named["question"], candidates, named.get("id", "").strip() or None))
            for line, named, candidates in _with_candidates(table)
        ]
    for line, row in rows:
        try:
            row.question = _whole(tidied(row.question), row)
            row.findings = row.phenopacket = None
        except ValueError as error:
            raise error_at(path, line, error) from None
        row.candidates = [*map(str.strip, row.candidates or ())]
    return rows


def read_questions(
    path: Path,
    default_candidates: Sequence[str] | None = (),
    catalogue: Catalogue | None = None,
    *,
    skips_identifying: bool = False,
    keeps_lacking: bool = False,
    as_written: bool = False,
    keeps_doubtful: bool = False,
    renamed: Callable[[str], str] = str,
) -> QuestionFile:
    """Reads JSON Lines, CSV or a folder of Phenopackets. Each row is a patient, but for copies.

    With a catalogue, an answer is one of its ids or texts, and comes back as the text. Otherwise
    it is among the row's candidates or, if there are none, the default ones. None stands for a
    default list or a catalogue that only the hub knows. A case that identifies a patient is an
    error, unless it is to be skipped. So is an answer that the catalogue lacks, unless it is kept.
    With `as_written`, a catalogue changes no answer, and is left to the hub that has the newest.
    With `keeps_doubtful`, only evident copies are left out.
    `renamed` gives an answer's name of today, or raises `ValueError`.
    """
    defaults = (
        None if default_candidates is None else {_fold(each): each for each in default_candidates}
    )
    questions: list[LabelledQuestion] = []
    respelled = respeller(catalogue) if catalogue else str
    groups: dict[str, str] = {}
    identifying: dict[tuple[Path, int], str] = {}  # why hubs would refuse each of these lines
    for file, line, row in _rows_at(path):
        try:
            if row.phenopacket and row.answer is None:
                row.answer = row.phenopacket.answer(partial(_is_in, catalogue))
            row.answer = renamed(respelled(str(row.answer).strip()))
            question = _checked(row, defaults, catalogue, keeps_lacking, as_written)
        except ValueError as error:
            raise error_at(file, line, error) from None
        if question.group:  # "Rare" and "rare" are one group, spelt as it first was
            question.group = groups.setdefault(fold(question.group), question.group)
        if kinds := identifiers_in(question.question, question.candidates or ()):
            identifying[file, line] = objection_to_identifiers("the case", kinds)
        else:
            questions.append(question)
    if identifying and not skips_identifying:
        raise _identifying_error(identifying)
    if not (questions or identifying):
        raise UnreadableFile(f"{path}: the file holds no questions")
    indices: dict[int, int] = {}
    cases = [(each.question, each.answer) for each in questions]
    found = originals(cases, told_apart(questions), evident=keeps_doubtful)
    rows = [indices.setdefault(original, len(indices)) for original in found]
    return QuestionFile([questions[at] for at in indices], len(rows) - len(indices), rows)


def told_apart(labelled: Sequence[LabelledQuestion]) -> list[str | int | None]:
    """What an export has given each case, to tell its patient from others that read alike."""
    return [each.lasting_id or each.occurrence for each in labelled]


def in_catalogue(
    labelled: Sequence[LabelledQuestion], catalogue: Catalogue | None, noun: str = "question"
) -> tuple[list[LabelledQuestion], list[str]]:
    """The cases whose answers it has, and the others' answers, which must not be most."""
    lacking = {
        number: each.answer
        for number, each in enumerate(labelled, 1)
        if catalogue and catalogue.place_of(each.answer) is None
    }
    if 2 * len(lacking) > len(labelled):
        number, answer = min(lacking.items())
        raise WrongCatalogue(
            f"the answer to {noun} {number}, {answer[:80]!r}, is no id or text in the catalogue, "
            f"which lacks the answers of {len(lacking):,} of those {len(labelled):,} cases"
        )
    return [each for at, each in enumerate(labelled, 1) if at not in lacking], [*lacking.values()]


def read_candidates(path: Path, *, header: bool | None = None) -> list[str]:
    """One candidate on each line, or the texts of a catalogue."""
    try:
        texts = [condition.text for condition in read_conditions(path, header=header)]
        return list(_by_folded(texts).values())
    except ValueError as error:
        raise UnreadableFile(f"{path}: {error}") from None


def read_successors(path: Path) -> dict[str, str]:
    """A table of `old` conditions and the `new` ones that take their place."""
    table = CsvRows(path, io.StringIO(read_text(path)), [("old", "new")])
    table.check_distinct("old", "new")
    successors: dict[str, str] = {}
    for line, cells in table:
        old, new = (cells[table.names.index(name)].strip() for name in ("old", "new"))
        if not (old and new):
            raise error_at(path, line, "a row needs both an old and a new condition")
        if successors.setdefault(fold(old), new) != new:
            cause = f"{old[:80]!r} has two successors; export its cases, and label each again"
            raise error_at(path, line, cause)
    return successors


def read_origins(path: Path) -> dict[str, list[str]]:
    """A table of each added `condition` and its `origin`: `new`, or one that it is split from."""
    table = CsvRows(path, io.StringIO(read_text(path)), [("condition", "origin")])
    table.check_distinct("condition", "origin")
    origins: dict[str, list[str]] = {}
    for line, cells in table:
        name, origin = (cells[table.names.index(e)].strip() for e in ("condition", "origin"))
        if not (name and origin):
            cause = "a row needs a condition, and its origin: new, an earlier condition, or *"
            raise error_at(path, line, cause)
        if name in origins and (fold(origin) == "new") == bool(origins[name]):
            raise error_at(path, line, f"{name[:80]!r} is said to be both new and split")
        origins.setdefault(name, []).extend([] if fold(origin) == "new" else [origin])
    return origins


def check_new_file(path: Path) -> None:
    """A file of cases may have been reviewed, so none is ever replaced."""
    if path.exists():
        raise ConcordanceError(f"{path} exists; name a new file")
    if not path.parent.is_dir():
        raise ConcordanceError(f"{path.parent}: no such folder")


def _rows_at(path: Path) -> Iterator[tuple[Path, int, _Row]]:
    for file in files_at(path):
        if is_json(file, text := read_text(file)):
            rows = json_objects(file, as_rows(text), _Row, as_row)
        else:
            rows = _csv_rows(file, text)
        yield from ((file, line, row) for line, row in rows)


def _is_in(catalogue: Catalogue | None, code: str) -> bool:
    return catalogue is not None and catalogue.place_of(code) is not None


def _identifying_error(causes: dict[tuple[Path, int], str]) -> UnreadableFile:
    first, *others = causes
    cause = causes[first]
    if others:
        lines = ", ".join(str(line if file == first[0] else file) for file, line in others[:10])
        cause += f". Hubs would refuse {len(others):,} more, from lines {lines}"
    return error_at(*first, cause)


def _checked(
    row: _Row,
    defaults: dict[str, str] | None,
    catalogue: Catalogue | None,
    keeps_lacking: bool,
    as_written: bool,
) -> LabelledQuestion:
    question, answer = _whole(row.question.strip(), row), str(row.answer).strip()
    if not question or not answer:
        raise ValueError(f"the {'answer' if question else 'question'} is empty")
    if len(question) > MAX_QUESTION_CHARACTERS:
        raise ValueError(f"the question is over {MAX_QUESTION_CHARACTERS:,} characters")
    if len(answer) > MAX_CANDIDATE_CHARACTERS:
        raise ValueError(f"the answer is over {MAX_CANDIDATE_CHARACTERS:,} characters")
    own = _by_folded(row.candidates) if row.candidates else None
    if catalogue is not None:
        if (place := catalogue.place_of(answer)) is not None:
            answer = answer if as_written else catalogue.texts[place]
        elif not keeps_lacking:
            raise ValueError(f"the answer {answer[:80]!r} is no id or text in the catalogue")
    elif (listed := own or defaults) is not None:
        if not listed:
            raise ValueError("the question has no candidates, and there is no default list")
        if _fold(answer) not in listed:
            whose = "its" if own else "the default"
            raise ValueError(f"the answer {answer[:80]!r} is not among {whose} candidates")
        answer = listed[_fold(answer)]
    group = "" if row.group is None else str(row.group).strip()
    candidates = list(own.values()) if own else None
    cut = re.fullmatch(r"cut at ([0-9]{1,4}) words", group)  # as 0.4.0 drew or exported it
    named = None if group in _BLANKS or cut else group
    fewest_words = _fewest_words(row) or (int(cut[1]) if cut else 0)
    case = LabelledQuestion(question, answer, candidates, named, row.occurrence, fewest_words)
    case.lasting_id = _cell(row.lasting_id, CASE_ID_PATTERN, "lasting_id", "id from an export")
    case.given_by = _cell(row.given_by, NAME_PATTERN, "given_by", "member's name")
    case.draw_mark = _cell(row.draw_mark, DRAW_PATTERN, "draw_mark", "mark from `node cases`")
    return case


def _whole(question: str, row: _Row | Unlabelled) -> str:
    findings = with_packet(row.findings, row.phenopacket)
    return whole_question(question, findings) if findings else question


def _cell(cell: str | None, pattern: str, column: str, what: str) -> str | None:
    if not (cell := (cell or "").strip()) or cell in _BLANKS:
        return None
    if not re.match(pattern, cell):
        raise ValueError(f"{column} is {cell[:80]!r}, which is no {what}")
    return cell


def _fewest_words(row: _Row) -> int:
    cell = str(row.fewest_words or "").strip()
    digits = "0" if cell in _BLANKS or not cell else cell.removesuffix(".0")
    if not re.fullmatch(r"[0-9]{1,9}", digits) or int(digits) > MAX_QUESTION_CHARACTERS:
        raise ValueError(f"fewest_words is {cell[:80]!r}, which is no number of words")
    return int(digits)


def _by_folded(texts: list[str]) -> dict[str, str]:
    """A checked list of candidates, each under its spelling without case or accents."""
    if not 0 < len(texts) <= MAX_CANDIDATES:
        raise ValueError(f"{len(texts):,} candidates; a list holds 1 to {MAX_CANDIDATES:,}")
    candidates: dict[str, str] = {}
    for text in map(str.strip, texts):
        if not text:
            raise ValueError("a candidate is empty")
        if len(text) > MAX_CANDIDATE_CHARACTERS:
            raise ValueError(f"a candidate is over {MAX_CANDIDATE_CHARACTERS:,} characters")
        if first := candidates.get(folded := _fold(text)):
            again = "" if first == text else f", once as {text[:80]!r}, which splits its support"
            raise ValueError(f"the candidate {first[:80]!r} is listed twice{again}")
        candidates[folded] = text
    return candidates


def _csv_rows(path: Path, text: str) -> Iterator[tuple[int, _Row]]:
    table = CsvRows(path, io.StringIO(text), [("question", "answer")])
    table.check_distinct("question", "answer", "candidates", "group", "occurrence", *_EXPORTED)
    for line, named, candidates in _with_candidates(table):
        words, id, giver, mark = map(named.get, _EXPORTED)
        number = re.fullmatch(r"\s*([0-9]{1,9})(\.0)?\s*", named.get("occurrence", ""))
        rest = named.get("group"), int(number[1]) if number else None, words, id, giver, mark
        yield line, _Row(named["answer"], named["question"], candidates, *rest)


def _with_candidates(table: CsvRows) -> Iterator[tuple[int, dict[str, str], list[str]]]:
    singles = _columns_of_one_candidate(table)
    for line, cells in table:
        named = dict(zip(table.names, cells, strict=True))
        try:
            candidates = _split_candidates(named.get("candidates", ""), named.get("answer", ""))
        except ValueError as error:
            raise error_at(table.path, line, error) from None
        candidates += [cells[place] for place in singles if cells[place].strip() not in _BLANKS]
        yield line, named, candidates


def _columns_of_one_candidate(table: CsvRows) -> list[int]:
    """Those such as `Candidate #4`. Beside them, a name that only resembles one is an error."""
    alike = {
        place: name
        for place, name in enumerate(table.names)
        if "candidat" in name and name != "candidates"
    }
    unclear = [name for name in alike.values() if not _CANDIDATE_COLUMN.fullmatch(name)]
    if unclear and (len(unclear) < len(alike) or "candidates" not in table.names):
        raise error_at(
            table.path,
            table.header_line,
            f"does the column {unclear[0]!r} hold a candidate? Name it like 'candidate 4' if so, "
            "and without the word 'candidate' if not",
        )
    return [place for place, name in alike.items() if name not in unclear]


def _split_candidates(cell: str, answer: str) -> list[str]:
    candidates = [] if cell.strip() in _BLANKS else split_cell(cell)
    if candidates == [cell.strip()] and "," in cell and cell.strip() != answer.strip():
        # Diagnoses hold commas, so splitting on them could silently cut candidates in two.
        raise ValueError("separate the candidates with | and not with commas")
    return candidates
