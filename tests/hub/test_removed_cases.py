"""The list of removed cases that nodes keep for the hubs."""

import msgspec

from concordance.hub.orders.removed_cases import RemovedCases
from concordance.hub.orders.standing import StandingOrders
from concordance.wire.messages import OrdersPin


def test_only_a_list_with_the_hubs_seal_is_taken(tmp_path):
    ours, theirs, restored = (
        RemovedCases(StandingOrders(tmp_path), secret) for secret in (b"ours", b"theirs", b"ours")
    )
    for each in ours, theirs:
        each.note(["Fever"], 2)
    for made_up in theirs.sealed, b"\x01" + ours.sealed[1:], ours.sealed[1:], b"x":
        restored.take(made_up)
    assert not restored.has_any_after(0)
    restored.take(ours.sealed)
    assert [restored.among(["fever", "rash"], epoch) for epoch in (1, 2)] == [{"fever"}, set()]


def test_a_list_rises_with_each_removal_and_keeps_the_newest_that_fit_a_pin(tmp_path):
    removed, restored = (RemovedCases(StandingOrders(tmp_path), b"ours") for _ in range(2))
    for epoch, count in (5, 1), (5, 2), (3, 1), (4, 3000), (6, 1):
        before = removed.sealed
        removed.note((f"case {epoch} {count} {number}" for number in range(count)), epoch)
        assert removed.sealed > before
    sent = msgspec.msgpack.encode(OrdersPin(b"", 1, 1, True, removed.sealed))
    restored.take(msgspec.msgpack.decode(sent, type=OrdersPin).removals)
    assert restored.among(["case 6 1 0", "case 3 1 0"], 0) == {"case 6 1 0"}
