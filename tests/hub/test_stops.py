"""The file of the places that `member may-stop` has kept."""

import asyncio
import shutil
import time
from pathlib import Path

import pytest

from concordance.hub.nodes.stops import FILE, Stops

SAMPLE = Path(__file__).parents[1] / "samples" / "stops-1.json"


def started(folder):
    (stops := Stops()).read(folder)
    stops.processes.update(north=b"abc", south=b"def")
    return stops


@pytest.mark.parametrize(("now_s", "left_s"), [(1_800_000_000, 300), (1_700_000_000, 600)])
def test_a_stored_claim_lasts_its_time_and_never_over_ten_minutes(
    tmp_path, monkeypatch, now_s, left_s
):
    shutil.copy(SAMPLE, tmp_path / FILE)
    monkeypatch.setattr(time, "time", lambda: now_s)
    before_s, stops = time.monotonic(), started(tmp_path)
    assert stops.is_stopping("north", before_s + left_s - 1)
    assert not stops.is_stopping("north", time.monotonic() + left_s + 1)


def claimed(folder, *claims):
    async def run():
        writing = asyncio.create_task((stops := started(folder)).keep_written(folder))
        for each in claims:
            stops.claim(*each, time.monotonic())
            await stops.written()
        assert not writing.done()
        writing.cancel()
        return stops

    return asyncio.run(run())


def test_a_withdrawn_claim_stays_so_and_a_damaged_file_is_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr("concordance.hub.nodes.stops._SAVING_S", 60)
    (tmp_path / FILE).write_bytes(b"\xff{")
    claimed(tmp_path, ("a", ["north"]), ("b", ["south"]), ("a", []))
    held = [started(tmp_path).is_stopping(each, time.monotonic()) for each in ("north", "south")]
    assert held == [False, True]


def test_a_hub_that_cannot_write_the_file_still_keeps_the_place(tmp_path):
    assert claimed(tmp_path / "gone", ("a", ["north"])).is_stopping("north", time.monotonic())
