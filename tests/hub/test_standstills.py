"""After a hub has stood still, a node that is busy with the backlog keeps its vote."""

from types import SimpleNamespace

import pytest

from concordance.hub.nodes.batch import Batch
from concordance.hub.nodes.standstills import Standstills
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
