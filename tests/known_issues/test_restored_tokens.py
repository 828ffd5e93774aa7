"""An order or epoch that is newer than the backup from which every replica was restored."""

from tests.epoch.test_orders import calibrated, lose_every_disk
from tests.epoch.world import story
from tests.known_issues.showing import known, the_fault


@known("only the nodes remember it")
@story()
async def test_a_revoked_admin_token_stays_so_at_a_restored_hub_that_no_node_reaches(world):
    a, *_ = await calibrated(world)
    a.back_up(backup := a.folder.with_name("backup.zip"))
    await a.revoke("leaked")
    for node in world.nodes:
        world.cut(node)
    await lose_every_disk(world, backup)
    with the_fault():
        assert a.tokens.peek("Bearer leaked") is None
