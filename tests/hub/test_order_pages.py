"""The sealed pages in which nodes keep the standing orders."""

from pathlib import Path

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.hub.ledger.callers.tokens import TOKEN_KINDS
from concordance.hub.ledger.holds import granting
from concordance.hub.ledger.order_pages import OrderPages
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.node.memory import Memory
from concordance.wire.consortium import Consortium, HubEntry
from concordance.wire.messages import MAX_NODE_FRAME_BYTES, Order, OrdersPin

SAMPLES = Path(__file__).parents[1] / "samples"
KEYS = {f"hub-{n}": Ed25519PrivateKey.from_private_bytes(bytes([n]) * 32) for n in range(2)}
CONSORTIUM = Consortium(
    "test",
    tuple(
        HubEntry(n, "a:1", "", key.public_key().public_bytes_raw().hex()) for n, key in KEYS.items()
    ),
)


class Hub:
    def __init__(self, entries=(), name="hub-0", key=None, secret=b"secret"):
        self.orders = StandingOrders(SAMPLES / "no such folder")
        self.orders.merge(dict(entries))
        self.pages = OrderPages(self.orders, secret, CONSORTIUM, name, key or KEYS.get(name))
        self.pins = OrderPins(self.orders, secret, self.pages)

    def link(self, node, between=lambda: None):
        """Plays a node's new link until neither side has more to say. Returns the bytes given."""
        self.pins.forget("a")
        page, shown, given_bytes = b"", None, 0
        while page or shown != node.names:
            sent = msgspec.msgpack.encode(OrdersPin(b"", 1, 1, True, page, shown := node.names))
            assert len(sent) < MAX_NODE_FRAME_BYTES
            page = b""
            if self.pins.take("a", msgspec.msgpack.decode(sent, type=OrdersPin)):
                probe = self.pins.start_probe()
                *_, told, news = self.pins.announcement_to("a")
                between()
                node.take_pages(news.newest, news.full_pages, news.dropped)
                assert (told == probe) <= (self.pages.own.keys() <= {*node.names})
                page = node.full_pages.get(news.wanted_page, b"")
                given_bytes += sum(map(len, news.full_pages))
        assert self.pins.witnesses.is_heard("a")
        return given_bytes


def members(count, version=1):
    return {f"member/hospital-{n}": Order(version, "x" * 100) for n in range(count)}


@pytest.mark.parametrize("count", [0, 1, 64, 25_000])
def test_a_node_brings_every_order_to_an_empty_hub_and_can_read_none(count):
    entries = members(count) | {"issuer/north": Order(2, "é" * 40_000), "token/old": Order(3, None)}
    Hub(entries).link(node := Memory("test"))
    assert not any(b"hospital" in page or b"north" in page for page in node.full_pages.values())
    for name in "hub-0", "hub-1", "answering-only":
        (restored := Hub(name=name)).link(node)
        assert restored.orders.entries == entries


def test_a_change_costs_a_node_one_small_page_in_place_of_another():
    (hub := Hub(members(2_000))).link(node := Memory("test"))
    pages = len(node.names)
    for version in range(2, 20):
        hub.orders.merge({"member/hospital-7": Order(version, None)})
        assert 0 < hub.link(node) < 16_000 and len(node.names) == pages
    assert Hub(hub.orders.entries).link(node) == 0  # as after a restart


def test_an_old_replica_drops_no_later_order_from_a_node():
    later = members(100, version=2)
    Hub(later).link(node := Memory("test"))
    Hub(members(300)).link(node)
    (restored := Hub(name="hub-1")).link(node)
    assert restored.orders.entries == members(300) | later


def test_a_page_that_is_replaced_while_a_hub_asks_for_it_is_read_in_its_new_form():
    (writer := Hub(members(1))).link(node := Memory("test"))

    def replace():
        writer.orders.merge(members(1, version=2))
        writer.link(node)

    (reader := Hub(name="hub-1")).link(node, replace)
    assert reader.orders.entries == members(1, version=2)


def test_the_proof_outlasts_a_restart_of_its_signer():
    (first := Hub(members(1))).pages.add_proof()
    first.link(node := Memory("test"))
    Hub(members(2)).link(node)
    (restored := Hub(name="hub-1")).link(node)
    assert restored.pages.has_proof


@pytest.mark.parametrize("count", [1, 2_000])  # the second is more pages than a node may have false
def test_the_pages_of_a_replica_that_was_added_since_a_backup_wait_for_its_key(count):
    Hub(earlier := {"token/old": Order(1, None)}).link(node := Memory("test"))
    Hub(members(count), "hub-1").link(node)
    (restored := Hub()).pages.follow(Consortium("test", CONSORTIUM.hubs[:1]), ())
    restored.link(node)
    restored.pins.forget("a")
    assert restored.orders.entries == earlier and restored.pins.witnesses.unread("a") == ["a"]
    restored.pages.follow(CONSORTIUM, ())
    assert restored.orders.entries == earlier | members(count)
    assert not restored.pins.witnesses.unread("a")


def test_only_a_replica_with_the_secret_can_make_a_page():
    mole, hub = {"token/mole": Order(9, "admin")}, Hub()
    thief = Ed25519PrivateKey.generate()
    forgers = Hub(mole, key=thief), Hub(mole, "answering", thief), Hub(mole, secret=b"another")
    (real,) = Hub(mole).pages.own.values()
    flipped = (real[:at] + bytes([real[at] ^ 1]) + real[at + 1 :] for at in range(len(real)))
    for page in *(page for each in forgers for page in each.pages.own.values()), *flipped, b"x":
        assert not hub.pages.take(page)
    assert not hub.orders.entries and hub.pages.take(real) and hub.orders.entries == mole


def test_no_pruning_and_no_part_of_the_ledger_comes_back():
    keys = "switch/pruned-before", "switch/pruned-before/request", "ledger/head", "receipt/a"
    Hub(dict.fromkeys(keys, Order(5, "7"))).link(node := Memory("test"))
    (restored := Hub()).link(node)
    assert not restored.orders.entries


def test_the_stored_sample_opens():
    assert (hub := Hub()).pages.take((SAMPLES / "order-page-1").read_bytes())
    assert hub.orders.entries == members(2)


def test_all_the_keys_of_one_order_cost_a_node_one_page():
    (hub := Hub(members(2_000))).link(node := Memory("test"))
    for name in "ann", "bob", "eve":
        before = set(node.names)
        hub.orders.merge(
            {key: Order(2, "") for key in granting({kind + name: "" for kind in TOKEN_KINDS}, 1)}
        )
        hub.link(node)
        assert len({*node.names} - before) == 1
