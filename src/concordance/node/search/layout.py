"""The files of a snapshot. Numbers are little-endian, and features.h repeats what C needs.

A *term* is the CRC-32 of a stem, or of a code's key or a sign from `labelling`. A *feature* is a
term, a negated term, or two of those in a row, as one 64-bit key.

A *passage* is a document, or part of a very long one. It has two *segments*: passage i has its text
in segment 2i, and its document's coded diagnoses in segment 2i + 1. Passages are stored patient by
patient, and patients in a shuffled order. So the start of any list of segments is a fair sample of
patients, and only the start is kept.
"""

from typing import Any, NamedTuple

import numpy as np

from concordance.reading.terms.stems import term_of as term_of


class Column(NamedTuple):
    """A file that holds one array."""

    name: str
    dtype: np.dtype[Any]


TERMS = Column("terms.bin", np.dtype("<u4"))
MARKS = Column("marks.bin", np.dtype("u1"))  # one for each term, as `reading` gives them
ENDS = Column("ends.bin", np.dtype("<i8"))  # for each segment, where its terms end
PATIENTS = Column("patients.bin", np.dtype("<u4"))  # for each passage, from 0 and rising
SOURCES = Column("sources.bin", np.dtype("<u4"))  # for each passage, its document's number
FEATURES = Column("features.bin", np.dtype("<u8"))  # rising
USERS = Column("users.bin", np.dtype("<u4"))  # for each feature, how many patients have it
STARTS = Column("starts.bin", np.dtype("<i8"))  # where each feature's postings start, and the end
POSTINGS = Column("postings.bin", np.dtype("<u4"))  # segments
COLUMNS = (TERMS, MARKS, ENDS, PATIENTS, SOURCES, FEATURES, USERS, STARTS, POSTINGS)

DOCUMENTS = "documents.jsonl.gz"

NEGATION = 0x9E3779B9  # a negated term is the term XOR this
POSTINGS_PER_FEATURE = 1024
POSTINGS_PER_PATIENT = 8  # of one feature, so that a long stay can't fill its list
# Once an index has so many features, it takes new words but no new pairs.
FEATURES_WITH_PAIRS = 3_000_000


def pair_of(first: int, second: int) -> int:
    """The feature of two terms in a row."""
    return first << 32 | second
