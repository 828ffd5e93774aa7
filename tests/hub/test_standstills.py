"""After a hub has stood still, a node that is busy with the backlog keeps its vote."""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.hub.nodes.batch import Batch
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.standstills import Standstills
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_wait import Node, forty


@pytest.mark.parametrize(("late_s", "is_burst"), [(0.05, False), (0.5, True)])
def test_a_late_timer_shows_a_standstill_and_an_idle_hub_keeps_no_timer(late_s, is_burst):
    now, timers = SimpleNamespace(s=0.0), []
    loop = SimpleNamespace(call_later=lambda *timer: timers.append(timer))
    standstills = Standstills(loop, lambda: now.s)
    standstills.note_batch(0.4)
    standstills.note_batch(0.4)
    for delay_s in 0, late_s:
        after_s, look, *arguments = timers.pop()
        now.s += after_s + delay_s
        look(*arguments)
    assert timers == []
    assert (now.s < standstills.burst_ends_s) == is_burst
    assert standstills.burst_ends_s <= now.s + 0.4


def test_a_node_that_misses_later_receipts_in_a_burst_is_awaited(monkeypatch):
    busy = Node(10, 1, 60, stalls=15)
    assert forty(n0=busy) == (20, [0], [0])
    burst = property(lambda batch: True, lambda batch, value: None)
    monkeypatch.setattr(Batch, "is_in_burst", burst, raising=False)
    assert forty(n0=busy) == (60, [], [])


@pytest.mark.parametrize(("ends_s", "is_burst"), [(-math.inf, False), (math.inf, True)])
def test_a_live_batch_keeps_the_timer_running_and_is_told_of_a_burst(tmp_path, ends_s, is_burst):
    async def run():
        bench = make_bench(tmp_path)
        bench.fanout._standstills = standstills = mock.Mock(burst_ends_s=ends_s)
        for name in NAMES:
            bench.connect(name, lambda question: None)
        bench.fanout.ask(Panel(1, NAMES, ["fingerprint"] * 4, 1, 600_000), "why", ["flu"])
        await until(lambda: bench.fanout._by_question)
        standstills.note_batch.assert_called_once_with(600)
        (flight,) = bench.fanout._by_question.values()
        return flight.batch.is_in_burst

    assert asyncio.run(run()) == is_burst
