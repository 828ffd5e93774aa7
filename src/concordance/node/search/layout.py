"""The files of an index. Numbers are little-endian, and layout.h repeats the records for C.

A passage is a document, or part of a very long one. Passages are stored in a fixed shuffled order,
and each stem's postings follow that order. So the start of any list is a fair sample, and all the
lists sample the same passages. A search reads only the start of a long list, so only that is kept.
"""

LEXICON = "lexicon.sqlite"
POSTINGS = "postings.bin"
PASSAGES = "passages.bin"
WORDS = "words.bin"

POSTING = [("passage", "<u4"), ("density", "<f4")]
PASSAGE = [("end", "<u8"), ("patient", "<u4"), ("relative_length", "<f4")]
WORD = "<u4"

SCHEMA = """
CREATE TABLE words (word TEXT PRIMARY KEY, number INTEGER) WITHOUT ROWID;
CREATE TABLE stems (
    stem TEXT PRIMARY KEY, passages INTEGER, first INTEGER, stored INTEGER, spellings BLOB
) WITHOUT ROWID;
"""

# The most postings that one question reads.
POSTINGS_BUDGET = 8192
