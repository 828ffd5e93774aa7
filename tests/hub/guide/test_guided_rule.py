"""The promises of an epoch that uses its guide, against liars and snoopers."""

import random
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.poisoning import memorised, replies_from
from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.cohorts import cohorts_for, within
from concordance.epoch.guide import GuideScorer
from concordance.epoch.guided_rule import SURE_LEVEL, GuidedRule, secret_among
from concordance.epoch.record import Calibration, ConfirmedCases, Mute, ScoredQuestion
from concordance.epoch.rule import EpochRule
from concordance.hub.guide.fitting import fitted
from concordance.hub.guide.lesson import Lesson, lesson_from
from concordance.hub.guide.lifts import Replies
from concordance.hub.guide.planning import Cases, Prospect, planned
from concordance.lab.first_epoch import first_epoch
from concordance.merge.votes import gather
from concordance.wire.api import Advice
from concordance.wire.catalogue import Catalogue
from tests.hub.guide import rare
from tests.hub.guide.rare import BUDGET, CATALOGUE, DISEASES, NODES, cases, honest, taught
from tests.hub.guide.test_table import OTHERS, TEACHERS, sample_guide

CUTOFF = cases(700, 5)


def unscored(every, catalogue=CATALOGUE):
    return Calibration(tuple(ScoredQuestion(each, ()) for each in every), (), catalogue=catalogue)


@pytest.fixture(scope="module")
def epoch():
    scored = tuple(ScoredQuestion(e, tuple(honest(e.question))) for e in TEACHERS + CUTOFF)
    calibration = Calibration(scored, catalogue=CATALOGUE, guide=sample_guide())
    calibration = decode_calibration(b"".join(encode_calibration(calibration)))
    return replace(first_epoch(calibration, BUDGET, cap=1 / 8), guide="used"), calibration


def coverage(rule, heldout):
    return np.mean([e.answer in rule.advice(e.question, e.candidates).kept for e in heldout])


def test_the_set_is_that_of_every_group_on_votes_with_a_head_start(epoch):
    rule, dice = EpochRule(*epoch, threads=1), np.random.default_rng(0)
    sizes = range(NODES - BUDGET, NODES + 1)
    groups = np.array([np.isin(range(NODES), e) for n in sizes for e in combinations(range(10), n)])

    def votes(question, replies):
        whole = gather(replies, range(DISEASES))[1] <= SURE_LEVEL
        whole[:, rule.advice(question, ()).kept] = True
        whole[[each is None for each in replies]] = True
        return whole.astype(int)

    answers = [votes(each.question, honest(each.question))[:, each.answer] for each in CUTOFF]
    cutoffs, added, marked = np.sort(groups @ np.array(answers).T)[:, [rule.guided.rank - 1]], 0, 0
    for each in OTHERS[:300]:
        replies, flood = honest(each.question), rare.reply_with(9.0 * (np.arange(DISEASES) < 3))
        for seat in dice.permutation(NODES)[: dice.integers(NODES)]:
            replies[seat] = flood
        for seat in dice.permutation(NODES)[: dice.integers(BUDGET + 1)]:
            replies[seat] = None
        decision = rule.decision(replies, DISEASES, advice := rule.advice(each.question, ()))
        kept = {*np.flatnonzero((groups @ votes(each.question, replies) >= cutoffs).any(axis=0))}
        assert dict(decision.kept).keys() == kept
        margins = rule.margins(replies, DISEASES, (), advice)
        assert {at for at, margin in margins.items() if not margin.shortfall} == kept
        without = rule.decision(replies, DISEASES)
        assert decision.precautions == kept - (dict(without.kept).keys() - without.precautions)
        added, marked = added + (kept > {*advice.kept}), marked + bool(decision.precautions)
    assert 30 < added < 270 and 30 < marked < 270


def test_missing_nodes_that_make_a_whole_group_keep_even_what_nobody_named(epoch):
    record, calibration = epoch
    muted = tuple(Mute(each.name, "down", "", 0, None) for each in record.members[:6])
    rule = EpochRule(replace(record, muted=muted), calibration, threads=1)
    for missing, size in ((1, 1), (2, DISEASES)):
        replies = [b""] * (NODES - missing) + [None] * missing
        assert len(rule.decision(replies, DISEASES, Advice([7])).kept) == size


