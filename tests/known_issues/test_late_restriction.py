"""A restriction waits for no majority, so hubs can't always tell that a lift came later."""

import pytest

from concordance import Client
from tests.clusters import calibrate, eventually, node_status
from tests.epoch.test_late_grants import in_force
from tests.epoch.test_orders import one_alone_with_the_nodes, refusal
from tests.epoch.world import story
from tests.faults.test_orders import call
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


@known("it looks like what the client of 0.5.0 sends with no majority")
@pytest.mark.long
def test_a_held_up_quarantine_undoes_no_lift_once_its_token_has_asked_in_vain(make_cluster):
    calibrate(cluster := make_cluster(), 200)
    name = cluster.nodes[0]
    with Client.from_profile(cluster.profile) as client:
        client.quarantine(name)
        client.quarantine(name, lift=True)
    eventually(lambda: not node_status(cluster, name).quarantined)
    cluster.stop("hub-1", "hub-2")
    call(cluster, "hub-0", cluster.admin_token, "POST", "/v1/order-revisions?for=restriction")
    call(cluster, "hub-0", cluster.admin_token, "PUT", f"/v1/quarantines/{name}")
    with the_fault():
        assert not node_status(cluster, name).quarantined
