"""The files of an index. Numbers are little-endian, and layout.h repeats the records for C.

A passage is a document, or part of a very long one. Passages are stored in a fixed shuffled order,
and each stem's postings follow that order. So the start of any list is a fair sample, and all the
lists sample the same passages. A search reads only the start of a long list, so only that is kept.

The lexicon has two tables: words (word, number) and stems (stem, passages, first, stored,
spellings).
"""

import mmap
from pathlib import Path

LEXICON = "lexicon.sqlite"
POSTINGS = "postings.bin"
PASSAGES = "passages.bin"
WORDS = "words.bin"
FILES = (LEXICON, POSTINGS, PASSAGES, WORDS)

PASSAGE = [("end", "<u8"), ("patient", "<u4"), ("relative_length", "<f4")]
WORD = "<u4"

# The most postings that one question reads.
POSTINGS_BUDGET = 8192


def mapped(path: Path) -> memoryview:
    """The file's bytes, mapped read-only, with a hint to load them ahead."""
    if path.stat().st_size == 0:
        return memoryview(b"")
    with path.open("rb") as file:
        mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    mapped.madvise(mmap.MADV_WILLNEED)
    return memoryview(mapped)
