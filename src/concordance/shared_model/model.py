"""A frozen model: its bytes, and the chances that it gives a question. scoring.h has the loops.

A question's *keys* are its phrases and their words, each with its sense. A word's key also says
whether the model knows its phrase, and it counts for less in a longer one. Each word has a second
key, which says neither and counts in full. Each key *uses* some rows, so many times each. A row has
a weight for some conditions. A condition's score is its bias, and the sum of those weights times a
gain, which depends on how many phrases are affirmed. The scores give chances.
"""

import hashlib
import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.errors import ConcordanceError
from concordance.shared_model import _phrases
from concordance.shared_model.features import lexicon_with
from concordance.shared_model.table import FORMAT

# As in scoring.h.
PER_BIT = 128  # the unit of weights, biases and logarithms
WHOLE = 256  # the unit of times and gains
LEAST_LOG = -64 * PER_BIT
KNOWN_WORD, NEW_WORD, ANY_WORD = 4, 8, 12
LONGEST_SHARE = 8  # a word counts as if its phrase had at most so many
USE = np.dtype([("row", "<u4"), ("times", "<i4")])
POSTING = np.dtype([("place", "<u2"), ("weight", "<i2")])

PER_NAT = PER_BIT / math.log(2)
MOST_USES = 16  # of one key
MOST_TIMES = 16 * WHOLE  # with that, and of gains too, so that no sum overflows


class BadModel(ConcordanceError):
    """Bytes that are no model of this release."""


class Frozen(msgspec.Struct, forbid_unknown_fields=True):
    """What is stored. Each array is little-endian."""

    format: str
    catalogue: bytes  # its digest
    fillers: tuple[int, ...]
    keys: bytes  # uint64, rising
    use_starts: bytes  # uint32: where each key's uses start, and the end
    uses: bytes
    row_starts: bytes  # uint32: where each row's postings start, and the end
    postings: bytes
    biases: bytes  # int32, by place in the catalogue
    gains: bytes  # int32, by affirmed phrases. The last is for any more.


class Model:
    """Scores questions, with the same result on every machine. Raises `BadModel`."""

    def __init__(self, encoded: bytes) -> None:
        try:
            frozen = msgspec.msgpack.decode(encoded, type=Frozen)
            is_sound = frozen.format == FORMAT and _is_sound(frozen)
        except (msgspec.DecodeError, ValueError):
            is_sound = False
        if not is_sound:
            raise BadModel(f"the shared model is damaged, or is not in the format {FORMAT}")
        self.digest = hashlib.sha256(encoded).digest()
        self.catalogue_digest = frozen.catalogue
        self.size = len(frozen.biases) // 4
        self._parts = lexicon_with(frozen.fillers), *msgspec.structs.astuple(frozen)[3:]

    def log_chances(self, findings: bytes) -> NDArray[np.int32]:
        """For each place in the catalogue, from `LEAST_LOG` up to 0, in `PER_BIT` parts of a bit.

        The findings are as `reading.questions.packed` gives them.
        """
        return np.frombuffer(_phrases.log_chances(self._parts, findings), np.int32)


def _is_sound(frozen: Frozen) -> bool:
    keys = np.frombuffer(frozen.keys, "<u8")
    uses, postings = np.frombuffer(frozen.uses, USE), np.frombuffer(frozen.postings, POSTING)
    use_starts, row_starts, biases, gains = (
        np.frombuffer(each, "<i4").astype(np.int64)
        for each in (frozen.use_starts, frozen.row_starts, frozen.biases, frozen.gains)
    )
    return bool(
        len(biases) > 0
        and len(gains) > 0
        and len(use_starts) == len(keys) + 1
        and all(0 < each < 1 << 31 for each in frozen.fillers)
        and (keys[1:] > keys[:-1]).all()
        and _are_starts(use_starts, len(uses), MOST_USES)
        and _are_starts(row_starts, len(postings), len(biases))
        and (uses["row"] < len(row_starts) - 1).all()
        and (postings["place"] < len(biases)).all()
        and np.abs(np.append(gains, uses["times"])).max() <= MOST_TIMES
    )


def _are_starts(starts: NDArray[np.int64], total: int, longest: int) -> bool:
    lengths = np.diff(starts, prepend=0)
    return bool(starts[-1:].tolist() == [total] and ((lengths >= 0) & (lengths <= longest)).all())
