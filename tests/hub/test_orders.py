"""One replica's standing orders and tokens. tests/epoch has them among several replicas."""

import itertools
import shutil
import time
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.errors import ConcordanceError
from concordance.hub.config import TokenEntry
from concordance.hub.ledger.callers.tokens import Tokens, draw_token, hash_token
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import FILE, StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import TokenRequest
from concordance.wire.messages import Order, OrdersPin

SAMPLES = Path(__file__).parents[1] / "samples"
NOWHERE = SAMPLES / "no such folder"
ADMIN = TokenEntry("admin", "admin", hash_token("first"))


def give(orders, values):
    orders.merge({key: Order(len(orders.log), value) for key, value in values.items()})


def save(orders):
    orders.write(*orders.unwritten())


def test_replicas_converge_in_any_order():
    heard, summaries = [Order(1, "x"), Order(2, None), Order(2, "y")], set()
    for order in itertools.permutations(heard):
        orders = StandingOrders(NOWHERE)
        for each in order:
            orders.merge({"quarantine/north": each})
        assert orders.of("quarantine") == {"north": "y"}
        summaries.add(orders.summary)
    assert len(summaries) == 1


@given(st.lists(st.tuples(st.sampled_from("abc"), st.integers(0, 2**62), st.booleans())))
def test_the_summary_rises_with_every_change(heard):
    orders = StandingOrders(NOWHERE)
    for name, version, is_withdrawn in dict.fromkeys(heard):
        before, known = orders.summary, orders.entries.get(f"member/{name}")
        orders.merge({f"member/{name}": Order(version, None if is_withdrawn else "ada")})
        if known is None or version > known.version:
            assert orders.summary > before


def test_no_version_overrules_a_quarantine_as_0_4_0_held_it():
    orders = StandingOrders(NOWHERE)
    orders.merge({"hold/north/17": Order(0, "ada")})
    orders.merge({"quarantine/north": Order(2**60, None)})
    assert orders.quarantined == {"north"}
    orders.merge({"hold/north/17": Order(1, None)})
    assert not orders.quarantined


@pytest.mark.parametrize(
    ("sample", "name"), [("directives-1.json", "directives.json"), ("orders-2.sqlite", FILE)]
)
def test_each_format_opens(tmp_path, sample, name):
    shutil.copy(SAMPLES / sample, tmp_path / name)
    orders = StandingOrders(tmp_path)
    assert orders.quarantined == {"north"}
    assert orders.roster(("north", "south")) == ["east", "north"]


def test_format_1_is_carried_over_whole_and_undoes_no_later_order(tmp_path):
    shutil.copy(SAMPLES / "directives-1.json", tmp_path / "directives.json")
    orders = StandingOrders(tmp_path)
    orders.merge({"quarantine/north": Order(2**60, None)})
    save(orders)
    assert not StandingOrders(tmp_path).quarantined
    (tmp_path / "directives.json").unlink()
    assert StandingOrders(tmp_path).entries == orders.entries


def test_a_damaged_file_is_named_and_never_taken_for_no_orders(tmp_path):
    (tmp_path / "directives.json").write_text('{"format_version": 1, "entr')
    with pytest.raises(ConcordanceError, match="damaged"):
        StandingOrders(tmp_path)


def test_a_flipped_byte_is_refused_or_changes_no_order(tmp_path):
    whole = (SAMPLES / "orders-2.sqlite").read_bytes()
    (tmp_path / FILE).write_bytes(whole)
    sound, refused = StandingOrders(tmp_path), 0
    for at in (at for at, byte in enumerate(whole) if byte):
        (tmp_path / FILE).write_bytes(whole[:at] + bytes([whole[at] ^ 2]) + whole[at + 1 :])
        try:
            opened = StandingOrders(tmp_path)
        except ConcordanceError:
            refused += 1
        else:
            assert (opened.entries, opened.mark) == (sound.entries, sound.mark), at
    assert refused > 100


def test_a_node_cannot_show_a_mark_that_no_hub_made():
    ahead, behind = StandingOrders(NOWHERE), OrderPins(StandingOrders(NOWHERE), b"secret")
    give(ahead, {"member/north": "ada"})
    ahead.raise_mark(ahead.summary)
    _, real, _ = OrderPins(ahead, b"secret").announcement
    _, foreign, _ = OrderPins(ahead, b"another").announcement
    for mark in (b"\xff" * 56, b"\1" + real[1:], real[:-1], foreign, b"x"):
        behind.take("liar", OrdersPin(mark, 1, 1, True))
        assert not behind.is_behind
    behind.take("north", OrdersPin(real, 1, 1, True))
    assert behind.is_behind


def refusal_code(tokens, token, role):
    with pytest.raises(HubRefusal) as caught:
        tokens.check(f"Bearer {token}", role)
    return caught.value.problem.code


def issue(orders, tokens, *request, **fields):
    entry, issued = draw_token(TokenRequest(*request, **fields))
    give(orders, tokens.issuing(entry, issued.expires_s))
    return issued.token


def test_a_token_is_stored_hashed_with_its_role_and_rate_until_revoked(tmp_path):
    orders = StandingOrders(tmp_path)
    tokens = Tokens((ADMIN,), orders)
    token = issue(orders, tokens, "ward", "ask", rate_per_s=0.001)
    save(orders)
    stored = (tmp_path / FILE).read_bytes()
    assert (hash_token(token).encode() in stored, token.encode() in stored) == (True, False)
    assert refusal_code(tokens, token, "admin") == "forbidden"
    assert tokens.check(f"bearer {token}", "ask").name == "ward"
    assert refusal_code(tokens, token, "ask") == "rate_limited"
    give(orders, tokens.revoking("ward"))
    assert refusal_code(tokens, token, "ask") == "unauthorized"
    kinds = "token", "expiring-token", "reading-token", "limited-token"
    assert tokens.revoking("ward") == {f"{kind}/ward": None for kind in kinds}
    with pytest.raises(HubRefusal, match="last admin token"):
        tokens.revoking("admin")


def test_a_token_expires_and_frees_its_name_and_never_is_the_only_admin(monkeypatch):
    orders = StandingOrders(NOWHERE)
    tokens = Tokens((ADMIN,), orders)
    token = issue(orders, tokens, "locum", "admin", expires_in_s=60)
    assert not any(orders.of("token").values())  # where version 0.1.0 would accept it for ever
    assert tokens.check(f"Bearer {token}", "admin").name == "locum"
    with pytest.raises(HubRefusal, match="last admin token that never expires"):
        tokens.revoking("admin")
    with pytest.raises(HubRefusal, match="exists"):
        issue(orders, tokens, "locum")
    later_s = time.time() + 61
    monkeypatch.setattr(time, "time", lambda: later_s)
    assert refusal_code(tokens, token, "ask") == "unauthorized"
    issue(orders, tokens, "locum")
    assert [(each.name, each.expires_s) for each in tokens.listed()][1:] == [("locum", None)]
