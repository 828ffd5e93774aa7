"""What a hub's child process makes from a calibration, and the key that names the result."""

import hashlib
from collections.abc import Callable
from functools import cached_property
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from concordance.epoch.bridge import own_rule
from concordance.epoch.codec import as_read, decode_calibration
from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import EpochRule
from concordance.hub.epochs.familiar_words import FamiliarWords
from concordance.merge.workers import threads_for_a_hub
from concordance.wire.numbering import Numbering

Result = TypeVar("Result")


class Built(NamedTuple):
    """All that is slow to make of an epoch."""

    key: str  # by the code that built it, which is newer than the hub's after an upgrade in place
    rule: EpochRule
    familiar: FamiliarWords
    numbering: Numbering | None


class Builder:
    """Holds one calibration in the child, for all the drafts and epochs that share it."""

    def __init__(self, stored: memoryview) -> None:
        self._calibration = decode_calibration(stored)

    def apply(self, function: Callable[..., Result], record: EpochRecord, *rest: object) -> Result:
        """Calls a function of a record and its calibration."""
        return function(record, self._calibration, *rest)

    def build(self, record: EpochRecord) -> Built:
        """Takes seconds at full size."""
        rule = EpochRule(record, self._calibration, threads_for_a_hub())
        return Built(key_of(record), rule, *self._words)

    @cached_property
    def _words(self) -> tuple[FamiliarWords, Numbering | None]:
        asked = [each.asked for each in self._calibration.cutoff]
        numbering = None if self._calibration.catalogue else Numbering(e.candidates for e in asked)
        return FamiliarWords([each.as_read for each in asked]), numbering


def key_of(record: EpochRecord) -> str:
    """Covers the record's own rule, and the code. So any change of method counts."""
    return hashlib.sha256(_CODE + msgspec.msgpack.encode(as_read(own_rule(record)))).hexdigest()


def code_digest(package: Path) -> bytes:
    """Of every module in the folder, with the libraries whose objects a build holds."""
    digest = hashlib.sha256(f"{np.__version__} {msgspec.__version__}".encode())
    for path in sorted(path for kind in ("*.py", "*.so") for path in package.rglob(kind)):
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.digest()


_CODE = code_digest(Path(__file__).parents[2])  # now, since an upgrade replaces the files
