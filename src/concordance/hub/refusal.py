"""The hub's way of saying no."""

from concordance.errors import ConcordanceError
from concordance.wire.api import STATUSES, Problem

# The refusals that end by themselves, and how long that usually takes.
_RETRY_AFTER_S = {"overloaded": 1.0, "rate_limited": 1.0, "epoch_not_ready": 1.0}


class HubRefusal(ConcordanceError):
    """Reaches the caller as a problem document. `code` is one of `STATUSES`."""

    def __init__(
        self,
        code: str,
        detail: str,
        *,
        epoch: int | None = None,
        missing: list[str] | None = None,
        retry_after_s: float | None = None,
    ) -> None:
        super().__init__(detail)
        title = code.replace("_", " ").capitalize()
        self.problem = Problem(
            f"urn:concordance:problem:{code}", title, STATUSES[code], code, detail, epoch, missing
        )
        self.retry_after_s = retry_after_s or _RETRY_AFTER_S.get(code)


def overloaded() -> HubRefusal:
    """The refusal of a question that no node has seen, for load."""
    return HubRefusal("overloaded", "this hub has as many questions as it can answer in time")
