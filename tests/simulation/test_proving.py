"""A pilot that starts from drawn cases gets only leads, until confirmed diagnoses prove it."""

import json
import time

import pytest
from msgspec.structs import replace

from concordance.client.errors import NotFound, NotProven
from concordance.hub.ledger import confirmations
from concordance.wire.api import Answer, Leads
from tests.clusters import eventually

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@pytest.fixture
def pilot(make_consortium, monkeypatch):
    """Its cases name their answers, which live questions don't. Every question is sampled."""
    monkeypatch.setattr(confirmations, "HIGHEST_CHANCE", 1)
    pilot = make_consortium()
    pilot.live, pilot.cases = (
        pilot.cases[300:],
        [
            replace(e, question=f"{e.question} {e.answer}", fewest_words=9)
            for e in pilot.cases[:300]
        ],
    )
    pilot.first_epoch(allow_named_diagnoses=True)
    return pilot


def test_no_interface_claims_coverage_from_drawn_cases(pilot):
    case = pilot.live[0]
    with pilot.client() as client:
        with pytest.raises(NotProven) as refused:
            client.ask(case.question)
        leads = client.ask(case.question, accept_unproven=True)
        assert isinstance(leads, Leads) and leads.holds(case.answer) and leads.sampled
        for each in refused.value.problem, leads:
            assert client.confirm(each.answer_id, case.question, case.answer).sampled
            assert client.audit_summary(each.answer_id).unproven
        assert client.explain(leads.answer_id).matches
        with pytest.raises(NotFound, match="no node was asked"):
            client.explain(refused.value.problem.answer_id)
        assert client.status().live_coverage is None
    asked = json.loads(pilot.command("ask", case.question, "--accept-unproven", "--json").stdout)
    assert asked["leads"] and not {"answers", "coverage", "not_excluded"} & asked.keys()
    said = pilot.command("ask", case.question, "--accept-unproven").stdout
    assert "only leads" in said and "95%" not in said
    assert "concordance confirm hub-" in pilot.command("ask", case.question, check=False).stderr
    (file := pilot.cluster.directory / "live.jsonl").write_text(
        "\n".join(json.dumps({"question": e.question, "answer": e.answer}) for e in pilot.live[:9])
    )
    found = json.loads(pilot.command("evaluate", file, "--accept-unproven", "--json").stdout)
    assert (found["answered"], found["coverage"], found["leads"]["questions"]) == (0, None, 9)
    assert "not_proven" in pilot.command("evaluate", file, check=False).stderr
    listed = pilot.command("audit").stdout
    assert "(only leads)" in listed and "(not proven" in listed and "(empty set)" not in listed
    time.sleep(20)
    status = pilot.command("status").stdout
    assert "coverage not proven" in status and "2 are confirmed" in status

    pilot.cluster.stop(*pilot.nodes[:3])
    with pytest.raises(Exception, match="too_many_missing"):
        pilot.ask(accept_unproven=True)


def test_p1_hubs_prove_the_epoch_by_themselves_once_the_last_diagnoses_have_come(pilot):
    pilot.cluster.restart(*pilot.nodes[:2], lie="hide")
    with pilot.client() as client:
        ids = []
        for at, case in enumerate(pilot.live[:300]):
            try:
                ids.append(client.ask(case.question, accept_unproven=at % 2 == 0).answer_id)
            except NotProven as refusal:
                ids.append(refusal.problem.answer_id)
        waiting = [*zip(ids, pilot.live, strict=False)]
        for id, case in waiting[5:]:
            client.confirm(id, case.question, case.answer)
        time.sleep(60)
        assert client.status().epoch.unproven
        pilot.cluster.kill("hub-0")  # so that another replica has to act
        for id, case in waiting[:5]:
            client.confirm(id, case.question, case.answer)
        eventually(lambda: not client.status().epoch.unproven, 300)
        epoch = client.status().epoch
        assert epoch.questions == 300
        assert {each.kind for each in client.cases(epoch.number)} == {"confirmed"}
        answers = [client.ask(e.question, accept_unproven=True) for e in pilot.live[300:400]]
    sets = [
        (e, case)
        for e, case in zip(answers, pilot.live[300:], strict=False)
        if isinstance(e, Answer)
    ]
    assert len(sets) > 90 and sum(e.holds(case.answer) for e, case in sets) >= 0.95 * len(sets)
    time.sleep(120)
    assert pilot.command("calibrate", "--if-changed").returncode == 0
    assert pilot.ask().coverage == 0.95


def test_evaluate_leaves_no_report_unwritten_in_silence(pilot, tmp_path):
    cases, report = tmp_path / "live.jsonl", tmp_path / "report.html"
    rows = (json.dumps({"question": e.question, "answer": e.answer}) for e in pilot.live[:9])
    cases.write_text("\n".join(rows))
    done = pilot.command("evaluate", cases, "--accept-unproven", "--report", report)
    assert "No report was written" in done.stderr
