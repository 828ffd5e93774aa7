"""What an edition changed still counts in the commands that follow it."""

import asyncio
import hashlib
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import ConfirmedCases
from concordance.epoch.rule import rank_in
from concordance.hub.cases import spot_checks
from concordance.hub.cases.confirmed_cases import paid_for, period_for
from concordance.hub.cases.editions import Edition
from concordance.hub.cases.plan import questions_for
from concordance.hub.config import SpotCheckConfig
from concordance.hub.ledger.confirmations import Drawn
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.made_up_epochs import record_for
from tests.hub.test_calibration_questions import as_stored
from tests.hub.test_editions import ALL, POX, answers, drawn, reopened, with_confirmed
from tests.hub.test_stored_cases import OLD, after, cases_in, labelled

HEART, LEFT = Condition("heart failure", "I50"), Condition("left failure", "I50.1")


def plan_for(stored, **request):
    return questions_for(CalibrationRequest(**request), stored, 0.05)


def saved_at(time_ms, stored, **request):
    return reopened(as_stored(plan_for(stored, **request).dated(time_ms)))


@pytest.mark.parametrize("name", ["heart failure", "I50"])
@pytest.mark.parametrize("answer", ["Heart failure", "I50", "I50.1"])
def test_a_file_follows_a_map_given_before_it_or_with_it(name, answer):
    file = labelled("gout", answer)
    first = after(None, questions=file, catalogue=[HEART, *OLD])
    edition = {"catalogue": [Condition("weak heart", "W"), *OLD], "successors": {name: "W"}}
    second = reopened(after(first, **edition))
    for stored in (
        after(first, questions=file, **edition),
        after(second, questions=file),
        after(after(second, questions=file[:1]), questions=file, add=True),
    ):
        assert answers(stored) == ["gout", "weak heart"]
        assert plan_for(stored).are_those_of(stored)
    third = after(second, catalogue=[Condition("tired heart", "W"), *OLD])
    assert answers(after(third, questions=file)) == ["gout", "tired heart"]


def test_a_map_of_texts_that_comes_late_mends_a_file_of_ids():
    file, new = labelled("gout", "I50"), [Condition("weak heart", "W"), *OLD]
    stored = after(None, questions=file, catalogue=[HEART, *OLD])
    stored = after(stored, questions=file, catalogue=new, no_splits=True)
    stored = after(stored, catalogue=new, successors={"heart failure": "weak heart"})
    assert answers(stored) == answers(after(stored, questions=file)) == ["gout", "weak heart"]


def test_no_file_is_read_by_ids_that_have_gone_to_other_conditions():
    def numbered(*texts):
        return [Condition(text, str(row)) for row, text in enumerate(texts)]

    first = after(None, questions=labelled(*ALL[:4]), catalogue=numbered(*ALL[:4]))
    new = numbered("ague", "gout", "flu", "dropsy")
    second = reopened(after(first, catalogue=new))
    old_export, new_export = ([e.case for e in cases_in(stored)] for stored in (first, second))
    unseen = [LabelledQuestion("a red toe", "0")]
    for stored in first, second:
        for request in (
            {"questions": old_export},
            {"questions": unseen},
            {"questions": [*new_export, *unseen], "add": True},
        ):
            with pytest.raises(HubRefusal, match="'0' was 'gout', and is now 'ague'"):
                after(stored, catalogue=new, **request)
        for file in new_export, labelled(*ALL[:4]):
            assert after(stored, questions=file, catalogue=new).cutoff == second.cutoff
    checks = [*unseen, LabelledQuestion("shivers today", "flu")]
    assert (
        spot_checks.unseen(SimpleNamespace(guide="off", cohorts=(), bands=()), second, checks)
        == checks[1:]
    )


def test_spot_checks_follow_a_map():
    stored = after(None, questions=labelled("gout"), catalogue=[HEART, *OLD])
    stored = after(
        stored, catalogue=[Condition("weak heart"), *OLD], successors={"I50": "weak heart"}
    )
    [check] = spot_checks.unseen(
        SimpleNamespace(guide="off", cohorts=(), bands=()),
        stored,
        [LabelledQuestion("puffy ankles", "I50")],
    )
    assert check.answer == "weak heart"


