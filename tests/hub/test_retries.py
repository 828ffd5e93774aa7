"""What a hub does for a caller that tries again."""

import asyncio
from itertools import count
from types import SimpleNamespace

import pytest

from concordance.hub.http.actions import RepeatedActions
from concordance.hub.http.bodies import as_problem
from concordance.hub.refusal import HubRefusal


@pytest.mark.parametrize("code", ["overloaded", "epoch_not_ready", "rate_limited"])
def test_a_refusal_that_will_pass_says_when_to_ask_again(code):
    assert int(as_problem(HubRefusal(code, "not now")).headers["Retry-After"]) >= 1


def test_a_repeated_key_gets_the_first_reply_while_it_is_among_the_last_thousand():
    actions, runs = RepeatedActions(), count()

    async def endpoint(request, token):
        return next(runs)

    async def send(key):
        head = SimpleNamespace(method="PUT", path="/", query="", headers={"idempotency-key": key})
        return await actions.run(endpoint, SimpleNamespace(head=head), SimpleNamespace(sha256=""))

    async def main():
        assert [await send(str(key)) for key in range(1_000)] == [*range(1_000)]
        assert [await send(key) for key in ("0", "new", "0")] == [0, 1_000, 1_001]

    asyncio.run(main())
