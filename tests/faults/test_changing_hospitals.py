"""A change to one hospital costs only that hospital, and a bad night changes nothing."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from concordance.lab.chaos.history import ANSWERED
from concordance.lab.chaos.sightings import client_of
from concordance.merge.rank import paid_rank, parts_after
from concordance.wire.api import CalibrationRequest
from tests.clusters import concordance, eventually, node_status
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import LIBRARY, ask, load, more_calls, new_epoch, request

pytestmark = pytest.mark.long


def run(rig, *words):
    return json.loads(concordance(*words, "--json", "--profile", rig.cluster.profile).stdout)


def refusal(rig, *words):
    done = concordance(*words, "--profile", rig.cluster.profile, check=False)
    assert done.returncode == 1
    return done.stderr


def support_in(rig, number):
    with client_of(rig.cluster, "hub-0") as client:
        return client.epoch(number).support


def counts(cluster, name):
    node = node_status(cluster, name)
    return not (node.missing or node.muted)


def test_a_node_comes_back_and_more_than_the_budget_change_in_turn_with_no_operator(make_rig):
    rig = make_rig(start=False)
    cluster, (dark, *others) = rig.cluster, rig.cluster.nodes
    for hub in cluster.hubs:
        cluster.configure(hub, automatic_rescoring=True)
    cluster.up()
    cluster.stop(dark)
    new_epoch(rig, count=1_000)
    assert f"{dark} is missing" in refusal(rig, "member", "may-stop", others[0])
    with load(rig, 20, LIBRARY):
        for name in (dark, *others[:3]):
            concordance("member", "may-stop", name, "--wait", 120, "--profile", cluster.profile)
            cluster.configure(name, support_step=2)  # like an upgrade, it ends the old scorer
            cluster.restart(name)
            began_s = time.monotonic()
            eventually(lambda name=name: counts(cluster, name), limit_s=120)
            print(f"{name} counts after {time.monotonic() - began_s:.1f} s")
        more_calls(rig, 20)
    assert {call.code for call in rig.history.calls} == {ANSWERED}

    for name in others[3:]:  # an upgrade that doesn't wait
        cluster.configure(name, support_step=2)
    cluster.restart(*others[3:])
    eventually(lambda: all(counts(cluster, name) for name in cluster.nodes), limit_s=120)
    assert run(rig, "calibrate", "--if-changed")["outcome"] == "unchanged"


def test_a_nightly_run_scores_only_the_hospital_that_changed(make_rig):
    rig = make_rig(hubs=1, scorer=FACTORY)
    cluster, (changing, leaving, *others) = rig.cluster, rig.cluster.nodes
    first = rig.calibrate("hub-0", replace(request(rig, count=1_800, cap=1), budget=1)).epoch
    before, free_rank = support_in(rig, first), cluster.status("hub-0").epoch.rank
    with client_of(cluster, "hub-0") as client:
        some = client.calibration_questions(first)[100:120]
    for name in others:  # so that a row which was scored again would show it
        script(cluster, name, raises=True, only=some)
    cluster.configure(changing, min_patients=2)
    cluster.restart(changing)

    report = run(rig, "calibrate", "--if-changed")
    after = support_in(rig, report["epoch"])
    assert after[1:] == before[1:] and after[0] != before[0]
    assert 0.9 * free_rank < report["rank"] < free_rank
    eventually(lambda: ask(rig).missing == [])

    concordance("member", "remove", leaving, "--profile", cluster.profile)
    fewer = support_in(rig, run(rig, "calibrate", "--if-changed")["epoch"])
    assert fewer == [after[0], *after[2:]]

    for name in others:
        script(cluster, name)
    whole = run(rig, "calibrate")
    assert (support_in(rig, whole["epoch"]), whole["rank"]) == (fewer, free_rank)


def test_a_bad_night_changes_nothing_and_an_operator_who_accepts_it_can_go_back(make_rig, tmp_path):
    rig = make_rig(hubs=1)
    cluster, bad, sound = rig.cluster, rig.cluster.nodes[:4], rig.cluster.nodes[4:]
    first = new_epoch(rig, count=500)

    def index_cut_notes(name):
        notes = map(json.loads, (cluster.workload / f"{name}.jsonl").read_text().splitlines())
        cut = (json.dumps({**each, "text": each["text"][:40]}) + "\n" for each in notes)
        (export := tmp_path / f"{name}.jsonl").write_text("".join(cut))
        concordance("node", "index", cluster.config_path(name), export)
        eventually(lambda: node_status(cluster, name).new_snapshot)

    def alerts():
        return [each for each in cluster.status("hub-0").alerts if "held_back" in each]

    with ThreadPoolExecutor() as threads:
        list(threads.map(index_cut_notes, bad))
    said = refusal(rig, "calibrate", "--if-changed")
    print(said)
    for text in (said, *alerts()):
        assert ", ".join(bad) in text and not any(name in text for name in sound)
    assert alerts() and ask(rig).epoch == first

    accepted = run(rig, "calibrate", "--force")
    assert any("concordance revert" in note for note in accepted["notes"]) and not alerts()
    cluster.restart(*bad)  # so that only what they have kept on disk can serve
    back = run(rig, "revert")
    assert back["epoch"] > accepted["epoch"] and back["size_bound"] <= accepted["size_bound"]
    assert support_in(rig, back["epoch"]) == support_in(rig, first)
    eventually(lambda: ask(rig).missing == [])

    concordance("member", "remove", sound[0], "--profile", cluster.profile)
    assert f"removed since: {sound[0]}" in refusal(rig, "revert", first)

    with client_of(cluster, "hub-0") as client:
        case = client.cases(first)[0].id
        client.calibrate(CalibrationRequest(remove=[case], budget=1, force=True))
    assert "cases that were removed since" in refusal(rig, "revert")


def test_no_try_takes_the_share_of_the_risk_of_one_that_was_held_back_or_reverted(make_rig):
    rig = make_rig(hubs=1, scorer=FACTORY)
    cluster, (changing, *others), cases = rig.cluster, rig.cluster.nodes, 4_000
    given = request(rig, count=cases // 2).questions
    given += [replace(each, question=f"Referred: {each.question}") for each in given]
    rig.calibrate("hub-0", CalibrationRequest(given, cap=1, rate_per_s=2_500))
    night = "calibrate", "--if-changed", "--rate", 2_500

    def rank_of_try(count):
        return paid_rank(cases, 0.05, nodes=7, budget=2, muted=0, parts=parts_after(count))

    def change(names, edition, **settings):
        for name in names:
            script(cluster, name, **settings)
            options = {"edition": edition} if edition else {}
            cluster.configure(name, scorer=replace(cluster.config(name).scorer, options=options))
        cluster.restart(*names)

    change([changing, *others[:2]], 1, drifted_in=1)
    assert "support the right answers much less" in refusal(rig, *night)
    cluster.restart("hub-0")  # so that only its disk can remember those three
    change(others[:2], 0)
    change([changing], 2)
    assert run(rig, *night)["rank"] == rank_of_try(4) < rank_of_try(3)

    assert run(rig, "revert")["rank"] == rank_of_try(0)  # though the new scorer's scores are equal
    assert run(rig, *night)["rank"] == rank_of_try(5) < rank_of_try(4)

    change(others, 4, drifted_in=4)
    assert "nothing was saved" in refusal(rig, *night)
    change(others, 5)
    assert run(rig, *night)["rank"] == rank_of_try(7)  # scoring every member resets nothing


def test_a_node_that_fails_every_turn_leaves_tries_for_the_others(make_rig):
    rig = make_rig(hubs=1, scorer=FACTORY, start=False)
    cluster, (broken, honest, *_) = rig.cluster, rig.cluster.nodes
    cluster.configure("hub-0", automatic_rescoring=True)
    cluster.up()
    rig.calibrate("hub-0", request(rig, count=200, cap=1))  # they can pay for four changes

    def change(name):
        cluster.configure(name, min_patients=2)
        cluster.restart(name)

    script(cluster, broken, noise=40)
    change(broken)
    alert = f"{broken} changed or failed too often"
    eventually(lambda: alert in str(cluster.status("hub-0").alerts), limit_s=180)
    assert alert in refusal(rig, "calibrate", "--if-changed")
    first = cluster.status("hub-0").epoch.number
    cluster.restart("hub-0")
    change(honest)
    eventually(lambda: cluster.status("hub-0").epoch.number > first, limit_s=180)
    eventually(lambda: ask(rig).missing == [broken])


def test_no_liar_and_no_crash_gives_an_unattended_calibration_a_risk_of_its_own(make_rig):
    rig = make_rig(hubs=1, scorer=FACTORY)
    cluster = rig.cluster
    rig.calibrate("hub-0", request(rig, count=200, cap=1))  # they can pay for four changes

    def change(edition):
        """No one node is given every try. The last is the first's, whose share must be renewed."""
        liar = cluster.nodes[edition if 2 < edition < 6 else 2]
        scorer = replace(cluster.config(liar).scorer, options={"edition": edition})
        cluster.configure(liar, scorer=scorer)
        cluster.restart(liar)

    def is_scoring():
        progress = cluster.status("hub-0").calibrating
        return progress and progress.done

    change(1)
    with ThreadPoolExecutor() as threads:
        slow = CalibrationRequest(if_changed=True, rate_per_s=2)
        night = threads.submit(rig.calibrate, "hub-0", slow)
        eventually(is_scoring)
        cluster.kill("hub-0")
        assert night.result().epoch is None
    cluster.restart("hub-0")
    for edition in (2, 3, 4):
        change(edition)
        assert run(rig, "calibrate", "--if-changed")["rank"] == 1
    change(5)
    assert "too few to pay for another change" in refusal(rig, "calibrate", "--if-changed")
    assert "held_back" in str(cluster.status("hub-0").alerts)

    run(rig, "calibrate")
    change(6)
    assert run(rig, "calibrate", "--if-changed")["rank"] == 1
