"""A node stores what hubs tell it before it echoes that, and no reply waits for a hung disk."""

import asyncio
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from concordance.node import links, memory
from concordance.node.links import HubLinks
from concordance.node.memory import PIN_FILE, Memory
from concordance.wire.activation import sign
from concordance.wire.messages import Announcement, OrdersPin, Standing, name_of_page
from tests.epoch.builders import make_consortium

CONSORTIUM, KEYS = make_consortium(1)
SECOND = sign(CONSORTIUM.id, 2, b"digest", "hub-0", KEYS["hub-0"])


class Link:
    """A hub's end of a link to a real node."""

    peer, version, responsive = SimpleNamespace(name="hub-0"), "0.7.0", True
    close_reason = None

    def __init__(self, folder, book=None):
        versions = SimpleNamespace(
            find=None, mark_in_use=lambda *_: None, fingerprints=(), snapshots=()
        )
        self.node = HubLinks(CONSORTIUM, book, versions, None, None, Memory(CONSORTIUM.id, folder))
        self.last = {}
        self.node.opened(self)

    def send(self, message):
        self.last[type(message)] = message

    def flush(self):
        pass

    def close(self, reason):
        self.close_reason = reason

    def announce(self, activation=None, mark=b"", **rest):
        self.node.received(self, [Announcement(activation, True, "", mark, 5, **rest)])

    async def until(self, condition):
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.001)


@pytest.fixture
def disk(monkeypatch):
    """It hangs until it is set."""
    works, write = threading.Event(), memory.write_durably

    def writing(*arguments, **options):
        works.wait()
        write(*arguments, **options)

    monkeypatch.setattr(memory, "write_durably", writing)
    yield works
    works.set()


def test_p4_an_epoch_is_on_disk_before_it_is_shown_and_outlasts_a_restart(
    tmp_path, disk, monkeypatch
):
    monkeypatch.setattr(links, "_DISK_S", 3_600)

    async def main():
        (link := Link(tmp_path)).announce(SECOND)
        link.announce(SECOND, b"mark")
        await asyncio.sleep(0.05)
        assert link.last[Standing].activation is None and OrdersPin not in link.last
        disk.set()
        await link.until(lambda: link.last[Standing].activation)
        assert Memory(CONSORTIUM.id, tmp_path).pinned.activation == SECOND
        await link.until(lambda: link.last[OrdersPin].mark and link.last[OrdersPin].is_stored)
        restarted = Link(tmp_path)
        assert restarted.last[Standing].activation == SECOND
        assert not restarted.last[Standing].confirmed
        restarted.announce()
        assert restarted.last[OrdersPin].mark == b"mark"

    asyncio.run(main())


def test_a_node_whose_disk_hangs_goes_on_but_does_not_say_that_it_has_the_orders(tmp_path, disk):
    async def main():
        (link := Link(tmp_path)).announce(SECOND, b"mark", full_pages=(b"page",))
        await link.until(lambda: link.last[Standing].activation)
        assert (link.last[OrdersPin].probe, link.last[OrdersPin].is_stored) == (5, False)
        disk.set()
        await link.until(lambda: link.last[OrdersPin].is_stored)
        assert [*Memory(CONSORTIUM.id, tmp_path).full_pages.values()] == [b"page"]

    asyncio.run(main())


def test_a_write_that_failed_is_tried_again(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(memory, "_RETRY_S", 0.01)

    async def main():
        (link := Link(tmp_path / "later")).announce(mark=b"mark")
        await link.until(lambda: "were not stored" in caplog.text)
        assert not link.last[OrdersPin].is_stored
        (tmp_path / "later").mkdir()
        await link.until(lambda: link.last[OrdersPin].is_stored)

    asyncio.run(main())
    assert Memory(CONSORTIUM.id, tmp_path / "later").pinned.mark == b"mark"


@pytest.mark.parametrize("writes", range(4))
def test_no_power_cut_leaves_a_mark_or_a_deletion_without_its_pages(tmp_path, monkeypatch, writes):
    (kept := Memory(CONSORTIUM.id, tmp_path)).take_pages(b"", [b"old"])
    kept.write()
    left, write = iter(range(writes)), memory.write_durably
    monkeypatch.setattr(memory, "write_durably", lambda *a, **o: (next(left), write(*a, **o)))
    kept.take_pin(None, b"mark")
    kept.take_pages(b"newest", [b"one", b"two"], [name_of_page(b"old")])
    with pytest.raises(StopIteration):
        kept.write()
    after = Memory(CONSORTIUM.id, tmp_path)
    assert b"old" in after.full_pages.values() and not after.pinned.mark


def test_a_damaged_pin_or_another_consortiums_is_forgotten(tmp_path):
    (kept := Memory(CONSORTIUM.id, tmp_path)).take_pin(SECOND, b"mark")
    kept.take_pages(b"newest", [b"page"])
    kept.write()
    other = Memory("founded afresh", tmp_path)
    assert not any((other.pinned.activation, other.pinned.mark, other.sealed, other.names))
    (path := tmp_path / PIN_FILE).write_bytes(path.read_bytes()[:-1])
    assert Memory(CONSORTIUM.id, tmp_path).pinned.activation is None


def test_the_stored_sample_opens(tmp_path):
    shutil.copy(Path(__file__).parents[1] / "samples" / "pin-1", tmp_path / PIN_FILE)
    pinned = Memory("test", tmp_path).pinned
    assert (pinned.activation.number, pinned.mark) == (2, b"mark")
