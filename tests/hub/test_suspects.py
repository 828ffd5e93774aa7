"""The file in which a hub keeps what it has found out about its nodes."""

import asyncio
import shutil
from pathlib import Path

import pytest

from concordance.hub.nodes.suspects import (
    SUSPECTS_FILE,
    Catch,
    Suspects,
    keep_suspects,
    read_suspects,
)
from tests.hub.benches import until

SAMPLE = Suspects(["hospital-03"], {"hospital-05": Catch(b"\1\2\3", 128)})


def test_the_first_format_opens(tmp_path):
    shutil.copy(Path(__file__).parents[1] / "samples/suspects-1.json", tmp_path / SUSPECTS_FILE)
    assert read_suspects(tmp_path) == SAMPLE


def test_a_file_with_cleared_processes_opens(tmp_path):
    sample = Path(__file__).parents[1] / "samples/suspects-1-cleared.json"
    shutil.copy(sample, tmp_path / SUSPECTS_FILE)
    assert read_suspects(tmp_path) == Suspects(cleared={"hospital-07": b"\1\2\3"})


@pytest.mark.parametrize("content", [b"", bytes(99), b'{"in_doubt":["\xff"]}', b'{"caught":7}'])
def test_a_damaged_file_stops_no_hub(tmp_path, caplog, content):
    (tmp_path / SUSPECTS_FILE).write_bytes(content)
    assert read_suspects(tmp_path) == Suspects()
    assert SUSPECTS_FILE in caplog.text


def test_a_change_is_saved_once_the_disk_takes_it_and_the_last_on_stopping(tmp_path):
    async def run():
        folder, held = tmp_path / "later", [SAMPLE]
        keeping = asyncio.create_task(keep_suspects(folder, Suspects(), lambda: held[-1]))
        await asyncio.sleep(0.25)
        folder.mkdir()
        await until(lambda: read_suspects(folder) == SAMPLE)
        held.append(Suspects(["hospital-04"]))
        keeping.cancel()
        await asyncio.wait([keeping])
        assert read_suspects(folder) == held[-1]

    asyncio.run(run())
