"""Orders that overlap, and whose hubs can't tell."""

import asyncio
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from concordance.hub.consensus.ballots import Attempt
from concordance.hub.orders.addresses import follow_addresses, moving, ordered_addresses
from concordance.hub.refusal import HubRefusal
from concordance.provision.authority import Authority
from concordance.provision.founding import found
from concordance.provision.moving import add_hub, remove_hub
from concordance.provision.plan import parse_hub
from concordance.wire.addresses import AddressBook
from tests.epoch.test_orders import calibrated, converged, cut_off_as_it_writes
from tests.epoch.world import simulate, story


class Undone(AssertionError):
    """Tells the bug from a failure to set the hubs up."""


@pytest.mark.xfail(strict=True, raises=Undone, reason="it looks like a new write")
@story()
async def test_a_write_with_no_ballot_whose_hang_up_is_hidden_undoes_no_later_one(world):
    a, _, c = await calibrated(world)
    world.cut(c, world.hubs)
    abandoned = asyncio.ensure_future(c.give({"bar/north/bob": None}))
    await asyncio.sleep(0.2)  # its caller gives up, but the proxy keeps the connection
    assert await a.give({"bar/north/bob": "ada"})
    world.heal()
    with suppress(HubRefusal):
        await abandoned
    await converged(world)
    if a.orders.of("bar") != {"north/bob": "ada"}:
        raise Undone("the bar is lifted")


@pytest.mark.xfail(strict=True, raises=Undone, reason="a revocation must act with no majority")
@story()
async def test_two_revocations_at_hubs_that_are_cut_off_leave_an_admin_token(world):
    a, b, c = await calibrated(world)
    world.cut(a, world.hubs)
    world.cut(b, world.hubs)

    async def revoke(hub, name, token):
        await hub.admit(token)
        with suppress(HubRefusal):
            await hub.access.revoke_token(name, Attempt())

    await asyncio.gather(revoke(a, "leaked", "admin"), revoke(b, "admin", "leaked"))
    world.heal()
    await converged(world)
    if not c.tokens.listed():
        raise Undone("no token is left")


@pytest.mark.xfail(strict=True, raises=Undone, reason="neither replica has heard of the other")
def test_of_two_changes_of_hubs_that_two_replicas_write_together_one_is_refused(tmp_path):
    folder = tmp_path / "operator"
    authority = found(folder, [parse_hub("hub-0=a.test")])
    known = add_hub(authority, parse_hub("gone=b.test"), 1).number
    copy = Authority(shutil.copytree(folder, tmp_path / "copy"))
    removal, addition = remove_hub(authority, "gone"), add_hub(copy, parse_hub("new=c.test"), 1)

    async def change(hub, addresses):
        book = AddressBook(authority.consortium, authority.certificate_path, hub.folder)
        hub.spawn(follow_addresses(hub.orders, book, lambda _: None))
        await hub.give(lambda: moving(book, replace(addresses, replaces=known)))

    async def main(world):
        a, b, _ = await calibrated(world)
        cut_off_as_it_writes(world, a)
        removing = asyncio.ensure_future(change(a, removal))
        await world.until(lambda: world.cuts)
        await change(b, addition)
        world.heal()
        with suppress(HubRefusal):
            await removing
            if "gone" in ordered_addresses(a.orders):
                raise Undone("the removal succeeded, and the hub is still there")

    simulate(main, tmp_path)
