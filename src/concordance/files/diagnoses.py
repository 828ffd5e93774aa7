"""A table's diagnoses: how a cell lists them, and what tells their system if the codes don't."""

import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import islice

from concordance.files.rows import NULLS, split_cell
from concordance.files.spellings import Spellings
from concordance.files.streams import UnreadableFile
from concordance.wire.codes import (
    ICD_9,
    ICD_10,
    ICD_10_CATEGORY,
    Code,
    is_system,
    names_a_system,
    read_diagnosis,
)

Note = tuple[str, str, str, tuple[str, ...]]  # a Document's fields
SYSTEM_COLUMNS = ("code_system", "vocabulary_id", "icd_version")

_LOOK_AHEAD = 200  # notes, which are all in memory at once
_ICDS, _EITHER = {ICD_9, ICD_10}, "either"
_CODE = r"[A-Za-z]*:?\d[\w.]*"
_ITEM = rf"""\s*['"]?{_CODE}['"]?\s*"""
# As PostgreSQL, Python, R and Spark write a list.
_CODES = re.compile(rf"(?:[\[{{]|(?:c|WrappedArray)?\()?({_ITEM}(?:,{_ITEM})*),?[\]}})]?")
_BEFORE_NAMED_CODE = re.compile(rf", *(?={ICD_10_CATEGORY}[\w.]* - )")
_ONLY_ICD_9 = re.compile(r"\d{3}\.?\d{0,2}|E\d{3}\.\d|E9\d\d\d?")
# ICD-9's external causes with no dot, and its reasons for a visit.
_EITHER_ICD = re.compile(r"E(0[0-2]\d|030|8\d\d)\d?|V\d\d\.?\d{0,2}")
# More ways in which a column names an ICD: by its revision, as HL7 v2 does, or in other languages.
_AN_ICD = re.compile(
    r"(?i)(?!.*(?:pcs|proc))(?:i?(9|10|11)(?:c|cm|\.0+)?|(?:icd|ci[dem]|mk[bn]|international \D*)"
    r"[\W_]*v?(9|10|11)(?:\D.*)?)"
)
_NO_SYSTEM = re.compile(r"(?i)unknown|icd(\W?cm)?")  # the codes' shapes must tell


def system_in(cells: Iterable[object]) -> str:
    """What a row's `SYSTEM_COLUMNS` name. A known system goes before any other word."""
    return _system_among(tuple(str(each).strip() for each in cells))


@lru_cache(256)
def _system_among(cells: tuple[str, ...]) -> str:
    names = [
        f"ICD{icd[1] or icd[2]}" if not is_system(e) and (icd := _AN_ICD.fullmatch(e)) else e
        for e in cells
        if e not in NULLS and not _NO_SYSTEM.fullmatch(e)
    ]
    return max(names, key=_is_known, default="")


def _is_known(system: str) -> bool:
    return is_system(system) or names_a_system(system)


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


class BareCodes:
    """Tells which ICD a source's codes are in, where they name none and fit both, as `E8490` does.

    The note's other codes decide. Failing that the source's do, and then they must all agree.
    """

    def __init__(self) -> None:
        self._shown: set[str] = set()
        self._assumed: dict[str, tuple[object, str, str]] = {}  # an example for each ICD

    def named(self, origin: object, notes: Iterable[Note]) -> Iterator[Note]:
        """The notes of one of the source's files, with the system before each such code."""
        notes = iter(notes)
        while run := list(islice(notes, _LOOK_AHEAD)):
            shown = _shown_by({label for *_, own in run for label in own})
            self._shown |= shown & _ICDS
            if _EITHER in shown:
                run = [(id, text, who, self._in_icd(origin, id, own)) for id, text, who, own in run]
            if self._shown:
                self.check()
            yield from run

    def check(self) -> None:
        """Refuses a code whose system the codes so far don't show. Call it at the source's end."""
        for assumed, (place, id, code) in self._assumed.items():
            if self._shown != {assumed}:
                raise UnreadableFile(
                    f"{place}: {code!r}, in the note {id!r}, could be ICD-9 or ICD-10, and the "
                    "other codes don't settle which. Name each row's system in a column "
                    "`icd_version`, write such codes as ICD9:E8490 or ICD10:E8490, or add "
                    "OMOP's CONCEPT table"
                )

    def _in_icd(self, origin: object, id: str, own: tuple[str, ...]) -> tuple[str, ...]:
        if not (unclear := [label for label in own if _EITHER in _shapes(label)]):
            return own
        shown = _shown_by(own) & _ICDS
        system = ICD_9 if (shown or self._shown) == {ICD_9} else ICD_10
        if len(shown) != 1:
            self._assumed.setdefault(system, (origin, id, unclear[0]))
        named = tuple(_in_system(each, system) if each in unclear else each for each in own)
        if isinstance(own, Spellings):
            return Spellings.of(dict(zip(named, own.numbers, strict=True)))
        return named


def _shown_by(labels: Iterable[str]) -> set[str]:
    return set().union(*map(_shapes, labels))


@lru_cache(1 << 16)
def _shapes(label: str) -> frozenset[str]:
    """For each of its bare codes, the ICD that the code's shape shows, if any."""
    return frozenset(_shape(code) for code in read_diagnosis(label).codes if not code.system)


def _shape(code: Code) -> str:
    if _EITHER_ICD.fullmatch(code.value):
        return _EITHER
    return ICD_9 if _ONLY_ICD_9.fullmatch(code.value) else code.likely_system


@lru_cache(1 << 16)
def _in_system(label: str, system: str) -> str:
    """A name stays as it is. So does a code that names its own system."""
    diagnosis, written = read_diagnosis(label), label.lstrip("? ")
    if not diagnosis.has_code or any(code.system for code in diagnosis.codes):
        return label
    if not _is_known(system):
        if not any(map(_shape, diagnosis.codes)):
            return label
        raise ValueError(
            f"the system {system[:40]!r} is not known, and its code may be an ICD's. Write it as "
            "ICD9 or ICD10 if it is one, and otherwise as local or as an address, such as urn:ward"
        )
    return f"{'' if diagnosis.certain else '?'}{system}|{written.removeprefix('|')}"
