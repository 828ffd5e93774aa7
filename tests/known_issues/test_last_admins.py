"""A stolen token must end with no majority, so two cut-off hubs can each end the other's."""

import asyncio
from contextlib import suppress

from concordance.hub.ledger.keeper import Attempt
from concordance.hub.refusal import HubRefusal
from tests.epoch.test_orders import calibrated, converged
from tests.epoch.world import story
from tests.known_issues.showing import known, the_fault


@known("neither hub knows of the other's")
@story()
async def test_an_admin_token_is_always_left(world):
    a, b, c = await calibrated(world)
    world.cut(a, world.hubs)
    world.cut(b, world.hubs)

    async def revoke(hub, name, token):
        await hub.admit(token)
        with suppress(HubRefusal):
            await hub.giving.revoke_token(name, Attempt.new())

    await asyncio.gather(revoke(a, "leaked", "admin"), revoke(b, "admin", "leaked"))
    world.heal()
    await converged(world)
    with the_fault():
        assert c.tokens.listed()
