"""Files with one item on each line, as people type them and spreadsheets save them."""

import re
from pathlib import Path

import msgspec

from concordance.files.streams import BYTE_ORDER_MARK, UnreadableFile, error_at

_NOUN = (
    r"(candidate|condition|disease|answer|label|name|text|term|code|item|value|description|id"
    r"|identifier|number|patient|pat|person|subject|note|document|case|mrn)s?|diagnos[ie]s|dx"
)
_COLUMN = re.compile(rf"(({_NOUN})[ _-]?){{1,3}}", re.IGNORECASE)
_HEADER = re.compile(rf"(?i)(list of )?{_COLUMN.pattern}( ?list)?:?")
_RULE = "=-_*~ "
# A header further down, a code fence, Excel's `sep=`, or half of a quoted cell.
_NO_ITEM = re.compile(r'(?i)(candidate|condition|patient|id)s?|diagnos[ie]s|```.*|sep=.?|"[^"]*')
_QUOTED = re.compile(r'"((?:[^"]|"")*)"')
# Names hold commas, mostly with a space after them: "anaemia, aplastic", but also "47,XXY".
_MAYBE_COLUMNS = re.compile(r"[,;|](?! )|^\d+[,;|]")
_SURELY_COLUMNS = re.compile(
    r'\t|^"[^"]*" *[,;|]|[,;|] *"[^"]*"$|^([A-Za-z]+:?\d\d|\d{3})[\w.]*[,;|]'
)


def list_items(
    path: Path, text: str, advice: str = "", header: bool | None = None
) -> list[tuple[int, str]]:
    """Each item with its line. A header is dropped, and so are the quotes around an item.

    A file with several columns is refused: read as one, it would match nothing. `header` says
    whether the first line is one. By default, only the usual names of a column are.
    """
    if _is_array(text):
        try:
            return [
                (1, str(each).strip()) for each in msgspec.json.decode(text, type=list[str | int])
            ]
        except msgspec.DecodeError as error:
            raise UnreadableFile(f"{path}: {error}") from None
    lines = _lines(text)
    if header:  # with any rule under it, and wherever it is repeated
        lines = [each for each in lines if each[1] != lines[0][1] and each[1].strip(_RULE)]
    _refuse_columns(
        path, [each for each in lines if not _QUOTED.fullmatch(each[1])], len(lines), advice
    )
    items = [(number, item) for number, line in lines if (item := _unquoted(line))]
    if header is not False and items and _HEADER.fullmatch(column := items[0][1]):
        items = [(number, item) for number, item in items if item != column and item.strip(_RULE)]
    for number, item in items:
        if _NO_ITEM.fullmatch(item):
            cause = "is no item; delete it, and any titles above the list"
            raise error_at(path, number, f"{item[:80]!r} {cause}")
    return items


def states_its_start(text: str) -> bool:
    """Whether the list itself shows where its items begin, as a column's usual name does."""
    return _is_array(text) or any(_COLUMN.fullmatch(_unquoted(e)) for _, e in _lines(text)[:1])


def _is_array(text: str) -> bool:
    return bool(re.match(r'\s*\[\s*["\d]', text)) and text.rstrip().endswith("]")


def _lines(text: str) -> list[tuple[int, str]]:
    return [
        (number, trimmed)
        for number, line in enumerate(text.split("\n"), 1)
        if (trimmed := line.removeprefix(BYTE_ORDER_MARK).strip().strip(",;\t ").strip())
    ]


def _unquoted(line: str) -> str:
    return line[1:-1].replace('""', '"').strip() if _QUOTED.fullmatch(line) else line


def _refuse_columns(path: Path, unquoted: list[tuple[int, str]], lines: int, advice: str) -> None:
    suspects = [each for each in unquoted if _MAYBE_COLUMNS.search(each[1])]
    if lines == 1:
        suspects = [each for each in unquoted if re.search("[,;|]", each[1])]
    if 2 * len(suspects) <= lines:
        suspects = [each for each in unquoted if _SURELY_COLUMNS.search(each[1])]
    for number, line in suspects:
        raise error_at(
            path,
            number,
            f"{line[:80]!r} looks like several columns; put one item on each line, "
            f"in double quotes if it holds a comma{advice}",
        )
