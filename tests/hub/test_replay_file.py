"""The file in which a hub keeps what it has found out about its nodes."""

import asyncio
import shutil
from pathlib import Path

import pytest

from concordance.hub.nodes.replay_file import (
    REPLAYS_FILE,
    Replays,
    keep_replays,
    read_replays,
)
from concordance.wire.messages import Catch, Pass
from tests.hub.benches import until

CATCH = Catch(128, b"\1\2\3", 1_800_000_000_000, (b"case",), {b"row": 1_800_000_000_001})
SAMPLE = Replays({"hospital-05": (CATCH,)}, {"hospital-07": b"\1\2\3"})


@pytest.mark.parametrize(("version", "catch"), [(1, Catch(128, b"\1\2\3")), (2, CATCH)])
def test_each_format_opens(tmp_path, version, catch):
    sample = Path(__file__).parents[1] / f"samples/replays-{version}.json"
    shutil.copy(sample, tmp_path / REPLAYS_FILE)
    passed = {"hospital-07": (Pass(3, b"row", b"\1\2\3"),)} if version == 2 else {}
    expected = Replays({"hospital-05": (catch,)}, SAMPLE.cleared, passed=passed)
    assert read_replays(tmp_path) == expected


@pytest.mark.parametrize("content", [b"", bytes(99), b'{"cleared":{"\xff":""}}', b'{"caught":7}'])
def test_a_damaged_file_stops_no_hub(tmp_path, caplog, content):
    (tmp_path / REPLAYS_FILE).write_bytes(content)
    assert read_replays(tmp_path) == Replays()
    assert REPLAYS_FILE in caplog.text


def test_a_change_is_saved_once_the_disk_takes_it_and_the_last_on_stopping(tmp_path):
    async def run():
        folder, held = tmp_path / "later", [SAMPLE]
        keeping = asyncio.create_task(keep_replays(folder, Replays(), lambda: held[-1]))
        await asyncio.sleep(0.25)
        folder.mkdir()
        await until(lambda: read_replays(folder) == SAMPLE)
        held.append(Replays(cleared={"hospital-04": b"new"}))
        keeping.cancel()
        await asyncio.wait([keeping])
        assert read_replays(folder) == held[-1]

    asyncio.run(run())
