"""Which of a note's diagnoses are one condition, as an export spells each in several systems."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import chain

from concordance.wire.codes import read_diagnosis


class Spellings(tuple[str, ...]):
    """A note's diagnoses, with the number of the condition that each spells."""

    numbers: tuple[int, ...]

    @staticmethod
    def of(numbered: Mapping[str, int]) -> "Spellings":
        """The keys are the diagnoses."""
        spellings = Spellings(numbered)
        spellings.numbers = tuple(numbered.values())
        return spellings


def numbered(conditions: Iterable[tuple[str, ...]]) -> dict[str, int]:
    """Numbers each spelling by its condition. Two that share a disease's code or name are one."""
    numbers: dict[str, int] = {}
    for number, labels in enumerate(conditions):
        same = (numbers[each] for each in labels if each in numbers and _names_a_disease(each))
        own = min(same, default=number)
        for each in labels:
            numbers.setdefault(each, own)
    return numbers


def conditions_of(diagnoses: tuple[str, ...]) -> list[tuple[str, ...]]:
    """The spellings of each condition, the main one first."""
    if not isinstance(diagnoses, Spellings):
        return list(chain.from_iterable(map(_conditions_in, diagnoses)))
    conditions: dict[int, tuple[str, ...]] = defaultdict(tuple)
    for label, number in zip(diagnoses, diagnoses.numbers, strict=True):
        conditions[number] += (label,)
    return [
        each
        for labels in conditions.values()
        for each in ([labels] if labels[1:] else _conditions_in(labels[0]))
    ]


@lru_cache(1 << 16)
def _names_a_disease(label: str) -> bool:
    return read_diagnosis(label).names_a_disease


@lru_cache(1 << 16)
def _conditions_in(label: str) -> tuple[tuple[str, ...], ...]:
    """`I50.9 I10` lists two. A dagger's pair of codes, or codes with one name, are one."""
    diagnosis = read_diagnosis(label)
    if len(diagnosis.codes) < 2 or diagnosis.words:
        return ((label,),)
    doubt = "" if diagnosis.certain else "?"
    codes = tuple(doubt + "|".join(filter(None, code)) for code in diagnosis.codes)
    return (codes,) if label.endswith("*") and len(codes) == 2 else tuple((c,) for c in codes)
