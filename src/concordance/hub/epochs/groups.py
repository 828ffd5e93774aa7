"""Which of a catalogue's conditions are kinds of one thing. It changes only how a set is shown."""

import re
from collections import defaultdict
from collections.abc import Callable
from functools import lru_cache

from concordance.wire.catalogue import Catalogue, Condition, codes_of, fold

_NUMBERED = re.compile(r"(?i)(.+?),? (type [\dIVX]+[a-z]?|\d+[a-z]?)")


@lru_cache(maxsize=1)
def groups_in(catalogue: Catalogue) -> list[str | None]:
    """Each condition's group, as the catalogue states them, or else by its code or its name."""
    conditions = catalogue.conditions
    if any(each.group for each in conditions):
        by_id = {each.id: each.text for each in conditions}
        stated = [each.group and by_id.get(each.group, each.group) for each in conditions]
        heads = {fold(name): name for name in reversed(stated) if name}
        pairs = zip(stated, conditions, strict=True)
        return [heads.get(fold(name or each.text)) for name, each in pairs]
    groups: dict[Condition, str] = {}
    for code, kinds in _sharing(catalogue, _category).items():
        if name := _name_of_category(code, kinds):
            groups |= dict.fromkeys(kinds, name)
    for kinds in _sharing(catalogue, lambda e: "" if e in groups else fold(_stem(e))).values():
        groups.update(dict.fromkeys(kinds, _stem(kinds[0])))
    return list(map(groups.get, conditions))


def _sharing(catalogue: Catalogue, key: Callable[[Condition], str]) -> dict[str, list[Condition]]:
    found = defaultdict(list)
    for each in catalogue.conditions:
        found[key(each)].append(each)
    return {shared: kinds for shared, kinds in found.items() if shared and len(kinds) > 1}


def _category(condition: Condition) -> str:
    """I50 for I50.21."""
    codes = codes_of(condition.id, condition.synonyms)
    icd = (each for each in codes if each.likely_system.startswith("ICD"))
    return next((f"{e.likely_system}|{e.lineage()[-1].value}" for e in icd), "")


def _name_of_category(category: str, kinds: list[Condition]) -> str:
    """Its own row's text, or else the words that all its conditions have.

    With neither, the ids may only look like ICD's, as G0412 does.
    """
    code = category.partition("|")[2]
    shared = set.intersection(*({*fold(each.text).replace(",", " ").split()} for each in kinds))
    words = [word for word in kinds[0].text.replace(",", " ").split() if fold(word) in shared]
    common = " ".join(words) if any(len(word) > 4 for word in words) else ""
    return next((each.text for each in kinds if each.id == code), common)


def _stem(condition: Condition) -> str:
    """The name less a number at its end, or else less its first word if two are left."""
    if numbered := _NUMBERED.fullmatch(condition.text):
        return numbered[1]
    first, *rest = condition.text.split()
    return " ".join(rest) if len(rest) > 1 and first.lower() != "non" else condition.text