@pytest.mark.parametrize("name", ["heart failure", "I50"])
def test_a_map_that_comes_after_a_split_puts_no_broad_case_under_one_part(name):
    parts = [LEFT, Condition("other failure", "I50.9"), *OLD]
    edition = {"catalogue": parts, "origins": {"*": [name]}}
    late = {"catalogue": parts, "successors": {name: "I50.9"}}
    first = after(None, questions=labelled("gout", "I50.1"), catalogue=[HEART, *OLD])
    stored = saved_at(100, first, questions=labelled("gout", "I50.1"), **edition)
    with pytest.raises(HubRefusal, match="give --since a later day"):
        with_confirmed(stored, [drawn("puffy", HEART.text, HEART.id)], **late)
    stored = saved_at(100, first, questions=labelled("gout", "flu", "I50"), **edition)
    with pytest.raises(HubRefusal, match="'heart failure' have 'other failure'"):
        after(stored, **late)


def test_a_confirmed_case_follows_a_new_text_and_a_new_id_in_either_order():
    for between in Condition("weak heart", "I50"), Condition("heart failure", "W"):
        stored = after(None, questions=labelled("gout"), catalogue=[HEART, *OLD])
        for now in between, Condition("weak heart", "W"):
            stored = reopened(after(stored, catalogue=[now, *OLD]))
        plan, period = with_confirmed(stored, [drawn("puffy", HEART.text, HEART.id)])
        assert (period.cases, period.unconfirmed) == (1, 0)
        assert plan.catalogue.texts[plan.cutoff[0].answer] == "weak heart"


def test_a_file_replaces_no_confirmed_period_that_was_given_while_it_ran():
    plain = record_for(after(None, questions=labelled(*["gout"] * 200), catalogue=OLD))
    early, late = (replace(plain, confirmed=ConfirmedCases(0, ms, False)) for ms in (100, 200))
    file = CalibrationRequest(questions=labelled("gout"))
    assert period_for(file, late, late) is None
    for first in None, plain, early:
        assert period_for(file, late, first) == late.confirmed


def test_confirmed_cases_from_before_a_split_are_refused_ever_after():
    file = labelled("gout", "I50.1")
    stored = after(None, questions=file, catalogue=[HEART, *OLD])
    stored = saved_at(100, stored, questions=file, catalogue=[HEART, LEFT, *OLD], no_splits=True)
    case = drawn("puffy", HEART.text, HEART.id)
    for request in {}, {"catalogue": [Condition("weak heart", "I50"), LEFT, *OLD]}:
        stored = saved_at(200, stored, **request)
        with pytest.raises(HubRefusal, match="give --since a later day"):
            with_confirmed(stored, [case._replace(time_ms=99)])
        assert (
            with_confirmed(stored, [drawn("toe", "gout"), case._replace(time_ms=100)])[1].cases == 2
        )


def test_the_operators_word_never_excuses_draws_from_before_a_wider_edition():
    stored = after(None, questions=labelled("gout"), catalogue=OLD)
    stored = saved_at(100, stored, catalogue=[*OLD, POX], no_splits=True)
    stored = saved_at(200, stored, questions=labelled("flu"))
    sampled = [Drawn(98, None), Drawn(99, None), Drawn(100, None)]
    assert with_confirmed(stored, sampled, True)[1].unconfirmed == 2


@pytest.mark.parametrize("name", ["dropsy", "DROPSY"])
def test_a_merged_condition_that_comes_back_is_a_split(name):
    file = labelled(*ALL[:4])
    stored = after(None, questions=file, catalogue=OLD)
    stored = after(stored, catalogue=[*OLD[:2], OLD[3]], successors={name: "flu"})
    with pytest.raises(HubRefusal, match="'flu' have 'dropsy'"):
        after(stored, catalogue=OLD)
    stored = saved_at(100, stored, questions=file, catalogue=OLD, no_splits=True)
    assert answers(stored) == sorted(ALL[:4])
    with pytest.raises(HubRefusal, match="split 'flu'"):
        with_confirmed(stored, [drawn("puffy", "flu", "FLU")])


