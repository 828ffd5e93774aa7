"""Finds a person's names, numbers and addresses in text that writes them another way."""

import re
from collections.abc import Iterable
from itertools import accumulate

from concordance.reading.terms.letters import decomposed, unaccented

RUN = re.compile(r"[^\W\d_]+|\d+")
_FEWEST_IN_A_FACT = 4  # a shorter one may be an age or a dose
_FEWEST_IN_A_PLACE = 3  # letters, as in "Ely"
# An address's line, less its number
_STREET = re.compile(r"\s?\d\S{0,8} (\D{8,80})|(\D{8,80}) \d\S{0,8}")
_MOST_RUNS = 32  # of letters or of digits, in an id or an address
_NUMBER = re.compile(r"\d(?:[ ()./-]*\d){6,}")
_TAIL = 6  # digits of such a number, which stay whatever code for a country or area it is given
_UMLAUTS = str.maketrans({"ä": "ae", "ö": "oe", "ü": "ue", "ø": "oe", "å": "aa", "æ": "ae"})


class Facts:
    """Ids, phone numbers and addresses, whatever their spaces, punctuation and prefixes."""

    def __init__(self, facts: Iterable[str]) -> None:
        parts = [part for each in facts for part in (each, *re.split("[,\n]", each))]
        parts += [e[1] or e[2] for e in map(_STREET.fullmatch, parts) if e]
        squeezed = {"".join(runs_of(each)) for each in parts}
        spelt = squeezed | {each.lstrip("0") for each in squeezed}
        self._facts = {each for each in spelt if len(each) >= _FEWEST_IN_A_FACT}
        self._facts |= {e for e in squeezed if e.isalpha() and len(e) >= _FEWEST_IN_A_PLACE}
        numbers = (number for each in parts for number in _NUMBER.findall(each))
        self._tails = {"".join(runs_of(each))[-_TAIL:] for each in numbers}

    def are_in(self, text: str) -> bool:
        """Whether any of them is."""
        runs = runs_of(text) if self._facts else []
        stretches = (e for at in range(len(runs)) for e in accumulate(runs[at : at + _MOST_RUNS]))
        return any(
            each in self._facts or each.lstrip("0") in self._facts or each[-_TAIL:] in self._tails
            for each in stretches
        )


def runs_of(text: str) -> list[str]:
    """Of letters or of digits, without accents or letter case."""
    return RUN.findall(unaccented(decomposed(text)).casefold())


def without_umlauts(name: str) -> str:
    """As in "mueller" for "Müller"."""
    return name.lower().translate(_UMLAUTS)
