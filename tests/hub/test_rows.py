"""Scoring some rows alone gives the whole calibration's table, and is paid for."""

import math
import random

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, Member, ScoredQuestion
from concordance.epoch.rule import rank_in, terms_of_floors
from concordance.hub.calibration.panel import part_of
from concordance.hub.calibration.returning import Turns
from concordance.hub.calibration.rows import Rows
from concordance.hub.calibration.scoring import too_many_down
from concordance.hub.consensus.archive import Epoch
from concordance.hub.muting.terms import Mutes
from concordance.hub.muting.tuning import with_running_terms
from concordance.hub.nodes.outcome import Panel
from concordance.merge.binomial import binomial_at_most
from concordance.merge.rank import parts_after
from tests.epoch.builders import make_draft

MEMBERS = [Member(f"node-{at}", "first", True) for at in range(10)]


def cases(count):
    return [CalibrationQuestion(f"case {at}", ("a", "b"), 0, f"id-{at}") for at in range(count)]


def scored_by(members, asked):
    """Every third case keeps its replies."""

    def reply(member, case):
        level = random.Random(f"{member} {case.id}").randrange(100)
        return bytes([0, 0, level]) if level else None

    whole = [ScoredQuestion(case, tuple(reply(each, case) for each in members)) for case in asked]
    return [each.trimmed() if int(each.asked.id[3:]) % 3 else each for each in whole]


def epoch_of(count, **fields):
    calibration = Calibration(tuple(scored_by(MEMBERS, cases(count))), ())
    draft = make_draft(calibration, [each.name for each in MEMBERS], 2)
    return Epoch(replace(draft, members=tuple(MEMBERS), **fields), calibration)


def changed(*seats):
    return [replace(e, fingerprint="next") if at in seats else e for at, e in enumerate(MEMBERS)]


def test_joined_rows_are_those_of_scoring_every_member():
    wanted = [Member("a-newcomer", "first", True), *changed(4)[:-1]]
    seen = [replace(e, fingerprint="") if e.name == "node-2" else e for e in wanted]
    rows, asked = Rows(epoch_of(300), seen), cases(300)[::-1]
    assert (rows.names, rows.changes, [*rows.members]) == (["a-newcomer", "node-4"], 3, wanted)
    fresh = scored_by([each for each in wanted if each.name in rows.names], asked)
    assert list(rows.joined(rows.stored(asked), fresh)) == scored_by(wanted, asked)


def test_a_member_that_leaves_takes_no_scoring():
    rows = Rows(epoch_of(300), MEMBERS[1:])
    assert rows.names == []
    assert list(rows.joined(rows.stored(cases(300)), [])) == scored_by(MEMBERS[1:], cases(300))


def test_all_the_changes_after_one_calibration_share_one_risk():
    last = 100_000
    assert sum(1 / parts_after(n) for n in range(1, last + 1)) + 2 / math.sqrt(7 * last) < 1
    record = epoch_of(200).record
    ranks = [rank_in(replace(record, rescored=n), 2_500) for n in range(200)]
    assert ranks == sorted(ranks, reverse=True) and parts_after(0) == 1
    assert sum(binomial_at_most(each - 1, 2_500, 0.05) for each in ranks[1:]) < 0.001


def test_changes_lower_the_rank_of_floors_but_never_leave_them_none():
    record = epoch_of(200, risk_parts=26).record
    for count, ranks in (100, [0, 0, 0]), (199, [1, 1, 1]), (400, [5, 4, 1]):
        after = (replace(record, rescored=changes) for changes in (0, 2, 5_000))
        assert [terms_of_floors(each, count)[1] for each in after] == ranks


def test_every_member_is_scored_once_most_have_changed():
    plenty = epoch_of(2_500)
    assert Rows(plenty, changed(0)).is_worthwhile
    assert not Rows(plenty, changed(*range(6))).is_worthwhile
    assert not Rows(plenty, [*changed(0), Member("away-newcomer", "")]).is_worthwhile


def test_a_liar_ends_no_muting_by_changing_its_scorer():
    record, calibration = epoch_of(2_500)
    previous = Mutes().muting(["node-0"], "swelling", "", 0).applied_to(record, 2_500)
    ended = Mutes.of(previous).releasing(["node-0"]).applied_to(previous, 2_500)
    again = with_running_terms(ended, calibration, previous)
    assert (again.muted, again.released, again.rank) == (previous.muted, (), previous.rank)


def test_a_node_that_keeps_changing_gets_few_turns_and_delays_no_other():
    turns, had = Turns(), 0
    for now_s in range(0, 86_400, 10):
        turns.note(due := turns.due({"liar"}, 0, now_s), now_s)
        had += len(due)
    assert had == 9
    assert turns.due({"liar", "upgraded"}, 0, 86_400) == {"upgraded"}


def test_a_liar_that_spoils_a_turn_keeps_no_other_node_out():
    turns, ready = Turns(), {"liar", "upgraded"}
    turns.note(turns.due(ready, 0, 0), 0, held_back=True)
    assert turns.due(ready, 0, 10) == {"liar"}
    turns.note(frozenset({"liar"}), 10, held_back=True)
    assert turns.due(ready, 0, 20) == {"upgraded"}


def test_a_failed_take_back_names_no_budget_but_the_epochs():
    names = [f"node-{number}" for number in range(10)]
    whole = Panel(0, names, [""] * 10, 2, 400)
    assert "budget" not in str(too_many_down(names[:2], part_of(whole, names[:2])))
    assert "the budget is 2:" in str(too_many_down(names[:3], part_of(whole, names[:4])))
