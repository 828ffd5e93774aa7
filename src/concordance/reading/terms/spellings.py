"""The ways in which a note may write a condition's name, beyond those that share its terms."""

import re
from itertools import islice

from concordance.reading.terms.letters import (
    MAX_NAME_CHARACTERS,
    MAX_NAME_WORDS,
    UNSPACED,
    decomposed,
    unaccented,
)
from concordance.reading.terms.words import Shape

_MAX_RESPELLED_WORDS = 16
_PIECE = re.compile(rf"[^\W_{UNSPACED}]+|\S")  # a token has at least one
_ROMAN = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII", "XIII"]
_TO_ARABIC = {numeral.lower(): str(number) for number, numeral in enumerate(_ROMAN, 1)}
_OTHER_NUMERAL = _TO_ARABIC | {number: numeral for numeral, number in _TO_ARABIC.items()}
_NUMBERED = re.compile(r"\b(type|stage|grade|class|factor)[ -]([ivx]+|\d+)\b", re.IGNORECASE)
_JOINED_NUMBER = re.compile(r"(?<=[A-Za-z])-?(?=\d{1,2}\b)")
_SPACED_NUMBER = re.compile(r"(?<=[A-Za-z]) (?=\d{1,2}\b)")


def spellings(name: str) -> list[str]:
    """The name, and the name with its numbers written otherwise: B12 and B 12, type 2 and II.

    To bound the work, a long name is taken only as it is written, and a very long one not at all.
    """
    if len(name) > MAX_NAME_CHARACTERS:
        return []
    name = unaccented(decomposed(name))
    pieces = len(list(islice(_PIECE.finditer(name), MAX_NAME_WORDS + 1)))
    if pieces > _MAX_RESPELLED_WORDS:
        return [name] if pieces <= MAX_NAME_WORDS else []
    renumbered = _NUMBERED.sub(
        lambda found: f"{found[1]} {_OTHER_NUMERAL.get(found[2].lower(), found[2])}", name
    )
    found = [
        spelling
        for each in dict.fromkeys([name, renumbered])
        for spelling in (each, _JOINED_NUMBER.sub(" ", each), _SPACED_NUMBER.sub("", each))
    ]
    return list(dict.fromkeys(found))


def needs_capitals(name: str, shapes: list[int]) -> list[bool]:
    """For each word of a name, whether a note must write it in capitals to mean the same.

    That is so for ALL and AIDS, and for the letter of hepatitis A. It is not so for GERD, which
    means one thing in any case, for CHARGE syndrome, or for a name written wholly in capitals.
    """
    shouted = name.isupper() and sum(bool(shape & Shape.UPPER) for shape in shapes) > 1
    unmistakable = shouted or "syndrome" in name.lower()
    ambiguous = Shape.UPPER | Shape.EVERYDAY
    needed = [shape & ambiguous == ambiguous and not unmistakable for shape in shapes]
    if len(shapes) > 1 and shapes[-1] & Shape.ARTICLE:
        needed[-1] = True
    return needed
