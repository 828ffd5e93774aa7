"""Every copy of a write names one revision, and a refusal says whether it may have acted."""

import asyncio
import re

import pytest
from msgspec.structs import replace

from concordance.client.errors import ConnectionBroke, NotSaved, Refusal
from concordance.wire import api
from tests.client.scripted_hub import problem, scripted, status

CONFIRMED = api.Confirmed("id", api.Candidate("gout"), True, False)


def not_saved(detail):
    return replace(problem("not_saved"), detail=detail)


def queries(hubs):
    """Without the request's id, which every write has."""
    return [without_id(query) for hub in hubs for query in hub.queries]


def without_id(query):
    rest, count = re.subn("&?request=[0-9a-f]{32}", "", query)
    assert count == 1
    return rest.removeprefix("&")


def story(function):
    async def main():
        async with scripted() as (client, hubs):
            await function(client, hubs)

    return lambda: asyncio.run(main())


@story
async def test_every_copy_of_a_confirmation_carries_one_revision(client, hubs):
    for number, hub in enumerate(hubs, 1):
        hub.reply, hub.revision = problem("not_saved"), api.Revision(number)
    with pytest.raises(NotSaved):
        await client.confirm("id", "a swollen toe", "gout")
    assert queries(hubs) in [[f"revision={number}"] * 3 for number in (1, 2, 3)]


@story
async def test_a_write_is_not_sent_without_the_revision_that_it_needs(client, hubs):
    for hub in hubs:
        hub.reply, hub.revision = CONFIRMED, problem("not_found")
    with pytest.raises(Refusal):
        await client.confirm("id", "a swollen toe", "gout")
    with pytest.raises(Refusal):
        await client.add_member("north")
    assert not queries(hubs)


@story
async def test_orders_carry_a_revision_and_only_urgent_ones_go_without(client, hubs):
    for hub in hubs:
        hub.reply = api.Done("done")
    await client.bar("north/bob", lift=True)
    assert queries(hubs) == ["person=bob&revision=18"]
    for hub in hubs:
        hub.queries, hub.revision = [], problem("not_saved")
    with pytest.raises(NotSaved):
        await client.bar("north/bob", lift=True)
    await client.bar("north/bob")
    assert queries(hubs) == ["person=bob"]


@story
async def test_a_quarantine_goes_without_a_revision_and_its_lift_does_not(client, hubs):
    for hub in hubs:
        hub.reply, hub.revision = api.Done("done"), problem("not_saved")
    outcomes = await client.quarantine("north", lift=True)
    assert [type(each) for each in outcomes.values()] == [NotSaved] * 3
    assert queries(hubs) == []
    assert list((await client.quarantine("north")).values()) == [api.Done("done")] * 3


@story
async def test_a_write_that_may_have_acted_is_never_said_to_have_changed_nothing(client, hubs):
    async def reply(body):
        return replies.pop(0)

    for hub in hubs:
        hub.reply, hub.status = reply, status(voting=False)
    for write in (lambda: client.revoke_token("ward"), lambda: client.confirm("id", "toe", "gout")):
        replies = [not_saved("it is in force"), *[not_saved(api.UNCHANGED)] * 2]
        with pytest.raises(NotSaved, match="in force"):
            await write()


@story
async def test_a_revocation_that_shuts_out_the_hub_that_took_it_is_saved_at_another(client, hubs):
    async def reply(body):
        return replies.pop(0)

    replies = [not_saved("it is in force"), api.Done("done")]
    for hub in hubs:
        hub.reply = reply
    assert await client.revoke_certificate("1f") == api.Done("done")
    assert sorted(len(hub.queries) for hub in hubs) == [0, 1, 1]


def confirm_at_one_address(*replies):
    """None drops the connection. Gives the outcome, and each copy's query."""

    async def run():
        async with scripted(count=1) as (client, (hub,)):
            left = list(replies)

            async def reply(_):
                if (each := left.pop(0)) is None:
                    raise asyncio.CancelledError
                return each

            hub.reply = reply
            confirmed = await client.confirm("id", "q", "a")
            assert len(set(hub.queries)) == 1
            return confirmed, queries([hub])

    return asyncio.run(run())


def test_a_confirmation_outlasts_an_unready_hub_and_a_broken_connection_under_one_revision():
    unready = problem("epoch_not_ready")
    outcome = confirm_at_one_address(unready, None, unready, CONFIRMED)
    assert outcome == (CONFIRMED, ["revision=18"] * 4)


LACKING = not_saved(f"{api.LACKS_RECORD} (hub-1 is out of reach); {api.UNCHANGED}")


def test_a_confirmation_outlasts_hubs_that_lack_the_answers_record():
    assert confirm_at_one_address(LACKING, LACKING, CONFIRMED) == (CONFIRMED, ["revision=18"] * 3)


def test_a_record_that_no_hub_has_is_reported_in_the_end():
    with pytest.raises(NotSaved, match="hub-1 is out of reach"):
        confirm_at_one_address(*[LACKING] * 5)
    with pytest.raises(ConnectionBroke):
        confirm_at_one_address(None, *[LACKING] * 5)


def test_a_second_copys_refusal_does_not_hide_that_the_first_may_have_been_saved():
    with pytest.raises(ConnectionBroke):
        confirm_at_one_address(None, problem("not_saved"))


@pytest.mark.parametrize("fate", ["breaks", "is silent"])
@pytest.mark.parametrize("refusal", [not_saved(api.UNCHANGED), problem("overloaded")])
@pytest.mark.parametrize("erases", [False, True])
def test_one_hubs_refusal_does_not_hide_that_another_may_have_saved(fate, refusal, erases):
    async def run():
        async with scripted(count=2) as (client, (lost, refusing)):

            async def lose(_):
                if fate == "breaks":
                    raise asyncio.CancelledError
                lost.running.clear()

            lost.reply, refusing.reply = lose, refusal
            with pytest.raises(Refusal, match=f"may still have acted.*{lost.url}") as caught:
                await (
                    client.erase_confirmation("id") if erases else client.confirm("id", "q", "a")
                )
            assert lost.calls and caught.value.code == refusal.code
            assert api.UNCHANGED not in caught.value.problem.detail

    asyncio.run(run())


def test_nor_does_the_refusal_of_a_later_round():
    with pytest.raises(Refusal, match=r"overloaded.*may still have acted"):
        confirm_at_one_address(None, problem("overloaded"))


@story
async def test_a_hub_that_was_never_reached_leaves_no_doubt(client, hubs):
    await hubs[0].kill()
    for hub in hubs:
        hub.reply = not_saved(api.UNCHANGED)
    with pytest.raises(NotSaved, match=f"^not_saved: {api.UNCHANGED}$"):
        await client.confirm("id", "q", "a")