def test_cases_with_a_parent_of_the_catalogues_codes_cost_a_rank_each():
    file = labelled(*["gout"] * 997, *["I50"] * 3, "I51", "pox")
    retired = after(after(None, questions=file, catalogue=[HEART, *OLD]), catalogue=OLD)
    whole = record_for(after(None, questions=labelled(*["gout"] * 1_000), catalogue=OLD))
    for plan in (
        plan_for(retired, catalogue=[LEFT, *OLD], no_splits=True),
        plan_for(None, questions=file, catalogue=[LEFT, *OLD]),
    ):
        assert rank_in(paid_for(whole, plan, None), 997) == rank_in(whole, 1_000) - 3
    many = plan_for(
        None, questions=labelled(*["gout"] * 900, *["I50"] * 100), catalogue=[LEFT, *OLD]
    )
    with pytest.raises(HubRefusal, match="100 cases have broader codes"):
        paid_for(whole, many, None)
    assert answers(after(retired, catalogue=[HEART, *OLD], no_splits=True)).count(HEART.text) == 3
    with pytest.raises(HubRefusal, match="'heart failure' have 'left failure'"):
        after(retired, catalogue=[HEART, LEFT, *OLD])


def test_a_calibration_that_remembers_editions_opens_and_keeps_its_bytes():
    (path,) = (Path(__file__).parents[1] / "samples/calibration-2-editions").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert (stored.history.widened_ms, stored.history.split_ms) == (100, (("heart failure", 100),))
    assert answers(after(stored, questions=labelled("ague"))) == ["flu"]


def test_row_numbers_that_shift_relabel_no_exported_case_and_refuse_no_new_row():
    def numbered(*texts):
        return [Condition(text, str(row)) for row, text in enumerate(texts, 1)]

    first = after(None, questions=labelled(*"abcc"), catalogue=numbered(*"abc"))
    second = reopened(after(first, catalogue=numbered(*"bc")))
    export = [each.case for each in cases_in(second)]
    assert answers(after(second, questions=export)) == [*"bcc"]
    assert answers(after(second, catalogue=numbered(*"bcd"), no_splits=True)) == [*"bcc"]


def test_a_merged_condition_that_returns_reworded_under_its_id_needs_the_file():
    weak = Condition("weak heart", "W")
    first = after(None, questions=labelled("gout", "W", "I50"), catalogue=[HEART, weak, *OLD])
    merged = reopened(after(first, catalogue=[HEART, *OLD], successors={weak.text: HEART.text}))
    back = [HEART, Condition("weak heart (disorder)", "W"), *OLD]
    with pytest.raises(HubRefusal, match="give a file"):
        after(merged, catalogue=back)
    file = labelled("gout", "weak heart", "I50")
    later = saved_at(100, merged, questions=file[:1], catalogue=back, no_splits=True)
    for stored in merged, later:
        with pytest.raises(HubRefusal, match="'weak heart' is an earlier name"):
            after(stored, questions=file, catalogue=back)
        edition = {"catalogue": back, "successors": {weak.text: "W"}, "no_splits": True}
        mended = after(stored, questions=file, **edition)
        assert answers(mended) == ["gout", HEART.text, "weak heart (disorder)"]
        assert answers(after(mended, questions=file)) == answers(mended)


@pytest.mark.parametrize("editions", [["axyb"], ["ab", "abx"], ["abx"]])
def test_a_new_row_takes_no_case_of_the_retired_one_whose_number_it_has(editions):
    def numbered(texts):
        return [Condition(text, str(row)) for row, text in enumerate(texts, 1)]

    stored = after(None, questions=labelled(*"aabc"), catalogue=numbered("abc"))
    for texts in editions:
        stored = reopened(after(stored, catalogue=numbered(texts), no_splits=True))
    assert answers(stored) == answers(after(stored, questions=labelled(*"aabc"))) == [*"aab"]
    assert with_confirmed(stored, [drawn("puffy", "c", "3")])[1].cases == 0


def test_cases_of_a_condition_that_is_split_with_no_codes_cost_a_rank_each():
    file, parts = labelled(*["gout"] * 997, *["flu"] * 3), [Condition("flu A"), Condition("flu B")]
    first = after(None, questions=file, catalogue=OLD)
    new = {each.text: [] for each in parts}
    retired = saved_at(100, first, catalogue=OLD[:1])
    assert plan_for(retired).terms.count("broad") == 0
    for stored in first, retired:
        assert plan_for(stored, catalogue=[OLD[0], *parts], origins=new).terms.count("broad") == 3
        split = saved_at(200, stored, catalogue=[OLD[0], *parts], origins=new)
        assert (
            plan_for(split).terms.count("broad")
            == plan_for(split, questions=file).terms.count("broad")
            == 3
        )


