"""The work on a question that needs only its text and the calibration, so a front can do it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, cast

from msgspec import Struct

from concordance.hub.epochs.vocabulary import Vocabulary
from concordance.wire.api import AskRequest
from concordance.wire.numbering import Numbering, unpack

_LARGEST_IN_MESSAGEPACK = 2**64 - 1  # a number in JSON has no limit


class ReadRequest(Struct, array_like=True, gc=False):
    """What a `RequestReader` found in one request."""

    calibration: bytes  # the digest of the only one for which this holds
    question: str
    min_epoch: int | None
    numbers: bytes | None  # of its candidates in order, if each has one and is listed once
    question_hash: str
    is_unusual: bool


@dataclass(frozen=True, eq=False)
class RequestReader:
    """Reads requests for the epochs of one calibration. It holds no state, and can be pickled."""

    calibration: bytes
    numbering: Numbering | None
    vocabulary: Vocabulary | None
    hash_question: Callable[[str], str] | None  # None with no audit record

    def read(self, request: AskRequest) -> ReadRequest:
        """It refuses nothing: a list that it can't number is checked later."""
        question, given, numbers = request.question, request.candidates, None
        if given and self.numbering and self.numbering.has_each_once(given):
            numbers = self.numbering.pack(sorted(cast(list[str], given)))
        return ReadRequest(
            self.calibration,
            question,
            request.min_epoch,
            numbers,
            self.hash_question(question) if self.hash_question else "",
            self.vocabulary is not None and self.vocabulary.is_unusual(question),
        )

    def read_whole(self, request: AskRequest) -> ReadRequest | None:
        """The reading, if it can be sent and `request_in` can get the request back from it."""
        if request.trace or (request.min_epoch or 0) > _LARGEST_IN_MESSAGEPACK:
            return None
        reading = self.read(request)
        return None if request.candidates and not reading.numbers else reading

    def request_in(self, reading: ReadRequest) -> AskRequest | None:
        """The request that `read_whole` was given, unless that was for another calibration."""
        if reading.calibration != self.calibration:
            return None
        numbers, numbering = reading.numbers, self.numbering
        listed = unpack(numbers, numbering.texts) if numbers and numbering else None
        return AskRequest(reading.question, cast(Any, listed), reading.min_epoch)
