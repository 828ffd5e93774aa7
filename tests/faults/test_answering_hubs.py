"""Answering-only hubs on real processes: no part in a majority, and every promise of a replica."""

import http.client
import shutil
import time

import pytest

from concordance.client.blocking import Client
from concordance.client.errors import EpochNotReady, NotSaved
from concordance.client.hubs import successes
from concordance.lab.chaos.history import PLAIN, Fault
from concordance.lab.chaos.rig import two_way
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import TokenRequest
from tests.clusters import eventually
from tests.faults.test_orders import ask_with, call
from tests.faults.test_stale_hubs import nodes_give_up_on, restart_nodes, served_by
from tests.faults.trials import ask, isolate, load, more_calls, new_epoch, recovers, request

A, B, C, X, Y = "hub-0", "hub-1", "hub-2", "answering-0", "answering-1"
LONG = pytest.mark.long


def cut_from_replicas(hub):
    return Fault("partition", cuts=two_way([hub], [A, B, C]))


def answers(rig, hub):
    eventually(lambda: ask_with(rig, hub, rig.cluster.token) == 200)


def on_record(rig, hub):
    with client_of(rig.cluster, hub) as client:
        return {each.answer_id for each in client.audit().answers}


def test_p5_it_gives_a_replicas_sets_reports_them_and_sends_operators_on(make_rig):
    rig = make_rig(answering_hubs=1)
    cluster = rig.cluster
    with Client.from_profile(cluster.profile) as client:  # whichever hub it tries first
        for draw in range(4):
            assert client.calibrate(request(rig, draw, 200, cap=1)).outcome == "acknowledged"
    answers(rig, X)
    eventually(lambda: not any(cluster.status(hub).budget_in_use for hub in (A, X)))
    given = [ask(rig, X, index) for index in range(20)]
    assert [each.answers for each in given] == [ask(rig, A, index).answers for index in range(20)]
    assert cluster.status(X).table_checksum == cluster.status(A).table_checksum
    assert [each for each in cluster.status(X).alerts if not each.startswith("disk_low")] == []
    for replica in (A, B, C):
        eventually(lambda hub=replica: on_record(rig, hub) >= {each.answer_id for each in given})
    with client_of(cluster, X) as client:
        assert client.explain(given[0].answer_id).entry.epoch == given[0].epoch
        assert client.epoch(1).summary.number == 1

    connection = http.client.HTTPConnection(cluster.urls[X].removeprefix("http://"), timeout=30)
    path = "/v1/issuers/north/bars?person=ada+l%40north.test&a=b"  # escaped twice, it bars another
    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    connection.request("PUT", path, headers=headers)
    reply = connection.getresponse()
    connection.close()
    assert reply.status == 307
    assert reply.getheader("Location") in [cluster.urls[hub] + path for hub in (A, B, C)]
    assert call(cluster, X, cluster.token, "PUT", path) == 403


@LONG
def test_p3_it_makes_no_majority_and_no_replica_waits_for_it(make_bridged_rig):
    rig = make_bridged_rig(answering_hubs=2)
    cluster = rig.cluster
    first = new_epoch(rig)
    with rig.during(Fault("kill", (B, C))), client_of(cluster, A) as client:
        eventually(lambda: sum(each.connected for each in cluster.status(A).replicas) == 1)
        assert all(each.connected for each in cluster.status(A).answering_hubs)
        assert rig.calibrate(A, request(rig, 1)).outcome == "not_saved"
        with pytest.raises(NotSaved):
            client.issue_token(TokenRequest("new"))
        assert ask(rig, X).epoch == first
        ask(rig, A)
        alone = "some answers are on record at no other replica"
        eventually(lambda: alone in str(cluster.status(A).alerts))

        restart_nodes(rig)  # three of five hubs tell them the epoch, but only one is a replica
        for hub in (A, X, Y):
            eventually(lambda hub=hub: not rig.cluster.status(hub).budget_in_use)
        assert not any(node.confirmed for node in cluster.status(X).nodes)
        assert {ask_with(rig, hub, cluster.token) for hub in (A, X, Y)} == {503}
    cluster.kill(X, Y)
    rig.mend(rig.inject(Fault("wipe", (A,))))
    cluster.wait_ready(A, B, C)
    assert new_epoch(rig, A, draw=1) > first
    assert f"answering_hub_unreachable: {X}, {Y}" in cluster.status(A).alerts


