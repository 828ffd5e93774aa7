"""Numbers that stand for the usual candidates, so that a list takes 2 bytes for each on a link.

A hub would otherwise spend more on encrypting each list for every node than on the rule. The
numbering is fixed by the calibration, so no caller's question changes the size of another's.
"""

import hashlib
import struct
from collections import Counter
from collections.abc import Iterable, Sequence
from copy import copy
from itertools import accumulate, chain, takewhile

import msgspec

from concordance.reading.identifiers import identifiers_in
from concordance.wire.catalogue import without_respellings
from concordance.wire.frames import Violation

_MOST_BYTES = 128 << 10  # a node's first batch of an epoch waits behind this much
_BYTES_BESIDE_A_TEXT = 3  # which also keeps the numbers within 16 bits
_MOST_NUMBERS = 1 << 16


class Numbering:
    """The commonest candidates of these lists. None is blank, a respelling or an identifier."""

    def __init__(self, lists: Iterable[Sequence[str]]) -> None:
        commonest = [text for text, _ in Counter(chain.from_iterable(lists)).most_common()]
        sizes = accumulate(len(text.encode()) + _BYTES_BESIDE_A_TEXT for text in commonest)
        count = len(list(takewhile(lambda size: size <= _MOST_BYTES, sizes)))
        self.texts = without_respellings(
            text for text in commonest[:count] if text.strip() and not identifiers_in(text)
        )
        self.digest = hashlib.sha256(msgspec.msgpack.encode(self.texts)).digest()
        self._numbers = {text: struct.pack("<H", number) for number, text in enumerate(self.texts)}

    def has_each_once(self, candidates: Sequence[object]) -> bool:
        """Whether all of these are numbered texts, with none repeated."""
        try:
            distinct = set(candidates)
        except TypeError:
            return False
        return len(distinct) == len(candidates) and distinct <= self._numbers.keys()

    def pack(self, candidates: Sequence[str]) -> bytes | None:
        """Their numbers, or None if any has none."""
        try:
            return b"".join(map(self._numbers.__getitem__, candidates))
        except KeyError:
            return None

    def among(self, texts: list[str], first: int, digest: bytes) -> "Numbering":
        """The same candidates, as part of a longer list in which they begin at `first`."""
        joined = copy(self)
        own = zip(range(first, _MOST_NUMBERS), self.texts, strict=False)
        joined._numbers = {text: struct.pack("<H", number) for number, text in own}
        joined.texts, joined.digest = texts, digest
        return joined


def together(numberings: Sequence[Numbering]) -> list[Numbering]:
    """A link knows one list of texts, so several services' numberings each take a part of it."""
    if len(numberings) < 2:
        return list(numberings)
    texts = [text for each in numberings for text in each.texts][:_MOST_NUMBERS]
    digest = hashlib.sha256(b"".join(each.digest for each in numberings)).digest()
    firsts = accumulate((len(each.texts) for each in numberings), initial=0)
    return [each.among(texts, at, digest) for each, at in zip(numberings, firsts, strict=False)]


def unpack(numbers: bytes, texts: Sequence[str]) -> list[str]:
    """The candidates that `Numbering.pack` was given, from that numbering's `texts`."""
    try:
        return [texts[number] for number in struct.unpack(f"<{len(numbers) // 2}H", numbers)]
    except (IndexError, struct.error):
        raise Violation("sent candidates by numbers that it had not explained") from None