def test_p7_the_bound_is_small_where_the_nodes_votes_would_fill_the_sets(epoch):
    record, calibration = epoch
    assert EpochRule(replace(record, guide="unused"), calibration).size_bound == DISEASES
    assert EpochRule(record, calibration).size_bound < DISEASES / 4


def test_the_rank_pays_for_the_largest_gifts_for_shown_cases_and_for_removed_ones(epoch):
    record, calibration = epoch
    counts = {"a": 300, "b": 200, "c": 100, "d": 50, "": 100}
    given = [each for name, count in counts.items() for each in cases(count, name, source=name)]
    assert secret_among(given, (), record) == 100 + 50 + 80
    assert secret_among(given, {each.id for each in given[:290]}, record) == 50 + 10 + 80
    assert secret_among(given, (), replace(record, budget=4)) == 60
    paying = replace(record, confirmed=ConfirmedCases(0, 0, False, unconfirmed=5))
    ranks = [GuidedRule(each, calibration, calibration.guide).rank for each in (record, paying)]
    assert ranks == [13, 8]


def test_a_lower_budget_still_pays_for_the_gifts_of_all_who_may_have_taught_the_guide(epoch):
    lesson = lesson_from(TEACHERS, CATALOGUE)
    replies = list(map(Replies.of, zip(*map(honest, lesson.questions), strict=True)))
    guide = fitted(lesson, replies, 0, BUDGET)
    gifts = unscored([e for n in range(NODES) for e in cases(50, f"gift {n}", source=str(n))])
    rules = [GuidedRule(replace(epoch[0], budget=each), gifts, guide) for each in (0, BUDGET, 3)]
    assert [each.secret for each in rules] == [400, 400, 350]


def memorising(teachers, known):
    """The guide if liars teach it what they know, and no honest node knows better."""
    lesson = lesson_from(teachers, CATALOGUE)
    silent = [Replies.of([None] * len(lesson.terms))] * (NODES - BUDGET)
    return fitted(lesson, [replies_from(9 * memorised(lesson, known))] * BUDGET + silent, 50)


def test_p1_liars_that_remember_every_case_gain_nothing_by_teaching_their_answers(epoch):
    """They were sent the first cases before the lesson. With no record of that, they would gain."""
    old, new = TEACHERS + CUTOFF, cases(300, 6)
    guide, (record, _) = memorising(TEACHERS, old), epoch
    assert coverage(GuidedRule(record, unscored(old), guide), OTHERS) < 0.95
    shown_ms = {each.id: 49 for each in old} | {each.id: 50 for each in new}
    for every, secret in ((old, 0), (old + new, 240)):
        stored = Cases(record, unscored(every), shown_ms)
        rule = GuidedRule(record, stored.unscored, stored.fitting(guide))
        assert rule.secret == secret and coverage(rule, OTHERS) >= 0.95


def test_p7_cases_that_liars_taught_the_guide_do_not_lower_its_size(epoch):
    old = TEACHERS + CUTOFF
    guide = replace(memorising(TEACHERS, old), known=tuple(each.id for each in CUTOFF))
    rule = GuidedRule(epoch[0], unscored(old + cases(300, 6)), guide)
    assert np.mean([len(rule.advice(each.question).kept) for each in OTHERS]) < 1.1 * rule.size


def test_p1_a_harder_file_that_teaches_whole_is_still_covered(epoch):
    first, second = cases(400, "hard", 2), cases(700, "easy", 5)
    stored = Cases(epoch[0], unscored(first + second), {each.id: 0 for each in first})
    rule = GuidedRule(epoch[0], stored.unscored, Prospect.of(stored, taught(first)).guide)
    later = cases(800, "more hard", 2) + cases(1_400, "more easy", 5)
    assert coverage(rule, later) >= 0.95
    assert np.mean([len(rule.advice(each.question).kept) for each in later]) < 1.1 * rule.size


@pytest.mark.parametrize("theirs", [None, 1], ids=["ordinary patients", "the hardest patients"])
def test_p1_liars_that_teach_their_own_gifts_leave_the_others_patients_covered(epoch, theirs):
    gifts = [cases(150, n, theirs if n < BUDGET else None, f"node-{n}") for n in range(NODES)]
    every = [each for gift in gifts for each in gift]
    guide = memorising(every[::3], every[: 150 * BUDGET])
    rule = GuidedRule(epoch[0], unscored(every), guide)
    assert rule.secret == 800 and rule.size < DISEASES
    assert coverage(rule, cases(1_500, "held out")) >= 0.95


