"""What to check next: that it tells conditions apart, keeps the set, and shows no patient."""

import json
from collections import Counter

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from concordance import Client
from concordance.client.errors import InvalidRequest
from concordance.epoch.record import Calibration, CalibrationQuestion, History, ScoredQuestion
from concordance.hub.checks.case_counts import FLOOR, counts_in, key_of
from concordance.hub.checks.choosing import checks_for
from concordance.reading.findings import as_question
from concordance.reading.questions import read_question
from concordance.wire.api import (
    Answer,
    CalibrationRequest,
    Check,
    Checks,
    ChecksRequest,
    Finding,
    KeptCandidate,
    Term,
)
from tests.clusters import LONGEST_DEADLINE_MS, calibrate, concordance, labelled

CONDITIONS = ("flu", "gout", "measles", "mumps")


def patients(condition, count, findings):
    """Each also has a finding of their own."""
    return [(f"{findings}, sign {condition}{at}", condition) for at in range(count)]


def counts_of(cases, **history):
    asked = (
        CalibrationQuestion(text, CONDITIONS, CONDITIONS.index(condition), id=str(at))
        for at, (text, condition) in enumerate(cases)
    )
    scored = tuple(ScoredQuestion(each, ()) for each in asked)
    return counts_in(None, Calibration(scored, history=History(**history)))


USUAL = [
    *patients("flu", 20, "Fever, cough"),
    *patients("gout", 20, "Fever, tophi"),
    *patients("measles", 20, "Fever, cough, rash"),
]
COUNTS = counts_of(USUAL)


def advice(conditions, learned=(), reading=(), counts=COUNTS):
    return checks_for(counts, 1, conditions, reading, learned)


def test_it_names_what_differs_and_which_way_that_points():
    assert advice(["flu", "measles"]).checks == [Check("rash", ["measles"], ["flu"])]
    named = {each.finding for each in advice(["flu", "gout", "measles"]).checks}
    assert named == {"cough", "rash", "tophi"}
    assert advice(["flu"]).checks == advice([]).checks == advice(["a", "b"]).checks == []


def test_what_is_learnt_moves_conditions_the_way_that_was_said():
    assert advice(["flu", "measles"], [Finding("Rashes")]).order == ["measles", "flu"]
    assert advice(["measles", "flu"], [Finding("rash", "absent")]).order == ["flu", "measles"]


def test_nothing_known_is_suggested_or_weighed_twice():
    assert advice(["flu", "measles"], [Finding("rash", "absent")]).checks == []
    found = advice(["flu", "measles"], [Finding("rash")], [Finding("rash for 3 days")])
    assert found == Checks(1, ["flu", "measles"], [], ["rash"])
    others = [Finding("rash", "relative"), Finding("hiccups")]
    found = advice(["flu", "measles"], others)
    assert found.order == ["flu", "measles"]
    assert found.unweighed == ["family history of rash", "hiccups"]


@pytest.mark.parametrize("mark", ["relative", "sought"])
def test_a_finding_that_is_not_known_of_the_patient_is_still_open(mark):
    other, both = Finding("rash", mark), ["flu", "measles"]
    assert advice(both, reading=[other]).checks == advice(both, [other]).checks
    assert advice(both, reading=[other]).checks == advice(both).checks != []
    assert advice(both, [Finding("rash")], [other]).order == ["measles", "flu"]
    assert advice(both, [other, Finding("rash")]).order == ["measles", "flu"]


def counts_of_values(test, flu, gout):
    values = [("flu", each) for each in flu] + [("gout", each) for each in gout]
    return counts_of((f"{test} {e}, sign {name}{at}", name) for at, (name, e) in enumerate(values))


SODIUM = counts_of_values("Na", flu=range(110, 130), gout=[140] * 20)


