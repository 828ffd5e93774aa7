"""Each order brings many pins and reports. They must wake only those who wait for them."""

import asyncio
from functools import partial
from unittest import mock

from msgspec.structs import replace

from concordance.wire.messages import Order, OrdersPin
from tests.hub.benches import NAMES, make_bench, until

PIN = OrdersPin(b"", 0, 0, True)


async def running(folder):
    bench = make_bench(folder)
    bench.connect(NAMES[0])
    task = asyncio.create_task(bench.links.run())

    async def wakes(act):
        """Whether it woke those who wait for the links, and those who wait for echoes."""
        await asyncio.sleep(0)
        watched = bench.links.changes, bench.links.pins.echoed
        before = [each.count for each in watched]
        act()
        await asyncio.sleep(0)
        assert not task.done()
        return [each.count > count for each, count in zip(watched, before, strict=True)]

    return bench.links, wakes


def test_a_pin_wakes_others_only_if_it_is_more_than_an_echo(tmp_path):
    async def run():
        links, wakes = await running(tmp_path)

        def shown(**changes):
            return wakes(lambda: links.pins.take(NAMES[0], replace(PIN, **changes)))

        for echo in {"probe": 5}, {"is_stored": False}, {"kept_pages": (b"p" * 16,)}:
            assert await shown(**echo) == [False, True]
        assert await shown(epoch=2, is_stored=False) == [True, True]
        assert not links.pins.has_stored(NAMES[0], 2)
        assert await shown(epoch=2) == [True, True]
        assert await shown(epoch=2, is_stored=False) == [False, True]  # a page has come since
        assert links.pins.has_stored(NAMES[0], 2)
        assert await shown(epoch=2, mark=links.pins._seal(b"\0" * 8 + b"later")) == [True, True]
        assert await shown(epoch=2, mark=b"\1" * 60) == [True, True]
        assert links.pins.is_behind and links.pins.doubted()

    asyncio.run(run())


def test_a_step_of_the_replicas_exchange_wakes_nobody_who_waits_for_links(tmp_path):
    async def run():
        links, wakes = await running(tmp_path)
        orders = links._orders
        assert await wakes(orders.changes.notify) == [False, False]
        assert await wakes(lambda: orders.merge({"member/a": Order(1, "")})) == [True, True]

    asyncio.run(run())


def test_marks_share_an_announcement_unless_a_probe_takes_them_at_once(tmp_path):
    async def run():
        links, wakes = await running(tmp_path)
        await wakes(tuple)
        told = []
        links._announce_to = lambda _: told.append(links._orders.mark)
        for mark in b"1", b"2":
            await wakes(partial(links._orders.raise_mark, mark))
        await wakes(links.pins.start_probe)
        assert told == [b"2"]
        for mark in b"3", b"4":
            await wakes(partial(links._orders.raise_mark, mark))
        await until(lambda: told[-1] == b"4")
        assert told == [b"2", b"4"]

    with mock.patch("concordance.hub.nodes.links._MARKS_GATHER_S", 1):
        asyncio.run(run())
