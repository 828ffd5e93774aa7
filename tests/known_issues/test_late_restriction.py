"""A restriction waits for no majority, so hubs can't always tell that a lift came later."""

from tests.epoch.test_late_grants import in_force
from tests.epoch.test_orders import one_alone_with_the_nodes, refusal
from tests.epoch.world import story
from tests.known_issues.showing import known, the_fault

KEY = "quarantine/node-1"


@known("it could as well have come after the lift")
@story()
async def test_an_unsaved_quarantine_undoes_no_later_lift(world):
    """The lift is saved, though its reply says that too few nodes have heard of it."""
    a, c = await one_alone_with_the_nodes(world)
    assert await refusal(c.give({KEY: "admin"}, at_once=True)) == "not_saved"
    await a.quarantine("node-1")
    await a.lift("node-1")
    value = await in_force(world, KEY)
    with the_fault():
        assert value is None
