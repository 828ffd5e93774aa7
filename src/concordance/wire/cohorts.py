"""A *cohort* is the questions that share cutoffs. epoch/cohorts.py says how cohorts are formed."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

from msgspec import Struct

# Nodes may know a finding's words and not its code, so mostly bare codes are a form of their own.
# Only a record up to format 6 has "unread", and lengths in these units.
Form = Literal["text", "unread", "findings", "codes"]
_AS_WRITTEN: dict[Form, str] = {
    "text": "words",
    "unread": "unread words",
    "findings": "findings",
    "codes": "bare codes",
}
_GIVEN_AS: dict[Form, str] = {"findings": " in findings", "codes": " in bare codes"}


class Shape(NamedTuple):
    """All that decides a question's cohort. No node has a say in it."""

    form: Form
    length: int  # see epoch/shapes.py
    listed: int  # its candidates. An open epoch's questions have none.


class Cohort(Struct, frozen=True, omit_defaults=True):
    """The questions of one form, one range of lengths, and lists up to one length."""

    form: Form
    shortest: int
    longest: int | None
    longest_list: int  # 0 in an open epoch
    cases: int  # that set its cutoffs. Their lists have at least `longest_list` candidates.
    cases_from: int  # the least length of those. It is under `shortest` if its own are too few.
    reader: str | None = None  # whose findings give the lengths. With none, they are as written.

    def takes(self, question: Shape) -> bool:
        """Whether its cases prove coverage for the question."""
        return self.spans(question) and question.listed <= self.longest_list

    def rests_on(self, case: Shape) -> bool:
        """Whether the case sets its cutoffs."""
        return self._spans(case, self.cases_from) and case.listed >= self.longest_list

    def spans(self, shape: Shape) -> bool:
        """Whether that has its form and one of its lengths, whatever the list."""
        return self._spans(shape, self.shortest)

    def _spans(self, shape: Shape, least: int) -> bool:
        return shape.form == self.form and least <= shape.length <= (self.longest or shape.length)

    @property
    def unit(self) -> str:
        """What its lengths count."""
        if self.reader is None:
            return _AS_WRITTEN[self.form]
        return "scored words" + _GIVEN_AS.get(self.form, "")

    @property
    def lengths(self) -> str:
        """Such as "4 to 11 scored words"."""
        if self.longest is None:
            return f"{self.shortest} or more {self.unit}"
        return f"{self.shortest} to {self.longest} {self.unit}"


def are_scored(cohorts: Sequence[Cohort]) -> bool:
    """Whether an epoch's count scored words. No hub of release 0.7.0 answers in such an epoch."""
    return any(each.reader is not None for each in cohorts)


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
