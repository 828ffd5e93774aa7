"""Several services in one consortium: what one does leaves the others' sets as they were."""

import codecs
import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

import pytest
from msgspec.structs import replace

from concordance.client.errors import Conflict, Forbidden, NotCalibrated, NotFound, NotProven
from concordance.lab.chaos.history import Fault
from concordance.measure.load.recheck import recheck
from concordance.wire.api import BRIDGE_S, CalibrationRequest, TokenRequest
from tests.clusters import eventually, labelled

pytestmark = [pytest.mark.simulated, pytest.mark.long]

QUESTIONS = 20


def with_lists(consortium, part):
    return [each for each in labelled(consortium.cluster, part) if each.group == "common"]


def calibrate(consortium, service, hub="hub-0", **fields):
    with consortium.client(hub) as client:
        report = client.calibrate(CalibrationRequest(**fields), service=service)
    assert report.outcome in ("acknowledged", "unchanged"), report
    return report


def add_lists(consortium, name="lists", first=300, **fields):
    """A service whose questions bring their lists. The default one has a catalogue."""
    cases = with_lists(consortium, "calibration")[first : first + 300]
    return calibrate(consortium, name, questions=cases, **fields)


def index_again(consortium, name):
    cluster = consortium.cluster
    notes = (cluster.workload / f"{name}.jsonl").read_text().splitlines(keepends=True)
    (export := cluster.directory / "export.jsonl").write_text("".join(notes[len(notes) // 8 :]))
    consortium.command("node", "index", cluster.config_path(name), export)
    time.sleep(2)


def answers(consortium, service, hub="hub-1", **terms):
    with consortium.client(hub) as client:
        is_open = client.summary(service=service).conditions
        return [
            client.ask(e.question, None if is_open else e.candidates, service=service, **terms)
            for e in with_lists(consortium, "heldout")[:QUESTIONS]
        ]


def sets(consortium, service):
    found = answers(consortium, service)
    assert all(each.service == service and not each.missing for each in found)
    return [([kept.text for kept in each.answers], each.bridged) for each in found]


def summaries(consortium):
    with consortium.client("hub-1") as client:
        return {each.service: each for each in client.services()}


def test_calibrating_reverting_and_removing_a_service_change_no_set_of_another(make_consortium):
    consortium = make_consortium(bridge_s=BRIDGE_S)
    consortium.first_epoch()
    before = sets(consortium, "default")
    add_lists(consortium, deadline_ms=900, cap=1)
    first = sets(consortium, "lists")
    assert sets(consortium, "default") == before

    index_again(consortium, "hospital-03")  # which a service's new cases must not take up
    add_lists(consortium, first=600, cap=0.1)
    assert all(is_bridged for _, is_bridged in sets(consortium, "lists"))
    assert sets(consortium, "default") == before
    eventually(lambda: not summaries(consortium)["lists"].bridges, 2 * BRIDGE_S)
    assert sets(consortium, "lists") != first

    consortium.command("revert", "--service", "lists")
    eventually(lambda: not summaries(consortium)["lists"].bridges, 2 * BRIDGE_S)
    assert sets(consortium, "lists") == first
    assert [each.deadline_ms for each in summaries(consortium).values()] == [400, 900]

    consortium.command("service", "remove", "lists")
    assert sets(consortium, "default") == before
    assert summaries(consortium)["default"].last_change == 1
    with pytest.raises(NotFound, match="no service is named lists; the epoch has default"):
        consortium.ask(service="lists")
    assert "only service" in consortium.command("service", "remove", "default", check=False).stderr


def test_a_hub_builds_no_table_of_any_service_or_bridge_after_a_power_cut(make_consortium):
    consortium = make_consortium(bridge_s=3_600)
    consortium.first_epoch()
    add_lists(consortium)
    consortium.command("mute", "hospital-03")
    time.sleep(10)
    log = consortium.cluster.processes["hub-0"].log  # which has calibrated
    injection = consortium.cut_power("hub-0")
    before = len(log.read_bytes())
    consortium.mend(injection)
    time.sleep(15)
    assert answers(consortium, "lists", "hub-0")[0].bridged
    after = log.read_bytes()[before:]
    assert (after.count(b"read a cutoff table"), after.count(b"built a cutoff table")) == (4, 0)


def test_a_night_scores_a_changed_hospital_for_every_service_in_one_epoch(consortium):
    added = add_lists(consortium).epoch
    before = {name: sets(consortium, name) for name in ("default", "lists")}
    assert calibrate(consortium, None, if_changed=True).outcome == "unchanged"
    index_again(consortium, "hospital-03")
    report = calibrate(consortium, None, if_changed=True)
    assert "Only the members that have changed were scored: hospital-03" in report.notes
    assert [each.last_change for each in summaries(consortium).values()] == [added + 1] * 2
    assert all(sets(consortium, name) != before[name] for name in before)
    with consortium.client() as client:
        traced = answers(consortium, "lists", trace=True)
        assert recheck(traced, lambda at: client.epoch(at, service="lists"), []) == (QUESTIONS, [])

    add_lists(consortium, first=600)
    refused = consortium.command("revert", added, check=False).stderr
    assert "the service lists has changed since" in refused

    index_again(consortium, "hospital-04")  # a forced night is not overtaken by its own followers
    report = calibrate(consortium, None, if_changed=True, force=True)
    assert "The service lists needs no more" in report.notes


def test_a_bad_night_is_reverted_in_every_service(consortium):
    add_lists(consortium)
    before = {name: sets(consortium, name) for name in ("default", "lists")}
    index_again(consortium, "hospital-03")
    calibrate(consortium, "lists")
    assert all(sets(consortium, name) != before[name] for name in before)
    assert "So has lists" in consortium.command("revert").stdout
    assert [each.last_change for each in summaries(consortium).values()] == [4, 4]


def test_every_service_follows_a_change_of_members_and_an_operators_muting(make_consortium):
    consortium = make_consortium(budget=1)
    consortium.first_epoch()
    consortium.command("mute", "hospital-00")
    add_lists(consortium)
    assert [each.muted for each in summaries(consortium).values()] == [["hospital-00"]] * 2
    consortium.command("member", "remove", "hospital-06")
    add_lists(consortium, "more", first=600)
    consortium.cluster.kill("hospital-06")
    consortium.command("mute", "hospital-00", "--lift")
    found = summaries(consortium)
    assert list(found) == ["default", "lists", "more"]
    assert all(len(each.members) == 6 and not each.muted for each in found.values())
    assert all(sets(consortium, name) for name in found)

    add_lists(consortium, "most")
    with pytest.raises(Conflict, match="at most 4 services"):
        add_lists(consortium, "too-many")


def test_two_hubs_calibrate_two_services_at_once_and_lose_neither(consortium):
    with ThreadPoolExecutor(2) as threads:
        one = threads.submit(add_lists, consortium, "one", hub="hub-0")
        two = threads.submit(add_lists, consortium, "two", 600, hub="hub-1")
    assert one.result().epoch != two.result().epoch
    assert list(summaries(consortium)) == ["default", "one", "two"]


def test_a_node_that_was_down_for_one_service_is_taken_back_without_the_other(consortium):
    before = sets(consortium, "default")
    with consortium.during(Fault("kill", ("hospital-02",))):
        add_lists(consortium)
    assert [each.muted for each in summaries(consortium).values()] == [[], ["hospital-02"]]
    eventually(lambda: not summaries(consortium)["lists"].muted, 120)
    assert summaries(consortium)["default"].last_change == 1
    assert sets(consortium, "default") == before


def test_a_consortium_needs_no_default_service(make_consortium):
    add_lists(consortium := make_consortium())
    assert sets(consortium, "lists")
    assert not consortium.cluster.status("hub-0").refusing
    with pytest.raises(NotCalibrated, match="name one of the others: lists"):
        consortium.ask()
    for_default = {"catalogue": consortium.history.catalogue}
    assert calibrate(consortium, None, if_changed=True, **for_default).outcome == "unchanged"
    consortium.first_epoch()
    assert list(summaries(consortium)) == ["default", "lists"]


def test_answers_are_recorded_explained_sampled_and_confirmed_in_their_own_service(consortium):
    named = {each.answer for each in consortium.cases}
    few = [each for each in consortium.history.catalogue if {each.text, each.id} & named]
    calibrate(consortium, "few", questions=consortium.cases[300:600], catalogue=few)
    cases = consortium.history.questions[: 2 * QUESTIONS]
    with consortium.client("hub-0") as client:
        asked = [(e, client.ask(e.question, service=n)) for e in cases for n in ("default", "few")]
        for case, answer in asked:
            if answer.sampled and answer.service == "few":
                client.confirm(answer.answer_id, case.question, case.answer)
    consortium.mend(consortium.cut_power(*consortium.hubs))
    consortium.cluster.wait_ready(*consortium.hubs)
    with consortium.client() as client:
        recorded = {each.answer_id: each for each in client.audit().answers}
        for _, answer in asked:
            summary = recorded[answer.answer_id]
            assert summary.service == answer.service
            assert [e.text for e in summary.answers] == [e.text for e in answer.answers]
        assert all(client.explain(answer.answer_id).matches for _, answer in asked[-2:])
        drawn = sum(answer.sampled for _, answer in asked if answer.service == "few")
        live = client.status(service="few").live_coverage
        assert live.sampled == live.confirmed == drawn
        assert client.status().live_coverage is None


def test_questions_that_are_refused_for_their_words_raise_the_alert(consortium):
    add_lists(consortium)
    with consortium.client("hub-1") as client:
        for case in with_lists(consortium, "heldout")[:30]:
            odd = codecs.encode(case.question.lower(), "rot13")
            with pytest.raises(NotProven):
                client.ask(odd, case.candidates, service="lists")
        [alert] = client.status().alerts
        assert alert.startswith("questions_unusual: in the service lists, ")


def test_each_service_has_its_own_alerts_and_metrics(consortium):
    add_lists(consortium)
    with consortium.client("hub-1") as client:
        for case in with_lists(consortium, "heldout")[:30]:
            odd = f"{case.question} {codecs.encode(case.question.lower(), 'rot13')}"
            client.ask(odd, case.candidates, service="lists")
        client.ask(consortium.history.questions[0].question)
        [alert] = client.status().alerts
        assert alert.startswith("questions_unusual: in the service lists, ")
        assert not client.status(service="default").alerts
    headers = {"Authorization": f"Bearer {consortium.cluster.token}"}
    with urlopen(Request(f"{consortium.cluster.urls['hub-1']}/metrics", headers=headers)) as reply:
        lines = reply.read().decode().splitlines()
    assert {
        'concordance_alert{kind="questions_unusual",service="lists"} 1.0',
        'concordance_alert{kind="questions_unusual"} 0.0',
        'concordance_set_size_count{service="lists"} 30.0',
        "concordance_set_size_count 1.0",
    } <= set(lines)


def test_a_token_may_be_limited_to_some_services(consortium):
    add_lists(consortium)
    token = consortium.command("token", "issue", "ward", "--service", "lists").stdout.strip()
    assert answers(consortium, "lists", token=token)
    with pytest.raises(Forbidden, match="ward may not use the service default"):
        consortium.ask(token=token)
    with consortium.client() as client:
        assert {e.name: e.services for e in client.tokens()}["ward"] == ("lists",)
        with type(client)(replace(client.profile, token=token, admin_token=None)) as limited:
            assert [each.service for each in limited.services()] == ["lists"]
            for call in limited.catalogue, limited.edition, lambda: limited.reasons("a cough"):
                with pytest.raises(Forbidden):
                    call()
    with pytest.raises(ValueError, match="role `ask`"):
        TokenRequest("root", "admin", services=("lists",))


def test_pruning_counts_each_services_own_calibrations(consortium):
    calibrate(consortium, None, questions=consortium.cases[300:600])
    for first in 0, 300, 600:
        add_lists(consortium, first=first)

    def kept(service, epochs):
        with consortium.client("hub-2") as client:
            for number in epochs:
                try:
                    yield client.cases(number, service=service) and number
                except NotFound as refusal:
                    assert refusal.problem.cause == "pruned"

    consortium.command("prune", "--keep", 2)
    time.sleep(5)
    assert [*kept("default", (1, 2, 3))] == [1, 2, 3] and [*kept("lists", (3, 4, 5))] == [4, 5]
    consortium.command("service", "remove", "lists")
    consortium.command("prune", "--keep", 1, "--service", "lists")
    time.sleep(5)
    assert [*kept("default", (1, 2))] == [1, 2] and not [*kept("lists", (4, 5))]
    folder = consortium.cluster.processes["hub-2"].data_dir / "epochs"
    assert len([*folder.glob("calibration-*")]) == 2


@pytest.mark.parametrize("loses_an_epoch", [False, True])
def test_a_restore_brings_back_every_service(consortium, tmp_path, loses_an_epoch):
    add_lists(consortium)
    before, config = sets(consortium, "lists"), consortium.cluster.config_path("hub-0")
    assert not consortium.command("hub", "backup", config, tmp_path / "backup.zip").stderr
    with consortium.client() as client:
        removed = client.cases(2, service="lists")[0].id
    if loses_an_epoch:
        consortium.command("cases", "remove", removed, "--service", "lists")
    with consortium.during(Fault("wipe", tuple(consortium.hubs))):
        consortium.command("hub", "restore", config, tmp_path / "backup.zip")
    time.sleep(15)
    if not loses_an_epoch:
        assert sets(consortium, "lists") == before
        return
    report = json.loads(consortium.command("calibrate", "--json").stdout)
    assert sets(consortium, "lists") and sets(consortium, "default")
    with consortium.client() as client:
        assert removed not in [each.id for each in client.cases(report["epoch"], service="lists")]


def test_with_no_default_a_night_drops_no_setting_and_members_can_retire(make_consortium):
    add_lists(consortium := make_consortium())
    refused = consortium.command("calibrate", "--if-changed", "--deadline-ms", 900, check=False)
    assert refused.returncode and "no service default" in refused.stderr
    consortium.command("calibrate", "--if-changed")
    consortium.command("calibrate", "--if-changed", "--budget", 1)
    assert summaries(consortium)["lists"].budget == 1
    consortium.cluster.kill(*(gone := consortium.nodes[-2:]))
    time.sleep(2)
    consortium.command("member", "retire", *gone)
    assert sets(consortium, "lists")


def test_a_pruning_reaches_a_service_that_a_restore_lost(make_consortium, tmp_path):
    consortium = make_consortium(answering_hubs=1, bridge_s=1)
    consortium.first_epoch()
    cluster, config = consortium.cluster, consortium.cluster.config_path("hub-0")
    consortium.command("hub", "backup", config, tmp_path / "backup.zip")
    add_lists(consortium)
    folder = cluster.processes[consortium.hubs[-1]].data_dir / "epochs"
    eventually(lambda: len([*folder.glob("calibration-*")]) == 2)
    with consortium.during(Fault("wipe", tuple(cluster.replicas))):
        consortium.command("hub", "restore", config, tmp_path / "backup.zip")
    time.sleep(15)
    consortium.command("calibrate")
    consortium.command("prune", "--keep", 1)
    eventually(lambda: len([*folder.glob("calibration-*")]) == 1)
    assert consortium.ask(consortium.hubs[-1])
