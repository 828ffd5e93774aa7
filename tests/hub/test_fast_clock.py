"""A question is dated by its hub's clock, and a snapshot by its node's."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import pytest

from concordance.hub.cases.indexed import Indexed
from concordance.hub.ledger.confirmations import Sample
from concordance.hub.ledger.gate import Draw
from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.node.links import HubLinks
from concordance.wire.api import LAST_MS
from concordance.wire.messages import Heartbeat, Order, Standing
from tests.hub.benches import NAMES, make_bench
from tests.hub.test_editions import drawn, with_confirmed
from tests.hub.test_peers import CONSORTIUM, Link
from tests.hub.test_stored_cases import OLD, after, labelled


@pytest.mark.parametrize(("ahead_ms", "counts"), [(0, True), (90_000, False)])
def test_p1_a_case_from_before_every_index_is_left_out_though_its_hub_was_ahead(
    tmp_path, ahead_ms, counts
):
    """Its id has a time 40 s after the index."""
    asked_ms, indexed = 1_090_000, Indexed(dict.fromkeys("abc", 1_050_000), 1)
    sample = Sample(entries := StandingOrders(tmp_path))
    sample.ahead_ms = lambda: ahead_ms
    id = next(e for n in range(999) if sample.draw(e := f"hub-{asked_ms:x}-{n}", "", asked_ms))
    confirmation = msgspec.json.encode(drawn("a sore toe", "gout").confirmation).decode()
    entries.merge({key_of("confirmed", id): Order(1, confirmation)})
    stored = after(None, questions=labelled("gout", "gout", "flu"), catalogue=OLD)
    assert with_confirmed(stored, sample.between(0, LAST_MS), indexed=indexed)[1].cases == counts


@pytest.mark.parametrize(
    ("behind_s", "ahead_s"),
    [([90, 90, 90, -9999], 90), ([9999, 0, 0, 0], 0), ([9999, None, None, None], 0), ([2] * 4, 0)],
    ids=["fast hub", "liar", "liar among older nodes", "delay"],
)
def test_a_hub_goes_by_most_of_the_nodes_clocks(tmp_path, behind_s, ahead_s):
    async def run():
        bench = make_bench(tmp_path)
        for name, each in zip(NAMES, behind_s, strict=True):
            clock_s = 0 if each is None else int(time.time()) - each
            bench.links.received(bench.connect(name), [Standing(None, True, (), clock_s=clock_s)])
        return bench.links.ahead_ms(NAMES)

    assert asyncio.run(run()) / 1000 == pytest.approx(ahead_s, rel=0.1)


def test_a_draw_opens_with_or_without_its_hubs_lead():
    for stored, ahead_ms in ('[0.25,"cases"]', 0), ('[0.25,"cases",0,"",90000]', 90_000):
        assert msgspec.json.decode(stored, type=Draw).ahead_ms == ahead_ms


@pytest.mark.parametrize("step_s", [1800, -1800])
def test_a_node_tells_every_hub_once_when_its_clock_is_set(monkeypatch, step_s):
    clocks = SimpleNamespace(time=lambda: 10_000 + passed_s + set_s, monotonic=lambda: passed_s)
    passed_s = set_s = 0
    monkeypatch.setattr("concordance.node.links.time", clocks)
    versions = SimpleNamespace(find=None, fingerprints=(), snapshots=())
    node = HubLinks(CONSORTIUM, None, versions, None, None)
    hubs = Link(node, "hub-0"), Link(node, "hub-1")
    for passed_s in range(0, 100, 10):
        set_s = step_s if passed_s >= 50 else 0
        node.received(hubs[0], [Heartbeat()])
    for hub in hubs:
        assert [e.clock_s for e in hub.sent if type(e) is Standing] == [10_000, 10_050 + step_s]
