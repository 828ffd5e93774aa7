"""Whose answer it was does not depend on any hub's clock."""

import time
from functools import partial
from types import SimpleNamespace

import pytest

from concordance.hub.answering.ids import new_answer_id
from concordance.hub.config import TokenEntry
from concordance.hub.http.confirming import Confirming
from concordance.hub.ledger.callers.tokens import Tokens
from concordance.hub.ledger.standing import StandingOrders
from concordance.wire.messages import Order


@pytest.mark.parametrize("versions_ahead_s", [-600, 86_400])
def test_a_token_with_a_used_name_has_its_own_answers_and_no_others(tmp_path, versions_ahead_s):
    tokens = Tokens((), orders := StandingOrders(tmp_path))
    first, second = (TokenEntry("ehr", "ask", each * 64) for each in "ab")
    start_us = time.time_ns() // 1000 + versions_ahead_s * 10**6

    def give(values):
        orders.merge({key: Order(start_us + len(orders.log), each) for key, each in values.items()})

    give(tokens.issuing(first, None))
    give(tokens.revoking("ehr"))
    give(tokens.issuing(second, None))
    confirming = SimpleNamespace(_hub=SimpleNamespace(tokens=tokens))
    assert Confirming._is_namesake(confirming, second, new_answer_id("hub-0", first.sha256))
    assert not Confirming._is_namesake(confirming, second, new_answer_id("hub-0", second.sha256))
    for fast_by_ms in 0, 600_000, 10**9:  # an id of 0.5.0 has no mark, and its time proves nothing
        unmarked = f"hub-0-{time.time_ns() // 10**6 + fast_by_ms:x}-0123456789"
        assert Confirming._is_namesake(confirming, second, unmarked)
        assert not Confirming._is_namesake(confirming, TokenEntry("lab", "ask", "c" * 64), unmarked)


def test_the_mark_decides_though_the_earlier_tokens_revocation_was_lost(tmp_path):
    tokens = Tokens((), orders := StandingOrders(tmp_path))
    second = TokenEntry("ehr", "ask", "b" * 64)
    orders.merge({key: Order(1, each) for key, each in tokens.issuing(second, None).items()})
    confirming = SimpleNamespace(_hub=SimpleNamespace(tokens=tokens))
    is_namesake = partial(Confirming._is_namesake, confirming)
    assert is_namesake(second, new_answer_id("hub-0", "a" * 64))
    assert not is_namesake(second, new_answer_id("hub-0", second.sha256))
    assert is_namesake(second, "hub-0-1a2f7268ccb-c908bceef4")
    signed_on_again = TokenEntry("north/nurse", "ask", "c" * 64)
    assert not is_namesake(signed_on_again, new_answer_id("hub-0", "d" * 64))
