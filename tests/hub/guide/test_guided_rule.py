"""The promises of an epoch that uses its guide, against liars and snoopers."""

import random
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.cohorts import cohorts_for, within
from concordance.epoch.guided_rule import SURE_LEVEL, GuidedRule, secret_among
from concordance.epoch.model_guide import ModelScorer
from concordance.epoch.record import Calibration, ConfirmedCases, Mute, ScoredQuestion
from concordance.epoch.rule import EpochRule, rank_in
from concordance.hub.guide import planning
from concordance.hub.guide.planning import Cases, Guides, Prospect, Terms, planned, teachers_among
from concordance.lab.first_epoch import first_epoch
from concordance.merge.limits import slack_of
from concordance.merge.scaling import UNIT
from concordance.merge.votes import gather, votes
from concordance.reading.questions import READER
from concordance.shared_model.model import LEAST_LOG
from concordance.wire.api import Advice
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.guide import rare
from tests.hub.guide.rare import (
    BUDGET,
    CATALOGUE,
    DISEASES,
    NODES,
    cases,
    honest,
    honest_table,
    table_of,
    taught,
    unscored,
)
from tests.hub.guide.test_word_guide import OTHERS, TEACHERS, sample_guide

CUTOFF = cases(700, 5)


@pytest.fixture(scope="module")
def epoch():
    """With a guide of release 0.6.0, and so with no floor."""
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

    def cast(question, replies):
        whole = gather(replies, range(DISEASES))[1] <= SURE_LEVEL
        whole[:, rule.advice(question, ()).kept] = True
        whole[[each is None for each in replies]] = True
        return whole.astype(int)

    answers = [cast(each.question, honest(each.question))[:, each.answer] for each in CUTOFF]
    cutoffs, added, marked = np.sort(groups @ np.array(answers).T)[:, [rule.guided.rank - 1]], 0, 0
    for each in OTHERS[:300]:
        replies, flood = honest(each.question), rare.reply_with(9.0 * (np.arange(DISEASES) < 3))
        for seat in dice.permutation(NODES)[: dice.integers(NODES)]:
            replies[seat] = flood
        for seat in dice.permutation(NODES)[: dice.integers(BUDGET + 1)]:
            replies[seat] = None
        decision = rule.decision(replies, DISEASES, advice := rule.advice(each.question, ()))
        kept = {*np.flatnonzero((groups @ cast(each.question, replies) >= cutoffs).any(axis=0))}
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
    guide = taught(TEACHERS)
    gifts = unscored([e for n in range(NODES) for e in cases(50, f"gift {n}", source=str(n))])
    rules = [GuidedRule(replace(epoch[0], budget=each), gifts, guide) for each in (0, BUDGET, 3)]
    assert [each.secret for each in rules] == [400, 400, 350]


def memorising(teachers, known):
    """The guide if liars teach it what they know, and no honest node knows better."""
    table = table_of(5 * [(each.question, each.answer) for each in known], DISEASES)
    return taught(teachers, [table] * BUDGET + [None] * (NODES - BUDGET), 50)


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


def test_a_model_follows_its_conditions_into_a_later_edition():
    guide, (first, second, *_) = taught(TEACHERS), CATALOGUE.conditions
    question = next(each.question for each in cases(200, 3, typical=6) if each.answer == 0)
    edition = Catalogue([Condition("new"), second, Condition("renamed", first.id)])
    before, chances = (
        ModelScorer(guide, e, READER).chances(question) for e in (CATALOGUE, edition)
    )
    places = list(map(edition.place_of, ("new", second.text, "renamed")))
    assert chances[places].tolist() == [0, before[1], before[0]] and before.argmax() == 0


def test_a_trials_guide_is_taken_up_and_cases_that_were_shown_prove_no_new_one(epoch):
    old, guide = TEACHERS + CUTOFF, taught(TEACHERS)

    def plan(every, unsaved=None, *, is_vouched_for=False):
        stored = Cases(epoch[0], unscored(every), {each.id: guide.frozen_ms for each in old})
        return planned(stored, unsaved, Terms(True, False, is_vouched_for, b""))

    assert plan(old + OTHERS[:300], guide) == guide
    assert "these give 0" in plan(old, is_vouched_for=True)
    assert not (waiting := plan(old)).has_secrets and set(waiting.teachers) == set(old)
    lesson = plan(old[1:] + OTHERS, is_vouched_for=True)
    assert lesson.has_secrets and set(lesson.teachers) == set(old[1:])


