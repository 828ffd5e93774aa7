"""The list of removed cases that nodes keep for the hubs."""

import asyncio
import hashlib
from pathlib import Path

import msgspec
import pytest

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.hub.calibration import panel as panels
from concordance.hub.cases.identity import with_ids
from concordance.hub.ledger.removed_cases import RemovedCases, names_of
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.ledger.witnesses import Witnesses
from concordance.hub.nodes.drift import DriftCheck, replay_key
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.node.memory import PAGE_FILE, Memory
from concordance.wire.messages import MAX_NODE_FRAME_BYTES, OrdersPin
from tests.hub.benches import NAMES, PlayedNode, make_bench, until
from tests.hub.test_drift import faithful, make_epoch

SAMPLES = Path(__file__).parents[1] / "samples"


def test_only_a_list_with_the_hubs_seal_is_taken(tmp_path):
    ours, theirs, restored = (
        RemovedCases(StandingOrders(tmp_path), secret) for secret in (b"ours", b"theirs", b"ours")
    )
    for each in ours, theirs:
        each.note(["Fever"], 2)
    for made_up in theirs.sealed, b"\x01" + ours.sealed[1:], ours.sealed[1:], b"x":
        restored.take(made_up)
    assert not restored.has_any_after(0)
    restored.take(ours.sealed)
    assert [restored.among(["fever", "rash"], epoch) for epoch in (1, 2)] == [{"fever"}, set()]


def test_a_list_rises_with_each_removal_and_keeps_the_newest_that_fit_a_pin(tmp_path):
    removed, restored = (RemovedCases(StandingOrders(tmp_path), b"ours") for _ in range(2))
    for epoch, count in (5, 1), (5, 2), (3, 1), (4, 3000), (6, 1):
        before = removed.sealed
        removed.note((f"case {epoch} {count} {number}" for number in range(count)), epoch)
        assert removed.sealed > before
    sent = msgspec.msgpack.encode(OrdersPin(b"", 1, 1, True, removed.sealed))
    restored.take(msgspec.msgpack.decode(sent, type=OrdersPin).removals)
    assert restored.among(["case 6 1 0", "case 3 1 0"], 0) == {"case 6 1 0"}


def test_the_saved_samples_open(tmp_path):
    removed = RemovedCases(StandingOrders(tmp_path), b"sample")
    removed.take(Memory("test", SAMPLES / "removed-cases-1").sealed)
    (path,) = (SAMPLES / "calibration-2-heeded").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert removed.among(["fever", "rash", "cough"], 1) == {"fever", "rash"}
    assert removed.among(["fever", "rash", "cough"], 1, stored.history.heeded) == {"rash"}


def test_a_node_keeps_its_highest_list_unless_that_is_damaged(tmp_path):
    kept = Memory("test", tmp_path / "later")
    kept.take_pages(b"b")
    with pytest.raises(FileNotFoundError):
        kept.write()
    (tmp_path / "later").mkdir()
    kept.take_pages(b"a")
    kept.write()
    assert Memory("test", tmp_path / "later").sealed == b"b"
    path = tmp_path / "later" / PAGE_FILE
    path.write_bytes(path.read_bytes()[:-1])
    assert Memory("test", tmp_path / "later").sealed == b""


def test_a_calibration_waits_for_the_lists_of_all_but_the_budget(tmp_path, monkeypatch):
    async def run():
        bench, panel = make_bench(tmp_path, ()), Panel(0, NAMES, [""] * len(NAMES), 1, 100)
        for name in NAMES[2:]:
            bench.connect(name)
        with pytest.raises(HubRefusal, match="2 of"):
            await panels.hear_witnesses(bench.links, panel)
        bench.connect(NAMES[0])
        await panels.hear_witnesses(bench.links, panel)

    monkeypatch.setattr(panels, "_PINS_S", 0.01)
    asyncio.run(run())


