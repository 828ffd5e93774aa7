"""The choices made at calibration."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from concordance.epoch.record import Calibration, Member
from concordance.epoch.rule import rank_in
from concordance.hub.calibration.report import outlook_of
from concordance.hub.muting import tuning
from concordance.hub.muting.forecast import Forecast
from concordance.hub.muting.ramps import with_chosen_ramp
from concordance.hub.muting.terms import LONGEST_TERM_S, Mutes, has_served
from concordance.hub.muting.tuning import tuned
from concordance.hub.refusal import HubRefusal
from concordance.lab.simulation import SimulatedConsortium
from concordance.measure.support_table import SupportTable, levels_of
from concordance.merge.rank import paid_rank, rank
from tests.hub.muting.stage import large_heldout, large_labelled, names
from tests.lab.made_up_scores import BUDGET, LIARS


@cache
def uncapped():
    return SimulatedConsortium(large_labelled(), BUDGET, cap=1)


MEMBERS = uncapped().names


def chosen(scored, budget=BUDGET, down=(), mutes=None, members=MEMBERS, is_fixed=True, reached=()):
    first = uncapped().first
    seats = (Member(name, "a scorer" * (at in reached)) for at, name in enumerate(members))
    outline = replace(first, budget=budget, members=tuple(seats))
    outline = replace(outline, cap_is_fixed=is_fixed)
    previous = mutes and replace(first, muted=mutes.muted)
    return tuned(outline, Calibration(scored.as_records()), down, previous, 1000)


def test_with_no_cap_and_no_attack_the_rule_is_the_bare_one_on_all_the_questions():
    first = uncapped().first
    assert (first.muted, first.rank) == ((), rank(len(large_labelled())))


def test_nodes_that_were_down_take_no_place_and_cost_no_rank():
    draft, _ = chosen(large_labelled(), down=range(BUDGET))
    assert (Mutes.of(draft).free_places(BUDGET), draft.rank) == (
        BUDGET,
        rank(len(large_labelled())),
    )
    assert [mute.cause for mute in draft.muted] == ["down"] * BUDGET


def test_p1_the_rank_pays_for_nodes_that_were_reached_and_then_left_behind():
    draft, _ = chosen(large_labelled(), down=[0, 1, 2], reached=[1, 2])
    sizes = {"nodes": len(MEMBERS), "budget": BUDGET}
    assert draft.rank == paid_rank(2000, 0.05, muted=2, **sizes) < rank(2000)
    assert Mutes.of(draft).free_places(BUDGET) == BUDGET
    assert rank_in(draft, 2000, 3) == paid_rank(2000, 0.05, muted=3, discounted=2, **sizes)


@pytest.mark.parametrize(("cases", "is_fixed"), [(150, True), (220, False)])
def test_p1_a_node_that_the_cases_cannot_pay_to_leave_behind_stays_counted(cases, is_fixed):
    few = large_labelled().take(range(cases))
    draft, notes = chosen(few, down=[4, 5], reached=[5], is_fixed=is_fixed)
    assert draft.rank > 0 and names(draft.muted) == [MEMBERS[4]]
    assert notes[0].startswith(f"{MEMBERS[5]} scored under half")


def test_questions_that_are_too_few_to_pay_for_muting_get_a_note():
    draft, notes = chosen(large_labelled().take(range(150)), down=[4])
    assert (draft.rank, names(draft.muted)) == (1, [MEMBERS[4]])
    assert "only 0 of 3" in notes[0]


def test_the_outlook_for_twice_the_questions_is_near_what_they_give():
    whole = uncapped()
    half = large_labelled().take(range(1000))
    draft = chosen(half)[0]
    size = Forecast(draft, Calibration(half.as_records())).size
    now, usual, attacked = size(draft, BUDGET), size(draft, 0, 2), size(draft, BUDGET, 2)
    assert attacked < now
    assert usual == pytest.approx(whole.mean_size(large_heldout(), frozenset()), rel=0.15)
    assert attacked == pytest.approx(whole.mean_size(large_heldout(), frozenset(LIARS)), rel=0.15)


def test_no_outlook_has_more_candidates_than_a_question():
    scored = large_labelled().take(range(1000))
    candidates = np.mean([len(each.candidates) for each in scored.questions])
    outlook = outlook_of(chosen(scored)[0], Calibration(scored.as_records()), candidates - 1)
    assert max(max(astuple(each)[1:]) for each in outlook) == pytest.approx(candidates, abs=0.01)


@pytest.mark.parametrize(("nodes", "budget"), [(1, 0), (4, 0), (4, 1), (221, 44)])
def test_any_size_of_consortium_gets_a_choice(nodes, budget):
    scored = large_labelled().take(range(600))
    support = np.tile(scored.support, (1, 17, 1))[:, :nodes]
    members = [f"site-{node}" for node in range(nodes)]
    draft, _ = chosen(
        SupportTable(scored.questions, levels_of(support)), budget, (), None, members, False
    )
    assert draft.muted == ()
    assert draft.rank > 0


def test_a_calibration_keeps_operators_mutings_and_strikes_but_ends_terms():
    mutes = Mutes().muting([MEMBERS[0], "departed"], "operator", "by hand", 0)
    mutes = mutes.muting([MEMBERS[1]], "swelling", "", 0).muting([MEMBERS[2]], "down", "", 0)
    choice, _ = chosen(large_labelled(), mutes=mutes, down=[0])
    assert [(mute.name, mute.cause) for mute in choice.muted] == [(MEMBERS[0], "operator")]
    assert [(mute.name, mute.strikes) for mute in choice.released] == [
        ("departed", 0),
        (MEMBERS[1], 1),
    ]


def test_an_operators_muting_waits_for_its_node_to_be_a_member_again_unless_it_is_lifted():
    mutes = Mutes().muting(["a", "b"], "operator", "by hand", 0).muting(["c"], "swelling", "", 0)
    away = mutes.among(["d"]).among(["d", "e"])
    assert (away.muted, away.suspended) == ((), ["a", "b"])
    assert away.among(["a", "b", "c"]) == Mutes(mutes.muted[:2])
    assert away.releasing(["a"]).among(["a", "b", "c"]) == Mutes(mutes.muted[1:2])


def test_a_calibration_that_cannot_keep_the_operators_mutings_is_refused():
    mutes = Mutes().muting(MEMBERS[:3], "operator", "by hand", 0)
    for scored, budget in (large_labelled(), 2), (large_labelled().take(range(150)), BUDGET):
        with pytest.raises(HubRefusal, match="mute --lift"):
            chosen(scored, budget, mutes=mutes)


def test_an_operators_muting_comes_before_the_choice_of_a_cap():
    first = replace(uncapped().first, risk_parts=2)
    fewest = next(n for n in range(135, 1_000) if rank_in(first, n, 1))
    mutes = Mutes().muting(MEMBERS[:1], "operator", "by hand", 0)
    choice, notes = chosen(large_labelled().take(range(fewest)), mutes=mutes, is_fixed=False)
    assert (names(choice.muted), choice.cap, choice.rank) == (MEMBERS[:1], 1, 1)
    assert "there is no cap" in notes[0]


def test_terms_stop_doubling_at_a_day_and_survive_a_clock_that_jumps():
    mutes = Mutes()
    for _ in range(100):
        mutes = mutes.releasing(["a"]).muting(["a"], "stalling", "", 10**9)
    (mute,) = mutes.muted
    assert (mute.term_s, mute.strikes, mutes.released) == (LONGEST_TERM_S, 100, ())
    assert not has_served(mute, 10**9 - 60)
    assert has_served(replace(mute, since_s=2 * 10**9), 10**9)


def test_a_hospital_that_is_set_aside_every_night_collects_no_strikes():
    mutes = Mutes()
    for night in range(10):
        mutes = mutes.releasing(["a"]).muting(["a"], "stalling", "", night * 24 * 3600)
    assert [mute.strikes for mute in mutes.muted] == [1]


def test_the_ramp_is_chosen_again_only_if_an_epoch_that_came_first_bears_on_it(monkeypatch):
    outline = replace(uncapped().first, cap_is_fixed=False)
    calibration, choices = Calibration(large_labelled().as_records()), []
    first, _ = tuned(outline, calibration, (), None, 1000)

    def counted(draft, *rest, **named):
        choices.append(names(draft.muted))
        return with_chosen_ramp(draft, *rest, **named)

    for cause in "swelling", "operator":
        previous = replace(first, muted=Mutes().muting(MEMBERS[:1], cause, "", 0).muted)
        afresh = tuned(outline, calibration, (), previous, 1000)
        with monkeypatch.context() as patched:
            patched.setattr(tuning, "with_chosen_ramp", counted)
            assert tuned(outline, calibration, (), previous, 1000, first) == afresh
    assert choices == [MEMBERS[:1]]
