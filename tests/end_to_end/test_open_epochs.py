"""Questions with no list, on 3 hubs and 7 nodes."""

import json
from functools import partial

import pytest
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.errors import InvalidRequest
from concordance.files.catalogue import read_catalogue
from concordance.hub.config import AuditConfig
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.merge.levels import UNNAMED
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.clusters import (
    PATIENT_DEADLINE_MS,
    at_length,
    calibrate,
    concordance,
    eventually,
    labelled,
    node_status,
    whole_answer,
)

UNSEEN = Condition("Quincke’s œdema", "T78.3", ("angio-oedema", "AO"), "unheard of")


@pytest.fixture(scope="module")
def catalogue(small_workload):
    return [*read_catalogue(small_workload / "catalogue.jsonl"), UNSEEN]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload, catalogue):
    recipe = Recipe(small_workload, budget=2, deadline_ms=PATIENT_DEADLINE_MS)
    with Cluster.create(tmp_path_factory.mktemp("open"), recipe) as cluster:
        for hub in cluster.hubs:
            audit = AuditConfig(cluster.processes[hub].data_dir / "audit")
            cluster.configure(hub, audit=audit, automatic_muting=False)
        cluster.up()
        report = calibrate(cluster, 600, catalogue=catalogue)
        assert any("'unheard of' has 0 cases and needs 135" in note for note in report.notes)
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client.from_profile(cluster.profile) as client:
        yield client


def common(cluster):
    return [each for each in labelled(cluster) if each.group != "rare"]


def test_p1_a_question_alone_gets_a_small_set_that_holds_its_answer(cluster, client, catalogue):
    answers = [(each, client.ask(each.question)) for each in common(cluster)[:400]]
    assert sum(answer.holds(each.answer) for each, answer in answers) >= 0.95 * 400
    assert sum(len(answer.answers) for _, answer in answers) < 400 * len(catalogue) / 5
    ids = {each.text: each.id for each in catalogue}
    assert all(kept.id == ids[kept.text] for _, answer in answers for kept in answer.answers)
    assert sorted(client.catalogue(), key=str) == sorted(catalogue, key=str)


def test_a_brief_answer_names_a_stratum_that_cannot_be_ruled_out(cluster, client):
    question = common(cluster)[0].question
    full, brief = client.ask(question), client.ask(question, brief=True)
    assert UNSEEN.stratum in brief.whole_strata and not full.whole_strata
    assert UNSEEN.id in {e.id for e in full.not_excluded} - {e.id for e in brief.not_excluded}
    assert brief.answers == full.answers and not brief.whole_catalogue
    assert client.ask(question, [UNSEEN.id], brief=True).not_excluded


def test_the_command_is_brief_in_text_and_in_json_only_if_told(cluster, tmp_path):
    def ask(*words):
        return concordance("ask", *words, "--profile", cluster.profile).stdout

    question = common(cluster)[0].question
    assert f"No condition of the stratum {UNSEEN.stratum!r} is ruled out" in ask(question)
    assert UNSEEN.id in ask(question, "--json")
    (file := tmp_path / "one.jsonl").write_text(json.dumps({"question": question}))
    assert UNSEEN.stratum in json.loads(ask("--file", file, "--brief"))["whole_strata"]


def test_a_list_only_filters_the_set(cluster, client):
    for each in common(cluster)[:30]:
        whole, filtered = client.ask(each.question), client.ask(each.question, each.candidates)
        for part in ("answers", "not_excluded"):
            listed = [one for one in getattr(whole, part) if one.text in each.candidates]
            assert getattr(filtered, part) == listed


@pytest.mark.parametrize("name", ["T78.3", "QUINCKE’S  ŒDEMA", "Angio-oédema"])
def test_a_filter_names_a_condition_by_id_text_or_synonym(client, name):
    [listed] = client.ask(at_length("a swollen lip"), [name]).not_excluded
    assert (listed.text, listed.id, listed.backed) == (UNSEEN.text, "T78.3", False)


def test_a_name_outside_the_catalogue_is_refused_with_the_nearest(client):
    with pytest.raises(
        InvalidRequest, match=f"'angioedema' is not in.*nearest are '{UNSEEN.text}'"
    ):
        client.ask("a swollen lip", ["angioedema"])


def test_an_identifier_in_a_filter_is_refused_and_not_repeated(client):
    with pytest.raises(InvalidRequest, match="seems to hold a record number") as refused:
        client.ask("cough", ["MRN 4417702"])
    assert "4417702" not in str(refused.value)


def test_p5_another_replica_explains_an_open_answer(cluster, client):
    each = common(cluster)[0]
    for candidates in (None, each.candidates):
        answer = client.ask(each.question, candidates, trace=True)
        explained = client.explain(answer.answer_id)
        assert explained.matches
        assert (explained.answers, explained.not_excluded) == (answer.answers, answer.not_excluded)
        assert explained.supporters == {
            text: {
                node: row[at]
                for node, row in answer.trace.support.items()
                if answer.trace.levels[node][at] != UNNAMED  # a named chance may round to 0
            }
            for at, text in enumerate(answer.trace.candidates)
        }
        kept = [each.text for each in explained.answers] + explained.filtered
        dropped = [each.text for each in explained.dropped if each.shortfall > 0]
        assert sorted(kept + dropped) == sorted({*explained.supporters, *(candidates or ())})
        assert not client.recompute(replace(explained.entry, kept=[])).matches