def test_an_answer_may_be_a_synonym_unless_conditions_share_it():
    named = [replace(OLD[0], synonyms=("podagra", "fever")), replace(OLD[1], synonyms=("fever",))]
    file = labelled("flu", "Podagra")
    assert answers(after(None, questions=file, catalogue=named)) == ["flu", "gout"]
    waiting = after(None, questions=file, catalogue=OLD)
    assert answers(after(waiting, catalogue=named)) == ["flu", "gout"]
    with pytest.raises(HubRefusal, match="'fever' is a synonym of both"):
        after(None, questions=labelled("flu", "fever"), catalogue=named)


def in_rows(*texts):
    return [Condition(text, str(row)) for row, text in enumerate(texts, 1)]


def renumbered_and_then_coded():
    """Row 2 is flu, which is merged, and then pox. Row 3 is the retired dropsy, and then ague."""
    first = in_rows("gout", "flu", "dropsy", "ague")
    stored = after(None, questions=labelled(*(e.text for e in first)), catalogue=first)
    second = in_rows("gout", "pox", "ague")
    stored = after(stored, catalogue=second, successors={"2": "gout"}, no_splits=True)
    coded = [Condition("gout", "M10"), Condition("pox", "B03"), Condition("ague", "B54")]
    return reopened(after(after(stored, catalogue=coded), catalogue=coded))


def test_a_map_by_number_does_not_take_the_cases_of_the_next_condition_in_that_row():
    stored = renumbered_and_then_coded()
    edition = Edition(stored.catalogue, stored, {})
    places = [edition.place_of("2", text) for text in ("flu", "pox")]
    assert [stored.catalogue.texts[place] for place in places] == ["gout", "pox"]


@pytest.mark.parametrize("row", ["2", "3"])
def test_an_id_that_two_conditions_have_had_is_refused_when_it_has_left_the_catalogue(row):
    stored = renumbered_and_then_coded()
    with pytest.raises(HubRefusal, match="give the answers as texts"):
        plan_for(stored, questions=labelled("gout", row))
    assert answers(after(stored, questions=labelled("1", "4"))) == ["ague", "gout"]


def test_an_export_does_not_name_a_retired_condition_by_a_number_that_another_has_had():
    stored = renumbered_and_then_coded()
    again = after(stored, questions=[each.case for each in cases_in(stored)])
    assert answers(again) == answers(stored)
    assert [each.candidates[0] for each in again.history.lacking("file")] == ["dropsy"]


def test_cases_of_a_condition_that_is_reworded_as_it_takes_in_another_cost_a_rank_each():
    old = [Condition(text) for text in ("gout", "flu", "ague")]
    stored = after(None, questions=labelled("gout", "gout", "flu", "ague"), catalogue=old)
    edition = {"catalogue": [old[0], Condition("grippe")], "successors": {"ague": "grippe"}}
    assert plan_for(stored, **edition).terms.count("broad") == 1
    assert plan_for(saved_at(5, stored, **edition)).terms.count("broad") == 1
    merged = plan_for(stored, catalogue=[old[0]], successors={"ague": "gout"})
    assert (merged.lacking, merged.terms.count("broad")) == (1, 0)


def test_spot_checks_from_before_a_split_lose_its_broad_answer(tmp_path):
    first = after(None, questions=labelled("gout", "I50"), catalogue=[HEART, *OLD])
    edition = {"catalogue": [HEART, LEFT, *OLD], "origins": {"left failure": ["I50"]}}
    stored = saved_at(5_000, first, questions=labelled("gout", "I50.1"), **edition)
    (path := tmp_path / "checks.csv").write_text(
        "question,answer\nan ankle swells,I50\na hot toe,gout\n"
    )
    epochs = Mock(tables=Mock(study=AsyncMock(side_effect=lambda f, *terms: f(*terms))))
    record = SimpleNamespace(
        guide="off", cohorts=(), bands=(), alpha=0.05, calibration_digest=b"new"
    )
    epoch = SimpleNamespace(record=record, calibration=stored)
    for written_s, asked in (4, ["a hot toe"]), (6, ["an ankle swells", "a hot toe"]):
        os.utime(path, (written_s, written_s))
        checks = spot_checks.SpotChecks(SpotCheckConfig(path), epochs, None, AsyncMock())
        asyncio.run(checks._follow(epoch))
        assert [each.question for each in checks._pool] == asked
