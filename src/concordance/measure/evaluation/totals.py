"""Adds answers up into coverage, set sizes and each node's part in them."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple

from concordance.client.racing import Failure
from concordance.measure.figures import mean, percentile
from concordance.merge.binomial import binomial_at_most, wilson_interval
from concordance.merge.scaling import UNIT
from concordance.wire.api import Answer, LabelledQuestion, Leads, Trace
from concordance.wire.catalogue import Condition

# The chance that any group is called out although all are covered as promised.
_FALSE_ALARM = 0.05
NO_GROUP = "(no group)"

# It fails if it is clearly under the target. It holds if the whole interval is above, counting only
# questions that the calibration did not see.
Verdict = Literal["holds", "fails", "unclear"]


class GroupFigures(Struct):
    """Figures are of the answered questions, and NaN if all were refused."""

    name: str
    answered: int
    coverage: float
    coverage_interval: tuple[float, float]
    mean_set_size: float
    clearly_under: bool
    verdict: Verdict
    refused: int
    wide_sets: int  # those that hold over half of the candidates, and so cover with little effort


class StratumFigures(GroupFigures):
    """For the questions whose answer is in one stratum. Its coverage counts `not_excluded` too."""

    coverage_of_answers: float  # without `not_excluded`, which has no guarantee within a stratum
    coverage_of_backed: float  # of `answers` and the backed ones in `not_excluded`; nor has this


class NodeFigures(Struct):
    """Shares are of the answered questions. A figure with nothing behind it is NaN."""

    name: str
    missing: float
    muted: float
    wait_p50_ms: float
    wait_p99_ms: float
    support_for_answer: float  # from 0 to 1, with no reply counted as 0


class LeadFigures(Struct):
    """Of the questions that got leads. Those claim nothing, so there is no verdict."""

    questions: int
    held: float  # the share that had the right answer
    mean_size: float


class Evaluation(Struct, kw_only=True):
    """All that `evaluate` found, as `--json` prints it."""

    questions: int
    answered: int
    coverage: float  # of the answered questions; NaN, which is null in JSON, if there are none
    mean_set_size: float
    coverage_interval: tuple[float, float]  # Wilson, 95%
    target: float
    clearly_under: bool
    verdict: Verdict
    wide_sets: int
    seen_in_calibration: int | None  # of the answered. None: that could not be checked.
    set_sizes: dict[int, int]
    epochs: list[int]
    refusals: dict[str, int]
    first_refusal: str | None
    repeats: int
    groups: list[GroupFigures]
    filtered: int  # in an open epoch, the answered questions that brought a list
    strata: list[StratumFigures]
    mean_not_excluded: float
    mean_backed: float  # of those
    nodes: list[NodeFigures]
    lacking: int = 0  # cases that were not asked, since the catalogue lacks their answers
    leads: LeadFigures | None = None  # they count toward no other figure
    bridged: int = 0  # sets that also held an earlier epoch's, and so count toward no `holds`


@dataclass
class _Sets:
    """The outcomes of one group's questions."""

    covered: int = 0
    sizes: list[int] = field(default_factory=list)
    unseen: list[bool] = field(default_factory=list)  # whether each new question was covered
    refused: int = 0
    wide: int = 0

    def add(self, answer: Answer, covered: bool, is_seen: bool, is_wide: bool) -> None:
        self.wide += is_wide
        self.covered += covered
        self.sizes.append(len(answer.answers))
        if not is_seen:
            self.unseen.append(covered)

    def figures(self, name: str, target: float, false_alarm: float) -> GroupFigures:
        answered = len(self.sizes)
        fails = binomial_at_most(self.covered, answered, target) < false_alarm
        holds = wilson_interval(sum(self.unseen), len(self.unseen))[0] >= target
        return GroupFigures(
            name,
            answered,
            self.covered / answered if answered else float("nan"),
            wilson_interval(self.covered, answered),
            mean(self.sizes),
            fails,
            "fails" if fails else "holds" if holds else "unclear",
            self.refused,
            self.wide,
        )


@dataclass
class _Stratum:
    sets: _Sets = field(default_factory=_Sets)
    in_answers: int = 0
    backed: int = 0

    def add(self, right: str, answer: Answer, is_seen: bool, is_wide: bool) -> None:
        in_answers = answer.holds(right)
        flags = [each.backed for each in answer.not_excluded if right in (each.text, each.id)]
        self.sets.add(answer, in_answers or bool(flags), is_seen, is_wide)
        self.in_answers += in_answers
        self.backed += in_answers or any(flags)

    def figures(self, name: str, target: float, false_alarm: float) -> StratumFigures:
        together = self.sets.figures(name, target, false_alarm)
        answered = together.answered or float("nan")
        shares = (count / answered for count in (self.in_answers, self.backed))
        return StratumFigures(*astuple(together), *shares)


@dataclass
class _Node:
    missing: int = 0
    muted: int = 0
    support: int = 0
    waits_ms: list[float] = field(default_factory=list)


