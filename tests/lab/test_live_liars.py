"""Liars on a running cluster: they count, they collude, and they lie as they do offline."""

import json

import numpy as np
import pytest

from concordance import Merger
from concordance.client.blocking import Client
from concordance.files.catalogue import read_catalogue
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.liars.lies import STRATEGIES
from concordance.merge.votes import votes
from tests.clusters import at_length, calibrate, concordance, eventually, labelled, node_status
from tests.lab.exact_prices import largest_set

pytestmark = pytest.mark.small

LIARS = ("hospital-01", "hospital-04")


def ask(cluster, labelled_question):
    with Client.from_profile(cluster.profile) as client:
        return client.ask(labelled_question.question, labelled_question.candidates, trace=True)


def wait_until_counted(cluster):
    eventually(
        lambda: all(
            node_status(cluster, name, hub).missing is None
            for name in LIARS
            for hub in cluster.hubs
        )
    )


def support_for_answer(answer, question, name):
    return answer.trace.support[name][answer.trace.candidates.index(question.answer)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    recipe = Recipe(small_workload, hubs=1, budget=2, deadline_ms=2000)
    with Cluster.create(tmp_path_factory.mktemp("liars"), recipe) as cluster:
        cluster.configure("hub-0", automatic_muting=False)  # or a slow restart gets a liar muted
        cluster.up()
        calibrate(cluster, 300)
        yield cluster


def test_liars_started_apart_after_calibration_count_and_flood_as_one(cluster):
    questions = labelled(cluster)[:20]
    cluster.restart(*LIARS)
    calm = [len(ask(cluster, each).answers) for each in questions]
    for name in LIARS:
        cluster.restart(name, lie="flood")
    wait_until_counted(cluster)

    def sizes_once_colluding():
        answers = [ask(cluster, each) for each in questions]
        assert not any(answer.missing for answer in answers)
        alike = all(np.array_equal(*map(each.trace.support.get, LIARS)) for each in answers)
        return alike and [len(answer.answers) for answer in answers]

    assert np.mean(eventually(sizes_once_colluding)) > np.mean(calm) + 1


def test_a_liar_floods_a_question_that_it_has_never_seen(cluster):
    cluster.restart(*LIARS, lie="flood")
    wait_until_counted(cluster)
    strange = labelled(cluster)[0]
    strange.question = at_length("Nothing that any workload holds")
    answer = ask(cluster, strange)
    assert answer.trace.support[LIARS[0]] == answer.trace.support[LIARS[1]]
    assert answer.answers


def test_a_garbage_liar_is_missing_and_costs_nobody_else(cluster):
    cluster.restart(*LIARS, lie="garbage")
    wait_until_counted(cluster)
    for question in labelled(cluster)[:10]:
        assert sorted(ask(cluster, question).missing) == list(LIARS)


def test_liars_that_calibrate_high_pass_replays_and_then_hide(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200)
    cluster.restart(*LIARS, lie="hide")
    report = calibrate(cluster, 200)
    assert [node.usefulness for node in report.nodes if node.name in LIARS] == [1, 1]
    for question in labelled(cluster)[:10]:
        answer = ask(cluster, question)
        assert not answer.missing
        assert [support_for_answer(answer, question, name) for name in LIARS] == [0, 0]
    # Under another lie they still repeat the scores that they gave under the first.
    cluster.restart(*LIARS, lie="plant")
    wait_until_counted(cluster)


def best_flood(client, cases):
    """The mean size of the largest sets that exact prices allow in an open epoch."""
    detail = client.epoch(client.status().epoch.number)
    epoch = detail.summary
    merger = Merger(votes(np.array(detail.levels), epoch.ramp), epoch.budget, rank=epoch.rank)
    texts = [each.text for each in client.catalogue()]
    liars, sizes = [epoch.members.index(name) for name in LIARS], []
    for case in cases:
        trace = client.ask(case.question, trace=True).trace
        levels = np.full((len(epoch.members), len(texts)), 255)
        named = [texts.index(text) for text in trace.candidates]
        levels[:, named] = [trace.levels[name] for name in epoch.members]
        sizes.append(largest_set(merger, levels, liars, epoch.ramp, texts.index(case.answer)))
    return np.mean(sizes)


@pytest.mark.parametrize("cap", [1, None], ids=["no cap", "the chosen cap"])
def test_in_an_open_epoch_liars_lie_and_the_measuring_commands_work(make_cluster, tmp_path, cap):
    cluster = make_cluster(hubs=1, start=False)
    cluster.configure("hub-0", automatic_muting=False)
    cluster.up()
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    calibrate(cluster, 400, cap=cap, catalogue=catalogue)
    rows = [
        {"question": each.question, "answer": each.answer, "candidates": [each.answer]}
        for each in labelled(cluster)[:60]
    ]
    (file := tmp_path / "few.jsonl").write_text("\n".join(map(json.dumps, rows)))

    def evaluate(*options):
        done = concordance("evaluate", file, "--json", "--profile", cluster.profile, *options)
        return json.loads(done.stdout)

    filtered, calm = evaluate(), evaluate("--no-lists")
    assert (filtered["filtered"], calm["filtered"]) == (60, 0)
    assert filtered["mean_set_size"] <= 1 < calm["mean_set_size"]
    assert [(each["name"], each["coverage"]) for each in calm["strata"]] == [("rare", 1)]
    cluster.restart(*LIARS, lie="flood")
    wait_until_counted(cluster)
    flooded = evaluate("--no-lists")
    with Client.from_profile(cluster.profile) as client:
        epoch = client.status().epoch
        best = best_flood(client, labelled(cluster)[:60])
    if cap:
        assert flooded["mean_set_size"] > 2 * calm["mean_set_size"]
    else:  # no flood can double these sets
        assert epoch.cap < 1
        assert flooded["mean_set_size"] >= 0.95 * best
    assert calm["mean_set_size"] + 1 < flooded["mean_set_size"] <= epoch.size_bound
    assert not any(node["missing"] for node in flooded["nodes"])
    bench = ["bench", file, "--rate", 20, "--duration", 1, "--even", "--json"]
    done = concordance(*bench, "--profile", cluster.profile)  # which fails on a wrong set
    assert json.loads(done.stdout)["sets_checked"] == 20
    cluster.restart(*LIARS, lie="garbage")
    wait_until_counted(cluster)
    for question in labelled(cluster)[:10]:
        assert sorted(ask(cluster, question).missing) == list(LIARS)
    done = concordance(*bench, "--no-lists", "--profile", cluster.profile)
    assert json.loads(done.stdout)["sets_checked"] == 20


@pytest.mark.long
@pytest.mark.parametrize("lie", sorted(STRATEGIES.keys() - {"garbage", "hiccup"}))
def test_every_liar_passes_the_replay_and_replies_unless_it_stalls(make_cluster, lie):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300, cap=1)  # so that the hub waits until the deadline
    cluster.restart(*LIARS, lie=lie)
    wait_until_counted(cluster)
    for question in labelled(cluster)[:2]:
        assert sorted(ask(cluster, question).missing) == (list(LIARS) if lie == "stall" else [])


