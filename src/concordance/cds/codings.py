"""Tells which of a concept's codings say what was looked at.

In FHIR their order means nothing, and they may differ in breadth: an EHR may code a pulse as both
"Heart rate" and "Vital signs". A broad code neither names a finding nor shows that two are of the
same test. It is broad if it is known to head others, or if the chart gives it to different tests.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Set
from itertools import combinations, pairwise

from concordance.cds.fhir import LOINC, SNOMED, Code, Resource, codes_of, labels_of, system_of

# In the order in which their names are preferred.
_PUBLIC_SYSTEMS = (SNOMED, "http://human-phenotype-ontology.org", LOINC, "sid-icd-")
_NO_CODE = ("v3-NullFlavor", "data-absent-reason")  # these systems say only that there is none
_HEADINGS = {
    *((LOINC, code) for code in ("8716-3", "29274-8", "85353-1", "74728-7", "26436-6", "29545-1")),
    *((SNOMED, code) for code in ("46680005", "118227000", "15220000", "363787002")),
}
_HEADING = re.compile(r"(?i)vital[ -]?signs?|vitals|laboratory|labs|imaging|(?:physical )?exam")
_PANEL = re.compile(r"(?i)\b(?:panel|battery)\b|\(set\)")
_SEMANTIC_TAG = re.compile(r" \((?:finding|disorder|observable entity|procedure)\)$")
_PROPERTY = re.compile(r"\[(?:Presence|Titer|[\w #.]+/(?:volume|mass|time|area))\]")
_WORD = re.compile(r"(?!(?:by|in|of|on|or|to|and|the)\b)\b\w+")


def with_real_codes(concept: Resource) -> Resource:
    """Without the codings that only say that there is no code."""
    codings = [each for each in concept.get("coding", []) if system_of(each) not in _NO_CODE]
    return {**concept, "coding": codings}


def broad_codes(concepts: Iterable[Set[Code]]) -> set[Code]:
    """Those that stand beside different codes of a public system, or of their own.

    Two concepts differ in a system if each has a code of it that the other lacks.
    """
    beside = defaultdict[tuple[Code, str], set[frozenset[Code]]](set)
    for codes in set(map(frozenset, concepts)):
        for system in {system for system, _ in codes}:
            of_system = frozenset(each for each in codes if each[0] == system)
            for code in codes if system.startswith(_PUBLIC_SYSTEMS) else of_system:
                beside[code, system].add(of_system)
    return {
        code
        for (code, _), others in beside.items()
        if not all(fewer < more for fewer, more in pairwise(sorted(others, key=len)))
    }


def narrowed(concept: Resource, broad: Set[Code]) -> Resource:
    """Without its headings, and without its other broad codings if it has a narrower one."""
    codings = [each for each in concept["coding"] if not _is_heading(each)]
    narrow = [
        each
        for each in codings
        if broad.isdisjoint(codes_of({"coding": [each]})) and not _PANEL.search(_display(each))
    ]
    kept = narrow if any(map(_display, narrow)) or concept.get("text") else []
    kept = kept or codings
    dropped = labels_of({"coding": [each for each in concept["coding"] if each not in kept]})
    text = concept.get("text") or ""
    is_broad = _HEADING.fullmatch(text) or not dropped.isdisjoint(labels_of({"text": text}))
    return {"coding": kept, "text": "" if is_broad else text}


def name_of(concept: Resource) -> tuple[str, bool]:
    """Its name, and whether that is a public code's. It is empty if the codings leave it open.

    `text` is whatever someone typed, so it is a name only where no coding has one. It does choose
    between codings, and then so does the EHR's mark for the one that the user picked.
    """
    named = [each for each in concept["coding"] if _display(each)]
    public = [each for each in named if _rank(each) < len(_PUBLIC_SYSTEMS)]
    if not named:
        return _plain(concept.get("text") or ""), False
    hints = [concept.get("text") or "", *(_display(e) for e in named if public and e not in public)]
    hinted = _words(" ".join(hints))

    def fit(coding: Resource) -> tuple[int, bool, int]:
        return (
            len(_words(_display(coding)) & hinted),
            bool(coding.get("userSelected")),
            -_rank(coding),
        )

    best = max(map(fit, public or named))
    rivals = [each for each in public or named if fit(each) == best]
    if not best[0] and any(_are_unrelated(*pair) for pair in combinations(rivals, 2)):
        return "", False
    return min(map(_display, rivals), key=lambda name: (len(name), name)), bool(public)


def _are_unrelated(one: Resource, other: Resource) -> bool:
    """Two codes of one system are no translations of each other, so one of them is broader."""
    are_two = system_of(one) == system_of(other) and one.get("code") != other.get("code")
    return are_two and _words(_display(one)).isdisjoint(_words(_display(other)))


def _is_heading(coding: Resource) -> bool:
    is_known = (system_of(coding), coding.get("code")) in _HEADINGS
    is_category = system_of(coding) == "observation-category"
    return is_known or is_category or bool(_HEADING.fullmatch(_display(coding)))


def _rank(coding: Resource) -> int:
    system = system_of(coding) if coding.get("code") else ""
    ranks = (at for at, start in enumerate(_PUBLIC_SYSTEMS) if system.startswith(start))
    return next(ranks, len(_PUBLIC_SYSTEMS))


def _display(coding: Resource) -> str:
    return _plain(coding.get("display") or "")


def _plain(name: str) -> str:
    """LOINC's "[Moles/volume]" and SNOMED CT's "(finding)" are dropped, as no note says those."""
    return " ".join(_SEMANTIC_TAG.sub("", _PROPERTY.sub("", name)).split())


def _words(name: str) -> set[str]:
    return set(_WORD.findall(name.lower()))