@LONG
@pytest.mark.parametrize("kind", ["pause", "rollback", "wipe"])
def test_p4_one_that_missed_an_epoch_never_answers_in_the_old_one(make_bridged_rig, kind):
    rig = make_bridged_rig(answering_hubs=2)
    cluster = rig.cluster
    new_epoch(rig)
    answers(rig, X)
    rig.copy_disks(X)
    with load(rig, rate_per_s=30, callers=(PLAIN,)):
        with rig.during(Fault("pause", (X,))):
            second = new_epoch(rig, A, draw=1)
            first = len(rig.history.calls)
            eventually(lambda: len(rig.history.calls) > first + 15)  # these queue at the paused hub
        recovers(rig)
        assert served_by(X, rig.history.calls[first:]) == {second}

        # Two miss an epoch. Every node then forgets its pin, and hears from them alone.
        with rig.during(cut_from_replicas(X)), rig.during(cut_from_replicas(Y)):
            apart = []
            for hub in (X, Y):
                apart.append(rig.inject(isolate(rig, hub)))
                nodes_give_up_on(rig, hub)
            third = new_epoch(rig, A, draw=2)
            first = len(rig.history.calls)
            with rig.during(Fault("partition", cuts=two_way([A, B, C], cluster.nodes))):
                restart_nodes(rig)
                rig.mend(rig.inject(Fault(kind, (X,))))
                for each in apart:
                    rig.mend(each)
                eventually(lambda: ask_with(rig, X, cluster.token))
                eventually(lambda: {node.pinned for node in cluster.status(Y).nodes} == {second})
                refused = {c.code for c in more_calls(rig, 90) if c.hub in (X, Y)}
                assert "epoch_not_ready" in refused
                assert served_by(X, rig.history.calls[first:]) == set()
                assert served_by(Y, rig.history.calls[first:]) == set()
        recovers(rig)
        assert served_by(X, rig.history.calls[first:]) == {third}


@LONG
@pytest.mark.parametrize("kind", ["pause", "rollback", "wipe"])
def test_one_that_missed_an_order_serves_no_revoked_token_and_uses_no_quarantined_node(
    make_rig, kind
):
    rig = make_rig(answering_hubs=1)
    cluster, hacked = rig.cluster, rig.cluster.nodes[0]
    new_epoch(rig)
    with client_of(cluster, A) as client:
        leaked = client.issue_token(TokenRequest("leaked", "admin")).token
        eventually(lambda: ask_with(rig, X, leaked) == 200)
        rig.copy_disks(X)
        with rig.during(cut_from_replicas(X)):
            with rig.during(Fault(kind, (X,))):
                assert client.revoke_token("leaked").remark is None
                assert successes(client.quarantine(hacked))[cluster.urls[A]].remark is None
            seen = {eventually(lambda: ask_with(rig, X, leaked))}
            until_s = time.monotonic() + 3
            while time.monotonic() < until_s:
                seen |= {ask_with(rig, X, leaked), call(cluster, X, leaked, path="/v1/tokens")}
            assert seen == {503}
            with pytest.raises(EpochNotReady, match="orders"):
                ask(rig, X)
    answers(rig, X)
    assert ask_with(rig, X, leaked) == 401
    assert hacked in ask(rig, X).missing


@LONG
@pytest.mark.parametrize("source", ["the nodes", "its disk"])
def test_summaries_from_while_it_was_cut_off_reach_the_replicas_and_outlive_its_disk(
    make_rig, source
):
    rig = make_rig(answering_hubs=1)
    cluster = rig.cluster
    new_epoch(rig)
    answers(rig, X)
    with rig.during(cut_from_replicas(X)):
        with rig.during(Fault("partition", cuts=two_way([A, B, C], cluster.nodes))):
            answers(rig, X)  # alone, since no other hub can
            given = {ask(rig, X, index).answer_id for index in range(5)}
            eventually(lambda: not cluster.status(A).answering_hubs[0].connected)
            with client_of(cluster, A) as client:
                page = client.audit()
            assert given.isdisjoint(each.answer_id for each in page.answers)
            assert list(page.unread_hubs) == [cluster.urls[X]]
            with Client.from_profile(cluster.profile) as client:
                assert given <= {each.answer_id for each in client.audit().answers}
            for node in cluster.nodes if source == "its disk" else ():
                shutil.rmtree(cluster.config(node).data_dir / "deposits")
        if source == "the nodes":
            eventually(lambda: on_record(rig, A) >= given)
        cluster.restart(X, wait=False)
    eventually(lambda: on_record(rig, A) >= given)
    answers(rig, X)
    given.add(ask(rig, X).answer_id)
    cluster.stop(X)
    shutil.rmtree(cluster.processes[X].data_dir)
    for replica in (A, B, C):
        eventually(lambda hub=replica: on_record(rig, hub) >= given)
