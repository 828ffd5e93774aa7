"""What a call to the hubs can raise. Each refusal is named for its problem document's code."""

from concordance import errors
from concordance.errors import ConcordanceError
from concordance.wire.api import STATUSES, Problem


class Unreachable(ConcordanceError):
    """No hub gave a reply. After an operator's action, the message says if it may have run."""

    code = "unreachable"


class NotSent(Unreachable):
    """No connection was made, so the hub can't have acted."""


class ConnectionBroke(Unreachable):
    """The connection broke after the request may have been sent."""


class Refusal(ConcordanceError):
    """A hub said no. `problem` is its whole problem document."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem)
        self.problem = problem
        self.code = problem.code
        self.status = problem.status

    def __str__(self) -> str:
        return f"{self.code}: {self.problem.detail}"


class TooManyMissing(Refusal, errors.TooManyMissing):
    """More nodes were missing than the budget allows, so no set would carry the guarantee."""

    @property
    def missing(self) -> list[str]:
        """The nodes that gave no valid reply in time."""
        return self.problem.missing or []


class EpochNotReady(Refusal):
    """The hub can't yet serve the newest epoch."""


class NotCalibrated(Refusal):
    """No epoch exists yet."""


class Overloaded(Refusal):
    """The hub is shedding load."""


class RateLimited(Refusal):
    """The token is over its rate."""


class Unauthorized(Refusal):
    """The token is absent, unknown or revoked."""


class Forbidden(Refusal):
    """The call needs a role that the token lacks."""


class InvalidRequest(Refusal):
    """The request is malformed or past a limit."""


class NotProven(InvalidRequest):
    """No cases prove the coverage for this question. `problem.answer_id` can be confirmed."""


class NotFound(Refusal):
    """The hub has no such answer, epoch, node or token."""


class Conflict(Refusal):
    """The action clashes with the present state."""


class CalibrationFailed(Refusal):
    """The calibration gave no usable epoch."""


class NotSaved(Refusal):
    """No majority of hubs could save the change, or no hub could put the answer on record."""


_KINDS: dict[str, type[Refusal]] = {
    "too_many_missing": TooManyMissing,
    "epoch_not_ready": EpochNotReady,
    "not_calibrated": NotCalibrated,
    "overloaded": Overloaded,
    "rate_limited": RateLimited,
    "unauthorized": Unauthorized,
    "forbidden": Forbidden,
    "invalid_request": InvalidRequest,
    "not_proven": NotProven,
    "too_large": InvalidRequest,
    "target_too_long": InvalidRequest,
    "headers_too_large": InvalidRequest,
    "bad_request": InvalidRequest,
    "not_found": NotFound,
    "conflict": Conflict,
    "calibration_failed": CalibrationFailed,
    "not_saved": NotSaved,
}


def refusal_for(problem: Problem) -> Refusal:
    """The error for a problem's code. An unknown code gives a plain `Refusal`."""
    return _KINDS.get(problem.code, Refusal)(problem)


def own_refusal(code: str, detail: str) -> Refusal:
    """One that the client makes in a hub's place."""
    return refusal_for(Problem("about:blank", code, STATUSES[code], code, detail))
