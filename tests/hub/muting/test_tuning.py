"""The choices made at calibration."""

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.hub.muting.terms import LONGEST_TERM_S, Mutes, has_served
from concordance.hub.muting.tuning import choose
from concordance.lab.liars.band import Band
from concordance.lab.liars.calibrating import Cliff, Veil
from concordance.measure.support_table import SupportTable
from concordance.merge.rank import rank
from concordance.merge.rule import Rule
from tests.hub.muting.stage import LIAR_NAMES, heldout, honest_consortium, labelled, names
from tests.lab.made_up_scores import BUDGET, LIARS

MEMBERS = honest_consortium().names


def chosen(scored, budget=BUDGET, down=(), previous=None, members=MEMBERS):
    set_aside = scored.take(range(min(len(scored), 500))).as_records()
    return choose(set_aside, members, budget, 0.05, down, previous, 1000)


def test_with_no_attack_nobody_is_muted_and_sets_are_no_larger_than_the_bare_rules():
    consortium = honest_consortium()
    cutoff = SupportTable.from_records(consortium.calibration.cutoff, len(MEMBERS))
    bare = Rule(cutoff.answer_support, budget=BUDGET, rank=rank(len(cutoff)))
    replies = [[row.tobytes() for row in rows] for rows in heldout().support]
    bare_size = np.mean([len(bare.decide(each, heldout().support.shape[2])) for each in replies])
    assert consortium.first.muted == ()
    assert consortium.mean_size(heldout(), frozenset()) <= bare_size


@pytest.mark.parametrize("lie", ["flood:zero", "flood:sly", "flood:same", "back:veil"])
def test_liars_that_show_themselves_at_calibration_are_muted(lie):
    choice = chosen(Band(lie, LIARS, labelled()).calibrate(labelled()))
    assert names(choice.muted) == LIAR_NAMES
    assert all(mute.cause == "useless" and "set-aside" in mute.detail for mute in choice.muted)


@pytest.mark.parametrize("power", [1, 2])
@pytest.mark.parametrize("decoys", [0, 0.3])
def test_a_haze_is_muted_whichever_power_it_expects_and_despite_decoys(power, decoys):
    band = Band("nudge", LIARS, labelled(), calibration=Veil(0.35, decoys, Cliff(power=power)))
    assert names(chosen(band.calibrate(labelled())).muted) == LIAR_NAMES


def test_no_more_than_the_budget_are_muted_besides_those_that_were_down():
    support = labelled().support.copy()
    support[:, : BUDGET + 2] = 0
    causes = [
        mute.cause for mute in chosen(SupportTable(labelled().questions, support), down=[0]).muted
    ]
    assert sorted(causes) == ["down", *["useless"] * BUDGET]


def test_with_nothing_set_aside_the_rule_is_bare_and_a_note_says_so():
    choice = choose((), MEMBERS, BUDGET, 0.05, [4], None, 0)
    assert (choice.power, names(choice.muted)) == (1, [MEMBERS[4]])
    assert "too few questions" in choice.notes[0]


def test_support_is_not_sharpened_if_that_would_round_weak_answers_down_to_nothing():
    scored = labelled()
    support = np.zeros_like(scored.support)
    rows, answers = np.arange(len(scored)), scored.answers
    support[rows, :, answers] = np.where(rows % 10, 990, 25)[:, None]
    support[rows, :, (answers + 1) % scored.lengths] = np.where(rows % 10, 25, 990)[:, None]
    assert chosen(SupportTable(scored.questions, support)).power == 1


@pytest.mark.parametrize(("nodes", "budget"), [(1, 0), (4, 0), (4, 1), (221, 44)])
def test_any_size_of_consortium_gets_a_choice(nodes, budget):
    scored = labelled().take(range(100))
    support = np.tile(scored.support, (1, 17, 1))[:, :nodes]
    members = [f"site-{node}" for node in range(nodes)]
    assert chosen(SupportTable(scored.questions, support), budget, members=members).muted == ()


def test_a_calibration_keeps_operators_mutings_and_strikes_but_ends_terms():
    first = honest_consortium().first
    mutes = Mutes().muting([MEMBERS[0], "departed"], "operator", "by hand", 0)
    mutes = mutes.muting([MEMBERS[1]], "swelling", "", 0).muting([MEMBERS[2]], "down", "", 0)
    choice = chosen(labelled(), previous=mutes.applied_to(first), down=[0])
    assert [(mute.name, mute.cause) for mute in choice.muted] == [(MEMBERS[0], "operator")]
    assert [(mute.name, mute.strikes) for mute in choice.released] == [(MEMBERS[1], 1)]


def test_a_smaller_budget_ends_the_operators_mutings_that_no_longer_fit_and_says_so():
    mutes = Mutes().muting(MEMBERS[:3], "operator", "by hand", 0)
    choice = chosen(labelled(), budget=2, previous=mutes.applied_to(honest_consortium().first))
    assert names(choice.muted) == MEMBERS[:2]
    assert MEMBERS[2] in choice.notes[0]


def test_terms_stop_doubling_at_a_day_and_survive_a_clock_that_jumps():
    mutes = Mutes()
    for _ in range(100):
        mutes = mutes.releasing(["a"]).muting(["a"], "stalling", "", 10**9)
    (mute,) = mutes.muted
    assert (mute.term_s, mute.strikes, mutes.released) == (LONGEST_TERM_S, 100, ())
    assert not has_served(mute, 10**9 - 60)
    assert has_served(replace(mute, since_s=2 * 10**9), 10**9)
