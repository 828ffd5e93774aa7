"""The alerts for a disk or a link that works, but slowly."""

import time
from unittest.mock import MagicMock

from concordance.hub import disk, slowness
from concordance.hub.audit.copies import Batch, Copies
from concordance.hub.http.status import alerts_of
from concordance.hub.slowness import Slowness
from concordance.wire.messages import JournalSynced


def test_only_a_lasting_delay_counts_and_it_ends_with_quick_times_or_none():
    watch = Slowness(0.1)

    def after(times_s, start_s):
        for at, took_s in enumerate(times_s):
            watch.note(took_s, start_s + at)
        return watch.excess_s(start_s + len(times_s))

    assert after([0.001, 0.001, 5] * 20, 0) is None
    assert after([0.3] * 8 + [0.001] * 9, 60) is None
    assert after([0.3] * 20, 80) == 0.3
    assert watch.excess_s(1_000) is None
    assert after([0.001] * 5, 100) is None


def alerts(waits_s=None, copies=None):
    hub = MagicMock(**{"epochs.problem": None, "currency.problem": None})
    hub.suspending.problem = None
    hub.peers.away.return_value = []
    hub.config.http_certificate = hub.confirmations.problem = hub.epochs.tables.problem = None
    hub.epochs.active.record.budget, hub.epochs.active.panel.deadline_s = 1, 0.4
    hub.answerer.usual_waits_s.return_value = waits_s or {}
    hub.audit.disks.copies = copies or Copies(MagicMock(), MagicMock(), MagicMock(), print)
    status = MagicMock(hub="hub-0", certificate_expires_s=1 << 40, disk_free_bytes=1 << 40)
    status.budget_in_use = 0
    return alerts_of(hub, status)


def test_slow_writes_raise_an_alert(monkeypatch):
    monkeypatch.setattr(slowness, "_LASTS_S", 0)
    monkeypatch.setattr(disk, "slowness", Slowness(0.001))
    assert alerts()["disk_slow"] is None
    for _ in range(9):
        disk.begin("a write")
        time.sleep(0.002)
        disk.end("a write")
    assert alerts()["disk_slow"].startswith("a write takes hub-0 ")


def test_slow_nodes_and_slow_copies_raise_an_alert(monkeypatch):
    monkeypatch.setattr(slowness, "_LASTS_S", 0)
    assert not alerts({"north": 0.08})["links_slow"]
    assert alerts({"north": 0.08, "south": 0.25})["links_slow"] == "hub-0 waits 250 ms for south"
    copies = Copies(MagicMock(), MagicMock(), MagicMock(), lambda batch: None)
    for number in range(9):
        batch = copies._sent[number] = Batch(number, began_s=time.monotonic() - 0.3)
        copies._take(MagicMock(), JournalSynced(batch.number))
    assert alerts(copies=copies)["links_slow"].endswith("ms for another hub's disk")
