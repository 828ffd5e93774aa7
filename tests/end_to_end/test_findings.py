"""A hub reads each question once, shows its reading, and takes findings as data."""

import json

import pytest

from concordance import Client
from concordance.client.errors import InvalidRequest, Refusal
from concordance.reading.findings import Finding
from concordance.reading.questions import read_question
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from tests.clusters import concordance, labelled


def test_an_answer_shows_its_reading_and_findings_borrow_no_proof(shared_cluster):
    case = labelled(shared_cluster)[0]
    question = f"No fever, terrible cough. Mother had gout. Sin rash. {case.question}"
    with Client.from_profile(shared_cluster.profile) as client:
        answer = client.ask(question, case.candidates)
        with pytest.raises(Refusal) as refusal:
            client.ask(candidates=case.candidates, findings=answer.reading)
        with pytest.raises(InvalidRequest, match="a name"):
            client.ask(candidates=case.candidates, findings=[Finding("Mr Okafor")])
    first = [Finding("fever", "absent"), Finding("terrible cough"), Finding("gout", "relative")]
    assert (answer.reading[:3], answer.unread) == (first, ["Sin rash"])
    assert refusal.value.problem.code == "not_proven"
    listed = [word for each in case.candidates for word in ("-c", each)]
    said = concordance("ask", question, *listed, "--profile", shared_cluster.profile).stdout
    assert "Read as absent: fever" in said and "Not read: Sin rash" in said


def test_cases_of_findings_prove_sets_and_the_nodes_score_just_the_reading(make_cluster):
    cluster = make_cluster()
    typed = [each for each in labelled(cluster, "calibration") if each.group != "rare"][:500]
    cases = [
        LabelledQuestion("", e.answer, e.candidates, findings=read_question(e.question).findings)
        for e in typed
    ]
    case = next(each for each in labelled(cluster) if each.group == "common")
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(questions=typed))
        as_typed = client.ask(case.question, case.candidates, trace=True)
        client.calibrate(CalibrationRequest(questions=cases))
        findings = as_typed.reading

        def ask(findings):
            return client.ask("ignored", case.candidates, findings=findings, trace=True)

        first, symptom, *rest = findings
        as_data, denied = ask(findings), ask([first, Finding(symptom.text, "absent"), *rest])
        assert client.confirm(as_data.answer_id, "ignored", case.answer, findings=findings).covered
        with pytest.raises(InvalidRequest):
            client.confirm(denied.answer_id, "ignored", case.answer, findings=findings)
    assert as_data.reading == findings and as_data.coverage == 0.95
    for name in as_data.trace.levels.keys() & as_typed.trace.levels.keys():
        assert as_data.trace.levels[name] == as_typed.trace.levels[name]
    assert denied.trace.levels != as_data.trace.levels
    options = [word for each in findings for word in ("-f", f"{each.mark}:{each.text}")]
    options += [word for each in case.candidates for word in ("-c", each)]
    said = concordance("ask", *options, "--json", "--profile", cluster.profile).stdout
    assert [each["text"] for each in json.loads(said)["reading"]] == [e.text for e in findings]
