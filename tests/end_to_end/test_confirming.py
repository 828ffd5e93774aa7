"""Confirming diagnoses on real processes: who may, what lasts, and what the hubs make of them."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from itertools import islice, repeat

import pytest

from concordance import Client
from concordance.client import errors
from concordance.client.profile import Profile
from concordance.files.catalogue import read_catalogue
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.merge.rank import paid_rank, rank
from concordance.wire.api import CalibrationRequest, ConfirmedRequest, TokenRequest
from tests.clusters import PATIENT_DEADLINE_MS, calibrate, concordance, eventually, labelled


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    recipe = Recipe(small_workload, budget=2, deadline_ms=PATIENT_DEADLINE_MS)
    with Cluster.create(tmp_path_factory.mktemp("confirming"), recipe) as cluster:
        cluster.up()
        calibrate(cluster, catalogue=read_catalogue(small_workload / "catalogue.jsonl"))
        yield cluster


@pytest.fixture
def client(cluster):
    with Client.from_profile(cluster.profile) as client:
        yield client


def at(cluster, hub, token=None):
    return Client(Profile([cluster.urls[hub]], token or cluster.token))


def run(cluster, *arguments, check=True):
    return concordance(*arguments, "--profile", cluster.profile, check=check)


def cases(cluster):
    return [each for each in labelled(cluster) if each.group != "rare"]


def sampled_answer(client, question):
    """Each try is worded differently, so that none is a repeat."""
    asked = (f"{question}{'.' * dots}" for dots in range(200))
    return next((answer, text) for text in asked if (answer := client.ask(text)).sampled)


def contents(folder):
    """Every file at one moment, or None if a running hub changed any during the reading."""

    def versions():
        stats = {path: path.stat() for path in folder.rglob("*") if not path.is_dir()}
        return {path: (each.st_ino, each.st_size, each.st_mtime_ns) for path, each in stats.items()}

    try:
        before = versions()
        read = [path.read_bytes() for path in before]
        return read if versions() == before else None
    except FileNotFoundError:
        return None


def holders(cluster, text):
    """The hubs that have these bytes in any file."""

    def files(hub):
        return eventually(lambda: contents(cluster.config(hub).data_dir))

    return {hub for hub in cluster.hubs if any(text.encode() in each for each in files(hub))}


def test_only_the_asker_or_an_admin_confirms_and_only_the_question_that_was_asked(cluster, client):
    case = cases(cluster)[0]
    other = client.issue_token(TokenRequest("other-ward")).token
    with at(cluster, "hub-0") as first, at(cluster, "hub-1") as second:
        answer = first.ask(case.question)
        held = answer.answers[0]
        confirmed = second.confirm(answer.answer_id, case.question, held.id)
    assert (confirmed.answer.text, confirmed.covered) == (held.text, True)
    assert confirmed.sampled == answer.sampled
    for arguments, refusal, words in (
        ((answer.answer_id, case.question + "!", held.id), errors.InvalidRequest, "exact text"),
        ((answer.answer_id, case.question, "banana"), errors.InvalidRequest, "catalogue"),
        ((answer.answer_id, "write to a@example.org", held.id), errors.InvalidRequest, "address"),
        ((answer.answer_id + "0", case.question, held.id), errors.NotFound, "no such answer"),
        (("nonsense", case.question, held.id), errors.NotFound, "no such answer"),
    ):
        with pytest.raises(refusal, match=words):
            client.confirm(*arguments)
    with at(cluster, "hub-2", other) as stranger:
        with pytest.raises(errors.Forbidden):
            stranger.confirm(answer.answer_id, case.question, held.id)
        with pytest.raises(errors.Forbidden):
            stranger.erase_confirmation(answer.answer_id)
        with pytest.raises(errors.Forbidden):
            stranger.confirmation(answer.answer_id)
        theirs = stranger.ask(case.question)
    assert client.confirmation(theirs.answer_id).answer is None
    assert client.confirm(theirs.answer_id, case.question, held.id).covered  # as an admin

    absent = next(each.text for each in client.catalogue() if not answer.holds(each.text))
    said = run(cluster, "confirm", answer.answer_id, absent, "--question", case.question).stdout
    assert "missed" in said
    assert client.audit_summary(answer.answer_id).diagnosis.text == absent
    assert client.confirmation(answer.answer_id).answer.text == absent
    assert run(cluster, "confirm", answer.answer_id, absent, check=False).returncode == 2


def test_a_confirmation_outlives_its_hubs_and_an_erased_one_never_returns(
    cluster, client, tmp_path
):
    case = cases(cluster)[1]
    with at(cluster, "hub-0") as first:
        kept, kept_text = sampled_answer(first, f"{case.question} wombat")
        erased, erased_text = sampled_answer(first, f"{case.question} {'quokka ' * 2_000}")
    with at(cluster, "hub-2") as third:
        third.confirm(erased.answer_id, erased_text, case.answer)
    assert len(holders(cluster, "quokka")) >= 2  # a majority, before it is acknowledged
    eventually(lambda: holders(cluster, "quokka") == set(cluster.hubs))
    config = cluster.config_path("hub-0")
    concordance("hub", "backup", config, tmp_path / "before.zip")

    cluster.kill("hub-0")
    client.confirm(kept.answer_id, kept_text, case.answer)
    assert "hub-0" in client.erase_confirmation(erased.answer_id).remark
    assert holders(cluster, "quokka") == {"hub-0"}
    cluster.restart("hub-0")
    eventually(lambda: not holders(cluster, "quokka"))
    with pytest.raises(errors.Conflict, match="erased"):
        client.confirm(erased.answer_id, erased_text, case.answer)

    cluster.kill("hub-0")
    (cluster.config("hub-0").data_dir / "confirmations/orders.sqlite").unlink()
    assert (
        "missing" in concordance("hub", "backup", config, tmp_path / "no.zip", check=False).stderr
    )
    shutil.rmtree(cluster.config("hub-0").data_dir)
    concordance("hub", "restore", config, tmp_path / "before.zip")
    assert (holders(cluster, "quokka"), holders(cluster, "wombat")) == (
        {"hub-0"},
        {"hub-1", "hub-2"},
    )
    cluster.restart("hub-0")
    assert (holders(cluster, "quokka"), holders(cluster, "wombat")) == (set(), set(cluster.hubs))

    cluster.kill("hub-1", "hub-2")
    with at(cluster, "hub-0") as alone, pytest.raises(errors.NotSaved):
        alone.confirm(kept.answer_id, kept_text, case.answer)
    cluster.restart("hub-1", "hub-2")


def confirm_all(client, confirmations):
    with ThreadPoolExecutor(16) as threads:
        return list(threads.map(lambda each: client.confirm(*each), confirmations))


def watched(cluster, confirmed):
    """Which of the two alerts each hub has, once it counts that many confirmations."""

    def counting(hub):
        with at(cluster, hub) as client:
            status = client.status()
        return getattr(status.live_coverage, "confirmed", 0) == confirmed and status

    statuses = [eventually(partial(counting, hub)) for hub in cluster.hubs]
    kinds = {"coverage_low", "questions_unusual"}
    return [kinds & {alert.partition(":")[0] for alert in each.alerts} for each in statuses]


def test_live_coverage_counts_the_sample_and_changed_questions_raise_both_alerts(cluster, client):
    calibrate(cluster, 499)  # other labelled questions, so the count starts afresh
    assert client.status().live_coverage is None
    asked = [(client.ask(each.question), each) for each in cases(cluster)[10:130]]
    unconfirmed = next(answer for answer, _ in asked if answer.sampled)
    replies = confirm_all(
        client, [(a.answer_id, c.question, c.answer) for a, c in asked if a is not unconfirmed]
    )
    counted = [each.covered for each in replies if each.sampled]
    live = json.loads(run(cluster, "status", "--json").stdout)["live_coverage"]
    assert (live["confirmed"], live["sampled"]) == (len(counted), len(counted) + 1)
    assert live["low"] < live["share"] == sum(counted) / len(counted) <= live["high"]
    on_record = {each.answer_id: each.sampled for each in client.audit().answers}
    assert all(on_record[answer.answer_id] == answer.sampled for answer, _ in asked)
    assert watched(cluster, len(counted)) == [set()] * 3

    names = [each.text for each in client.catalogue()]

    def confirm_misses(question, count):
        """The same wrong diagnosis, for that many sampled answers to the very same text."""
        sampled = list(islice((a for a in map(client.ask, repeat(question)) if a.sampled), count))
        missed = next(name for name in names if not any(a.holds(name) for a in sampled))
        confirm_all(client, [(answer.answer_id, question, missed) for answer in sampled])

    # Seven misses in a row raise the alert, but these nine are copies of three patients.
    usual = cases(cluster)[130].question
    for each in cases(cluster)[131:134]:
        confirm_misses(each.question, 3)
    assert watched(cluster, len(counted) + 9) == [set()] * 3
    assert client.status().live_coverage.repeats >= 6
    confirm_misses(
        ",".join(re.findall(r"[\w-]+", usual)), 15
    )  # so few words may be fifteen patients'
    assert watched(cluster, len(counted) + 24) == [{"coverage_low"}] * 3

    calibrate(cluster, 498)
    assert watched(cluster, 0) == [set()] * 3
    odd = f"{usual} My tummy feels funny, wobbly, gurgly, squiffy, woozy and generally peculiar"
    reworded = [(client.ask(text := f"{odd} {n}"), text) for n in range(150)]
    misses = [
        (answer.answer_id, text, next(name for name in names if not answer.holds(name)))
        for answer, text in reworded
        if answer.sampled
    ]
    confirm_all(client, misses)
    raised = watched(cluster, len(misses))
    assert all("coverage_low" in each for each in raised)
    assert any("questions_unusual" in each for each in raised)  # each hub watches its own
    assert "Live coverage is from" in run(cluster, "status").stdout


def test_calibration_takes_confirmed_cases_and_pays_for_the_rest(cluster, client):
    def calibrated(*options):
        return json.loads(run(cluster, "calibrate", "--json", *options).stdout)

    def stored():
        return set(client.calibration_questions(client.status().epoch.number))

    calibrate(cluster, 500, cap=1)
    since = datetime.now(UTC).isoformat()
    asked = [(*sampled_answer(client, c.question), c) for c in cases(cluster)[200:212]]
    confirm_all(client, [(a.answer_id, text, case.answer) for a, text, case in asked[2:]])
    texts = [text for _, text, _ in asked]
    refused = run(
        cluster, "calibrate", "--confirmed", "--newest", 150, "--since", since, check=False
    )
    assert "2 sampled answers are unconfirmed" in refused.stderr

    report = calibrated("--confirmed", "--since", since)
    assert (report["questions"], report["rank"]) == (510, rank(512) - 2)
    assert stored() & set(texts) == set(texts[2:])

    client.erase_confirmation(asked[2][0].answer_id)
    later = calibrated()
    assert (later["questions"], later["rank"]) == (509, rank(512) - 3)
    assert stored() & set(texts) == set(texts[3:])

    client.mute("hospital-00")
    assert client.status().epoch.rank == paid_rank(512, 0.05, nodes=7, budget=2, muted=1) - 3
    client.mute("hospital-00", lift=True)

    report = calibrated("--confirmed", "--diagnoses-arrive-regardless", "--newest", 400)
    assert (report["questions"], report["rank"]) == (397, rank(398) - 1)  # for the erased one
    assert stored() & set(texts) == set(texts[3:])
    assert calibrate(cluster).questions == 500
    assert not stored() & set(texts)


def test_refused_questions_are_sampled_too_and_lower_the_rank(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 200, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    cluster.kill(*cluster.nodes[:3])
    with Client.from_profile(cluster.profile) as client:
        for each in cases(cluster)[:120]:
            with pytest.raises(errors.TooManyMissing):
                client.ask(each.question)
        cluster.restart(*cluster.nodes[:3])
        request = CalibrationRequest(confirmed=ConfirmedRequest(arrive_regardless=True))
        with pytest.raises(errors.Refusal, match=r"\d+ sampled answers are unconfirmed, refused"):
            client.calibrate(request)
        assert client.status().live_coverage is None


def test_an_answering_only_hub_samples_and_a_replica_takes_the_confirmation(make_cluster):
    cluster = make_cluster(answering_hubs=1)
    calibrate(cluster, 200, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    (hub,), case = cluster.answering, cases(cluster)[0]
    with at(cluster, hub) as answering, Client.from_profile(cluster.profile) as client:
        answer, question = sampled_answer(answering, f"{case.question} quokka")
        assert answering.confirm(answer.answer_id, question, case.answer).sampled
        assert eventually(lambda: answering.status().live_coverage).confirmed == 1
        assert not any(each.startswith("replication") for each in answering.status().alerts)
        assert client.erase_confirmation(answer.answer_id).remark is None
    assert not holders(cluster, "quokka")
