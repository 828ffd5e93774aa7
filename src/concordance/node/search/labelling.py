"""Which parts of a note say what it is about: its codes, its diagnoses' words, or its text.

- A code counts for the conditions whose codes it belongs to.
- The words of the diagnoses count, unless they describe a code in the condition's own system.
  "Pulmonary hypertension" beside I27.20 does not make a case of I10, "hypertension".
- The text counts if the diagnoses say nothing that the condition could have matched: they are
  placeholders or symptoms, or bare codes of another system.

The last two depend on the condition's systems, which indexing can't know. So it stores *signs* with
a note's diagnoses. They never depend on the catalogue's other conditions, or a chosen catalogue
could take one patient out of a group. Diagnoses that were stored with no signs hide the text.
Where a note's conditions are described in different systems, or one has only a name, each kind is
stored with its own copy of the text, so that one's code does not hide another's words.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.node.search.arithmetic import Integers
from concordance.node.search.index import Index
from concordance.node.search.layout import term_of
from concordance.reading.rules import Names, Step, packed
from concordance.wire.codes import Code, Diagnosis, kind_of

_NO_WORDS, _WORDS = " no words", " words"
# Stands after a note's first diagnosis, if there are more. Without it, each counts as the first.
OTHER_DIAGNOSES = term_of(" other diagnoses")


class Scope(NamedTuple):
    """The signs that keep a name from being looked for in a part of a note, spelled."""

    hiding_text: bytes = b""
    hiding_diagnoses: bytes = b""


def key_terms(keys: Iterable[str]) -> list[int]:
    """Keys of codes as terms, so that one search finds a code or a name. No stem holds a space."""
    return [term_of(f" {key}") for key in keys]


def spelled(terms: Iterable[int]) -> bytes:
    """For `Names`, which will find any of these."""
    return b"".join(packed([Step(term)]) for term in terms)


def signs_of(diagnosis: Diagnosis) -> frozenset[str]:
    """What one diagnosis adds to its note's signs."""
    codes, signs = diagnosis.codes if diagnosis.has_code else (), set()
    if diagnosis.names_a_disease:
        signs |= {f" coded {kind_of(key)}" for code in codes for key in code.filed_under()}
        signs |= {_WORDS} if diagnosis.words else set()
    described = [code for code in codes if code.system or diagnosis.words]
    return frozenset(signs | {f" described {code.likely_system}" for code in described})


@lru_cache(maxsize=1024)
def describing(signs: frozenset[str]) -> frozenset[str]:
    """Those that hide the words of diagnoses."""
    return frozenset(each for each in signs if each.startswith(" described "))


@lru_cache(maxsize=1024)
def sign_terms(signs: frozenset[str]) -> list[int]:
    """The terms to store for a note whose diagnoses have these signs."""
    return sorted(map(term_of, signs - {_WORDS} if _WORDS in signs else signs | {_NO_WORDS}))


def scope_of(codes: Sequence[Code]) -> Scope:
    """For the names of a condition that has these codes."""
    coded = {f" coded {kind_of(key)}" for code in codes for key in code.sought()}
    described = {f" described {code.likely_system}" for code in codes if code.likely_system}
    return Scope(spelled(map(term_of, sorted(coded))), spelled(map(term_of, sorted(described))))


def in_scope(index: Index, segments: Integers, scope: Scope) -> NDArray[np.bool_]:
    """For each segment, whether a mention in it is a label."""
    if not index.has_codes:
        return np.ones(len(segments), np.bool_)
    diagnoses = segments | 1
    distinct, rows = np.unique(diagnoses, return_inverse=True)
    signs = Names([spelled([term_of(_NO_WORDS)]), *scope])
    found = signs.find(index.terms, index.marks, index.ends, distinct)
    has_sign = np.zeros((3, len(distinct)), np.bool_)
    has_sign[found.names, distinct.searchsorted(found.notes)] = True
    no_words, hiding_text, hiding_diagnoses = has_sign[:, rows]
    text_counts = (index.lengths(diagnoses) == 0) | (no_words & ~hiding_text)
    counts: NDArray[np.bool_] = np.where(segments == diagnoses, ~hiding_diagnoses, text_counts)
    return counts
