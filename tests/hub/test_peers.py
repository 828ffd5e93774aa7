"""What a replica takes from answering-only hubs, and what a node does."""

import asyncio
from types import SimpleNamespace

import pytest

from concordance.hub.consensus import peers as peers_module
from concordance.hub.consensus.peers import Peers
from concordance.hub.http.status import _unreachable
from concordance.node.links import HubLinks
from concordance.wire.api import ReplicaStatus
from concordance.wire.channel import OTHER_RELEASE
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    Announcement,
    AuditBlocks,
    Confirmations,
    Consensus,
    Orders,
)
from tests.epoch.builders import make_consortium

CONSORTIUM, _ = make_consortium(3)


class Link:
    version, runs_0_6, responsive, close_reason = "0.7.0", False, True, None

    def __init__(self, handler, name):
        self.peer, self.sent = SimpleNamespace(name=name), []
        self.send, self.flush = self.sent.append, lambda: None
        handler.opened(self)

    def close(self, reason):
        self.close_reason = reason


def replica():
    peers = Peers("hub-0", CONSORTIUM)
    peers.admit(["x", "y"])
    return peers, Link(peers, "x"), Link(peers, "y")


def test_a_removed_hub_may_hand_in_its_summaries_and_draws_and_nothing_else(monkeypatch):
    monkeypatch.setattr(peers_module, "_HAND_IN_S", 0)

    async def main():
        peers, x, y = replica()
        queues = peers.epoch_messages, *peers.order_messages.values(), peers.audit_messages
        before = [queue.qsize() for queue in queues]
        peers.admit(["y"])
        peers.received(
            x, [Consensus(b""), Orders({}, None), Confirmations({}, None), AuditBlocks([])]
        )
        assert [q.qsize() - was for q, was in zip(queues, before, strict=True)] == [0, 0, 1, 1]
        with pytest.raises(Violation):
            Link(peers, "x")
        await asyncio.sleep(0.01)
        assert (x.close_reason, y.close_reason) == ("was removed", None)

    asyncio.run(main())


def test_a_hub_of_a_release_that_cannot_link_is_named_with_its_version():
    peers, reason = Peers("hub-0", CONSORTIUM), f"{OTHER_RELEASE} 9.9.9"
    peers.closed(
        SimpleNamespace(peer=SimpleNamespace(name="hub-1"), version=None, close_reason=reason)
    )
    hub, others = SimpleNamespace(peers=peers), [ReplicaStatus("hub-1", False, None)]
    assert _unreachable(hub, others) == "hub-1 (runs version 9.9.9)"
    Link(peers, "hub-1")
    assert _unreachable(hub, others) == "hub-1"


def test_p4_only_replicas_confirm_a_node():
    versions = SimpleNamespace(
        find=None, mark_in_use=lambda *_: None, fingerprints=(), snapshots=()
    )
    node, confirmed = HubLinks(CONSORTIUM, None, versions, None, None), []
    for name in ("x", "y", "hub-0", "hub-1"):
        node.received(Link(node, name), [Announcement(None, True, "")])
        confirmed.append(node.standing().confirmed)
    assert confirmed == [False, False, False, True]
