"""An order that is newer than the backup from which every replica was restored."""

from tests.epoch.test_orders import calibrated, lose_every_disk
from tests.epoch.world import story
from tests.known_issues.showing import known, the_fault


@known("nodes keep marks, and not orders")
@story()
async def test_a_revoked_admin_token_stays_so_after_every_disk_is_restored(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.revoke("leaked")
    await lose_every_disk(world, backup)
    with the_fault():
        assert a.tokens.peek("Bearer leaked") is None
