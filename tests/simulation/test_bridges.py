"""P6 across a change of epoch, on whole consortia: a retry keeps what its first try would have."""

import time

import pytest
from msgspec.structs import replace

from concordance.client.errors import TooManyMissing
from concordance.files.documents import read_documents
from concordance.files.exclusions import Exclusions
from concordance.hub.nodes.drift import DRIFTED
from concordance.lab.chaos.history import Fault
from concordance.measure.load.recheck import recheck
from concordance.node import snapshots
from concordance.node.exclusions_file import ExclusionsFile
from concordance.wire.api import BRIDGE_S, CalibrationRequest
from concordance.wire.catalogue import Catalogue
from tests.clusters import eventually, labelled, node_status
from tests.faults.scorers import FACTORY, script
from tests.faults.trials import load, more_calls

pytestmark = [pytest.mark.simulated, pytest.mark.long]

QUESTIONS = 40


@pytest.fixture
def consortium(make_consortium):
    consortium = make_consortium(bridge_s=BRIDGE_S)
    consortium.first_epoch(cap=1)
    return consortium


def sets(consortium, hub="hub-1"):
    with consortium.client(hub) as client:
        answers = [client.ask(each.question) for each in consortium.history.questions[:QUESTIONS]]
    assert not any(each.missing for each in answers)
    return [{each.text for each in answer.answers} for answer in answers]


def wait_for_its_end(consortium):
    eventually(lambda: not consortium.cluster.status("hub-1").epoch.bridges, 2 * BRIDGE_S)


def assert_is_the_union(during, before, after):
    assert any(old - new for old, new in zip(before, after, strict=True))
    assert during == [old | new for old, new in zip(before, after, strict=True)]


def recalibrate(consortium, **settings):
    request = CalibrationRequest(consortium.cases[300:600], **settings)
    assert consortium.calibrate("hub-0", request).outcome == "acknowledged"


def index_again(consortium, *names):
    cluster = consortium.cluster
    for name in names:
        corpus, config = cluster.workload / f"{name}.jsonl", cluster.config(name)
        left_out = Exclusions(notes=frozenset([e.id for e in read_documents([corpus])][::4]))
        snapshots.build(config.data_dir, [corpus], left_out, kept=ExclusionsFile.of(config))
    time.sleep(5)


def catch(consortium, name):
    script(consortium.cluster, name, drifted=True)
    eventually(lambda: node_status(consortium.cluster, name).missing == DRIFTED, 120)


def rules_that_count(consortium, name):
    return [name in each.levels for each in consortium.ask(trace=True).trace.bridged.values()]


def test_p6_a_question_that_liars_got_refused_keeps_its_set_when_it_is_asked_again(consortium):
    before = sets(consortium)
    with consortium.during(Fault("pause", tuple(consortium.nodes[:3]))):
        with pytest.raises(TooManyMissing):
            consortium.ask()
        refused_s = time.monotonic()
    recalibrate(consortium, cap=0.1)
    consortium.cluster.kill("hub-0")
    time.sleep(refused_s + BRIDGE_S - 5 - time.monotonic())
    during = sets(consortium)
    answer = consortium.ask("hub-1")
    assert answer.bridged and not answer.exact
    wait_for_its_end(consortium)
    assert_is_the_union(during, before, sets(consortium))
    with consortium.client("hub-1") as client:
        explained = client.explain(answer.answer_id)
    assert explained.matches and explained.answers == answer.answers


def test_p6_hospitals_that_were_scored_again_serve_both_rules_meanwhile(consortium):
    """Each new snapshot excludes notes, so no node would keep its old one as a fallback."""
    cluster, before = consortium.cluster, sets(consortium)
    index_again(consortium, *consortium.nodes)
    with load(consortium, rate_per_s=10):
        recalibrate(consortium, cap=1)
        assert {call.code for call in more_calls(consortium, 50)} == {"answered"}
    cluster.restart("hub-1", consortium.nodes[0])
    during = sets(consortium)
    answer = consortium.ask("hub-1")
    with consortium.client() as client:
        explained = client.explain(answer.answer_id)
    assert explained.matches and len(explained.entry.bridged[0].replies) == len(consortium.nodes)
    wait_for_its_end(consortium)
    assert_is_the_union(during, before, sets(consortium))
    for name in consortium.nodes:
        folder = cluster.processes[name].data_dir / "snapshots"
        eventually(lambda folder=folder: len([*folder.glob("[0-9]*")]) == 1)


def test_p6_a_retry_across_a_new_catalogue_keeps_what_its_first_try_had(consortium):
    before = sets(consortium)
    dropped, renamed = sorted(set().union(*before))[:2]
    names = {renamed: f"a new name for {renamed}"}
    conditions = [
        replace(each, text=names.get(each.text, each.text))
        for each in consortium.history.catalogue
        if each.text != dropped
    ]
    cases = [each for each in consortium.cases[300:600] if each.answer not in (dropped, renamed)]
    request = CalibrationRequest(cases, catalogue=conditions, successors=names, cap=0.1)
    assert consortium.calibrate("hub-0", request).outcome == "acknowledged"
    consortium.cluster.restart("hub-1", consortium.nodes[0])
    during = sets(consortium)
    assert_is_explained(consortium, consortium.ask("hub-1", trace=True), Catalogue(conditions))
    wait_for_its_end(consortium)
    before = [{names.get(text, text) for text in each - {dropped}} for each in before]
    assert_is_the_union(during, before, sets(consortium))


