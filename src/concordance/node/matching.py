"""Tells a hospital how many of its codes a catalogue knows. None of this leaves the hospital."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cache

from concordance.files.documents import Document
from concordance.wire.catalogue import Catalogue
from concordance.wire.codes import read_diagnosis

_LISTED = 10


def describe_matches(documents: Iterable[Document], catalogue: Catalogue, floor: int = 1) -> str:
    """It names only codes that `floor` patients have, and never a diagnosis's words."""

    @cache
    def matches(text: str) -> dict[str, bool]:
        diagnosis = read_diagnosis(text)
        found = {"|".join(filter(None, c)): bool(catalogue.places_of(c)) for c in diagnosis.codes}
        return found if diagnosis.has_code or any(found.values()) else {}

    coded = matched = codes = 0
    unmatched: Counter[str] = Counter()
    patients: dict[str, set[str]] = defaultdict(set)  # up to the floor
    for document in documents:
        own = {code: found for each in document.diagnoses for code, found in matches(each).items()}
        coded, matched, codes = coded + bool(own), matched + any(own.values()), codes + len(own)
        for code in (code for code, found in own.items() if not found):
            unmatched[code] += 1
            if len(patients[code]) < floor:
                patients[code].add(document.patient or document.id)
    if not codes:
        return "No note has a code, so conditions are found by their names."
    common = [each for each in unmatched.most_common() if len(patients[each[0]]) >= floor]
    listed = ", ".join(f"{code} ({count:,})" for code, count in common[:_LISTED])
    shares = (
        f"{1 - unmatched.total() / codes:.1%} of {codes:,} codes match the catalogue, and "
        f"{matched / coded:.1%} of {coded:,} coded notes have one that does."
    )
    report = f"{shares} The commonest that don't: {listed}." if listed else shares
    lacks_system = any("|" not in code and catalogue.find(code) for code, _ in common)
    advice = " Some would match if your notes named their system, as in a column `code_system`."
    return report + advice * lacks_system
