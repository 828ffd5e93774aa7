"""Removing an answering-only hub warns unless some replica has caught up with it."""

from types import SimpleNamespace

from concordance.provision.moving import may_hold_summaries

BEHIND = ["audit: catching up: copying the audit record from extra"]


def client_with(*replicas):
    views = {
        str(number): SimpleNamespace(
            answering_hubs=[SimpleNamespace(name="extra", connected=connected)], alerts=alerts
        )
        for number, (connected, alerts) in enumerate(replicas)
    }
    return SimpleNamespace(statuses=lambda: views)


def test_a_link_counts_only_at_a_replica_that_has_caught_up():
    assert may_hold_summaries(client_with((True, BEHIND), (False, [])), "extra")
    assert not may_hold_summaries(client_with((True, BEHIND), (True, [])), "extra")