def assert_is_explained(consortium, answer, catalogue=None):
    with consortium.client() as client:
        assert client.explain(answer.answer_id).matches and answer.bridged
        if catalogue:
            assert recheck([answer], client.epoch, catalogue) == (1, [])


@pytest.mark.parametrize("opens", [True, False])
def test_p6_so_does_one_with_its_own_list_across_a_change_to_or_from_a_catalogue(
    make_consortium, opens
):
    consortium = make_consortium(bridge_s=BRIDGE_S, hubs=1)
    cases, asked = (
        [each for each in labelled(consortium.cluster, part) if each.group == "common"]
        for part in ("calibration", "heldout")
    )
    with_lists = CalibrationRequest(cases[:300], own_lists=True)
    opened = CalibrationRequest(consortium.cases[300:600], catalogue=consortium.history.catalogue)

    def answers():
        with consortium.client() as client:
            return [client.ask(each.question, each.candidates) for each in asked[:QUESTIONS]]

    found = []
    for request, cap in zip([with_lists, opened][:: 1 if opens else -1], (1, 0.1), strict=True):
        assert consortium.calibrate("hub-0", replace(request, cap=cap)).outcome == "acknowledged"
        found.append(answers())
    assert_is_explained(consortium, found[1][0])
    eventually(lambda: not consortium.cluster.status("hub-0").epoch.bridges, 2 * BRIDGE_S)
    before, during, after = (
        [{each.text for each in answer.answers} for answer in part] for part in (*found, answers())
    )
    assert_is_the_union(during, before, after)


def test_p7_a_rule_that_has_lost_over_its_budget_of_scorers_gives_them_whole_votes(consortium):
    cluster, before = consortium.cluster, sets(consortium)
    for name in (changed := consortium.nodes[:3]):
        cluster.configure(name, min_patients=2)
    cluster.restart(*changed)
    recalibrate(consortium, cap=0.1)
    # Three whole votes of seven keep everything. hub/test_ending_epochs.py has smaller sets.
    assert {len(each) for each in sets(consortium)} == {len(consortium.history.catalogue)}
    answer = consortium.ask(trace=True)
    [earlier] = answer.trace.bridged.values()
    assert not earlier.levels.keys() & {*changed}
    assert_is_explained(consortium, answer, Catalogue(consortium.history.catalogue))
    wait_for_its_end(consortium)
    assert any(old - new for old, new in zip(before, sets(consortium), strict=True))


def test_p6_a_node_that_was_caught_changing_is_missing_for_the_earlier_rule(make_consortium):
    """Its fingerprint is the same in both epochs, but its replies don't fit the earlier row."""
    consortium = make_consortium(bridge_s=BRIDGE_S, scorer=FACTORY, hubs=1)
    cluster, changed = consortium.cluster, consortium.nodes[0]
    consortium.first_epoch(cap=1)
    catch(consortium, changed)
    recalibrate(consortium, force=True)
    eventually(lambda: not node_status(cluster, changed).missing)
    trace = consortium.ask(trace=True).trace
    [earlier] = trace.bridged.values()
    assert trace.levels.keys() - earlier.levels.keys() == {changed}


def test_p6_a_removed_member_is_missing_for_the_earlier_rule(make_consortium):
    consortium = make_consortium(bridge_s=BRIDGE_S, budget=1)
    consortium.first_epoch(cap=1)
    before = sets(consortium)
    consortium.command("member", "remove", removed := consortium.nodes[0])
    recalibrate(consortium)
    [trace] = consortium.ask(trace=True).trace.bridged.values()
    assert trace.statuses[removed] == "absent" and len(trace.levels) == len(consortium.nodes) - 1
    assert all(old <= now for old, now in zip(before, sets(consortium), strict=True))


def test_p6_a_node_that_is_caught_during_a_bridge_is_missing_for_all_its_rules(make_consortium):
    consortium = make_consortium(bridge_s=3_600, scorer=FACTORY, hubs=1)
    cluster, changed = consortium.cluster, consortium.nodes[0]
    consortium.first_epoch(cap=1)
    recalibrate(consortium)
    catch(consortium, changed)
    consortium.first_epoch(cases=400, force=True)
    eventually(lambda: not node_status(cluster, changed).missing)
    assert rules_that_count(consortium, changed) == [False, False]


@pytest.mark.parametrize("was_caught", [True, False])
def test_p6_a_changed_node_that_was_away_at_the_change_is_missing_too(make_consortium, was_caught):
    """The bridge has no scores of it to replay, and hubs soon score it as it is now."""
    consortium = make_consortium(bridge_s=BRIDGE_S, scorer=FACTORY, hubs=1)
    changed = consortium.nodes[0]
    consortium.first_epoch(cap=1)
    if was_caught:
        catch(consortium, changed)
    with consortium.during(Fault("kill", (changed,))):
        script(consortium.cluster, changed, drifted=True)
        recalibrate(consortium, force=True)
    for _ in range(30):
        assert set(rules_that_count(consortium, changed)) == {False}
        time.sleep(0.1)


def test_p6_a_node_that_was_scored_again_and_then_caught_is_missing_for_both(make_consortium):
    consortium = make_consortium(bridge_s=3_600, scorer=FACTORY, hubs=1)
    consortium.first_epoch(cap=1)
    index_again(consortium, changed := consortium.nodes[0])
    recalibrate(consortium)
    assert rules_that_count(consortium, changed) == [True]
    catch(consortium, changed)
    assert [rules_that_count(consortium, changed) for _ in range(20)] == [[False]] * 20
