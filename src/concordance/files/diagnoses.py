"""A table's diagnoses: how a cell lists them, and what tells their system if the codes don't."""

import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import islice

from concordance.files.rows import NULLS, split_cell
from concordance.wire.codes import ICD_9, ICD_10, is_system, read_diagnosis

Note = tuple[str, str, str, tuple[str, ...]]  # a Document's fields
SYSTEM_COLUMNS = ("code_system", "vocabulary_id", "icd_version")

_NEIGHBOURS = 200  # notes, which are all in memory at once
_ICDS, _EITHER = {ICD_9, ICD_10}, "either"
_CODE = r"[A-Za-z]*:?\d[\w.]*"
_ITEM = rf"""\s*['"]?{_CODE}['"]?\s*"""
# As PostgreSQL, Python, R and Spark write a list.
_CODES = re.compile(rf"(?:[\[{{]|(?:c|WrappedArray)?\()?({_ITEM}(?:,{_ITEM})*),?[\]}})]?")
_BEFORE_NAMED_CODE = re.compile(r", *(?=[A-Z]\d\d[\w.]* - )")
_ONLY_ICD_9 = re.compile(r"\d{3}\.?\d{0,2}|E\d{3}\.\d")
_EITHER_ICD = re.compile(r"E(0[0-3]|[89]\d)\d\d?")  # ICD-9's external causes, with no dot


def labels(diagnoses: list[str | int] | str | int, system: str = "") -> tuple[str, ...]:
    """Commas separate only codes, since names hold them. `system` is the row's, if it names one."""
    if isinstance(diagnoses, list):
        found = list(map(str, diagnoses))
    elif codes := _CODES.fullmatch(cell := str(diagnoses).strip()):
        found = re.findall(_CODE, codes[1])
    else:
        found = [each for part in split_cell(cell) for each in _BEFORE_NAMED_CODE.split(part)]
    kept = tuple(label for label in map(str.strip, found) if label not in NULLS)
    return tuple(_in_system(label, system) for label in kept) if system else kept


def with_icd_9_named(notes: Iterable[Note]) -> Iterator[Note]:
    """`E8490` may be in either ICD. It is in ICD-9 if the other bare codes show only that.

    The note's own codes decide, or if they show neither, those of the notes around it.
    """
    notes = iter(notes)
    while run := list(islice(notes, _NEIGHBOURS)):
        around = set(map(_shown_system, {label for *_, own in run for label in own}))
        if not around >= {ICD_9, _EITHER}:
            yield from run
            continue
        for id, text, patient, own in run:
            plain = set(map(_shown_system, own)) & _ICDS or around & _ICDS
            if plain == {ICD_9}:
                own = tuple(_in_system(e, ICD_9) if _shown_system(e) == _EITHER else e for e in own)
            yield id, text, patient, own


@lru_cache(1 << 16)
def _shown_system(label: str) -> str:
    """The ICD that a bare code's shape shows, if any."""
    for code in read_diagnosis(label).codes:
        if code.system or code.value.startswith("V"):  # which is no disease in either
            continue
        if _EITHER_ICD.fullmatch(code.value):
            return _EITHER
        if _ONLY_ICD_9.fullmatch(code.value):
            return ICD_9
        if code.likely_system == ICD_10:
            return ICD_10
    return ""


@lru_cache(1 << 16)
def _in_system(label: str, system: str) -> str:
    """A name stays as it is. So does a code whose row names no known system."""
    system = re.sub(r"^(9|10)(\.0)?$", r"ICD\1", system.strip())
    diagnosis, written = read_diagnosis(label), label.lstrip("? ")
    if not (diagnosis.has_code and is_system(system)) or any(c.system for c in diagnosis.codes):
        return label
    return f"{'' if diagnosis.certain else '?'}{system}|{written.removeprefix('|')}"
