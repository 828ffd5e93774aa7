"""Users' files as text, and errors that name a place in them."""

import gzip
import io
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from concordance.errors import ConcordanceError

STANDARD_INPUT = Path("standard input")
MAX_FILE_BYTES = 1 << 30  # of a file that is read whole
MAX_LINE_CHARACTERS = 1 << 27  # a line of FHIR may hold a scanned document
BYTE_ORDER_MARK = "\ufeff"
JSON_LINES_SUFFIXES = (".jsonl", ".ndjson")

_NOT_UTF8 = "not UTF-8 text; save it as UTF-8"


class UnreadableFile(ConcordanceError):
    """The message names the file, the cause and, where there is one, the line."""


class UnknownFile(UnreadableFile):
    """The file is of no kind that the reader knows, as opposed to a damaged one of such a kind."""


def error_at(path: Path, line: int, cause: object) -> UnreadableFile:
    """An error that names the file and the line, or the row of a Parquet file."""
    place = "row" if format_suffix(path) == ".parquet" else "line"
    return UnreadableFile(f"{path}, {place} {line}: {cause}")


def format_suffix(path: Path) -> str:
    """For `Notes.CSV.gz`, that is `.csv`."""
    return Path(path.name.lower().removesuffix(".gz")).suffix


@contextmanager
def reading(path: Path) -> Iterator[None]:
    """Turns errors of encoding, compression and I/O into an `UnreadableFile` for this path."""
    try:
        yield
    except UnicodeDecodeError:
        raise UnreadableFile(f"{path}: {_NOT_UTF8}") from None
    except (EOFError, zlib.error, gzip.BadGzipFile) as error:
        raise UnreadableFile(f"{path}: damaged or cut short ({error})") from None
    except OSError as error:
        raise UnreadableFile(f"{path}: {error.strerror}") from None


@contextmanager
def open_text(path: Path) -> Iterator[io.TextIOWrapper]:
    """A stream of UTF-8 text, gzipped or not, with its line endings as they are.

    In JSON Lines they mean nothing, and the lines are read twice as fast if they are translated.
    """
    newline = None if format_suffix(path) in JSON_LINES_SUFFIXES else ""
    with _open_bytes(path) as file:
        if b"\0" in file.peek(4)[:4]:  # UTF-16 with no mark is also valid UTF-8
            raise UnreadableFile(f"{path}: {_NOT_UTF8}")
        with io.TextIOWrapper(file, "utf-8-sig", newline=newline) as text:
            yield text


def read_lines(path: Path) -> Iterator[str]:
    """The file stays open until the lines are used up or dropped."""
    with open_text(path) as file:
        while line := file.readline(MAX_LINE_CHARACTERS):
            if len(line) == MAX_LINE_CHARACTERS:
                raise UnreadableFile(f"{path}: a line is over {MAX_LINE_CHARACTERS:,} characters")
            yield line


def read_text(path: Path) -> str:
    """A whole file, with every line ending as a line feed."""
    content = bytearray()
    with _open_bytes(path) as file:
        while piece := file.read(1 << 20):
            content += piece
            if len(content) > MAX_FILE_BYTES:
                raise UnreadableFile(f"{path}: the file is over {MAX_FILE_BYTES >> 20:,} MiB")
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise error_at(path, error.object.count(b"\n", 0, error.start) + 1, _NOT_UTF8) from None
    if "\0" in text:
        line = text.count("\n", 0, text.index("\0")) + 1
        raise error_at(path, line, "a NUL character, as in UTF-16; save it as UTF-8 with none")
    return text.replace("\r\n", "\n").replace("\r", "\n")


@contextmanager
def _open_bytes(path: Path) -> Iterator["io.BufferedReader[Any]"]:
    piped = path is STANDARD_INPUT
    with reading(path), io.BufferedReader(io.FileIO(0 if piped else path, "r", not piped)) as file:
        if file.peek(1)[:1] == b"\x1f":  # gzip's first byte; a pipe has no name to go by
            with io.BufferedReader(gzip.GzipFile(fileobj=file), 1 << 18) as unzipped:
                yield unzipped
        else:
            yield file
