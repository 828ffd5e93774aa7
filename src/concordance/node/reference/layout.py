"""The reference index's files in a snapshot. _search.c repeats what it needs of this.

A *word* is a term of search/layout.py, negated or not, and its *number* is its place in `WORDS`. A
passage's *row* has an entry for each of its words, those of its heading first: the number times
256, plus 128 for the heading, plus BM25's weight for its count, in 127ths.
"""

import shutil
from pathlib import Path

import msgspec
import numpy as np

from concordance.node.search.layout import Column
from concordance.node.search.manifest import add_file, read_manifest, unusable
from concordance.reading.rules import EDITION

FORMAT = 1
FILE_NAME = "reference.json"

WORDS = Column("reference-words.bin", np.dtype("<u4"))  # rising
# BM25's, in 2,048ths. One more follows, for any word that the index lacks.
RARITIES = Column("reference-rarities.bin", np.dtype("<u2"))
ROWS = Column("reference-rows.bin", np.dtype("<u4"))
ROW_STARTS = Column("reference-row-starts.bin", np.dtype("<i8"))  # and the end
# Word n has list 2n + 1, of the passages that have it in their heading, and list 2n of the others.
# Each item's high half has a bit for each word that is `NEAR` it there: the word modulo 32.
LISTS = Column("reference-lists.bin", np.dtype("<i8"))
LIST_STARTS = Column("reference-list-starts.bin", np.dtype("<i8"))  # and the end
TEXTS = Column("reference-texts.bin", np.dtype("u1"))  # UTF-8, in the documents' order
SPANS = Column("reference-spans.bin", np.dtype("<i8"))  # where each passage's text starts and ends
SEARCHED = (WORDS, RARITIES, ROWS, ROW_STARTS, LISTS, LIST_STARTS)
COLUMNS = (*SEARCHED, TEXTS, SPANS)

IN_HEADING, FULL_COUNT, RARITY_SCALE = 128, 127, 2048
NEAR = 3  # words to either side. All of a heading is near.
MOST_WORDS = 1 << 24


class _Versioned(msgspec.Struct, frozen=True):
    format: int


class Contents(_Versioned, frozen=True):
    """`digest` covers every other file."""

    documents: int
    passages: int
    digest: str
    reading: int  # the edition of the cues that read them


def contents_of(snapshot: Path) -> Contents | None:
    """None if it has no reference documents."""
    if FILE_NAME not in read_manifest(snapshot).file_bytes:
        return None
    try:
        content = (snapshot / FILE_NAME).read_bytes()
        if (found := msgspec.json.decode(content, type=_Versioned).format) != FORMAT:
            raise unusable(snapshot, f"its reference documents have the later format {found}")
        contents = msgspec.json.decode(content, type=Contents)
    except (OSError, ValueError) as error:
        raise unusable(snapshot, error) from None
    if contents.reading > EDITION:
        raise unusable(snapshot, f"this version lacks its reading rules, {contents.reading}")
    return contents


def list_files(snapshot: Path) -> None:
    """Adds them to the manifest of a snapshot that is being built."""
    for name in (FILE_NAME, *(each.name for each in COLUMNS)):
        add_file(snapshot, name)


def copy_files(source: Path, snapshot: Path) -> None:
    """Gives a snapshot that is being built another one's reference documents, if it has any."""
    if contents_of(source):
        for name in (FILE_NAME, *(each.name for each in COLUMNS)):
            shutil.copyfile(source / name, snapshot / name)
        list_files(snapshot)
