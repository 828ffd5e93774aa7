"""An operator's order that rests on what is no longer true."""

import asyncio
import shutil
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import create_autospec

import pytest

from concordance.cli.commands.access import revoke_member
from concordance.client.blocking import Client
from concordance.hub.consensus.ballots import Attempt
from concordance.hub.muting import by_operator
from concordance.hub.refusal import HubRefusal
from concordance.provision.certificates import new_key
from concordance.provision.founding import found
from concordance.provision.plan import parse_hub
from concordance.wire.api import Done
from tests.epoch.test_orders import calibrated, converged
from tests.epoch.world import simulate


class Overreached(AssertionError):
    """Tells the bug from a failure to set it up."""


@pytest.mark.xfail(strict=True, raises=Overreached, reason="with no new key in sight, it takes all")
def test_revoking_again_from_an_old_copy_of_the_folder_spares_the_new_key(tmp_path, monkeypatch):
    authority = found(tmp_path / "operator", [parse_hub("hub-0=a.test")])
    authority.issue("north", new_key().public_key(), 30)
    authority.revoke("north")
    copy = shutil.copytree(tmp_path / "operator", tmp_path / "copy")
    authority.issue("north", new_key().public_key(), 30)
    client = create_autospec(Client, instance=True)
    client.__enter__.return_value, client.__exit__.return_value = client, False
    client.revoke_certificate.return_value = client.remove_member.return_value = Done("")
    monkeypatch.setattr(Client, "from_profile", lambda _: client)
    revoke_member("north", copy, again=True)
    members = [call.args[1] for call in client.revoke_certificate.call_args_list]
    assert members
    if any(members):  # which covers every certificate that was signed for it so far
        raise Overreached("the new key is revoked too")


@pytest.mark.xfail(strict=True, raises=Overreached, reason="an idle lift saves no epoch")
def test_a_mute_that_stalls_after_its_check_does_not_land_after_a_later_lift(tmp_path, monkeypatch):
    monkeypatch.setattr(by_operator, "questions_for_table", lambda *_: 2000)

    async def main(world):
        a, b, _ = await calibrated(world)
        name = (await a.epochs.newest()).record.members[0].name
        checked, resumed = asyncio.Event(), asyncio.Event()

        async def check_and_stall():
            await a.access.note({f"muting/{name}": "muted"}, Attempt())
            checked.set()
            await resumed.wait()

        first, second = (  # these hubs build no rule, which only the reply's wording needs
            SimpleNamespace(propose=hub.epochs.propose, active=None) for hub in (a, b)
        )
        abandoned = asyncio.ensure_future(by_operator.mute(first, name, "ada", check_and_stall))
        await checked.wait()
        await by_operator.lift(
            second, name, partial(b.access.note, {f"muting/{name}": None}, Attempt())
        )
        resumed.set()
        with suppress(HubRefusal):
            await abandoned
        await converged(world)
        if (await b.epochs.newest()).record.muted:
            raise Overreached("the node is muted")

    simulate(main, tmp_path)
