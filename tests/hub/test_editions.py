"""No case leaves a calibration for what it says, unless the rank pays or the command is refused."""

import hashlib
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import ConfirmedCases, History
from concordance.epoch.rule import rank_in
from concordance.hub.cases.choices import cases_of
from concordance.hub.cases.confirmed_cases import joined, paid_for, period_for
from concordance.hub.cases.indexed import Indexed
from concordance.hub.cases.plan import questions_for
from concordance.hub.ledger.confirmations import Confirmation, Drawn
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, Candidate, LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.made_up_epochs import record_for, removals
from tests.hub.test_calibration_questions import as_stored, patients
from tests.hub.test_stored_cases import OLD, after, cases_in, labelled

POX = Condition("pox", "POX")
ALL = "gout", "flu", "dropsy", "ague", "pox"


def reopened(stored):
    return decode_calibration(b"".join(encode_calibration(stored)))


def answers(stored):
    return sorted(stored.answer_text(each.asked) for each in stored.cutoff)


def drawn(question, text, id=None, is_repeat=False):
    return Drawn(0, Confirmation("ward", Candidate(text, id), True, question, is_repeat))


def with_confirmed(stored, sampled, regardless=False, newest=None, indexed=None, **request):
    plan = questions_for(CalibrationRequest(**request), stored, 0.05)
    return joined(plan, ConfirmedCases(0, 1, regardless), sampled, newest, indexed or Indexed(), 3)


def test_cases_that_an_edition_lacks_wait_for_one_that_has_them():
    stored = reopened(after(None, questions=labelled(*ALL), catalogue=OLD))
    stored = reopened(after(stored, questions=labelled(*ALL), add=True))
    stored = reopened(after(stored, catalogue=OLD[1:]))
    assert sorted(each.case.answer.lower() for each in cases_in(stored)) == sorted(ALL)
    wider = {"catalogue": [Condition("podagra", "GOUT"), *OLD[1:], POX], "no_splits": True}
    assert answers(after(stored, **wider)) == sorted(["podagra", *ALL[1:]])
    gone = next(each.id for each in cases_in(stored) if each.case.answer == "pox")
    assert "pox" not in answers(after(after(stored, remove=[gone]), **wider))


def test_a_wider_edition_is_refused_where_the_cases_for_it_were_never_stored():
    older = replace(after(None, questions=labelled(*ALL[:4]), catalogue=OLD), history=History())
    older = after(older, questions=labelled("gout", "flu", "dropsy", "pox"), add=True)
    assert len(after(older, catalogue=OLD[1:]).cutoff) == 2
    on_lists = after(None, questions=patients("man"))
    on_default = after(None, questions=labelled(*ALL[:4]), default_candidates=[*ALL[:4]])
    assert len(after(on_default, catalogue=OLD).cutoff) == 4
    for stored, request in (
        (older, {"catalogue": [*OLD, POX]}),
        (older, {"default_candidates": [*ALL]}),
        (on_default, {"catalogue": [*OLD, POX]}),
        (on_default, {"default_candidates": [*ALL]}),
        (on_lists, {"catalogue": list(map(Condition, "abc"))}),
    ):
        with pytest.raises(HubRefusal, match="give a file with the cases of all patients"):
            after(stored, **request)
        if stored is not on_lists:
            assert (
                len(after(stored, questions=labelled(*ALL), no_splits=True, **request).cutoff) == 5
            )


def test_an_edition_that_splits_a_condition_or_widens_a_stratum_needs_new_cases():
    heart, left = Condition("heart failure", "I50"), Condition("left failure", "I50.1")
    stored = after(None, questions=labelled("I50.1", "gout"), catalogue=[heart, *OLD])
    for edition in ([heart, left], [left]):
        with pytest.raises(HubRefusal, match="'heart failure' have 'left failure'"):
            after(stored, catalogue=[*edition, *OLD])
    sampled, request = [drawn("puffy", heart.text, heart.id)], {"questions": labelled("gout")}
    with pytest.raises(HubRefusal, match="splits 'heart failure'"):
        with_confirmed(stored, sampled, catalogue=[heart, left, *OLD], no_splits=True, **request)

    rare = [replace(each, stratum="rare") for each in OLD]
    extra = [LabelledQuestion("a swollen toe", "gout")]
    stored = after(None, catalogue=rare[:1] + OLD[1:], extra_questions=extra, **request)
    assert len(after(stored, catalogue=[*rare[:1], *OLD[1:], POX], no_splits=True).extra) == 1
    with pytest.raises(HubRefusal, match="give them again with --extra"):
        after(stored, catalogue=rare)
    given = after(stored, catalogue=rare, extra_questions=labelled("gout", "ague")[1:])
    assert [each.asked.question for each in given.extra] == ["case 1"]
    with_copy = CalibrationRequest(catalogue=rare, extra_questions=labelled("gout", "ague"))
    plan = questions_for(with_copy, stored, 0.05)  # the first may be the stored ordinary case
    assert (len(plan.extra), plan.terms.copies, plan.terms.charge) == (2, 1, 1)


