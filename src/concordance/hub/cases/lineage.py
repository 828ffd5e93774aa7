"""Relates answers to broader and narrower conditions, by their codes."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence

from concordance.epoch.record import CalibrationQuestion
from concordance.wire.catalogue import Catalogue, Condition, codes_of
from concordance.wire.codes import ICD_9, ICD_10, READ, Code, read_code, read_diagnosis

_NESTING = frozenset({ICD_10, ICD_9, READ})
# The "other" and "unspecified" codes, such as I50.9, I50.89 and I50.20, without their dots.
_ICD_REMAINDER = re.compile(r"(?P<parent>\w{3,}?)(?:[89]\w*|(?<=\w{4})0)")
_READ_REMAINDER = re.compile(r"(?P<parent>\w+?)[yz]\w*")
_CATEGORY = 3  # the characters of a code such as I50


def keys_of(condition: Condition) -> set[str]:
    """What the condition's own codes, and narrower ones, are filed under."""
    codes = codes_of(condition.id, (condition.text, *condition.synonyms))
    return {key for code in codes for key in code.sought()}


def keys_above(condition: Condition) -> set[str]:
    """The keys of the broader codes."""
    codes = codes_of(condition.id, (condition.text, *condition.synonyms))
    return {key for code in codes for key in code.filed_under()} - keys_of(condition)


def by_key(texts_by_name: Mapping[str, str]) -> dict[str, str]:
    """The entries whose names are codes, under the keys of those."""
    return {key: text for name, text in texts_by_name.items() for key in _keys_in([name])}


def nearest(answer: str, texts_by_key: Mapping[str, str], rival: Condition | None) -> str | None:
    """The text that the answer's code is filed under, unless the rival is at least as near."""
    read, taken = read_diagnosis(answer), keys_of(rival) if rival else ()
    if read.certain and len(read.codes) == 1 and (rival or not read.words):
        for key in read.codes[0].filed_under():
            if key in taken:
                break
            if key in texts_by_key:
                return texts_by_key[key]
    return None


def too_broad(lacking: Sequence[CalibrationQuestion], catalogue: Catalogue | None) -> list[str]:
    """The answers that the catalogue has only narrower codes for, which the patients may have."""
    if not (lacking and catalogue):
        return []
    above = {key for each in catalogue.conditions for key in keys_above(each)}
    return [each.candidates[-1] for each in lacking if above & _keys_in(each.candidates)]


def is_narrower(condition: Condition, names: Iterable[str]) -> bool:
    """Whether its code is filed under one of these."""
    return bool(keys_above(condition) & _keys_in(names))


def filed_in(catalogue: Catalogue, condition: Condition) -> list[int]:
    """The places of the conditions that any of its nesting codes is the same as, or a part of."""
    codes = codes_of(condition.id, (condition.text, *condition.synonyms))
    nesting = (code for code in codes if code.likely_system in _NESTING)
    return [place for code in nesting for place in catalogue.places_of(code)]


def unrelatable(added: Sequence[Condition], earlier: Sequence[Condition]) -> list[Condition]:
    """The added conditions whose codes can't show whether each earlier one held their patients."""
    ids = (read_code(each.id or "") for each in (*added, *earlier))
    ids_are_icd_10 = any(code and _is_plain(code) and code.likely_system == ICD_10 for code in ids)
    systems = {_nested_systems(each, ids_are_icd_10) for each in earlier}
    remainders = [parent for each in earlier for parent in _parents_of_remainders(each)]
    parents = {key for parent in remainders for key in parent.sought()}
    # What is left of a whole category, as D64.9 is, is often what is left of its neighbours too.
    chapters = {_chapter(parent) for parent in remainders if len(parent.value) <= _CATEGORY}
    taken = {key for each in earlier for key in keys_of(each)}

    def is_beside_a_remainder(each: Condition) -> bool:
        codes = codes_of(each.id, (each.text, *each.synonyms))
        return bool(parents & keys_above(each) or chapters.intersection(map(_chapter, codes)))

    return [
        each
        for each in added
        if not all(_nested_systems(each, ids_are_icd_10) & of for of in systems)
        or (is_beside_a_remainder(each) and not taken & keys_above(each))
    ]


def _chapter(code: Code) -> tuple[str, str]:
    return code.likely_system, code.value[:1]


def _parents_of_remainders(condition: Condition) -> Iterator[Code]:
    """I50.9, "Heart failure", may hold the patients of any code in I50 that has no condition."""
    for code in codes_of(condition.id, (condition.text, *condition.synonyms)):
        if (system := code.likely_system) in _NESTING:
            remainder = _READ_REMAINDER if system == READ else _ICD_REMAINDER
            if found := remainder.fullmatch(code.value.replace(".", "")):
                yield Code(system, found["parent"])


def _nested_systems(condition: Condition, ids_are_icd_10: bool) -> frozenset[str]:
    """Those of its codes' systems in which a code shows what it is a part of."""
    codes = codes_of(condition.id, (condition.text, *condition.synonyms))
    own = read_code(condition.id or "") if ids_are_icd_10 else None
    nesting = {code.likely_system for code in codes if _is_plain(code) or code == own}
    ranges = {code.likely_system for code in codes if not code.is_well_formed}
    return _NESTING & (nesting - ranges)


def _is_plain(code: Code) -> bool:
    """Whether its system is more than a guess. C101 may be a local id, and T2DM an abbreviation."""
    return bool(code.system) or "." in code.value


def _keys_in(names: Iterable[str]) -> set[str]:
    return {key for name in names for code in read_diagnosis(name).codes for key in code.sought()}
