"""A backup can overwrite the only copy of a change."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.wire.messages import Order
from tests.epoch.test_newer_backups import lose_a_change
from tests.epoch.world import simulate
from tests.known_issues.showing import known, the_fault


@known("any later epoch passes for the operator's accepting the restore")
def test_a_backup_with_a_later_removal_outlasts_an_epoch_that_is_no_calibration(tmp_path):
    async def main(world):
        a = await lose_a_change(world, backup := tmp_path / "backup.zip", later=Order(2, None))
        good = backup.read_bytes()
        await a.restart()
        await asyncio.sleep(5)

        async def shorter_deadline(newest):
            return newest._replace(record=replace(newest.record, deadline_ms=999))

        await a.propose(shorter_deadline)
        with suppress(ConcordanceError):
            a.back_up(backup)
        kept.append(backup.read_bytes() == good)

    kept = []
    simulate(main, tmp_path, hubs=1)
    with the_fault():
        assert kept == [True]
