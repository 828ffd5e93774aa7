"""Diagnosis codes as terms, so that one search finds a condition by its code or by its name."""

import re

from concordance.node.search.layout import term_of

_LONGEST = 64
_ICD_10 = re.compile(r"[A-Z]\d[0-9A-Z]\.?[0-9A-Z]{0,4}")
_ONLY_A_CODE = re.compile(r"(\S*[:|])?[A-Za-z]{0,2}\d[\w.]*")
_CATEGORY_LENGTH = 3


def is_only_a_code(diagnosis: str) -> bool:
    """Whether it has no words to read, as I50.9 and OMIM:154700 have none, and COVID-19 has."""
    return _ONLY_A_CODE.fullmatch(diagnosis.strip()) is not None


def code_terms(code: str) -> list[int]:
    """The terms of a code and then of its ancestors: I50.21, I50.2 and I50. None for a name.

    An ICD-10 code may lack its dot. Otherwise only a dot shows a hierarchy, so SNOMED CT's 3161
    is no ancestor of 316139.
    """
    code = code.strip().upper()
    if len(code) > _LONGEST or len(code.split()) != 1:
        return []
    category, dot, _ = code.rpartition(".")
    if _ICD_10.fullmatch(code):
        code = code.replace(".", "")
        lengths = list(range(_CATEGORY_LENGTH, len(code)))
    else:
        lengths = [at for at, character in enumerate(code) if character == "."]
        if dot and len(category) >= _CATEGORY_LENGTH:
            lengths += range(len(category) + 2, len(code))
    # No stem holds a space.
    return [term_of(f" {code[:length]}") for length in [len(code), *reversed(lengths)]]