@pytest.mark.parametrize("name", [0, 1], ids=["by its id", "by its wording"])
def test_no_removed_case_is_replayed_from_a_restored_epoch(tmp_path, name):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first")
        calibration = with_ids(calibration)
        kept, *gone = (each.asked for each in calibration.cutoff)
        lost = RemovedCases(StandingOrders(tmp_path), b"secret")
        lost.note((names_of(each)[name] for each in gone), lost.new_stamp(1 << 50))
        node = bench.connect("a", faithful)
        bench.pins.forget("a")
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        including = asyncio.create_task(replays.include(record, calibration))
        await asyncio.sleep(0.2)
        bench.links.received(node, [OrdersPin(b"", 1, 1, True, lost.sealed)])
        await until(lambda: bench.links.absence("a", "fingerprint", replay_key(record)) is None)
        assert gone and set(node.asked) == {kept.question}
        await including
        running.cancel()

    asyncio.run(run())


def test_a_node_that_missed_a_removal_is_not_replayed_the_case_before_a_witness_links(tmp_path):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path, ()), make_epoch(1, "first")
        kept, *gone = (each.asked.question for each in calibration.cutoff)
        lost = RemovedCases(StandingOrders(tmp_path), b"secret")
        lost.note(gone, 1 << 50)
        node = bench.connect("a", faithful)
        bench.connect("b", faithful)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)
        assert not node.asked
        witness = PlayedNode(bench.links, "c", faithful)
        bench.links.opened(witness)
        bench.links.received(witness, [OrdersPin(b"", 1, 1, True, lost.sealed)])
        await until(lambda: bench.links.absence("a", "fingerprint", replay_key(record)) is None)
        running.cancel()
        assert gone and set(node.asked) == {kept}

    asyncio.run(run())


def hub_with(folder, count=0, secret=b"secret"):
    removed = RemovedCases(StandingOrders(folder), secret)
    for first in range(0, count, 1_000):
        removed.note(map(str, range(first, min(first + 1_000, count))), (1 << 50) + first)
    return removed, Witnesses(removed)


def link(witnesses, kept):
    """Plays a node's link until neither side has more to say. Returns the pins that it took."""
    witnesses.forget("a")
    page, shown, pins = kept.sealed, None, 0
    while page or shown != kept.names:
        pin = OrdersPin(b"", 1, 1, True, page, kept.names)
        pin = msgspec.msgpack.decode(sent := msgspec.msgpack.encode(pin), type=OrdersPin)
        assert len(sent) < MAX_NODE_FRAME_BYTES
        page, shown, pins = b"", kept.names, pins + 1
        if witnesses.take("a", pin):
            news = witnesses.to_tell("a")
            assert witnesses.is_heard("a") == (not news.wanted_page)
            kept.take_pages(news.newest, news.full_pages)
            kept.write()
            page = kept.full_pages.get(news.wanted_page, b"")
    return pins


@pytest.mark.parametrize("count", [1, 2_046, 2_047, 4_092, 4_093, 40_000])
def test_a_node_brings_every_removal_to_a_restored_hub(tmp_path, count):
    (_, lost), (restored, witnesses) = hub_with(tmp_path, count), hub_with(tmp_path)
    link(lost, Memory("test", tmp_path))
    link(witnesses, kept := Memory("test", tmp_path))
    assert len(restored.among(map(str, range(count + 5)), 1)) == count
    assert not witnesses.unheard("a") and set(kept.names) == restored.full_pages.keys()
    assert link(witnesses, kept) == 1


def test_false_pages_hide_no_real_one_and_keep_no_hub_busy(tmp_path):
    (lost, _), (restored, witnesses) = hub_with(tmp_path, 3_000), hub_with(tmp_path)
    (kept := Memory("test")).take_pages(
        lost.sealed, [b"of another consortium", *lost.full_pages.values()]
    )
    link(witnesses, kept)
    assert len(restored.among(map(str, range(3_000)), 1)) == 3_000
    kept.take_pages(b"", [b"false %d" % each for each in range(2_000)])
    assert link(witnesses, kept) == 1 + 16
    owed = []
    for names in [(), kept.names] * 3:  # it keeps saying that it has lost its pages
        owed.append(witnesses.take("a", OrdersPin(b"", 1, 1, True, b"unasked", names)))
        witnesses.to_tell("a")
    assert owed == [True] + [False] * 5