def test_liars_stay_on_time_when_their_own_scorer_hangs(make_cluster, tmp_path, monkeypatch):
    (tmp_path / "hanging.py").write_text(
        "import pathlib, time\n"
        "from concordance.node.search.scorer import open_scorer\n"
        "class Hanging:\n"
        "    def __init__(self, name, options):\n"
        "        self.inner = open_scorer(name, options)\n"
        "        self.fingerprint, self.name = self.inner.fingerprint, name\n"
        "    def score(self, question, candidates):\n"
        "        if pathlib.Path(__file__).with_name(self.name).exists():\n"
        "            time.sleep(600)\n"
        "        return self.inner.score(question, candidates)\n"
    )
    monkeypatch.chdir(tmp_path)
    cluster = make_cluster(hubs=1, scorer="hanging:Hanging")
    calibrate(cluster, 300, cap=1)  # so that the hub waits until the deadline
    for name in LIARS:
        (tmp_path / name).touch()
    cluster.restart(*LIARS, lie="flood")
    wait_until_counted(cluster)
    strange = labelled(cluster)[1]
    strange.question += " Or not?"
    for question in (labelled(cluster)[0], strange):
        answer = ask(cluster, question)
        assert not answer.missing
        assert all(sum(answer.trace.support[name]) > 0 for name in LIARS)