def test_p3_restarted_hubs_and_nodes_serve_the_same_open_sets(cluster, client):
    question = common(cluster)[1].question
    before = whole_answer(client.status, lambda: client.ask(question))
    cluster.kill(*cluster.processes)
    cluster.restart(*cluster.processes)
    for status in (partial(cluster.status, hub) for hub in cluster.hubs):
        assert whole_answer(status, lambda: client.ask(question)).answers == before.answers


def test_an_answer_outside_the_catalogue_is_refused_before_any_scoring(client):
    cases = [LabelledQuestion("why", "dropsy")]
    with pytest.raises(InvalidRequest, match="question 1, 'dropsy', is no id or text"):
        client.calibrate(CalibrationRequest(questions=cases))


def test_p2_a_node_that_was_down_at_calibration_counts_once_it_is_back(make_cluster):
    cluster = make_cluster(hubs=1)
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    away, *others = cluster.nodes
    cluster.kill(away)
    calibrate(cluster, 600, catalogue=catalogue)
    cluster.restart(away)
    eventually(lambda: node_status(cluster, away).missing is None)
    cluster.kill(*others[:2])
    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(common(cluster)[0].question)
    assert (answer.missing, answer.muted) == (others[:2], [away])


def test_a_catalogue_or_a_default_list_stays_until_another_is_given(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    ids = {each.text: each.id for each in catalogue}
    cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"][:200]
    files = {name: tmp_path / f"{name}.jsonl" for name in ("coded", "mixed", "named", "listed")}
    for name, fields in {
        "coded": lambda each: {"answer": ids[each.answer]},
        "mixed": lambda each: {"answer": ids[each.answer], "candidates": [each.answer]},
        "named": lambda each: {"answer": each.answer},
        "listed": lambda each: {
            "answer": each.answer,
            "candidates": [*{each.answer, *each.candidates[:9]}],
        },
    }.items():
        rows = (json.dumps({"question": each.question, **fields(each)}) for each in cases)
        files[name].write_text("\n".join(rows))
    (tmp_path / "list.txt").write_text("\n".join(["candidates", *ids]))

    def calibrated(*arguments, check=True):
        done = concordance(
            "calibrate", *arguments, "--force", "--profile", cluster.profile, check=check
        )
        epoch = cluster.status("hub-0").epoch
        return (epoch.conditions, len(epoch.default_candidates)) if check else done.stderr

    opened, whole = (len(ids), 0), (0, len(ids))
    assert calibrated(files["coded"], "--catalogue", cluster.workload / "catalogue.jsonl") == opened
    assert calibrated(files["mixed"]) == opened
    assert calibrated(files["listed"]) == opened
    assert calibrated("--candidates", tmp_path / "list.txt") == whole
    assert calibrated(files["named"]) == whole
    assert "--own-lists" in calibrated(files["listed"], check=False)
    assert calibrated(files["listed"], "--own-lists") == (0, 0)


def test_stored_cases_are_listed_removed_exported_and_mapped(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    calibrate(cluster, 400, catalogue=catalogue)

    def run(*arguments):
        return concordance(*arguments, "--profile", cluster.profile, cwd=tmp_path).stdout

    def stored():
        return json.loads(run("cases", "list", "--json"))["cases"]

    gone, *others = stored()
    run("cases", "remove", gone["id"])
    run("cases", "export", "--out", "cases.jsonl")
    with (tmp_path / "cases.jsonl").open("a") as file:
        file.write('{"question": "swollen all over", "answer": "dropsy", "occurrence": 1}\n')
    assert json.loads(run("calibrate", "cases.jsonl", "--json"))["lacking"] == 1
    *scored, waiting = stored()
    assert (scored, waiting["case"]["answer"]) == (others, "dropsy")
    assert "lacks the answers of 1 more" in run("evaluate", "cases.jsonl")

    old = others[0]["case"]["answer"]
    edition = [{"text": e.text, "id": e.id} for e in catalogue if old not in (e.id, e.text)]
    (tmp_path / "new.jsonl").write_text("\n".join(map(json.dumps, edition)))
    (tmp_path / "map.csv").write_text(f'old,new\n"{old}","{edition[0]["text"]}"\n')
    run("calibrate", "--catalogue", "new.jsonl", "--map", "map.csv", "--force")
    assert len(mapped := stored()) == len(others) + 1
    assert mapped[0]["case"]["answer"] in edition[0].values()

    (tmp_path / "new.jsonl").write_text("\n".join(map(json.dumps, [*edition, {"text": "pox"}])))
    wider = "calibrate", "--catalogue", tmp_path / "new.jsonl", "--force"
    refused = concordance(*wider, "--profile", cluster.profile, check=False)
    assert "`pox,new`" in refused.stderr
    (tmp_path / "origins.csv").write_text("condition,origin\npox,new\n")
    run(*wider, "--origins", "origins.csv")
    assert [each["id"] for each in stored()] == [each["id"] for each in mapped]
