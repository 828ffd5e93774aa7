"""A hub that missed an epoch, by a pause or a rolled-back disk, never answers in the old one."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance.lab.chaos.history import PLAIN, Fault
from concordance.lab.chaos.rig import two_way
from tests.clusters import eventually
from tests.faults.trials import FORTY, isolate, load, more_calls, new_epoch, recovers, request

A, B, C = "hub-0", "hub-1", "hub-2"


def restart_nodes(rig):
    """They forget their pins."""
    rig.mend(rig.inject(Fault("kill", tuple(rig.cluster.nodes), loses_pin=True)))


def nodes_give_up_on(rig, hub):
    """Until then, news of an epoch would wait on the open links and reach the hub in the end."""
    logs = [rig.cluster.processes[name].log for name in rig.cluster.nodes]
    starts = [len(log.read_text()) for log in logs]
    gave_up = re.compile(rf"{hub} at \S+ stopped sending heartbeats")
    for log, start in zip(logs, starts, strict=True):
        eventually(lambda log=log, start=start: gave_up.search(log.read_text(), start))


def linked_to_all_nodes(rig, hub):
    def linked():
        try:
            return all(node.connected for node in rig.cluster.status(hub).nodes)
        except OSError:
            return False

    eventually(linked, limit_s=60)


def logs_links_to_all_nodes(rig, hub, log_start):
    """For a hub that can't know that its orders are current, and so gives no status."""
    events = re.findall(
        r"(\S+) (connected,|closed)", rig.cluster.processes[hub].log.read_text()[log_start:]
    )
    return all(dict(events).get(name) == "connected," for name in rig.cluster.nodes)


@pytest.mark.long
@pytest.mark.parametrize("nodes_restart", [False, True])
def test_p3_p4_a_rolled_back_and_a_lagging_hub_neither_serve_nor_replace_an_epoch(
    make_bridged_rig, nodes_restart
):
    rig = make_bridged_rig()
    new_epoch(rig)
    rig.copy_disks(B)
    with load(rig, callers=(PLAIN,)):
        lagging = rig.inject(isolate(rig, C))
        nodes_give_up_on(rig, C)
        second = new_epoch(rig, A, draw=1)
        digest = rig.cluster.status(A).epoch.digest
        with rig.during(isolate(rig, A)):
            rolled_back = rig.inject(Fault("rollback", (B,)))
            log_start = len(rig.cluster.processes[B].log.read_text())
            rig.mend(rolled_back)
            if nodes_restart:
                restart_nodes(rig)
            rig.mend(lagging)
            linked_to_all_nodes(rig, C)
            eventually(lambda: logs_links_to_all_nodes(rig, B, log_start), limit_s=60)
            with ThreadPoolExecutor() as threads:
                tries = list(threads.map(lambda hub: rig.calibrate(hub, request(rig, 2)), (B, C)))
            assert [each.outcome for each in tries] == ["epoch_not_ready", "not_saved"]
            assert {c.code for c in more_calls(rig, 30) if c.hub != A} == {"epoch_not_ready"}
        recovers(rig)
        for status in map(rig.cluster.status, (A, B, C)):
            assert (status.epoch.number, status.epoch.digest) == (second, digest)


@pytest.mark.parametrize("nodes", [7, FORTY])
def test_p4_a_hub_paused_across_an_epoch_never_answers_in_the_old_one(make_bridged_rig, nodes):
    rig = make_bridged_rig(nodes)
    new_epoch(rig)
    with load(rig, rate_per_s=20, callers=(PLAIN,)):
        with rig.during(Fault("pause", (C,))):
            second = new_epoch(rig, A, draw=1)
            first = len(rig.history.calls)
            eventually(lambda: len(rig.history.calls) > first + 12)  # these queue at the paused hub
        recovers(rig)
        assert served_by(C, rig.history.calls[first:]) == {second}

        # Again, but every node forgets its pin, and hears from none but the paused hub.
        others = Fault("partition", cuts=two_way([A, B], [C, *rig.cluster.nodes]))
        with rig.during(Fault("partition", cuts=two_way([C], rig.cluster.hubs))):
            paused = rig.inject(Fault("pause", (C,)))
            nodes_give_up_on(rig, C)
            third = new_epoch(rig, A, draw=2)
            first = len(rig.history.calls)
            with rig.during(others):
                restart_nodes(rig)
                rig.mend(paused)
                linked_to_all_nodes(rig, C)
                eventually(lambda: rig.cluster.status(C).budget_in_use == 0)
                assert rig.cluster.status(C).epoch.number == second
                assert {c.code for c in more_calls(rig, 30) if c.hub == C} == {"epoch_not_ready"}
                assert {node.pinned for node in rig.cluster.status(C).nodes} == {second}
        recovers(rig)
        assert served_by(C, rig.history.calls[first:]) == {third}


def served_by(hub, calls):
    return {call.answer.epoch for call in calls if call.answer and call.hub == hub}
