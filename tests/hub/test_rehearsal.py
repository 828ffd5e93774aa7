"""The deadline that a calibration reports allows for slow questions, but not for one stall."""

import asyncio
from types import SimpleNamespace

import pytest

from concordance.hub.calibration import rehearsal


@pytest.mark.parametrize(
    ("waits_ms", "needed_ms"),
    [
        ([80] * 7 + [500, 80, 80] * 31, 500),
        ([5] * 19 + [500, 5, 5] * 27, 500),
        ([80] * 7 + [500] + [80] * 92, 80),
    ],
)
def test_asking_goes_on_until_a_slow_reply_is_explained(monkeypatch, waits_ms, needed_ms):
    waited = []

    async def ask(*_):
        waited.append(waits_ms[len(waited)])
        return waited[-1]

    monkeypatch.setattr(rehearsal, "time", SimpleNamespace(monotonic=lambda: sum(waited) / 1000))
    monkeypatch.setattr(rehearsal, "_quorum_ms", float)
    monkeypatch.setattr(rehearsal, "_patient", lambda panel, _: panel)
    fanout, panel = SimpleNamespace(ask=ask), SimpleNamespace(deadline_ms=4000)
    cases = [SimpleNamespace(as_read="q", candidates=())] * 100
    assert asyncio.run(rehearsal.needed_ms(fanout, panel, cases, [600], lambda: None)) == needed_ms