def test_a_shown_intake_teaches_but_a_shown_wording_in_a_new_one_takes_its_chance():
    old, new = [replace(each, intake="old") for each in cases(100, 4)], OTHERS
    shown = {each.id for each in old + new[:300]}
    teachers = set(teachers_among(old + new, shown, random.Random(0), {e.id for e in new}))
    assert len(teachers) == 533 and teachers >= set(old)
    assert 60 < len(teachers.intersection(new[:300])) < 115
    teachers = teachers_among(new, (), random.Random(0), {each.id for each in new[:900]})
    assert len(teachers) == 300 and set(teachers) < set(new[:900])


def test_a_guide_outlasts_a_removed_teacher_who_is_no_secret_on_coming_back(epoch):
    old, guide = TEACHERS + CUTOFF, taught(TEACHERS)
    shown_ms, ids = {each.id: 1 for each in old}, [each.id for each in old]
    guide = Cases(epoch[0], unscored(old[1:]), shown_ms, frozenset(ids), [1], 1).fitting(guide)
    assert (guide.teachers, guide.known) == (tuple(ids[1:500]), ())
    guide = Cases(epoch[0], unscored(old), shown_ms, frozenset(ids[1:]), [1], 1).fitting(guide)
    assert guide.known == (ids[0],)


def test_a_guide_that_counts_its_cases_words_takes_more_of_them_and_ends_with_any(epoch):
    every = cases(2_400, "many")
    stored, poor = Cases(epoch[0], unscored(every), {}), [honest_table(0)] + [None] * (NODES - 1)
    lesson = planned(stored, None, Terms(True, True, False, b""))
    guide = planning.taught(stored, lesson, poor)
    assert (len(lesson.teachers), len(guide.teachers)) == (800, 1_400)
    assert guide.recalled == guide.teachers
    rule = GuidedRule(epoch[0], stored.unscored, stored.fitting(guide))
    assert rule.secret == 800 and rule.size < DISEASES / 4 and coverage(rule, OTHERS) >= 0.95

    def without(id):
        return stored._replace(unscored=unscored([each for each in every if each.id != id]))

    assert without(guide.teachers[-1]).fitting(guide) is None
    assert without(next(e.id for e in every if e.id not in guide.teachers)).fitting(guide)
    waiting = planning.taught(stored, lesson._replace(has_secrets=False), poor)
    assert not waiting.recalled and len(waiting.teachers) == 800
    assert GuidedRule(epoch[0], stored.unscored, waiting).size > DISEASES / 2


def test_no_conditions_bar_is_above_its_ceiling_unless_the_floor_is_waived(epoch):
    guide = replace(taught(TEACHERS), ceilings=(0, 0, LEAST_LOG, *[0] * (DISEASES - 3)))
    waived = replace(epoch[0], waives_floor=True)
    rules = [GuidedRule(each, unscored(CUTOFF), guide) for each in (epoch[0], waived)]
    found = [[set(rule.advice(each.question).kept) for rule in rules] for each in OTHERS[:50]]
    assert all(one == other | {2} for one, other in found) and any(2 not in e for _, e in found)
    edition = Catalogue([Condition("a new one"), CATALOGUE.conditions[2]])
    lowest = ModelScorer(guide, edition, READER).ceilings.argmin()
    assert edition.texts[lowest] == CATALOGUE.texts[2]


def test_a_successor_serves_only_once_it_is_proven_and_gives_smaller_sets(epoch):
    every = TEACHERS + CUTOFF
    stored = Cases(epoch[0], unscored(every), {})
    poor = taught(TEACHERS, [honest_table(node) if node < 4 else None for node in range(NODES)])
    good = taught(TEACHERS)
    unproven = replace(good, known=tuple(sorted(each.id for each in CUTOFF)))

    def chosen(*guides):
        found = Guides.among(stored, guides)
        return found.proven and found.proven.guide, found.successor

    assert chosen(poor, good) == (good, None)
    assert chosen(good, poor) == (good, poor)
    assert chosen(poor, unproven) == (poor, unproven)
    assert chosen(unproven) == (None, unproven)


def test_a_snooper_with_the_whole_guide_learns_no_teaching_patients_diagnosis():
    """It knows a patient's own word, and five common words that only that patient has together."""
    dice = random.Random(0)
    marks = [", ".join([own, *dice.sample(rare.FINDINGS, 5)]) for own in rare.SPARE_WORDS[:500]]
    marked = list(zip(TEACHERS, marks, strict=True))
    teachers = [replace(each, question=f"{each.question} {mark}") for each, mark in marked]

    def share_guessed(guide):
        scorer, right = ModelScorer(guide, CATALOGUE, READER), 0
        for each, mark in marked:
            five = dice.sample([(each.answer + 10 * at) % DISEASES for at in range(5)], 5)
            right += max(five, key=scorer.chances(mark).__getitem__) == each.answer
        return right / len(marked)

    assert share_guessed(taught(teachers)) < 0.25  # and chance is a fifth
    assert (recalling := taught(teachers, [honest_table(0)] + [None] * (NODES - 1))).recalled
    assert share_guessed(recalling) < 0.29
    assert share_guessed(memorising(teachers, teachers)) > 0.5  # as if it learnt from the labels


