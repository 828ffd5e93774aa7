"""A confirmed case counts only where it is newer than the notes that score it."""

import pytest

from concordance.epoch.record import ScoredQuestion
from concordance.hub.cases.confirmed_cases import paid_for
from concordance.hub.cases.indexed import Indexed
from concordance.hub.ledger.confirmations import Drawn
from concordance.hub.refusal import HubRefusal
from tests.hub.made_up_epochs import record_for
from tests.hub.test_editions import drawn, with_confirmed
from tests.hub.test_stored_cases import OLD, after, labelled

SAMPLED = [drawn(f"asked at {ms}", "flu")._replace(time_ms=ms) for ms in (10, 20, 30, 40)]


def replies_kept(**until_ms):
    stored = after(None, questions=labelled("gout"), catalogue=OLD)
    sampled = [Drawn(5, None), *SAMPLED]
    plan, period = with_confirmed(stored, sampled, indexed=Indexed(until_ms, 1))
    scored = plan.with_replies([ScoredQuestion(e, (b"a", b"b", b"c")) for e in plan.everything])
    kept = {e.asked.question: b"".join(filter(None, e.replies)) for e in scored.cutoff}
    assert kept.pop("case 0") == b"abc"
    return kept, period


def test_p1_no_reply_counts_for_a_case_that_its_snapshot_may_hold():
    kept, period = replies_kept(a=15, b=35, c=20)
    assert kept == {"asked at 20": b"ac", "asked at 30": b"ac", "asked at 40": b"abc"}
    assert (period.cases, period.unconfirmed, period.since_ms) == (3, 0, 0)


def test_a_liar_that_names_a_late_time_silences_only_itself():
    kept, period = replies_kept(a=1, b=1 << 45, c=0)
    assert (list(kept.values()), period.unconfirmed) == ([b"ac"] * 4, 1)


def test_a_period_that_leaves_too_few_cases_is_refused_with_the_remedy():
    with pytest.raises(HubRefusal, match=r"only 2 cases are left: 4 sampled .* --lag-days"):
        replies_kept(a=35, b=35, c=0)


def planned(liar, newest, filed=300, latest=700):
    """The honest nodes' lags differ, and one answer in 100 is never confirmed."""
    stored = after(None, questions=labelled(*["gout"] * filed), catalogue=OLD)
    sampled = [
        drawn(f"asked at {ms}", "flu")._replace(time_ms=ms) if ms % 100 else Drawn(ms, None)
        for ms in range(1_500)
    ]
    indexed = Indexed({"a": 100, "b": 100, "c": 100, "d": latest, "liar": liar}, 1)
    plan, period = with_confirmed(stored, sampled, newest=newest, indexed=indexed)
    record = paid_for(record_for(stored, cap_is_fixed=True), plan, period)
    return plan, record


@pytest.mark.parametrize("newest", [None, 1_000, 1_450])
def test_p1_a_liars_time_never_moves_the_stored_period(newest):
    assert len({planned(said, newest)[1].confirmed.since_ms for said in (0, 400, 9_000)}) == 1


def test_the_file_alone_serves_once_more_nodes_than_the_budget_have_upgraded():
    plan, record = planned(9_000, None, latest=9_000)
    assert (len(plan.cutoff), record.confirmed.unconfirmed, any(plan.silent)) == (300, 0, False)