def test_extra_cases_join_the_stored_ones_and_none_goes_without_a_word():
    def extra(name, count):
        return [LabelledQuestion(f"{name} {n} has a sore toe", "gout") for n in range(count)]

    rare = [replace(OLD[0], stratum="rare"), *OLD[1:]]
    stored = after(
        None, questions=labelled("flu"), catalogue=rare, extra_questions=extra("man", 30)
    )
    for _ in range(2):
        stored = after(stored, extra_questions=extra("boy", 2))
        assert len(stored.extra) == 32
    again = {"questions": labelled("flu"), "extra_questions": extra("man", 30) + extra("boy", 2)}
    assert questions_for(CalibrationRequest(**again), stored, 0.05).notes == []
    anew = {"questions": labelled("flu"), "extra_questions": extra("girl", 1)}
    for request in anew, {"catalogue": OLD}, {"extra_questions": []}:
        plan = questions_for(CalibrationRequest(**request), stored, 0.05)
        assert "32 stored extra cases were dropped" in plan.notes[0]


def test_cases_on_the_default_list_follow_it_whether_stored_or_exported():
    own = LabelledQuestion("its own", "flu", ["flu", *"vwxy"])
    stored = after(None, questions=[*labelled("gout", "flu"), own], default_candidates=[*ALL])
    for questions in None, [each.case for each in cases_in(stored)]:
        now = after(stored, questions=questions, default_candidates=["gout", "flu"])
        lists = [each.asked.candidates for each in now.cutoff]
        assert lists == [("flu", "gout"), ("flu", "gout"), ("flu", *"vwxy")]


def test_maps_apply_to_confirmed_cases_at_every_later_calibration():
    stored = after(None, questions=labelled(*ALL[:2]), catalogue=OLD)
    sampled = [drawn("puffy", "dropsy", "DROPSY"), drawn("shivers", "ague", "AGUE")]
    second, third = ([*OLD[:2], Condition(text, text.upper())] for text in ("oedema", "swelling"))
    for request, answer in (
        ({"catalogue": second, "successors": {"dropsy": "OEDEMA"}}, "oedema"),
        ({}, "oedema"),
        ({"catalogue": third, "successors": {"oedema": "swelling"}}, "swelling"),
        ({"questions": labelled("gout")}, "swelling"),
    ):
        plan, period = with_confirmed(stored, sampled, **request)
        assert cases_of(plan.cutoff, plan.catalogue)[0] == ("puffy", answer)
        assert (period.cases, period.unconfirmed) == (1, 1)
        stored = reopened(after(stored, **request))
    with pytest.raises(HubRefusal, match="the successor 'typo'"):
        after(stored, catalogue=second, successors={"swelling": "typo"})


def test_ids_that_are_row_numbers_relabel_no_case():
    def numbered(*texts):
        return [Condition(text, str(row)) for row, text in enumerate(texts)]

    stored = after(None, questions=labelled(*ALL[:4]), catalogue=numbered(*ALL[:4]))
    sampled = [drawn("toe", "gout", "0"), drawn("shivers", "flu", "1")]
    for request in {"catalogue": numbered("pox", "dropsy", "gout", "ague"), "no_splits": True}, {}:
        plan, period = with_confirmed(stored, sampled, **request)
        found = [answer for _, answer in cases_of(plan.cutoff, plan.catalogue)]
        assert (found, period.unconfirmed) == (["gout", "gout", "dropsy", "ague"], 1)
        stored = after(stored, **request)


def test_confirmed_patients_who_read_alike_all_count():
    stored = after(None, questions=labelled("gout"), catalogue=OLD)
    fevers = [drawn("fever", answer, is_repeat=True) for answer in ("flu", "flu", "ague")]
    assert with_confirmed(stored, fevers)[1].cases == 3


