"""Orders that overlap, or rest on what is no longer true."""

import asyncio
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import create_autospec

import pytest
from msgspec.structs import replace

from concordance.cli.commands.access import revoke_member
from concordance.client.blocking import Client
from concordance.hub.ledger.addresses import moving, ordered_addresses
from concordance.hub.ledger.following import Following
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.muting import by_operator
from concordance.hub.refusal import HubRefusal
from concordance.provision.authority import Authority
from concordance.provision.founding import found
from concordance.provision.moving import add_hub, remove_hub
from concordance.provision.plan import parse_hub
from concordance.wire.addresses import AddressBook
from concordance.wire.api import Done
from concordance.wire.certificates import new_key
from concordance.wire.tls import key_number
from tests.epoch.test_orders import calibrated, converged, cut_off_as_it_writes, refusal
from tests.epoch.world import simulate, story


def test_revoking_again_from_an_old_copy_of_the_folder_spares_the_new_key(tmp_path, monkeypatch):
    authority = found(tmp_path / "operator", [parse_hub("hub-0=a.test")])
    old = authority.issue("north", new_key().public_key(), 30)
    authority.revoke("north")
    copy = shutil.copytree(tmp_path / "operator", tmp_path / "copy")
    authority.issue("north", new_key().public_key(), 30)
    client = create_autospec(Client, instance=True)
    client.__enter__.return_value, client.__exit__.return_value = client, False
    client.revoke_certificate.return_value = Done("")
    monkeypatch.setattr(Client, "from_profile", lambda _: client)
    revoke_member("north", copy, again=True)
    # Naming the member would cover every certificate that was signed for it so far.
    assert {call.args[:2] for call in client.revoke_certificate.call_args_list} == {
        (f"{number:x}", None) for number in (old.serial_number, key_number(old.public_key()))
    }
    client.remove_member.assert_not_called()


@pytest.mark.parametrize("stalled", ["mute", "lift"])
def test_a_muting_that_stalls_after_its_check_does_not_land_after_a_later_one(
    tmp_path, monkeypatch, stalled
):
    monkeypatch.setattr(by_operator, "questions_for_table", lambda *_: 2000)

    async def main(world):
        a, b, _ = await calibrated(world)
        name = (await a.epochs.newest()).record.members[0].name
        checked, resumed = asyncio.Event(), asyncio.Event()

        async def order(hub, mutes, stalls=False):
            attempt = Attempt.new(await hub.giving.revision())

            async def check():
                await hub.giving.note({f"muting/{name}": "muted" if mutes else None}, attempt)
                if stalls:
                    checked.set()
                    await resumed.wait()

            # These hubs build no rule, which only the reply's wording needs.
            epochs = SimpleNamespace(propose_all=hub.epochs.propose_all, active=None)
            if mutes:
                return await by_operator.mute(epochs, name, "ada", check)
            return await by_operator.lift(epochs, name, check)

        if stalled == "lift":
            await order(a, True)
        abandoned = asyncio.ensure_future(order(a, stalled == "mute", stalls=True))
        await checked.wait()
        await order(b, stalled == "lift")  # it finds nothing to change
        resumed.set()
        assert await refusal(abandoned) == "conflict"
        assert bool((await world.agreed()).muted) == (stalled == "lift")

    monkeypatch.setattr(by_operator, "_was_down", lambda *_: False)
    simulate(main, tmp_path)


def book_at(hub, authority):
    certificate = Path(shutil.copy(authority.certificate_path, hub.folder))
    return AddressBook(authority.consortium, certificate, hub.folder)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_of_two_changes_of_hubs_from_two_folders_one_is_refused(tmp_path, is_cut_off, seed):
    folder = tmp_path / "operator"
    authority = found(folder, [parse_hub("hub-0=a.test")])
    known = add_hub(authority, parse_hub("gone=b.test"), 1).number
    copy = Authority(shutil.copytree(folder, tmp_path / "copy"))
    removal, addition = remove_hub(authority, "gone"), add_hub(copy, parse_hub("new=c.test"), 1)

    async def change(hub, addresses):
        book = book_at(hub, authority)
        hub.spawn(Following(hub.orders, book, lambda _: None).run())
        with suppress(HubRefusal):
            await hub.give(lambda: moving(book, hub.orders, replace(addresses, replaces=known)))
            return addresses.number
        return None

    async def main(world):
        a, b, _ = await calibrated(world)
        if is_cut_off:
            cut_off_as_it_writes(world, a)
        removing = asyncio.ensure_future(change(a, removal))
        await world.until(lambda: world.cuts or not is_cut_off)
        added = await change(b, addition)
        world.heal()
        (saved,) = filter(None, (await removing, added))
        await converged(world)
        assert str(saved) in ordered_addresses(a.orders)

    simulate(main, tmp_path, seed)


async def left_after_two_cut_off_revocations(world):
    a, b, c = await calibrated(world)
    world.cut(a, world.hubs)
    world.cut(b, world.hubs)

    async def revoke(hub, name, token):
        await hub.admit(token)
        assert await refusal(hub.giving.revoke_token(name, Attempt.new())) == "not_saved"

    await asyncio.gather(revoke(a, "leaked", "admin"), revoke(b, "admin", "leaked"))
    world.heal()
    await converged(world)
    return c.tokens.listed()


@story()
async def test_each_of_the_last_two_admin_tokens_ends_at_a_hub_that_is_cut_off(world):
    """A stolen token must end with no majority, even though that can leave none."""
    assert not await left_after_two_cut_off_revocations(world)


def test_the_name_of_a_removed_hub_is_refused_whatever_the_folder_knows(tmp_path):
    authority = found(tmp_path / "operator", [parse_hub("hub-0=a.test")])
    copy = Authority(shutil.copytree(authority.directory, tmp_path / "copy"))
    changes = add_hub(authority, parse_hub("extra=b.test"), 1), remove_hub(authority, "extra")
    again = add_hub(copy, parse_hub("extra=c.test"), 1)

    async def main(world):
        a, b, _ = await calibrated(world)
        book, admitted = book_at(a, authority), []
        a.spawn(Following(a.orders, book, admitted.append).run())
        for addresses in changes:
            assert await a.give(partial(moving, book, a.orders, addresses))
        assert ["extra"] in admitted
        await b.restart(wipe=True)
        await world.agreed()
        empty = book_at(b, authority)
        assert await refusal(b.give(partial(moving, empty, b.orders, again))) == "conflict"
        await b.give({"switch/addresses": copy.book.encoded})  # as a hub of 0.5.0 would
        await world.until(lambda: book.answering == ["extra"])
        assert admitted[-1] == []

    simulate(main, tmp_path)
