"""The hub's way of saying no."""

from concordance.errors import ConcordanceError
from concordance.wire.api import STATUSES, Problem


class HubRefusal(ConcordanceError):
    def __init__(
        self, code: str, detail: str, *, epoch: int | None = None, missing: list[str] | None = None
    ) -> None:
        super().__init__(detail)
        title = code.replace("_", " ").capitalize()
        self.problem = Problem(
            f"urn:concordance:problem:{code}", title, STATUSES[code], code, detail, epoch, missing
        )
