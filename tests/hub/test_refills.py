"""What a hub holds for a node that asks for its lines, and reads them or does not."""

import asyncio
import gc
import weakref
from itertools import pairwise
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.hub.audit import refills
from concordance.wire import turns
from concordance.wire.messages import MAX_GAP_MS, MAX_GAPS, RefillWanted
from tests.hub.test_audit_summaries import CATALOGUE, NOW_S, entry_at, story

ANSWERS, LIST = 60, [f"candidate {place} ".ljust(200, "x") for place in range(1_000)]


class Texts(list):
    """A list to which a weak reference can point."""


class Line:
    def __init__(self, name="node-0", *, is_read):
        self.peer, self.close_reason, self.sent = SimpleNamespace(name=name), None, []
        self.backlog_bytes = 0 if is_read else 1 << 30

    def send(self, refill):
        self.sent.append(refill.line and refill.line.id)


async def serve(hub, wait_s, nodes=1, listed=LIST):
    for id in range(1, ANSWERS + 1):
        entry = entry_at(NOW_S * 1000 + id, candidates=listed)
        entry.question_id, entry.replies = id, [b"\2\0\x10"] * nodes
        hub.audit.add(entry, [], None)
    await asyncio.sleep(wait_s)
    record = SimpleNamespace(members=[SimpleNamespace(name=f"node-{at}") for at in range(nodes)])
    served = hub.audit.refills
    served._epochs.load = lambda *_: asyncio.sleep(0, (record, mock.Mock(catalogue=CATALOGUE)))
    hub.links.pins = SimpleNamespace(may_ask=True)
    return asyncio.create_task(served.run())


@pytest.mark.parametrize("wait_s", [1, 20, 40], ids=["journal", "moving", "stored"])
def test_a_node_that_reads_gets_every_line_of_several_pieces(tmp_path, caplog, wait_s):
    @story(1)
    async def check(hub):
        serving = await serve(hub, wait_s)
        hub.links.listeners[RefillWanted](line := Line(is_read=True), RefillWanted(1, 0, 1_000))
        await asyncio.sleep(30)
        assert (set(line.sent[:-1]), line.sent[-1]) == (set(range(1, ANSWERS + 1)), None)
        serving.cancel()

    check(tmp_path, caplog)


@story(1)
async def test_a_node_that_reads_nothing_has_one_piece_held_for_it_across_its_links(hub):
    serving, made, make = await serve(hub, 1), [], refills._line

    def watched(*given):
        line = make(*given)
        line.candidates = Texts(line.candidates)
        made.append(weakref.ref(line.candidates))
        return line

    with mock.patch.object(refills, "_line", watched):
        for line in Line(is_read=False), Line(is_read=False):
            for gap in range(MAX_GAPS // 2):
                hub.links.listeners[RefillWanted](line, RefillWanted(gap, 0, MAX_GAP_MS))
        await asyncio.sleep(20)
    gc.collect()
    assert 0 < sum(len("".join(each() or ())) for each in made) < 8 << 20
    serving.cancel()


@story(1)
async def test_a_node_pays_for_the_reading_and_waits_for_its_turn(hub):
    serving, read = await serve(hub, 1), refills._some_of
    spent_s, times_s, now = [0], [], asyncio.get_running_loop().time
    hub.links.meters.has_honest = lambda names: False

    def billed(found):
        spent_s[0] += 0.02
        times_s.append(now())
        return read(found)

    clock = SimpleNamespace(thread_time=lambda: spent_s[0], monotonic=now)
    with mock.patch.object(refills, "_some_of", billed), mock.patch.object(turns, "time", clock):
        hub.links.listeners[RefillWanted](line := Line(is_read=True), RefillWanted(1, 0, 1_000))
        await asyncio.sleep(60)
    assert line.sent[-1] is None and len(times_s) > 3
    assert all(later - each > 0.39 for each, later in pairwise(times_s[1:]))
    serving.cancel()


@story(1)
async def test_nodes_that_return_together_share_a_reading_and_get_only_what_they_lack(hub):
    serving, read, counts = await serve(hub, 1, 40, LIST[:100]), refills._some_of, []

    def counted(found):
        counts.append(len(some := read(found)))
        return some

    lines = [Line(f"node-{at}", is_read=True) for at in range(40)]
    with mock.patch.object(refills, "_some_of", counted):
        for at, line in enumerate(lines):
            hub.links.listeners[RefillWanted](line, RefillWanted(1, 0, 1_000, (1, 5, 6, 10 + at)))
        await asyncio.sleep(30)
    assert sum(counts) <= 2 * ANSWERS
    assert [e.sent for e in lines] == [[5, *range(10 + at, ANSWERS + 1), None] for at in range(40)]
    serving.cancel()
