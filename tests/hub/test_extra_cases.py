"""A file of cases loses no extra case that came meanwhile, and no charge for a removed one."""

import hashlib
from pathlib import Path

import pytest

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.rule import rank_in
from concordance.hub.cases.confirmed_cases import paid_for
from concordance.hub.cases.plan import questions_for
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.made_up_epochs import record_for, removals
from tests.hub.test_calibration_questions import as_stored
from tests.hub.test_editions import drawn, reopened, with_confirmed
from tests.hub.test_stored_cases import OLD, after, cases_in, labelled

CATALOGUE = [*OLD, Condition("pox", "POX", stratum="rare")]
FILE = labelled(*["gout"] * 1_000)


def rare(name, count=10):
    return [LabelledQuestion(f"{name} {n} has had spots since Monday", "pox") for n in range(count)]


def extras(stored):
    return sorted(each.asked.question for each in stored.extra)


def ids(stored, kind):
    return [each.id for each in cases_in(stored) if each.kind == kind]


@pytest.mark.parametrize("before", [0, 10])
@pytest.mark.parametrize(
    "slow", [{"questions": FILE, "extra_questions": rare("man")}, {"extra_questions": []}]
)
def test_extra_cases_that_came_meanwhile_outlast_the_replacement_of_the_others(before, slow):
    first = after(None, questions=FILE, catalogue=CATALOGUE, extra_questions=rare("boy", before))
    added = rare("woman") + [LabelledQuestion("spots", "pox")] * 3
    stored = after(first, extra_questions=added)
    given = sorted(each.question for each in slow["extra_questions"])
    assert extras(after(stored, first, **slow)) == sorted(given + [e.question for e in added])
    assert extras(after(stored, stored, **slow)) == given


def thinned():
    stored = after(None, questions=FILE, catalogue=CATALOGUE, extra_questions=rare("boy", 200))
    return reopened(after(stored, remove=ids(stored, "extra")[:5] + ids(stored, "file")[:2]))


def test_removed_extra_cases_cost_a_rank_each_while_the_others_stay():
    stored = thinned()
    outline = record_for(stored)
    for request, cost in (
        (CalibrationRequest(extra_questions=rare("man")), 7),
        (CalibrationRequest(FILE), 5),
        (CalibrationRequest(FILE), 5),
        (CalibrationRequest(FILE, extra_questions=rare("woman")), 0),
    ):
        plan = questions_for(request, stored, 0.05)
        assert rank_in(paid_for(outline, plan, None), 1_000) == rank_in(outline, 1_000) - cost
        stored = reopened(as_stored(plan))
    assert removals(after(thinned(), questions=FILE, catalogue=OLD)) == 0


def test_confirmed_cases_that_replace_the_file_still_pay_for_removed_extra_ones():
    plan, _ = with_confirmed(thinned(), [drawn("a sore toe", "gout")], newest=1)
    kept = [each for each in plan.cases if each.fate == "doubted"]
    assert (len(plan.cutoff), len(plan.extra), len(kept), removals(plan)) == (1, 0, 195, 5)
    plan, _ = with_confirmed(thinned(), [drawn("a sore toe", "gout")], newest=900)
    assert (len(plan.cutoff), len(plan.extra), plan.terms.charge) == (900, 195, 7)


def test_a_refusal_says_how_to_replace_thinned_extra_cases():
    stored = thinned()
    plan = questions_for(CalibrationRequest(remove=ids(stored, "extra")[:95]), stored, 0.05)
    with pytest.raises(HubRefusal, match=r"2 cases were .* 100 extra cases were removed .*--extra"):
        paid_for(record_for(stored), plan, None)


def test_cases_that_came_and_were_thinned_meanwhile_are_paid_for():
    first = thinned()
    more = [LabelledQuestion(f"girl {n} has had a cough since Monday", "flu") for n in range(9)]
    stored = after(first, questions=more, add=True, extra_questions=rare("woman"))
    stored = after(stored, remove=ids(stored, "extra")[:3] + ids(stored, "file")[:1])
    slow = after(stored, first, questions=FILE, extra_questions=rare("man"))
    assert (len(slow.cutoff), len(slow.extra)) == (1_008, 17)
    assert (removals(slow), removals(slow, "extra")) == (4, 3)


def test_a_calibration_with_removed_extra_cases_opens_and_keeps_its_bytes():
    (path,) = (Path(__file__).parents[1] / "samples/calibration-2-removed-extras").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert (removals(stored, "extra"), removals(after(stored), "extra")) == (1, 1)


def test_a_calibration_that_knows_what_its_extra_cases_came_beside_keeps_its_bytes():
    (path,) = (Path(__file__).parents[1] / "samples/calibration-3-beside-extra").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert [count for _, count in stored.history.beside_extra] == [3]
