"""The hub's way of saying no."""

import math
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from concordance.errors import ConcordanceError
from concordance.reading.identifiers import identifiers_in, objection_to_identifiers
from concordance.wire.api import STATUSES, Problem

# The refusals that end by themselves, and how long that usually takes.
_RETRY_AFTER_S = {"overloaded": 1.0, "rate_limited": 1.0, "epoch_not_ready": 1.0}
_LONGEST_WAIT_S = 2**31 - 1  # which every caller can read. A tiny rate implies an endless one.


class HubRefusal(ConcordanceError):
    """Reaches the caller as a problem document. `code` is one of `STATUSES`."""

    needed_role = "admin"  # if it is `forbidden`

    def __init__(
        self,
        code: str,
        detail: str,
        *,
        epoch: int | None = None,
        missing: list[str] | None = None,
        retry_after_s: float | None = None,
        cause: str | None = None,
    ) -> None:
        super().__init__(detail)
        title = code.replace("_", " ").capitalize()
        self.problem = Problem(
            f"urn:concordance:problem:{code}", title, STATUSES[code], code, detail, epoch, missing
        )
        self.problem.cause = cause
        wait_s = retry_after_s or _RETRY_AFTER_S.get(code, 0)
        self.problem.retry_after_s = math.ceil(min(wait_s, _LONGEST_WAIT_S))

    def __reduce__(self) -> tuple[object, ...]:
        """So that a child process can raise one."""
        return type(self).__new__, (type(self), *self.args), vars(self)


class UnknownToken(HubRefusal):
    """The token is false, or newer than this replica's orders."""


def overloaded() -> HubRefusal:
    """The refusal of a question that no node has seen, for load."""
    return HubRefusal("overloaded", "this hub has as many questions as it can answer in time")


def too_costly() -> HubRefusal:
    """The refusal of anything but an ordinary question that got no turn."""
    detail = "this caller's requests take more than its share of the hub's time"
    return HubRefusal("rate_limited", detail)


def refuse_identifiers(place: str, question: str, candidates: Iterable[str]) -> None:
    """Refuses text that no node may see. `place` names it."""
    if kinds := identifiers_in(question, candidates):
        refusal = HubRefusal("invalid_request", objection_to_identifiers(place, kinds))
        refusal.problem.identifiers = kinds
        raise refusal


@contextmanager
def explained_by(start: str) -> Iterator[None]:
    """Puts these words before the detail of any refusal in the block."""
    try:
        yield
    except HubRefusal as refusal:
        refusal.problem.detail = start + refusal.problem.detail
        refusal.args = (refusal.problem.detail,)
        raise
