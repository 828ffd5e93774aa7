"""Takes the names that a patient's record gives out of a sentence, where they can be nothing else.

A name may also be a word that matters, as No, Low, Short and May are.
"""

import re
import unicodedata
from collections.abc import Sequence
from string import digits

import numpy as np

from concordance.reading.rules import Reader, contexts
from concordance.reading.terms.letters import UNSPACED, decomposed, unaccented
from concordance.reading.terms.particulars import without_umlauts

_WORD = re.compile(rf"[^\W_{UNSPACED}]+|[{UNSPACED}]")
_RARE_LETTERS = 5  # with an initial or a number, a shorter name may be a word, as R Ash would
_PLACEHOLDER = re.compile(
    r"no (contacts?|one|name|next of kin)|not (on file|known|given|stated|recorded)|none|unknown"
)
_BEFORE_PERSON = re.compile(
    r"(?i)\b(by|name|patient|wife|husband|partner|son|daughter|mother|father|sister|brother)\W+$"
)
_AFTER_PERSON = re.compile(
    r"(?i)['’]s\b|, (an?|aged?|\d+)\b| (is|was|has|had|says|said|came|comes|feels|felt|denie[sd]"
    r"|(present|report|complain|describe?|attend|return|state?)(s|ed))\b"
)


def folded_words(text: str) -> list[str]:
    """Without accents or letter case."""
    return _WORD.findall(unaccented(decomposed(text)).casefold())


class Names:
    """Of a patient and their contacts."""

    def __init__(self, names: Sequence[str]) -> None:
        spelt = map(folded_words, (*names, *map(without_umlauts, names)))
        real = [e for e in spelt if not _PLACEHOLDER.fullmatch(" ".join(e))]
        self._words = {word for name in real for word in name if word[1:] or word > "z"}
        self._initials = {word[0] for name in real for word in name}

    def taken_from(self, text: str) -> str:
        """The sentences stay, since the one with the patient's name often has the complaint too."""
        pieces = self._pieces(text)
        return "".join(pieces[::2]) if pieces[1:] else text

    def can_leave(self, reader: Reader, sentence: str) -> bool:
        """Whether each stands as a person's name does, and the rest reads the same without."""
        pieces = self._pieces(sentence)
        if not pieces[1:]:
            return True
        if not all(map(_is_person, pieces[::2], pieces[1::2], pieces[2::2])):
            return False
        # Spaces part the words alike in all three readings.
        read = np.split(contexts(reader.read([" ".join(pieces)]).marks), reader.read(pieces).ends)
        rest = contexts(reader.read([" ".join(pieces[::2])]).marks)
        return np.array_equal(np.concatenate(read[::2]), rest)

    def _is_name(self, word: str) -> bool:
        """Also as in "okonkwoadaeze", "aokonkwo" and "okonkwo77"."""
        bare = word.strip(digits)
        forms = [bare, bare[1:] * (bare[:1] in self._initials)]
        forms.append(bare[:-1] * (bare[-1:] in self._initials))
        return _is_made_of(word, self._words) or any(
            len(each) >= _RARE_LETTERS and _is_made_of(each, self._words) for each in forms
        )

    def _pieces(self, text: str) -> list[str]:
        """Other text and runs of names, by turns."""
        text, pieces, end = unicodedata.normalize("NFC", text), [""], 0
        for word in _WORD.finditer(text) if self._words else ():
            if not any(map(self._is_name, folded_words(word[0]))):
                continue
            gap, end = text[end : word.start()], word.end()
            if pieces[1:] and gap in ("", " ", "-"):
                pieces[-2] += gap + word[0]
            else:
                pieces[-1:] = gap, word[0], ""
        return [*pieces[:-1], text[end:]]


def _is_made_of(word: str, names: set[str], most: int = 4) -> bool:
    starts = (each for each in names if word.startswith(each)) if most > 1 else ()
    return word in names or any(_is_made_of(word[len(e) :], names - {e}, most - 1) for e in starts)


def _is_person(before: str, name: str, after: str) -> bool:
    words = _WORD.findall(name)
    if words[0].islower() or words[-1].islower():
        return False
    return bool(words[1:] or _BEFORE_PERSON.search(before) or _AFTER_PERSON.match(after))
