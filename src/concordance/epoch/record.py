"""The epoch record: everything that decides a set, fixed once and named by a digest.

The bulky part, the calibration, is named by its own digest. So an epoch that only mutes a node
is a few kilobytes, and shares its parent's calibration.
"""

import hashlib
from typing import Literal

import msgspec

FORMAT_VERSION = 1


class Member(msgspec.Struct, frozen=True):
    name: str
    fingerprint: str  # empty if the node was never reached during calibration


class CalibrationQuestion(msgspec.Struct, frozen=True, array_like=True):
    question: str
    candidates: tuple[str, ...]  # sorted, so that a position says nothing about the answer
    answer: int  # an index into `candidates`


class ScoredQuestion(msgspec.Struct, frozen=True, array_like=True):
    """A calibration question with each member's whole reply, or None where it gave none."""

    asked: CalibrationQuestion
    replies: tuple[bytes | None, ...]  # little-endian uint16 support, one for each candidate


class Calibration(msgspec.Struct, frozen=True):
    """What the members said about the labelled questions, before any sharpening."""

    # The questions that set the cutoffs. No choice of power or muting may read their scores.
    cutoff: tuple[ScoredQuestion, ...]
    # The questions that such choices may read. Empty if there were too few to spare.
    set_aside: tuple[ScoredQuestion, ...]
    default_candidates: tuple[str, ...] = ()


class Mute(msgspec.Struct, frozen=True):
    """A node's muting. It stays in the record after its release, so that the next term doubles."""

    name: str
    cause: Literal["down", "useless", "swelling", "stalling", "operator"]
    detail: str  # the evidence, in plain words
    since_s: int  # Unix time
    term_s: int | None  # None: until a calibration or an operator ends it
    strikes: int = 1


class Membership(msgspec.Struct, frozen=True):
    """The nodes and the budget that epochs up to `last_epoch` were served with."""

    names: tuple[str, ...]
    budget: int
    last_epoch: int


class EpochRecord(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    number: int  # 0 in a draft: the majority protocol gives the number
    parent: int  # 0 for the first epoch
    # Other memberships that must pin this epoch before it serves. The majority protocol adds them.
    earlier: tuple[Membership, ...] = ()
    members: tuple[Member, ...]
    budget: int
    alpha: float
    rank: int
    deadline_ms: int
    power: int
    strict: bool
    muted: tuple[Mute, ...]
    released: tuple[Mute, ...] = ()
    calibration_digest: bytes


def digest(value: EpochRecord | Calibration) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(value)).digest()
