"""The cases behind a guide's bar are a fair sample of all, in whatever order they came."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.guided_rule import GuidedRule
from concordance.epoch.record import Case, History, Member
from concordance.hub.guide import planning
from concordance.hub.guide.planning import Cases, Prospect, Terms, planned
from tests.hub.guide.rare import BUDGET, DISEASES, NODES, cases, honest_table, unscored
from tests.hub.made_up_epochs import record_for

FROZEN_MS = 5
POOR = [honest_table(0)] + [None] * (NODES - 1)  # so the guide counts its teachers' words
MEMBERS = tuple(Member(f"hospital-{node:02}", f"scorer {node}") for node in range(NODES))


def referred(count, seed):
    """A third of them have another condition than their findings suggest."""
    found = cases(count, seed, 5)
    return [
        replace(e, answer=(e.answer + at) % DISEASES) if at % 3 == 1 else e
        for at, e in enumerate(found)
    ]


FIRST, LATER = referred(2_400, "centre"), cases(7_200, "ordinary", 5)
LIVE = referred(1_500, "live centre") + cases(4_500, "live ordinary", 5)


def before_scoring(every, shown=(), stored=(), members=MEMBERS, history=None):
    calibration = replace(unscored(every), history=history or History())
    outline = record_for(calibration, members=members, budget=BUDGET)
    shown_ms = dict.fromkeys((each.id for each in shown), FROZEN_MS)
    ids = frozenset(each.id for each in stored)
    first_ms = FROZEN_MS if shown else None
    return Cases(outline, calibration, shown_ms, ids, [FROZEN_MS] * bool(ids), first_ms)


@cache
def first_guide():
    first = before_scoring(FIRST)
    lesson = planned(first, None, Terms(True, True, False, b""))
    guide = replace(planning.taught(first, lesson, POOR), frozen_ms=FROZEN_MS)
    assert guide.recalled
    return guide


def coverage(every, guide):
    rule = GuidedRule(every.outline, every.unscored, guide)
    return np.mean([each.answer in rule.advice(each.question).kept for each in LIVE])


@pytest.mark.parametrize("way", ["added", "after a trial", "to a guide of 0.7.0"])
def test_p1_later_cases_weigh_no_more_than_those_that_gave_the_teachers(way):
    guide, is_trial = first_guide(), way == "after a trial"
    if way == "to a guide of 0.7.0":
        guide = replace(guide, share=0.0, passed=None)
    both = [replace(each, intake="one") for each in FIRST + LATER] if is_trial else FIRST + LATER
    every = before_scoring(both, FIRST, () if is_trial else FIRST)
    found = Prospect.of(every, guide).guide
    assert len(found.idle) / len(LATER) == pytest.approx(len(found.teachers) / len(FIRST), abs=0.02)
    assert coverage(every, found) >= 0.95 > 0.94 > coverage(every, replace(found, idle=()))
    assert before_scoring(both, FIRST, both).fitting(found).idle == found.idle


def test_p1_a_guide_counts_no_words_of_a_shown_file_that_teaches_whole():
    every = before_scoring(FIRST + LATER, FIRST, FIRST)
    lesson = planned(every, None, Terms(True, False, True, b""))
    guide = replace(planning.taught(every, lesson, POOR), frozen_ms=2 * FROZEN_MS)
    assert lesson.has_secrets and not guide.recalled


@pytest.mark.parametrize("members", ["all", "one is down", "one has left"])
def test_p1_later_cases_are_secret_only_if_every_hospital_shows_its_first_notes(members):
    down = [replace(MEMBERS[0], fingerprint="")] * (members == "one is down")
    now = MEMBERS if members == "all" else (*down, *MEMBERS[1:])
    found = before_scoring(FIRST + LATER, FIRST, FIRST, now).fitting(first_guide())
    assert set(found.known) == (set() if members == "all" else {each.id for each in LATER})


def test_p1_a_trials_teacher_is_no_secret_under_another_id():
    guide = replace(first_guide(), recalled=())
    renamed = [replace(each, id=f"new {each.id}") for each in FIRST]
    every = before_scoring(renamed, renamed)
    assert every.secret_from(every.fitting(guide)) == 0


def test_p1_a_known_case_is_still_known_after_it_was_doubted_for_a_while():
    guide = replace(first_guide(), known=(LATER[0].id,))
    history = History(unscored=(Case(LATER[0], "extra", "doubted"),))
    every = before_scoring(FIRST, FIRST, [*FIRST, LATER[0]], history=history)
    assert every.fitting(guide).known == guide.known
