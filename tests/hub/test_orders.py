import asyncio
import itertools
import shutil
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.hub.config import TokenEntry
from concordance.hub.orders.standing import StandingOrders
from concordance.hub.orders.tokens import Tokens, hash_token
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import TokenRequest
from concordance.wire.messages import Order

SAMPLES = Path(__file__).parents[1] / "samples"


def test_an_order_outlasts_a_restart_and_overrides_one_from_a_fast_clock(tmp_path):
    orders = StandingOrders(tmp_path)
    orders.merge({"quarantine/north": Order(2**62, None)})
    asyncio.run(orders.give("quarantine", "north", "ada"))
    assert StandingOrders(tmp_path).in_force("quarantine") == {"north"}


def test_replicas_converge_in_any_order(tmp_path):
    heard = [Order(1, "x"), Order(2, None), Order(2, "y")]
    for order in itertools.permutations(heard):
        orders = StandingOrders(tmp_path)
        for each in order:
            orders.merge({"quarantine/north": each})
        assert orders.of("quarantine") == {"north": "y"}


def test_format_1_opens(tmp_path):
    shutil.copy(SAMPLES / "directives-1.json", tmp_path / "directives.json")
    orders = StandingOrders(tmp_path)
    assert orders.in_force("quarantine") == {"north"}
    assert orders.roster(("north", "south")) == ["east", "north"]


def test_a_damaged_file_is_named_and_never_taken_for_no_orders(tmp_path):
    (tmp_path / "directives.json").write_text('{"format_version": 1, "entr')
    with pytest.raises(ConcordanceError, match="damaged"):
        StandingOrders(tmp_path)


def refusal_code(tokens, token, role):
    with pytest.raises(HubRefusal) as caught:
        tokens.check(f"Bearer {token}", role)
    return caught.value.problem.code


def test_a_token_is_stored_hashed_with_its_role_and_rate_until_revoked(tmp_path):
    async def scenario():
        admin = TokenEntry("admin", "admin", hash_token("first"))
        tokens = Tokens((admin,), StandingOrders(tmp_path))
        token = (await tokens.issue(TokenRequest("ward", "ask", rate_per_s=0.001))).token
        assert token not in (tmp_path / "directives.json").read_text()
        assert refusal_code(tokens, token, "admin") == "forbidden"
        assert tokens.check(f"bearer {token}", "ask").name == "ward"
        assert refusal_code(tokens, token, "ask") == "rate_limited"
        await tokens.revoke("ward")
        assert refusal_code(tokens, token, "ask") == "unauthorized"
        with pytest.raises(HubRefusal, match="last admin token"):
            await tokens.revoke("admin")

    asyncio.run(scenario())
