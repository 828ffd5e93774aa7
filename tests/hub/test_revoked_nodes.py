"""A node whose certificate is revoked by its serial number alone is turned away."""

import asyncio

import pytest

from concordance.hub.ledger.standing import key_of
from concordance.wire.frames import Violation
from concordance.wire.messages import OrdersPin
from concordance.wire.tls import Identity
from tests.hub.benches import PlayedNode, make_bench
from tests.hub.test_orders import give

OLD, NEW, OTHER = (
    Identity("a", "node", 7, 0),
    Identity("a", "node", 8, 0),
    Identity("b", "node", 9, 0),
)


def link(bench, peer):
    node = PlayedNode(bench.links, peer.name, None)
    node.peer = peer
    bench.links.opened(node)
    return node


async def revoke(bench, peer):
    give(bench.orders, {key_of("revocation", f"{peer.serial:x}"): "admin"})
    obeying = asyncio.create_task(bench.links.run())
    await asyncio.sleep(0)
    obeying.cancel()


@pytest.mark.parametrize("was", ["linked", "away", "never seen"])
def test_it_is_missing_until_it_links_with_a_good_certificate(tmp_path, was):
    async def main():
        bench = make_bench(tmp_path)
        link(bench, OTHER).close()
        if was != "never seen":
            node = link(bench, OLD)
            if was == "away":
                node.close()
        await revoke(bench, OLD)
        with pytest.raises(Violation):
            link(bench, OLD)
        assert "a" not in bench.links.by_name

        link(bench, NEW)
        with pytest.raises(Violation):  # whoever stole the old key
            link(bench, OLD)
        await revoke(bench, OLD)
        assert bench.links.by_name["a"].channel.peer == NEW

    asyncio.run(main())


@pytest.mark.parametrize("valid_from_s", [50, 150])
def test_a_member_that_was_added_again_is_turned_away_for_either_key(tmp_path, valid_from_s):
    """The hub has restarted, and so has seated neither key."""

    async def main():
        bench, peer = make_bench(tmp_path), Identity("a", "node", 7, 0, None, valid_from_s)
        earlier = {key_of("revoked-member", "a"): None, key_of("revoked-before", "a/100"): "admin"}
        give(bench.orders, earlier)
        await revoke(bench, peer)
        with pytest.raises(Violation):
            link(bench, peer)

    asyncio.run(main())


def test_a_node_with_a_later_mark_that_fails_its_seal_is_no_witness(tmp_path):
    async def main():
        bench = make_bench(tmp_path)
        node, pins, heard = link(bench, NEW), bench.links.pins, []
        bench.orders.raise_mark(b"2" * 40)
        bench.links.on_messages = lambda name, batch: heard.append(batch[0].mark[:1])
        for digit, counts in (b"1", True), (b"3", False), (b"2", True):
            bench.links.received(node, [OrdersPin(digit * 40 + bytes(16), pins.probe, 1, True)])
            assert len(pins.echoes(pins.probe, ["a"])) == counts
            assert ("`secret`" in (bench.links.absence("a", "", None) or "")) != counts
        assert heard == [b"1", b"2"]

    asyncio.run(main())
