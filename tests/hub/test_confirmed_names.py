"""What a diagnosis means, when the catalogue has changed since its answer."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from concordance.epoch.record import Calibration, CalibrationQuestion, History
from concordance.hub.cases.editions import Edition
from concordance.hub.http.diagnoses import Diagnoses, ServedDiagnoses
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Candidate
from concordance.wire.catalogue import Catalogue, Condition


def after(old, new, split_ms=(), **successors):
    return Diagnoses(saved(old, new, split_ms, **successors))


def saved(old, new, split_ms=(), **successors):
    """What a hub keeps of an edition that came with this map."""
    old, new = (Catalogue([Condition(*each) for each in rows]) for rows in (old, new))
    edition = Edition(new, Calibration((), catalogue=old), successors)
    past = History(
        successors=tuple(edition.successors.items()),
        former=tuple(edition.former.items()),
        split_ms=split_ms,
    )
    return Calibration((), catalogue=new, history=past)


def test_renumbered_rows_change_no_diagnosis():
    now = after([("recurrent lupus", "2")], [("lupus", "2"), ("recurrent lupus", "3")])
    held = [Candidate("recurrent lupus", "2")]
    assert now.read("lupus", held) == (Candidate("lupus", "2"), False)
    assert now.read("3", held) == (Candidate("recurrent lupus", "3"), True)
    with pytest.raises(HubRefusal, match="send the text"):
        now.read("2", held)


@pytest.mark.parametrize("name", ["I50.9", "I50", "heart failure"])
def test_a_set_still_held_a_condition_that_has_since_been_merged(name):
    old = ("heart failure, unspecified", "I50.9")
    assert after([old], [("heart failure", "I50")]).read(name, [Candidate(*old)])[1]


def test_a_synonym_is_taken_for_a_hit_and_a_miss_alike_unless_conditions_share_it():
    rows = [("gout", "1", ("podagra", "GT")), ("goitre", "2", ("struma", "GT"))]
    now, held = after(rows, rows), [Candidate("gout", "1")]
    assert now.read("Podagra", held) == (Candidate("gout", "1"), True)
    assert now.read("struma", held) == (Candidate("goitre", "2"), False)
    with pytest.raises(HubRefusal, match="both 'goitre' and 'gout'"):
        now.read("GT", held)


OLD = [("gout", "A10"), ("croup", "B20"), ("dropsy", "C30")]
NEW = [("urate arthritis", "X1"), ("laryngotracheitis", "Y2")]


@pytest.mark.parametrize("hit", ["A10", "gout", "X1", "urate arthritis"])
@pytest.mark.parametrize("miss", ["B20", "croup", "Y2", "laryngotracheitis"])
def test_hits_and_misses_follow_a_map_under_the_names_of_either_edition(hit, miss):
    now, held = after(OLD, NEW, A10="X1", B20="Y2"), [Candidate("gout", "A10")]
    assert now.read(hit, held)[1]
    assert now.read(miss, held) == (Candidate("laryngotracheitis", "Y2"), False)


@pytest.mark.parametrize("name", ["C30", "dropsy", "A10.5", "quinsy", " "])
def test_a_name_with_no_successor_is_refused(name):
    with pytest.raises(HubRefusal, match="no id or text"):
        after(OLD, NEW, A10="X1", B20="Y2").read(name, [])


def test_an_earlier_name_of_a_condition_that_was_split_is_refused():
    now = after(OLD, NEW, split_ms=(("urate arthritis", 1),), A10="X1")
    with pytest.raises(HubRefusal, match="has split"):
        now.read("A10", [])


def test_a_map_goes_before_the_category_of_an_earlier_code():
    category, subtype = ("rosacea", "X58"), ("recurrent rosacea", "X58.2")
    now = after([category, subtype], [category, (subtype[0], "Y58.2")], **{"X58.2": "Y58.2"})
    assert now.read("X58.2", [Candidate(*category)]) == (Candidate(subtype[0], "Y58.2"), False)
    assert now.read("X58.2", [Candidate(*subtype)])[1]


@pytest.mark.parametrize("held", [[], [Candidate("gout", "1")], [Candidate("croup", "2")]])
def test_a_reused_id_is_refused_for_an_earlier_answer_whatever_its_set_held(held):
    old, new = [("gout", "1"), ("croup", "2")], [("croup", "1"), ("gout", "2")]
    for then in (Catalogue([Condition(*each) for each in old]), None):
        with pytest.raises(HubRefusal, match="send the text"):
            after(old, new).read("1", held, then)


def test_a_reused_id_is_taken_for_an_answer_of_this_edition():
    old, new = [("gout", "1"), ("croup", "2")], [("croup", "1"), ("gout", "2")]
    then, croup = Catalogue([Condition(*each) for each in new]), Candidate("croup", "1")
    assert after(old, new).read("1", [], then) == (croup, False)
    assert after(old, new).read("1", [croup], then) == (croup, True)


def is_covered(name, old, new, **moved):
    """By a set that held only the first of the old conditions."""
    first, second = saved(old, old), saved(old, new, **moved)

    async def load(number):
        return SimpleNamespace(calibration=first)

    record = SimpleNamespace(number=2, calibration_digest=b"")
    active = SimpleNamespace(record=record, calibration=second)
    diagnoses = ServedDiagnoses(SimpleNamespace(load=load, whole=AsyncMock(), active=active))
    return asyncio.run(diagnoses.read(name, [Candidate(*old[0])], 1))[1]


@pytest.mark.parametrize(
    ("name", "covered"), [("gout", True), ("A10", True), ("croup", False), ("B20", False)]
)
@pytest.mark.parametrize("merged", [("either", "X1"), ("gout", "A10")])
def test_f7_a_set_did_not_hold_a_sibling_that_has_since_been_merged(name, covered, merged):
    moved = {id: merged[1] for _, id in OLD[:2] if id != merged[1]}
    assert is_covered(name, OLD[:2], [merged], **moved) == covered


@pytest.mark.parametrize("name", ["croup", "B20"])
def test_f7_the_name_that_outlives_a_merge_stands_for_all_of_its_parts(name):
    assert is_covered(name, OLD[:2], [("croup", "B20")], A10="B20")


@pytest.mark.parametrize("name", ["B20.1", "B20.11"])
def test_f7_a_new_code_is_not_taken_for_the_category_that_it_had_been_in(name):
    assert is_covered(name, OLD[:2], [("gout", "B20.1"), ("croup", "B20")], A10="B20.1")


def test_f7_a_name_that_may_be_a_lost_id_is_refused_and_a_known_text_is_a_miss():
    case = SimpleNamespace(asked=CalibrationQuestion("", ("K40.1", "croup", "gout"), 0))
    diagnoses, held = Diagnoses(Calibration((case,))), [Candidate("gout")]
    assert diagnoses.read("Gout", held, ids_unknown=True) == (held[0], True)
    assert diagnoses.read("Croup", held, ids_unknown=True) == (Candidate("Croup"), False)
    assert diagnoses.read("K40.1", held) == (Candidate("K40.1"), False)
    with pytest.raises(HubRefusal, match="lacks its list's ids"):
        diagnoses.read("K40.1", held, ids_unknown=True)
