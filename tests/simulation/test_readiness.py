"""Outages that few questions show, or only some: every tool must still say so."""

import json
import threading
import time
from contextlib import suppress
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest

from concordance.client.errors import Refusal, TooManyMissing
from concordance.hub.answering import deciding
from concordance.hub.audit.record import Audit
from tests.clusters import eventually
from tests.end_to_end.test_monitoring import scrape
from tests.faults.scorers import FACTORY, script
from tests.simulation.calls import send
from tests.simulation.test_services import add_lists, answers

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def cause_at(consortium, hub):
    """Why it is unready, as `/health/ready`, the status and the metrics must agree."""
    cluster, cause = consortium.cluster, None
    try:
        urlopen(f"{cluster.urls[hub]}/health/ready").close()
    except HTTPError as error:
        cause = json.load(error)["detail"]
    assert cluster.status(hub).refusing == cause
    assert scrape(cluster.urls[hub], cluster.token)["answering",] == (cause is None)
    return cause


def assert_all_name(consortium, late):
    for hub in consortium.hubs:
        assert "late or failing" in cause_at(consortium, hub)
        status = consortium.cluster.status(hub)
        assert [each.name for each in status.nodes if each.missing] == late
        assert any("so questions are refused" in each for each in status.alerts)
    assert "questions are refused" in consortium.command("status").stdout


def assert_recovers(consortium):
    def statuses():
        return map(consortium.cluster.status, consortium.hubs)

    eventually(lambda: not any(each.refusing or each.budget_in_use for each in statuses()), 10)
    assert not any(cause_at(consortium, hub) for hub in consortium.hubs)


def test_one_refusal_is_enough_to_name_nodes_that_stall(consortium):
    consortium.cluster.restart(*(late := consortium.nodes[:3]), lie="stall")
    with pytest.raises(TooManyMissing):
        consortium.ask()
    for wait_s in 2, 120:
        time.sleep(wait_s)
        assert_all_name(consortium, late)
    consortium.cluster.restart(*late)
    assert_recovers(consortium)


def test_nodes_that_are_late_only_part_of_the_time_are_named_throughout(consortium):
    cluster, late, done = consortium.cluster, consortium.nodes[:3], threading.Event()

    def stutter():
        while not done.is_set():
            cluster.pause(*late)
            time.sleep(0.9)
            cluster.resume(*late)
            time.sleep(0.3)

    (stuttering := threading.Thread(target=stutter)).start()
    answered = 0
    try:
        for index in range(60):
            with suppress(TooManyMissing):
                answered += bool(consortium.ask(consortium.hubs[index % 3], index))
            time.sleep(0.1)
        for _ in range(20):
            time.sleep(0.7)
            assert_all_name(consortium, late)
    finally:
        done.set()
        stuttering.join()
    assert 10 < answered < 50
    assert_recovers(consortium)


def test_a_hub_that_raises_on_every_question_says_so_and_pages(consortium, monkeypatch):
    cluster = consortium.cluster
    with monkeypatch.context() as patch:
        patch.setattr(deciding, "describe_kept", lambda *_: 1 / 0)
        with pytest.raises(Refusal, match="internal_error"):
            consortium.ask("hub-0")
        time.sleep(1)
        assert "fail inside this hub" in cause_at(consortium, "hub-0")
        assert scrape(cluster.urls["hub-0"], cluster.token)["refusals_total", "internal_error"] == 1
        assert any("internal_error" in each for each in cluster.status("hub-0").alerts)
    assert_recovers(consortium)
    cluster.processes["hub-0"].log.write_text("")  # which has the tracebacks


def test_the_status_shows_that_a_second_service_refuses_every_question(make_consortium):
    consortium = make_consortium(scorer=FACTORY, hubs=1)
    consortium.first_epoch(deadline_ms=1_000)
    add_lists(consortium, deadline_ms=150)
    cluster, late = consortium.cluster, consortium.nodes[:3]
    for name in late:
        script(cluster, name, delay_s=0.3)
    with pytest.raises(TooManyMissing):
        answers(consortium, "lists", "hub-0")
    for wait_s in 10, 120:
        time.sleep(wait_s)
        consortium.ask()
        status = cluster.status("hub-0")
        assert status.refusing.startswith("in the service lists, too many nodes")
        assert [each.name for each in status.nodes if each.missing] == late
        assert any("so questions are refused" in each for each in status.alerts)
        assert urlopen(f"{cluster.urls['hub-0']}/health/ready").status == 200
    assert "not answering" in consortium.command("status", "--service", "lists").stdout
    assert "not answering" not in consortium.command("status", "--service", "default").stdout
    for name in late:
        script(cluster, name, delay_s=0)
    assert_recovers(consortium)


def test_a_hub_is_unready_while_its_questions_fail_in_the_audit_record(consortium, monkeypatch):
    with monkeypatch.context() as broken:
        broken.setattr(Audit, "add", lambda *_: 1 / 0)
        for _ in range(5):
            assert not cause_at(consortium, "hub-0")
            body = {"question": consortium.history.questions[0].question}
            assert send(consortium, "hub-0", "POST", "/v1/answers", body)[0] == 500
        time.sleep(10)
        assert "fail inside this hub" in cause_at(consortium, "hub-0")
    consortium.ask("hub-0")
    assert not cause_at(consortium, "hub-0")
    for process in consortium.cluster.processes.values():
        process.log.write_text("")  # or the fault's traceback would fail the clean-up