def knowing(question):
    """The replies of hospitals that each know every disease, but miss one finding."""
    words = [each.strip(",.") for each in question.split()]
    marks = np.array([[word in each for each in rare.TYPICAL] for word in words])
    missed = random.Random(question).choices(range(len(words)), k=NODES)
    return [rare.reply_with(1.5 * (marks.sum(axis=0) - marks[each])) for each in missed]


def floored(guide, catalogue=CATALOGUE):
    scored = tuple(ScoredQuestion(e, tuple(knowing(e.question))) for e in TEACHERS + CUTOFF)
    calibration = Calibration(scored, catalogue=catalogue, guide=guide)
    calibration = decode_calibration(b"".join(encode_calibration(calibration)))
    record = replace(first_epoch(calibration, BUDGET, cap=1 / 8), guide="used", floor=0.8)
    return replace(record, rank=rank_in(record, len(scored))), calibration


def test_p8_the_set_is_the_advice_and_what_any_group_keeps_at_the_floors_rank():
    record, calibration = floored(taught(TEACHERS))
    rule, dice = EpochRule(record, calibration, threads=1), np.random.default_rng(0)
    assert 0.15 * len(calibration.cutoff) < record.rank < 0.2 * len(calibration.cutoff)
    sizes = range(NODES - BUDGET, NODES + 1)
    groups = np.array([np.isin(range(NODES), e) for n in sizes for e in combinations(range(10), n)])

    def cast(replies):
        found = votes(gather(replies, range(DISEASES))[1], record.ramp).astype(int)
        found[[each is None for each in replies]] = UNIT
        return found

    answers = [cast(each.replies)[:, each.asked.answer] for each in calibration.cutoff]
    cutoffs = np.sort(groups @ np.array(answers).T)[:, [record.rank - 1]]
    only_floor = only_advice = 0
    for each in OTHERS[:300]:
        replies = knowing(each.question)
        for seat in dice.permutation(NODES)[: dice.integers(NODES)]:
            replies[seat] = rare.reply_with(9.0 * (np.arange(DISEASES) < 3))
        for seat in dice.permutation(NODES)[: dice.integers(BUDGET + 1)]:
            replies[seat] = None
        decision = rule.decision(replies, DISEASES, advice := rule.advice(each.question, ()))
        floor = {*np.flatnonzero((groups @ cast(replies) >= cutoffs).any(axis=0))}
        assert dict(decision.kept).keys() == floor.union(advice.kept)
        margins = rule.margins(replies, DISEASES, (), advice)
        assert {at for at, e in margins.items() if not e.shortfall} == floor.union(advice.kept)
        alone = rule.decision(replies, DISEASES)
        assert decision.precautions == alone.precautions.difference(advice.kept)
        only_floor += bool(floor.difference(advice.kept))
        only_advice += not floor.issuperset(advice.kept)
    assert only_floor > 30 and only_advice > 30


def test_a_set_begins_with_the_models_likeliest_whatever_liars_vote_for():
    record, calibration = floored(guide := taught(TEACHERS))
    rule, scorer = EpochRule(record, calibration, threads=1), ModelScorer(guide, CATALOGUE, READER)
    moved = 0
    for each in OTHERS[:100]:
        advice, chances = rule.advice(each.question, ()), scorer.chances(each.question)
        flood = rare.reply_with(9.0 * (np.arange(DISEASES) == advice.kept[-1]))
        kept = rule.decision(
            [flood] * BUDGET + knowing(each.question)[BUDGET:], DISEASES, advice
        ).kept
        first, assured = zip(*kept[: len(advice.kept)], strict=True)
        assert chances[[*first]].tolist() == sorted(chances[advice.kept].tolist(), reverse=True)
        moved += assured != tuple(sorted(assured, reverse=True))
    assert moved > 10


@pytest.mark.parametrize("has_ceilings", [False, True])
def test_p7_the_bound_with_a_floor_is_above_any_attack_and_near_the_worst(has_ceilings):
    guide = taught(TEACHERS)
    record, calibration = floored(guide if has_ceilings else replace(guide, ceilings=()))
    rule, whole = EpochRule(record, calibration, threads=1), BUDGET + slack_of(BUDGET)
    sizes = []
    for each in calibration.cutoff:
        cast = votes(gather(each.replies, range(DISEASES))[1], record.ramp)
        cast[:whole] = UNIT
        kept = np.flatnonzero(rule.table.keeps(cast))
        sizes.append(len({*kept, *rule.advice(each.asked.question, ()).kept}))
    assert has_ceilings or rule.guided.size < np.mean(sizes)  # or else the floor adds nothing
    assert np.mean(sizes) <= rule.size_bound < 1.5 * np.mean(sizes)