def test_calibrating_again_on_short_confirmed_cases_changes_nothing():
    dice = random.Random(0)
    wordings = [f"sore {int(dice.paretovariate(0.3))}" for _ in range(1_400)]
    detailed = "a red and swollen toe since Monday"
    numbered = enumerate([*wordings[:1_000], detailed], 1)
    file = [LabelledQuestion(each, "gout", occurrence=n) for n, each in numbered]
    sampled = [drawn(each, "gout") for each in wordings[1_000:]] + [drawn(detailed, "flu")]
    first, period = with_confirmed(after(None, questions=file, catalogue=OLD), sampled)
    assert len(first.cutoff) - period.cases == 1_001
    assert (first.terms.copies, first.terms.charge) == (1, 1)  # one patient adds no rank twice
    assert cases_of(first.cutoff, first.catalogue).count((detailed, "flu")) == 1
    stored = as_stored(first._replace(cutoff=first.cutoff[period.cases :]))
    assert with_confirmed(stored, sampled)[0].cutoff == first.cutoff


def test_the_operators_word_excuses_only_diagnoses_that_could_have_arrived():
    stored = after(None, questions=labelled("gout"), catalogue=OLD)
    sampled = [Drawn(0, None), Drawn(0, None, True), drawn("Mrs Okafor has a cough", "flu")]
    assert with_confirmed(stored, sampled, True)[1].unconfirmed == 2
    _, period = with_confirmed(stored, sampled, True, catalogue=[*OLD, POX], no_splits=True)
    assert (period.unconfirmed, period.arrive_regardless) == (3, False)


def test_dropping_the_oldest_drops_waiting_cases_in_proportion():
    stored = after(None, questions=labelled(*["gout"] * 80, *["pox"] * 20), catalogue=OLD)
    plan, _ = with_confirmed(stored, [], newest=40)
    assert (len(plan.cutoff), len(as_stored(plan).history.lacking("file"))) == (40, 10)


def test_removed_cases_cost_a_rank_each_until_a_file_replaces_the_rest():
    file = {"questions": labelled(*["gout"] * 1_000), "catalogue": OLD}
    stored = after(None, **file)
    outline, ids = record_for(stored), [each.id for each in cases_in(stored)]
    for request in CalibrationRequest(remove=ids[:3]), CalibrationRequest():
        plan = questions_for(request, stored, 0.05)
        record, stored = paid_for(outline, plan, None), reopened(as_stored(plan))
        assert rank_in(record, 997) == rank_in(outline, 1_000) - 3
        assert period_for(request, record, record) is None
    with pytest.raises(HubRefusal, match="100 cases were removed"):
        paid_for(outline, questions_for(CalibrationRequest(remove=ids[3:100]), stored, 0.05), None)
    assert removals(after(stored, **file)) == 0


def test_a_calibration_with_unasked_cases_opens_and_keeps_its_bytes():
    (path,) = (Path(__file__).parents[1] / "samples/calibration-2-unasked").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert (removals(stored), stored.history.successors) == (1, (("ague", "flu"),))
    assert "pox" in answers(after(stored, catalogue=[*OLD[:3], POX], no_splits=True))


@pytest.mark.parametrize(("misses", "charge"), [(0, 40), (1, 40), (6, 0)])
def test_p1_diagnoses_that_never_leave_their_sets_did_not_arrive_regardless(misses, charge):
    sampled = [drawn(f"patient {n}", "flu") for n in range(600)] + [Drawn(0, None)] * 40
    sampled[:misses] = [Drawn(0, replace(e.confirmation, covered=False)) for e in sampled[:misses]]
    stored = after(None, questions=labelled("flu"), catalogue=OLD)
    assert with_confirmed(stored, sampled, regardless=True)[1].unconfirmed == charge


def test_a_refusal_says_that_the_flag_was_disregarded_and_a_stored_one_stands():
    sampled = [drawn(f"patient {n}", "flu") for n in range(600)] + [Drawn(0, None)] * 40
    stored = after(None, questions=labelled("flu"), catalogue=OLD)
    plan, period = with_confirmed(stored, sampled, regardless=True)
    assert not period.arrive_regardless
    with pytest.raises(HubRefusal, match="flag is disregarded"):
        paid_for(record_for(as_stored(plan)), plan, period)
    nightly, accepted = (
        questions_for(CalibrationRequest(), stored, 0.05),
        ConfirmedCases(0, 1, True, 600),
    )
    assert joined(nightly, accepted, sampled, None, Indexed(), 3)[1].unconfirmed == 0
