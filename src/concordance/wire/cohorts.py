"""A *cohort* is the questions that share cutoffs. epoch/cohorts.py says how cohorts are formed."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from msgspec import Struct

# Nodes may know a finding's words and not its code, and may never see words that are left unread.
# So a question that is mostly such has a form of its own. Its length counts only that form's parts.
Form = Literal["text", "unread", "findings", "codes"]
UNITS: dict[Form, str] = {
    "text": "words",
    "unread": "unread words",
    "findings": "findings",
    "codes": "bare codes",
}


class Shape(NamedTuple):
    """All that decides a question's cohort. No node has a say in it."""

    form: Form
    length: int  # in words, or else in findings
    listed: int  # its candidates. An open epoch's questions have none.


class Cohort(Struct, frozen=True):
    """The questions of one form, one range of lengths, and lists up to one length."""

    form: Form
    shortest: int  # in words, or else in findings
    longest: int | None
    longest_list: int  # 0 in an open epoch
    cases: int  # that set its cutoffs. Their lists have at least `longest_list` candidates.
    cases_from: int  # the least length of those. It is under `shortest` if its own are too few.

    def takes(self, question: Shape) -> bool:
        """Whether its cases prove coverage for the question."""
        return self._spans(question, self.shortest) and question.listed <= self.longest_list

    def rests_on(self, case: Shape) -> bool:
        """Whether the case sets its cutoffs."""
        return self._spans(case, self.cases_from) and case.listed >= self.longest_list

    def _spans(self, shape: Shape, least: int) -> bool:
        return shape.form == self.form and least <= shape.length <= (self.longest or shape.length)

    @property
    def lengths(self) -> str:
        """Such as "4 to 11 words"."""
        unit = UNITS[self.form]
        if self.longest is None:
            return f"{self.shortest} or more {unit}"
        return f"{self.shortest} to {self.longest} {unit}"


def place_of(question: Shape, cohorts: Sequence[Cohort]) -> int | None:
    """That of the question's cohort, if it has any. Of several, that of the shortest lists."""
    taking = (at for at, each in enumerate(cohorts) if each.takes(question))
    return min(taking, key=lambda at: cohorts[at].longest_list, default=None)


def nearest_place(question: Shape, cohorts: Sequence[Cohort]) -> int:
    """That of its own cohort, or else of the one that may give the best leads."""

    def distance(at: int) -> tuple[bool, int, bool, int]:
        each = cohorts[at]
        longer_by = question.length - (each.longest or question.length)
        apart = max(each.shortest - question.length, longer_by, 0)
        spare = each.longest_list - question.listed
        return each.form != question.form, apart, spare < 0, abs(spare)

    return min(range(len(cohorts)), key=distance)