@pytest.mark.parametrize("values", [range(110, 130), [121] * 20])
def test_a_value_is_counted_by_its_level_and_no_patients_number_is_shown(values):
    counts = counts_of_values("Na", flu=values, gout=[140] * 20)
    assert advice(["gout", "flu"], counts=counts).checks == [Check("low sodium", ["flu"], ["gout"])]


@pytest.mark.parametrize(
    ("result", "first"),
    [
        (Finding("low sodium"), "flu"),
        (Finding("Na 112"), "flu"),
        (Finding(code="LOINC:2951-2", value=128, unit="mmol/L"), "flu"),
        (Finding("Na 140"), "gout"),
        (Finding("Na 158"), "gout"),
    ],
)
def test_any_value_of_a_test_settles_its_check(result, first):
    found = advice(sorted(["flu", "gout"], key=first.__eq__), [result], counts=SODIUM)
    assert (found.order[0], found.checks, found.unweighed) == (first, [], [])
    reading = read_question(as_question([result])).findings
    assert advice(["flu", "gout"], reading=reading, counts=SODIUM).checks == []


@pytest.mark.parametrize(("age", "first"), [("45 year old", "flu"), ("2 month old", "gout")])
def test_a_value_that_is_learnt_is_judged_by_the_age_in_the_first_question(age, first):
    counts = counts_of_values("heart rate", flu=[130] * 20, gout=[70] * 20)
    conditions = sorted(["flu", "gout"], key=first.__eq__)
    assert advice(conditions, [Finding("heart rate 130")], [Finding(age)], counts).order[0] == first


def test_too_few_cases_never_speak_against_a_condition():
    counts = counts_of(USUAL + patients("mumps", FLOOR - 1, "rash") + patients("mumps", 1, "fever"))
    rash = next(
        e for e in advice(["mumps", "measles"], counts=counts).checks if e.finding == "rash"
    )
    assert rash == Check("rash", ["measles"], [])


@pytest.mark.parametrize("words", ["45-year-old man with rash", "72F with rash", "Rash for 2 days"])
def test_a_finding_is_counted_apart_from_age_and_duration(words):
    assert key_of(Finding(words)) == key_of(Finding("rash")) != b""


def test_only_the_patients_own_present_findings_count():
    cases = patients("mumps", 20, "No tophi. Mother has rash. Parotitis")
    assert [*counts_of(cases).having["mumps"]] == [key_of(Finding("parotitis"))]


def test_nothing_shows_of_fewer_patients_than_the_floor():
    def with_(more):
        return counts_of(USUAL + more)

    few = patients("gout", FLOOR - 1, "blue ears")
    assert with_(few) == with_(patients("mumps", FLOOR - 1, "blue ears")) == COUNTS
    retold = [("blue ears", "gout"), *few, *((f"{text}.", name) for text, name in few)]
    assert with_(retold) == COUNTS
    assert "blue ears" in with_(patients("gout", FLOOR, "blue ears")).wordings.values()


def test_a_wording_needs_the_floor_too():
    cases = patients("gout", 3, "blue ears") + patients("gout", 6, "blue ear")[3:]
    assert counts_of(cases).having == {}


@pytest.mark.parametrize("kind", ["drawn", "copies"])
def test_cases_that_a_liar_could_have_written_or_that_repeat_give_no_advice(kind):
    planted = patients("gout", 50, "invented sign")
    assert counts_of(planted + USUAL, **{kind: tuple(map(str, range(50)))}) == COUNTS


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.sampled_from([*CONDITIONS, "other"])),
    st.lists(
        st.builds(
            Finding,
            st.sampled_from(["rash", "cough", "tophi", "fever", "?"]),
            st.sampled_from(["present", "absent", "sought"]),
        )
    ),
)
def test_nothing_learnt_adds_or_drops_a_condition(conditions, learned):
    assert sorted(advice(conditions, learned).order) == sorted(conditions)


