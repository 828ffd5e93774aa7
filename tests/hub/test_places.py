"""One token's slow calls take only so many places."""

import asyncio

from concordance.hub.http.places import AT_ONCE, MOST_WAITING, Places
from concordance.hub.refusal import HubRefusal


def test_a_flood_is_bounded_and_holds_up_no_other_token():
    places, ended, running = Places(), asyncio.Event(), []

    async def call(token):
        try:
            async with places.of(token):
                running.append(token)
                await ended.wait()
        except HubRefusal as refusal:
            return refusal.problem.code

    async def main():
        calls = asyncio.gather(*map(call, ["flood"] * (AT_ONCE + MOST_WAITING + 7) + ["other"]))
        while "other" not in running:
            await asyncio.sleep(0)
        assert running.count("flood") == AT_ONCE
        ended.set()
        assert list(filter(None, await calls)) == ["rate_limited"] * 7
        assert await call("flood") is None

    asyncio.run(main())
