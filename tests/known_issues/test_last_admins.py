"""A stolen token must end with no majority, so two cut-off hubs can each end the other's."""

from tests.epoch.test_stale_operators import left_after_two_cut_off_revocations
from tests.epoch.world import story
from tests.known_issues.showing import known, the_fault


@known("neither hub knows of the other's")
@story()
async def test_an_admin_token_is_always_left(world):
    left = await left_after_two_cut_off_revocations(world)
    with the_fault():
        assert left
