"""How many of a condition's labelled cases have each finding, as far as a caller may learn that.

No node has a say in it: cases that were drawn from a node's notes are left out. A count under
`FLOOR` patients is none, and the rest are rounded as a node rounds its own.
"""

import operator
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import reduce
from typing import NamedTuple

from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord
from concordance.hub.cases.case_list import list_of
from concordance.reading.findings import Finding
from concordance.reading.questions import packed, read_question, unpacked
from concordance.reading.values.levels import VERDICTS, Level, Verdict
from concordance.wire.catalogue import fold

FLOOR = 5  # a hospital's default

_LONGEST_WORDING = 120
# Typed cases join a finding to the patient's age, or to how long it has lasted.
_NOT_THE_FINDING = re.compile(
    r"(?i)^(?:an? )?\d+[ -]?(?:(?:year|month|week|day)s?[ -]old|y/?o|[mf])\b.{0,40}?(?:\bwith |$)"
    r"| (?:for|since|over) (?:the )?(?:last |past )?(?:\w+ )?(?:hour|day|week|month|year)s?$"
    r"|^(?:what|which|why|how)\b.*"
)
_VERDICTS = {each.words().lower(): each for each in VERDICTS}

Key = bytes  # what two wordings of a finding share: their stems


class CaseCounts(NamedTuple):
    """Conditions go by their folded texts."""

    cases: int
    patients: dict[str, int]  # by condition
    having: dict[str, dict[Key, int]]  # by condition, and then by finding
    users: dict[Key, int]  # of all conditions, for the findings of `having`
    wordings: dict[Key, str]


def key_of(finding: Finding) -> Key:
    """Whatever its mark. It is empty if the words name no finding."""
    return unpacked(packed([Finding(_wording_of(finding))]))[0]


def results_in(finding: Finding) -> dict[Key, bool]:
    """Whether the patient has each thing that it settles. A level rules out its test's others."""
    if finding.mark not in ("present", "absent"):
        return {}
    is_present, verdict = finding.mark == "present", _VERDICTS.get(finding.text.lower())
    others: list[Verdict] = []
    if verdict and is_present != (verdict.level is Level.NORMAL) and not finding.past:
        others = [Verdict(verdict.name, level) for level in (Level.LOW, Level.HIGH)]
    return {key_of(Finding(each.words())): False for each in others} | {key_of(finding): is_present}


def counts_in(_: EpochRecord | None, calibration: Calibration) -> CaseCounts:
    """It reads every case, so a hub has its child process `study` them."""
    by_condition = defaultdict[str, list[_Case]](list)
    for each in list_of(calibration):
        if each.fate == "scored" and not (each.is_drawn or each.may_be_copy):
            by_condition[fold(calibration.answer_text(each.asked))].append(_read(each.asked))
    patients, users = Counter[str](), Counter[Key]()
    having, said = defaultdict[str, Counter[Key]](Counter), Counter[tuple[Key, str]]()
    for condition, cases in by_condition.items():
        for case in _of_distinct_patients(cases):
            patients[condition] += 1
            having[condition].update(case.present.keys())
            users.update(case.present.keys())
            said.update(case.present.items())
    # A wording that few cases use may be one patient's. The commonest of the rest stands.
    common = sorted((_rounded(n), text, key) for (key, text), n in said.items() if n >= FLOOR)
    wordings = {key: text for _, text, key in common}
    shown = {
        condition: {key: _rounded(n) for key, n in own.items() if n >= FLOOR and key in wordings}
        for condition, own in having.items()
    }
    return CaseCounts(
        _rounded(patients.total()),
        {condition: _rounded(n) for condition, n in patients.items() if n >= FLOOR},
        {condition: own for condition, own in shown.items() if own},
        {key: _rounded(users[key]) for own in shown.values() for key in own},
        {key: wordings[key] for own in shown.values() for key in own},
    )


class _Case(NamedTuple):
    present: dict[Key, str]
    said: frozenset[tuple[str, str]]  # every finding's mark and whole words


def _read(asked: CalibrationQuestion) -> _Case:
    findings = read_question(asked.as_read).findings
    present = (each for each in findings if each.mark == "present" and not each.past)
    wordings = {key_of(each): _as_a_label(_wording_of(each)) for each in present}
    return _Case(
        {key: text for key, text in wordings.items() if key and len(text) <= _LONGEST_WORDING},
        frozenset((each.mark, fold(each.words)) for each in findings),
    )


def _wording_of(finding: Finding) -> str:
    """A value goes by its level, without its number or its degree."""
    if finding.mark == "present" and (verdict := _VERDICTS.get(finding.text.lower())):
        return verdict._replace(is_marked=False).words()
    return _NOT_THE_FINDING.sub("", " ".join(finding.words.split()))


def _as_a_label(words: str) -> str:
    """Without the capital that a sentence gave it. "EEG" keeps its own."""
    return words.lower() if words[1:].islower() and words[1:3].isalpha() else words


def _of_distinct_patients(cases: Sequence[_Case]) -> Iterable[_Case]:
    """A case that says nothing beyond another may be a shorter telling of the same patient."""
    holders = defaultdict[tuple[str, str], int](int)  # a bit for each case that is kept
    kept = 0
    for case in sorted(cases, key=lambda each: -len(each.said)):
        if case.said and not reduce(operator.and_, map(holders.__getitem__, case.said)):
            for each in case.said:
                holders[each] |= 1 << kept
            kept += 1
            yield case


def _rounded(count: int) -> int:
    """Down to the floor times a power of 2, or to 0."""
    return FLOOR * (1 << (count // FLOOR).bit_length() >> 1)