@pytest.mark.parametrize("is_shared_out", [False, True])
def test_the_caution_takes_back_much_of_what_teaching_the_hardest_cases_gains(epoch, is_shared_out):
    """The liars gave those, and their patients count here too, so nothing promises 95%."""
    every, lesson = TEACHERS + OTHERS, lesson_from(TEACHERS, CATALOGUE)
    scorer = GuideScorer(sample_guide(), CATALOGUE)
    hardest = sorted(every, key=lambda each: scorer.chances(each.question)[each.answer])[:400]
    logs = 4 * memorised(lesson, hardest)
    lots = np.random.default_rng(0).integers(BUDGET, size=logs.shape)
    replies = list(map(Replies.of, zip(*map(honest, lesson.questions), strict=True)))
    replies += [replies_from(logs * (lots == n if is_shared_out else 1)) for n in range(BUDGET)]
    rash, cautious = (
        coverage(GuidedRule(epoch[0], unscored(every), guide), cases(2_000, "held out"))
        for guide in (fitted(lesson, replies, 0), fitted(lesson, replies, 0, BUDGET, OTHERS))
    )
    assert rash < 0.88 and cautious > 0.94


def test_a_stratum_and_a_band_of_long_lists_each_have_a_bar_of_their_own(epoch):
    (record, _), guide = epoch, sample_guide()
    conditions = CATALOGUE.conditions
    catalogue = Catalogue(
        [*(replace(e, stratum="rare") for e in conditions[:10]), *conditions[10:]]
    )
    hard, heldout = ([e for e in cases(2_000, n, typical=2) if e.answer < 10] for n in (7, 8))
    easy = cases(700, 9, typical=5)
    calibration = replace(unscored(easy, catalogue), extra=unscored(hard).cutoff)
    rule = GuidedRule(record, calibration, guide)
    assert np.mean([e.answer in rule.advice(e.question).strata["rare"] for e in heldout]) >= 0.95
    assert coverage(rule, heldout) < 0.8

    def listed(case, length):
        texts = [CATALOGUE.texts[(case.answer + at) % DISEASES] for at in range(length)]
        return replace(case, candidates=tuple(texts), answer=0)

    lists = [listed(each, 2) for each in cases(4_000, 10)] + [listed(each, 50) for each in CUTOFF]
    for cohort in cohorts_for(lists, 199):
        rule = GuidedRule(record, within(cohort, unscored(lists, None)), guide)
        assert coverage(rule, [listed(each, cohort.longest_list) for each in OTHERS]) >= 0.95
    assert cohort.longest_list == 50


def test_a_guide_stays_while_its_teachers_do_and_a_new_one_needs_unshown_cases(epoch):
    old, guide = TEACHERS + CUTOFF, sample_guide()

    def plan(every, stored=None, unsaved=None):
        shown_ms = {each.id: guide.frozen_ms for each in old}
        return planned(Cases(epoch[0], unscored(every), shown_ms), stored, unsaved, True, b"")

    assert plan(old[:-1], guide) == plan(old + OTHERS[:300], None, guide) == guide
    assert "these give 0" in plan(old[1:], guide, guide)
    assert isinstance(lesson := plan(old[1:] + OTHERS, guide), Lesson)
    assert set(lesson.teachers) == set(old[1:])


def test_a_snooper_with_the_whole_guide_learns_no_teaching_patients_diagnosis():
    """It knows a patient's own word, and five common words that only that patient has together."""
    dice = random.Random(0)
    marks = [" ".join([own, *dice.sample(rare.FINDINGS, 5)]) for own in rare.SPARE_WORDS[:500]]
    marked = list(zip(TEACHERS, marks, strict=True))
    teachers = [replace(each, question=f"{each.question} {mark}") for each, mark in marked]

    def share_guessed(guide):
        scorer, right = GuideScorer(guide, CATALOGUE), 0
        for each, mark in marked:
            five = dice.sample([(each.answer + 10 * at) % DISEASES for at in range(5)], 5)
            right += max(five, key=scorer.chances(mark).__getitem__) == each.answer
        return right / len(marked)

    assert share_guessed(guide := taught(teachers)) < 0.25  # and chance is a fifth
    assert set(guide.terms).isdisjoint(rare.SPARE_WORDS)
    assert share_guessed(memorising(teachers, teachers)) > 0.5  # as if it learnt from the labels
