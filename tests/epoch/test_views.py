"""The counting of witnesses, their sealed notes, and the file of views."""

from itertools import product
from pathlib import Path

import pytest

from concordance.epoch import fence
from concordance.epoch.views import NOBODY, Kept, Setup, Terms, Witnesses
from concordance.hub.consensus import views_file
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.node.memory import Memory
from concordance.wire.messages import OrdersPin

THREE = "hub-0", "hub-1", "hub-2"


def names(count):
    return [f"node-{index:03}" for index in range(count)]


def test_each_reading_meets_a_keeper_past_the_liars_and_as_many_old_disks():
    shapes = [(Witnesses.among(names(k), a), k, a) for k, a in product(range(1, 61), range(20))]
    for witnesses, count, budget in (each for each in shapes if each[0] != NOBODY):
        stored_by, read_from = witnesses.lacking_to_store(set()), witnesses.lacking_to_read(set())
        assert stored_by + read_from - count > 2 * budget
        assert not witnesses.lacking_to_store(set(names(count)[count // 3 :]))


def test_the_default_budget_has_witnesses_from_five_nodes_on():
    counts = [k for k in range(1, 301) if Witnesses.among(names(k), k // 5) == NOBODY]
    assert counts == [1, 2, 3, 4]
    assert Witnesses.among(names(7), 2) == NOBODY


@pytest.mark.parametrize(
    ("remembering", "members", "budget", "is_so"),
    [(32, 40, 8, True), (31, 40, 8, False), (7, 7, 2, False), (4, 4, 0, False), (4, 5, 1, True)],
)
def test_disks_stand_in_only_where_the_budget_of_them_may_be_old(
    remembering, members, budget, is_so
):
    assert fence.stand_in_for_replicas(remembering, members, budget) == is_so


def test_disks_stand_in_only_for_a_replica_that_is_away(tmp_path):
    pins, shown = OrderPins(StandingOrders(tmp_path), b"secret"), OrdersPin(b"", 1, 1, False)
    shown.remembers = True
    assert not pins.would_prove([shown] * 40, 40, 8)
    pins.is_replica_away = lambda: True
    assert pins.would_prove([shown] * 32, 40, 8)


@pytest.mark.parametrize("fault", [None, "another secret", "another name", "a lost disk"])
def test_a_node_is_heard_only_with_real_notes_and_its_disk(tmp_path, fault):
    orders = StandingOrders(tmp_path)
    writer = OrderPins(orders, b"other" if fault == "another secret" else b"secret")
    writer.give_notes({"hub-1": 7})
    memory = Memory("test", tmp_path)
    memory.take_notes({"hub-2": writer.notes["hub-1"]} if fault == "another name" else writer.notes)
    if fault != "a lost disk":
        memory.note_confirmed()
    writer.give_notes({"hub-1": 6})
    memory.take_notes(writer.notes if fault != "another name" else {})
    memory.write()
    reader = OrderPins(orders, b"secret")
    reader.take("node", Memory("test", tmp_path).show(OrdersPin(b"", 1, 1, False)))
    assert reader.notes_heard == (set() if fault else {"node"})
    assert reader.notes_shown == ({"hub-1": 7} if fault in (None, "a lost disk") else {})


def test_the_stored_sample_opens_and_a_damaged_file_is_a_lost_disk(tmp_path):
    sample = Path(__file__).parents[1] / "samples" / "views-1"
    terms = Terms(3, True, (Setup(THREE, Witnesses(tuple(names(5)), 1)),))
    assert views_file.read(sample, THREE) == Kept(terms, 4, 3, (("hub-2", 3),))
    (damaged := tmp_path / "views").write_bytes(sample.read_bytes()[:-1] + b"?")
    assert views_file.read(damaged, THREE) == views_file.read(tmp_path / "absent", THREE)
