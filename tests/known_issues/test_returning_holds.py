"""A restriction that was never saved, and was lost with its disk, comes back with a copy of it."""

import pytest

from tests.epoch.test_late_grants import ISSUER, in_force
from tests.epoch.test_orders import calibrated, refusal
from tests.epoch.world import simulate


class Undone(AssertionError):
    """Tells the bug from a failure to set the hubs up."""


@pytest.mark.xfail(strict=True, raises=Undone, reason="no entry has named its hold")
@pytest.mark.parametrize("source", ["an old disk", "a backup"])
def test_k3_a_refused_restriction_that_comes_back_undoes_no_later_grant(tmp_path, source):
    async def main(world):
        a, _, c = await calibrated(world)
        assert await a.give({ISSUER: "terms"})
        world.cut(c, world.hubs)
        assert await refusal(c.give({ISSUER: None}, at_once=True)) == "not_saved"
        old_disk = c.copy_disk()
        c.back_up(backup := tmp_path / "backup")
        await c.restart(wipe=True)
        assert await in_force(world, ISSUER) == "terms"
        assert await a.give({ISSUER: None}, at_once=True) and await a.give({ISSUER: "new terms"})
        await c.kill()
        if source == "a backup":
            c.restore(backup)
        await c.restart(disk=old_disk if source == "an old disk" else None)
        if await in_force(world, ISSUER) != "new terms":
            raise Undone

    simulate(main, tmp_path)