class AnswerTotals:
    """Running totals over the answers and refusals so far."""

    def __init__(
        self,
        members: Sequence[str],
        catalogue: Sequence[Condition] = (),
        *,
        default_candidates: Sequence[str] = (),
    ) -> None:
        self._seen: int | None = 0
        self._bridged = 0
        self._is_open = bool(catalogue)
        self._without_list = len(catalogue or default_candidates)  # candidates of such a question
        self._stratum_of = {
            name: each.stratum for each in catalogue for name in (each.id, each.text)
        }
        self._stratum_sizes = Counter(each.stratum for each in catalogue)
        self._strata: defaultdict[str, _Stratum] = defaultdict(_Stratum)
        self._filtered = 0
        self._not_excluded: list[int] = []
        self._backed: list[int] = []
        self.refusals: Counter[str] = Counter()
        self._first_refusal: str | None = None
        self._all = _Sets()
        self._leads: list[tuple[bool, int]] = []  # whether each held the answer, and its size
        self._groups: defaultdict[str, _Sets] = defaultdict(_Sets)
        self._nodes = defaultdict(_Node, {name: _Node() for name in members})
        self._traced = 0
        self._epochs: set[int] = set()
        self._target = 0.95

    @property
    def answered(self) -> int:
        """How many questions have had an answer."""
        return len(self._all.sizes)

    def refused(self, question: LabelledQuestion, failure: Failure) -> None:
        """Counts a question that got no set: overall, and in its group and stratum."""
        for sets in self._sets_of(question):
            sets.refused += 1
        if stratum := self._stratum_of.get(question.answer):
            self._strata[stratum].sets.refused += 1
        self.refusals[failure.code] += 1
        self._first_refusal = self._first_refusal or str(failure)

    def add(self, question: LabelledQuestion, answer: Answer, is_used: bool | None = None) -> None:
        """Counts an answer's coverage and size, and each node's part in it.

        `is_used` says whether the calibration used the question, if that is known.
        """
        self._seen = None if self._seen is None or is_used is None else self._seen + is_used
        self._bridged += answer.bridged
        is_seen = is_used or answer.bridged  # either flatters the epoch
        covered = answer.holds(question.answer)
        candidates = len(question.candidates or ()) or self._without_list
        is_wide = 0 < candidates < 2 * len(answer.answers)
        for sets in self._sets_of(question):
            sets.add(answer, covered, is_seen, is_wide)
        if stratum := self._stratum_of.get(question.answer):
            is_wide |= self._excludes_little(stratum, question, answer)
            self._strata[stratum].add(question.answer, answer, is_seen, is_wide)
        self._filtered += self._is_open and bool(question.candidates)
        self._not_excluded.append(len(answer.not_excluded))
        self._backed.append(sum(each.backed for each in answer.not_excluded))
        self._epochs.add(answer.epoch)
        self._target = answer.coverage
        for name in answer.missing:
            self._nodes[name].missing += 1
        for name in answer.muted:
            self._nodes[name].muted += 1
        if answer.trace:
            self._add_trace(answer.trace, question.answer)

    def add_leads(self, question: LabelledQuestion, found: Leads) -> None:
        """Counts them apart from the sets."""
        self._leads.append((found.holds(question.answer), len(found.leads)))
        self._epochs.add(found.epoch)

    def _excludes_little(self, stratum: str, question: LabelledQuestion, answer: Answer) -> bool:
        """Whether over half of the stratum's wrong conditions were kept, or not excluded."""
        listed = (self._stratum_of.get(name) for name in question.candidates or ())
        size = sum(each == stratum for each in listed) or self._stratum_sizes[stratum]
        shown = [(each.text, each.id) for each in answer.answers]
        shown += [(each.text, each.id) for each in answer.not_excluded]
        wrong = (names[0] for names in shown if question.answer not in names)
        return 2 * sum(self._stratum_of.get(text) == stratum for text in wrong) > size - 1

    def _sets_of(self, question: LabelledQuestion) -> tuple[_Sets, _Sets]:
        return self._all, self._groups[question.group or NO_GROUP]

    def _add_trace(self, trace: Trace, right: str) -> None:
        self._traced += 1
        if right in trace.candidates:  # in an open epoch, perhaps no node named it
            index = trace.candidates.index(right)
            for name, support in trace.support.items():
                self._nodes[name].support += support[index]
        for name, wait_ms in trace.waits_ms.items():
            self._nodes[name].waits_ms.append(wait_ms)

    def conclude(self, questions: int, repeats: int = 0) -> Evaluation:
        """The figures and verdicts for all that has been counted."""
        overall = self._all.figures("", self._target, _FALSE_ALARM)
        groups = [
            sets.figures(name, self._target, _FALSE_ALARM / len(self._groups))
            for name, sets in self._groups.items()
            if self._groups.keys() != {NO_GROUP}
        ]
        means = map(mean, zip(*self._leads, strict=True))
        return Evaluation(
            leads=LeadFigures(len(self._leads), *means) if self._leads else None,
            questions=questions,
            answered=self.answered,
            coverage=overall.coverage,
            mean_set_size=overall.mean_set_size,
            coverage_interval=overall.coverage_interval,
            target=self._target,
            clearly_under=overall.clearly_under,
            verdict=overall.verdict,
            wide_sets=overall.wide_sets,
            seen_in_calibration=self._seen,
            bridged=self._bridged,
            set_sizes=dict(sorted(Counter(self._all.sizes).items())),
            epochs=sorted(self._epochs),
            refusals=dict(self.refusals),
            first_refusal=self._first_refusal,
            repeats=repeats,
            groups=sorted(
                groups, key=lambda group: (group.answered and group.coverage, group.name)
            ),
            filtered=self._filtered,
            strata=[
                stratum.figures(name, self._target, _FALSE_ALARM / len(self._strata))
                for name, stratum in sorted(self._strata.items())
            ],
            mean_not_excluded=mean(self._not_excluded),
            mean_backed=mean(self._backed),
            nodes=[self._node_figures(name) for name in sorted(self._nodes) if self.answered],
        )

    def _node_figures(self, name: str) -> NodeFigures:
        node = self._nodes[name]
        waits_ms = sorted(node.waits_ms)
        return NodeFigures(
            name,
            node.missing / self.answered,
            node.muted / self.answered,
            percentile(waits_ms, 0.5),
            percentile(waits_ms, 0.99),
            node.support / UNIT / self._traced if self._traced else float("nan"),
        )
