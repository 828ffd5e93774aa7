"""A replica that was restored from an older backup does not overwrite a newer one."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.hub.consensus.backup import back_up
from concordance.hub.ledger.standing import StandingOrders
from concordance.wire.messages import HIGHEST_VERSION, Order
from tests.epoch.test_orders import calibrated
from tests.epoch.world import simulate


def put(folder, entries):
    folder.mkdir(exist_ok=True)
    (held := StandingOrders(folder)).merge(entries)
    held.write(*held.unwritten())


async def lose_a_change(world, backup, folder="", key="member/n", later=None):
    """Only `backup` is left with the later entry, or else a later epoch. Returns the dead hub."""
    (a,) = await calibrated(world)
    await a.kill()
    put(a.folder, {})
    put(a.folder / folder, {key: Order(1, "x")})
    back_up(a.store, older := backup.with_name("older.zip"))
    if later:
        put(a.folder / folder, {key: later})
    else:
        await a.restart()
        await asyncio.sleep(5)
        await a.calibrate("next")
        await a.kill()
    back_up(a.store, backup)
    shutil.rmtree(a.folder)
    a.folder.mkdir()
    a.restore(older)
    return a


@pytest.mark.parametrize(
    "change",
    [
        ("", "member/n", Order(2, None)),
        ("confirmations", "confirmed/a", Order(2, "y")),
        ("confirmations", "confirmed/a", Order(HIGHEST_VERSION, None)),
        (),
    ],
    ids=["removal", "correction", "erasure", "epoch"],
)
def test_a_backup_with_a_later_change_is_kept(tmp_path, change):
    async def main(world):
        a = await lose_a_change(world, backup := tmp_path / "backup.zip", *change)
        good = backup.read_bytes()
        with pytest.raises(ConcordanceError, match="name a new file"):
            back_up(a.store, backup)
        assert backup.read_bytes() == good
        a.restore(backup)
        back_up(a.store, tmp_path)

    simulate(main, tmp_path, hubs=1)


@pytest.mark.parametrize("later", [Order(2, None), None], ids=["removal", "epoch"])
@pytest.mark.parametrize("is_calibration", [False, True])
def test_it_outlasts_any_later_epoch_and_backups_go_on(tmp_path, later, is_calibration):
    async def shorter_deadline(newest):
        return newest._replace(record=replace(newest.record, deadline_ms=999))

    async def main(world):
        a = await lose_a_change(world, backup := tmp_path / "backup.zip", later=later)
        good = backup.read_bytes()
        await a.restart()
        await asyncio.sleep(5)
        is_possible = later and not is_calibration  # only a calibration can follow a lost epoch
        saved = await (a.propose(shorter_deadline) if is_possible else a.calibrate("after"))
        with pytest.raises(ConcordanceError, match="name a new file"):
            a.back_up(backup)
        assert backup.read_bytes() == good
        assert a.back_up(tmp_path).epoch == saved.record.number

    simulate(main, tmp_path, hubs=1)