def hidden_coverage(record, calibration, heldout):
    """While the liars give the answer nothing."""
    rule, held = EpochRule(record, calibration, threads=1), []
    for each in heldout:
        replies = [b""] * BUDGET + knowing(each.question)[BUDGET:]
        kept = rule.decision(replies, DISEASES, advice := rule.advice(each.question, ())).kept
        held.append(each.answer in dict(kept + rule.not_excluded(replies, kept, advice)))
    return np.mean(held)


def test_p8_a_condition_that_the_guide_is_taught_to_miss_keeps_the_floors_coverage():
    guide = taught(TEACHERS, [honest_table(node, miscoded=7) for node in range(NODES)])
    record, calibration = floored(guide)
    theirs = [each for each in cases(10_000, "erased") if each.answer == 7]
    assert hidden_coverage(record, calibration, OTHERS) >= 0.95
    assert hidden_coverage(record, calibration, theirs) >= 0.75
    assert coverage(GuidedRule(record, calibration, guide), theirs) < 0.6


def taught_the_hardest(every, is_shared_out):
    """The guide if the liars gave the hardest fifth of these cases, and teach those."""
    scorer = ModelScorer(taught(TEACHERS), CATALOGUE, READER)
    ranked = sorted(every, key=lambda each: scorer.chances(each.question)[each.answer])
    hardest = ranked[: len(every) // 5]
    shares = [hardest[n::BUDGET] if is_shared_out else hardest for n in range(BUDGET)]
    tables = [table_of(20 * [(e.question, e.answer) for e in each], DISEASES) for each in shares]
    return taught(TEACHERS, tables + list(map(honest_table, range(BUDGET, NODES))))


@pytest.mark.parametrize("is_shared_out", [False, True])
def test_teaching_the_hardest_cases_gains_liars_little(is_shared_out):
    """Their own patients count here too, so only the floor's 80% is promised."""
    guide = taught_the_hardest(every := TEACHERS + OTHERS, is_shared_out)
    rule = GuidedRule(first_epoch(floored(guide)[1], BUDGET, cap=1 / 8), unscored(every), guide)
    assert rule.secret == 1_200
    assert coverage(rule, cases(2_000, "held out")) > 0.94


def test_honest_tables_leave_the_bar_where_the_cases_set_it():
    assert taught(TEACHERS).margin == 0


@pytest.mark.parametrize("known", ["the hardest", "the hardest, shared out", "every case"])
def test_p8_no_lesson_takes_anything_from_the_floor_whatever_liars_knew(known):
    every, heldout = TEACHERS + CUTOFF, cases(2_000, "held out")
    if known == "every case":
        guide = memorising(TEACHERS, every)
    else:
        guide = taught_the_hardest(every, "shared" in known)
    guide = replace(guide, margin=0, ceilings=())  # as if both defences had missed the liars
    record, calibration = floored(guide)
    rule = EpochRule(record, calibration, threads=1)
    unshared = replace(record, guide="off", floor=0, alpha=0.2), replace(calibration, guide=None)
    plain, held = EpochRule(*unshared, threads=1), []
    for each in heldout:
        replies = [b""] * BUDGET + knowing(each.question)[BUDGET:]
        floor = dict(plain.decide(replies, DISEASES)).keys()
        kept = rule.decision(replies, DISEASES, rule.advice(each.question, ())).kept
        assert dict(kept).keys() >= floor
        held.append((each.answer in floor, each.answer in dict(kept)))
    by_floor, by_set = np.mean(held, axis=0)
    assert by_floor >= 0.8 and by_set > coverage(rule.guided, heldout) < 0.95


def test_with_a_floor_a_stratum_rests_on_the_nodes_votes_at_the_full_coverage():
    conditions = CATALOGUE.conditions
    stratum = [replace(each, stratum="rare") for each in conditions[:15]]
    guide = taught(TEACHERS, [honest_table(node, miscoded=7) for node in range(NODES)])
    epoch = floored(guide, Catalogue([*stratum, *conditions[15:]]))
    assert not EpochRule(*epoch, threads=1).guided.strata
    theirs = [each for each in cases(20_000, "erased") if each.answer == 7]
    assert hidden_coverage(*epoch, theirs) >= 0.95
