"""The result of one check."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Literal

from concordance.errors import ConcordanceError

Level = Literal["ok", "warning", "problem"]
Verdicts = Iterator[tuple[Level, str]]


@dataclass(frozen=True)
class CheckResult:
    """One line of `doctor`'s output: how serious it is, what was checked, and the finding."""

    level: Level
    subject: str
    text: str


def run_check(subject: str, check: Callable[[], Verdicts]) -> Iterator[CheckResult]:
    """A check that can't go on is itself a finding, and the other checks still run."""
    try:
        for level, text in check():
            yield CheckResult(level, subject, text)
    except (ConcordanceError, OSError) as error:
        yield CheckResult("problem", subject, str(error))