def test_even_a_wrong_reply_only_reorders_and_keeps_the_gravest_first():
    kept = [KeptCandidate("a", 0, must_not_miss=True), KeptCandidate("b", 0), KeptCandidate("c", 0)]
    answer = Answer("id", 1, 0.95, True, [*kept, KeptCandidate("d", 0, precaution=True)], [], [])
    after = Checks(2, ["d", "x", "c"], [], []).reordered(answer)
    assert [each.text for each in after.answers] == ["a", "c", "b", "d"]
    assert (after.answer_id, after.epoch, after.coverage) == ("id", 1, 0.95)


@pytest.mark.parametrize(
    "fields",
    [
        {"conditions": ["a"] * 1001},
        {"learned": [{"mark": "absent"}]},
        {"learned": [{"text": "rash"}] * 101},
        {"reading": [{"text": "rash " * 9000}]},
    ],
)
def test_a_request_past_its_limits_is_refused(fields):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"conditions": ["a"]} | fields, ChecksRequest)


def test_a_follow_up_needs_no_node_and_is_no_new_answer(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(hubs=1, deadline_ms=LONGEST_DEADLINE_MS))
    with Client.from_profile(cluster.profile) as client:
        for case in labelled(cluster):
            answer = client.ask(case.question, case.candidates)
            if checks := client.checks(answer).checks:
                break
        options = [word for text in case.candidates for word in ("-c", text)]
        shown = concordance("ask", case.question, *options, "--next", "--profile", cluster.profile)
        assert f"  {checks[0].finding}\n    if present, for: " in shown.stdout
        recorded = client.audit().answers
        cluster.kill(*cluster.nodes)
        assert client.checks(answer).checks == checks
        found = client.checks(answer, [Finding(checks[0].finding, "absent")])
        assert not found.unweighed and checks[0].finding not in {e.finding for e in found.checks}
        with pytest.raises(InvalidRequest):
            client.checks(answer, [Finding()])

        (saved := tmp_path / "set.json").write_bytes(msgspec.json.encode(answer))
        command = "checks", saved, "-f", f"absent:{checks[0].finding}", "--profile", cluster.profile
        assert json.loads(concordance(*command, "--json").stdout) == msgspec.to_builtins(found)
        lines = concordance(*command).stdout.splitlines()[1 : 1 + len(answer.answers)]
        assert [line.strip() for line in lines] == [e.text for e in found.reordered(answer).answers]
        saved.write_text("{}")
        assert "is not one set" in concordance(*command, check=False).stderr
        assert client.audit().answers == recorded


def test_what_was_learnt_is_read_by_the_services_vocabulary(make_cluster):
    calibrate(cluster := make_cluster(hubs=1))
    with Client.from_profile(cluster.profile) as client:
        answers = (client.ask(each.question, each.candidates) for each in labelled(cluster))
        answer = next(each for each in answers if client.checks(each).checks)
        name, coded = client.checks(answer).checks[0].finding, [Finding(code="HP:0000001")]
        assert client.checks(answer, coded).unweighed == ["HP:0000001"]
        calibrate(cluster, vocabulary=[Term(name, ["HP:0000001"])])
        assert client.checks(answer, coded) == client.checks(answer, [Finding(name)])
        assert client.checks(answer, coded).unweighed == []


def test_a_check_that_is_given_back_is_not_reworded(make_cluster):
    """A value's level may be a vocabulary's synonym of something else."""
    cluster = make_cluster(hubs=1)
    cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"][:500]
    (condition, _), (rival, _) = Counter(each.answer for each in cases).most_common(2)
    for each in cases:
        each.question += " Na 121." * (each.answer == condition)
    vocabulary = [Term("hyponatremia", synonyms=["low sodium"])]
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(questions=cases, vocabulary=vocabulary))
        kept = [KeptCandidate(rival, 0), KeptCandidate(condition, 0)]
        answer = Answer("id", 1, 0.95, True, kept, [], [])
        found = client.checks(answer, [Finding("low sodium")])
        assert (found.order, found.unweighed) == ([condition, rival], [])
