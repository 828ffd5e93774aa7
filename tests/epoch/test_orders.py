"""Standing orders while hubs are wiped, rolled back and cut off, on a simulated clock.

The world checks the invariant of currency.py at every request, answer and acknowledgement.
"""

import asyncio
import json
import shutil
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest

from concordance.hub.consensus.backup import back_up
from concordance.hub.consensus.peers import NoMajority
from concordance.hub.ledger import currency
from concordance.hub.ledger.core import Ledger
from concordance.hub.ledger.currency import Currency
from concordance.hub.ledger.exchange import OrderExchange
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.refusal import HubRefusal
from concordance.wire.messages import MAX_HUB_FRAME_BYTES
from tests.epoch.actors import Channel
from tests.epoch.test_simulation import LIARS, Faults, endure
from tests.epoch.world import holds, simulate, story

FULL = {"nodes": 40, "budget": 8, "liars": 8}
TELLING_SEEDS = range(20)


async def calibrated(world):
    await world.hubs[0].calibrate()
    await world.agreed()
    await asyncio.sleep(1)
    return world.hubs


async def refusal(request):
    with pytest.raises(HubRefusal) as caught:
        await request
    return caught.value.problem.code


async def converged(world):
    await world.until(lambda: len({hub.orders.on_disk[:2] for hub in world.hubs}) == 1)


@story(**FULL)
async def test_a_wiped_hub_never_accepts_a_revoked_token_from_its_configuration(world):
    a, _, c = await calibrated(world)
    assert await a.revoke("leaked")
    world.cut(c, world.hubs)
    await c.restart(wipe=True)
    assert await refusal(c.admit("leaked")) == "not_saved"
    assert await refusal(c.admit("leaked", "ask")) == "epoch_not_ready"
    world.heal()
    assert await refusal(c.admit("leaked")) == "unauthorized"


@pytest.mark.parametrize("nodes_restart", [False, True])
@pytest.mark.parametrize("rolled_back", [False, True])
def test_a_cut_off_hub_that_missed_an_order_trusts_nobody(tmp_path, rolled_back, nodes_restart):
    async def main(world):
        a, _, c = await calibrated(world)
        old_disk = c.copy_disk()
        if not rolled_back:
            world.cut(c)
        assert await a.revoke("leaked")
        await asyncio.sleep(1)
        world.cuts = world.pairs(c, world.hubs)
        if nodes_restart:
            world.cuts |= world.pairs(a) | world.pairs(world.hubs[1])
            for node in world.nodes:
                node.restart()
        if rolled_back:
            await c.restart(disk=old_disk)
        await asyncio.sleep(1)
        assert c.epoch == 1
        assert await c.ask_as("leaked") is None
        assert await refusal(c.admit("leaked")) == "not_saved"
        world.heal()
        await asyncio.sleep(1)
        assert [await c.ask_as(token) for token in ("leaked", "admin")] == [None, 1]

    simulate(main, tmp_path, **FULL)


@story(**FULL)
async def test_a_lone_restarted_hub_answers_and_quarantines_but_saves_nothing(world):
    a, b, c = await calibrated(world)
    assert await a.revoke("leaked")
    await a.kill()
    await b.kill()
    await c.restart()
    await asyncio.sleep(1)
    assert [await c.ask_as(token) for token in ("leaked", "admin")] == [None, 1]
    with pytest.raises(NoMajority, match="nothing was changed"):
        await c.give({"member/north": "admin"})
    with pytest.raises(NoMajority, match="in force on the hubs in reach"):
        await c.quarantine("node-9")
    assert (c.orders.quarantined, c.orders.of("member")) == ({"node-9"}, {})
    a.start()
    b.start()
    await converged(world)
    assert a.orders.quarantined == {"node-9"}


@pytest.mark.parametrize("hubs", [3, 5])
def test_a_saved_order_outlives_the_loss_of_every_disk_in_turn(tmp_path, hubs):
    async def main(world):
        a, *_, last = await calibrated(world)
        world.cut(last)
        await a.revoke("leaked")
        await a.kill()
        world.heal()
        for hub in world.hubs:
            await hub.restart(wipe=True)
            await world.until(lambda hub=hub: not hub.lost_writes)
            assert hub.orders.of("token") == {"leaked": None}

    simulate(main, tmp_path, hubs=hubs)


@story()
async def test_a_failing_disk_does_not_count_toward_the_majority(world):
    a, b, c = await calibrated(world)
    b.disk_fails = c.disk_fails = True
    with pytest.raises(NoMajority):
        await a.revoke("leaked")
    assert await refusal(b.admit("leaked")) == "unauthorized"  # it acts all the same
    assert b.currency.problem == "cannot write the orders"
    b.disk_fails = False
    assert await a.revoke("leaked")


@story()
async def test_no_lift_beats_a_quarantine_that_it_has_not_seen(world):
    a, b, c = await calibrated(world)
    await a.quarantine("node-3")
    world.cut(c, world.hubs)
    for node in world.nodes:  # so that they can't tell c what it is missing
        world.cut(node, [a, b])
    for _ in range(3):
        await a.quarantine("node-3")
        await b.lift("node-3")
    with pytest.raises(NoMajority):
        await c.quarantine("node-3")
    world.heal()
    await converged(world)
    assert a.orders.quarantined == {"node-3"}
    assert await a.lift("node-3")
    assert not any(hub.orders.quarantined for hub in world.hubs)


@story()
async def test_a_later_order_wins_over_one_from_a_hub_that_has_died(world):
    a, b, c = await calibrated(world)
    world.cut(c, world.hubs)
    for value in ("x", "y", "z"):
        await a.give({"switch/light": value})
    await a.kill()
    world.heal()
    await c.give({"switch/light": "last"})
    a.start()
    await converged(world)
    assert b.orders.of("switch") == {"light": "last"}


def cut_off_as_it_writes(world, hub):
    """Its next order is then on its own disk alone."""
    ledger = hub.currency.keeper.ledger

    def write(number):
        if any(each.receipt for each in ledger.waiting):  # other entries only give a revision
            del ledger._write
            world.cut(hub, world.hubs)
        type(ledger)._write(ledger, number)

    ledger._write = write


def fail_other_disks_once_saved(world, hub):
    """They then hold its next entry, but never that entry's values."""
    ledger = hub.currency.keeper.ledger

    def apply():
        del ledger._apply
        for other in world.hubs:
            other.disk_fails = other is not hub
        ledger._apply()

    ledger._apply = apply


@story()
async def test_no_order_is_acknowledged_on_the_strength_of_its_entry_alone(world):
    a, *_ = await calibrated(world)
    fail_other_disks_once_saved(world, a)
    assert await refusal(a.revoke("leaked")) == "not_saved"


@pytest.mark.parametrize("failing", range(3))
@pytest.mark.parametrize("at_once", [False, True])
@pytest.mark.parametrize(
    ("key", "first", "failed", "last"),
    [("muting/north", "terms", "other terms", None), ("bar/north/bob", "ada", None, "ada")],
    ids=["changed", "unchanged"],
)
def test_a_failed_order_undoes_no_later_one(tmp_path, failing, at_once, key, first, failed, last):
    async def main(world):
        hubs = await calibrated(world)
        assert await hubs[failing].give({key: first})
        cut_off_as_it_writes(world, hubs[failing])
        assert await refusal(hubs[failing].give({key: failed})) == "not_saved"
        assert hubs[failing].currency.keeper.ledger.has_work  # its entry is on that disk alone
        await hubs[failing].kill()
        assert await hubs[failing - 1].give({key: last}, at_once=at_once)
        hubs[failing].start()
        world.heal()
        await converged(world)
        assert hubs[failing].orders.entries[key].value == last

    simulate(main, tmp_path)


@story()
async def test_a_removal_that_was_not_saved_undoes_no_later_order(world):
    a, _, c = await calibrated(world)
    assert await c.give({"muting/north": "terms"})
    world.cut(c, world.hubs)
    for _ in range(10):
        assert await refusal(c.give({"muting/north": None}, at_once=True)) == "not_saved"
    assert c.orders.of("muting") == {"north": None}
    assert await a.give({"muting/north": "terms"})
    world.heal()
    await converged(world)
    assert c.orders.of("muting") == {"north": "terms"}


@pytest.mark.parametrize("has_landed", [False, True])
def test_a_late_copy_of_an_order_undoes_no_later_one(tmp_path, has_landed):
    async def main(world):
        a, b, c = await calibrated(world)
        for at_once, early, late in (False, None, "ada"), (True, "ada", None):
            attempt = Attempt.new(await c.giving.revision())
            if has_landed:
                assert await a.give({"bar/north/bob": early}, at_once=at_once, attempt=attempt)
            assert await b.give({"bar/north/bob": late})
            copy = c.give({"bar/north/bob": early}, at_once=at_once, attempt=attempt)
            assert await refusal(copy) == "conflict"
            assert [hub.orders.of("bar") for hub in world.hubs] == [{"north/bob": late}] * 3

    simulate(main, tmp_path)


@story()
async def test_copies_of_an_order_at_every_hub_at_once_all_succeed_in_one_entry(world):
    a, *_ = await calibrated(world)
    attempt = Attempt.new(await a.giving.revision())
    copies = (hub.give({"member/north": "admin"}, attempt=attempt) for hub in world.hubs)
    assert all(await asyncio.gather(*copies))
    (receipt,) = (key for key in a.orders.log if key.startswith("receipt/"))
    assert a.orders.entries[receipt].version == a.orders.entries["member/north"].version
    assert len({hub.orders.entries["member/north"] for hub in world.hubs}) == 1


@story()
async def test_a_write_with_no_revision_whose_hang_up_is_hidden_undoes_no_later_one(world):
    a, _, c = await calibrated(world)
    world.cut(c, world.hubs)
    abandoned = asyncio.ensure_future(c.give({"bar/north/bob": None}, attempt=Attempt.new()))
    await asyncio.sleep(0.2)  # its caller gives up, but the proxy keeps the connection
    assert await a.give({"bar/north/bob": "ada"})
    world.heal()
    assert await refusal(abandoned) == "conflict"
    await converged(world)
    assert a.orders.of("bar") == {"north/bob": "ada"}


@story()
async def test_no_order_is_given_with_a_made_up_revision_or_for_a_caller_that_has_gone(world):
    a, *_ = await calibrated(world)
    order, revision = {"bar/north/bob": "ada"}, await a.giving.plain_revision()
    for made_up in (revision + 1, revision * 1000):
        assert await refusal(a.give(order, attempt=Attempt.new(made_up))) == "conflict"
    gone = Attempt("request", None, lambda: True)
    assert await refusal(a.giving.restrict(order, gone)) == "not_saved"
    assert await refusal(a.giving.give(lambda: order, await a.admit(), gone)) == "not_saved"
    assert not a.orders.of("bar")


@pytest.mark.parametrize("seed", range(5))
def test_two_revocations_at_once_leave_an_admin_token(tmp_path, seed):
    async def main(world):
        a, b, c = await calibrated(world)
        both = (
            a.giving.revoke_token("admin", Attempt.new()),
            b.giving.revoke_token("leaked", Attempt.new()),
        )
        assert any(await asyncio.gather(*both, return_exceptions=True))
        await converged(world)
        first, *others = c.tokens.listed()
        for each in others:
            assert await c.giving.revoke_token(each.name, Attempt.new()) is None
        assert c.tokens.listed() == [first]

    simulate(main, tmp_path, seed)


@story()
async def test_revoking_again_with_no_majority_says_that_the_order_is_in_force(world):
    a, *_ = await calibrated(world)
    world.cut(a, world.hubs)
    for _ in range(2):
        with pytest.raises(NoMajority, match="in force on the hubs in reach"):
            await a.giving.revoke_token("leaked", Attempt.new())


async def one_alone_with_the_nodes(world):
    """A hub of the majority, which has no node, and the hub that has only the nodes."""
    a, b, c = await calibrated(world)
    world.cut(c, world.hubs)
    for node in world.nodes:
        world.cut(node, [a, b])
    return a, c


@story()
async def test_a_token_that_was_revoked_behind_the_nodes_backs_gives_no_order(world):
    a, c = await one_alone_with_the_nodes(world)
    assert not await a.revoke("leaked")
    giving = asyncio.ensure_future(c.give({"member/mole": "leaked"}, "leaked"))
    await asyncio.sleep(0.5)
    world.heal()
    assert await refusal(giving) == "unauthorized"


@story()
async def test_unknown_tokens_share_a_round_and_only_a_majority_calls_them_false(world):
    _, _, c = await calibrated(world)
    before = c.exchange.start_round()
    flood = (refusal(c.admit(f"false-{number}", "ask")) for number in range(100))
    assert set(await asyncio.gather(*flood)) == {"unauthorized"}
    assert c.exchange.start_round() == before + 2
    world.cut(c, world.hubs)
    assert await refusal(c.admit("false", "ask")) == "epoch_not_ready"
    await c.admit("admin", "ask")


async def lose_every_disk(world, backup, wait_s=5):
    for hub in world.hubs:
        await hub.kill()
        shutil.rmtree(hub.folder)
    world.hubs[0].restore(backup)
    world.given.clear()
    if not any(node.memory.names for node in world.nodes if not node.lies):
        world.orders.clear()  # the nodes' disks are lost too, so the invariant no longer applies
    for hub in world.hubs:
        hub.start()
    await asyncio.sleep(wait_s)


async def require_recovery(world):
    """Every hub serves, but not the revoked token, also after every process has restarted."""
    world.heal()
    for _ in range(2):
        await asyncio.sleep(5)
        assert not any([await hub.ask_as("leaked") for hub in world.every_hub])
        assert all([await hub.ask_as("admin") for hub in world.every_hub])
        assert not any(hub.currency.problem for hub in world.every_hub)
        for node in world.nodes:
            node.restart(wipe=False)
        for hub in world.every_hub:
            await hub.restart()


@pytest.mark.parametrize("nodes_are_late", [False, True])
def test_no_new_order_or_restart_keeps_a_lost_one_from_coming_back(tmp_path, nodes_are_late):
    async def main(world):
        a, *_ = await calibrated(world)
        a.back_up(backup := tmp_path / "backup.zip")
        await a.revoke("leaked")
        for node in world.nodes if nodes_are_late else ():
            world.cut(node)
        await lose_every_disk(world, backup, wait_s=0.5)
        asyncio.get_running_loop().call_later(1, world.heal)
        for number in range(5):
            await a.give({f"member/{number}": "admin"})
        for hub in world.hubs:
            await hub.restart()
        for node in world.nodes:
            node.restart()
        await require_recovery(world)

    simulate(main, tmp_path)


@pytest.mark.parametrize("giver", [0, 2])
@pytest.mark.parametrize("at_once", [False, True])
def test_no_token_works_and_no_order_is_given_before_the_nodes_are_back(tmp_path, giver, at_once):
    async def main(world):
        a, *_ = await calibrated(world)
        a.back_up(backup := tmp_path / "backup.zip")
        await a.revoke("leaked")
        for node in world.nodes:
            world.cut(node)
        await lose_every_disk(world, backup)
        giving = partial(world.hubs[giver].give, {"muting/north": None}, at_once=at_once)
        assert [await refusal(giving(each)) for each in ("admin", "leaked")] == ["not_saved"] * 2
        assert all("waits for 3 more of node-0" in hub.currency.problem for hub in world.hubs)
        await require_recovery(world)

    simulate(main, tmp_path)


@pytest.mark.parametrize("past", ["no restore", "heard since", "calibrated since"])
def test_other_orders_given_with_the_nodes_away_stop_no_question(tmp_path, past):
    async def main(world):
        a, *_ = await calibrated(world)
        if past != "no restore":
            a.back_up(backup := tmp_path / "backup.zip")
            await lose_every_disk(world, backup)
        if past == "calibrated since":
            await a.calibrate("next")
        for node in world.nodes:
            world.cut(node)
        if past != "heard since":
            await a.restart()
        for node in world.nodes:
            a.order_pins.forget(node.name)
        await asyncio.sleep(2)
        await a.give({"muting/north": None})
        world.heal()
        await asyncio.sleep(5)
        assert all([await hub.ask_as("admin") for hub in world.hubs])

    simulate(main, tmp_path)


@story()
async def test_a_backup_of_lost_orders_undoes_none_that_was_given_after_the_loss(world):
    a, *_ = await calibrated(world)
    a.back_up(monday := a.folder.parent / "monday.zip")
    for terms in ("x", "y", "z"):
        await a.give({"muting/north": terms})
    a.back_up(tuesday := a.folder.parent / "tuesday.zip")
    await lose_every_disk(world, monday)
    assert await a.give({"muting/north": None}, at_once=True)
    await a.kill()
    a.restore(tuesday)
    a.start()
    await converged(world)
    assert a.orders.of("muting") == {"north": None}


@story()
async def test_after_an_old_backup_hubs_take_the_later_orders_back_and_answer(world):
    a, *_ = await calibrated(world)
    await a.give({"member/north": "admin"})
    back_up(a.store, backup := a.folder.parent / "backup.zip")
    await a.revoke("leaked")
    await lose_every_disk(world, backup)
    await require_recovery(world)


def test_more_orders_than_a_frame_holds_reach_a_wiped_hub(tmp_path, monkeypatch):
    entries = {
        f"member/caller-{index}": [1_799_000_000_000_000, "x" * 200] for index in range(25_000)
    }
    (tmp_path / "hub-0").mkdir()
    (tmp_path / "hub-0" / "directives.json").write_text(
        stored := json.dumps({"format_version": 1, "entries": entries})
    )
    assert len(stored) > MAX_HUB_FRAME_BYTES
    sizes, send = [], Channel.send

    def measured(channel, message):
        sizes.append(len(msgspec.msgpack.encode(message)))
        send(channel, message)

    async def main(world):
        a, _, c = await calibrated(world)
        assert len(c.orders.of("member")) == 25_000
        assert max(sizes) < MAX_HUB_FRAME_BYTES / 10
        sizes.clear()
        await a.revoke("leaked")
        assert sum(sizes) < 20_000

    monkeypatch.setattr(Channel, "send", measured)
    simulate(main, tmp_path)


class FaultsAndOrders(Faults):
    """Gives orders between the faults, and makes requests of every hub."""

    async def strike(self):
        await super().strike()
        await self.give_orders(hiding=0.15, failing=0.1)

    async def give_orders(self, hiding, failing):
        hub, name = self.random.choice(self.world.hubs), f"node-{self.random.randrange(3)}"
        if self.random.random() < hiding:
            await self.hide_an_order(hub)
        elif self.random.random() < failing:
            await self.fail_an_order(hub, f"member/{name}")
        if hub.up:
            order = {f"member/{name}": self.random.choice([None, "admin"])}
            kinds = lambda: hub.give(order), lambda: hub.quarantine(name), lambda: hub.lift(name)
            self.spawn(hub, self.random.choice(kinds)())
        for each in self.world.hubs:
            if each.up:
                self.spawn(each, each.ask_as("admin"))
                self.spawn(each, each.admit())

    async def fail_an_order(self, hub, key):
        """Leave an order on one disk alone, and then give another for its key."""
        await self.heal(hub)
        await asyncio.sleep(2)
        other = self.random.choice([each for each in self.world.hubs if each is not hub])
        cut_off_as_it_writes(self.world, hub)
        for each, at_once in (hub, False), (other, self.random.random() < 0.5):
            self.spawn(each, each.give({key: self.random.choice([None, "admin"])}, at_once=at_once))
            await asyncio.sleep(2)

    async def hide_an_order(self, hub):
        """Leave a hub that missed an order alone with nodes, some of which have forgotten it."""
        await self.heal(hub)
        await asyncio.sleep(2)
        others = [each for each in self.world.hubs if each is not hub]
        self.world.cut(hub)
        self.labels += 1
        self.spawn(others[0], others[0].give({f"member/hidden-{self.labels}": "admin"}))
        await asyncio.sleep(2)
        self.spawn(hub, hub.admit())
        for node in self.world.nodes:
            self.world.cuts -= self.world.pairs(node, [hub])
        unreached = [others, *self.random.choice([(), (others[1:], others[:1])])]
        for node in self.random.sample(self.world.nodes, self.random.choice([0, 24, 48])):
            self.world.cut(node, self.random.choice(unreached))
            node.restart()


async def endure_with_orders(world):
    await endure(world, faults=40, kind=FaultsAndOrders)
    await converged(world)
    assert all(holds(hub.orders, world.saved_orders) for hub in world.hubs)
    assert await world.hubs[0].revoke("leaked")
    assert [await hub.ask_as("leaked") for hub in world.hubs] == [None] * len(world.hubs)
    answers = [await hub.ask_as("admin") for hub in world.hubs]
    assert all(answers), f"orders: {[hub.currency.problem for hub in world.hubs]}"
    return len(world.orders)


def run(folder, hubs, seed):
    return simulate(endure_with_orders, folder, seed, hubs=hubs, nodes=48, budget=8, liars=LIARS)


@pytest.mark.parametrize("hubs", [3, pytest.param(5, marks=pytest.mark.long)])
@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 20))]
)
def test_no_hub_acts_without_an_acknowledged_order_under_faults(tmp_path, hubs, seed):
    assert run(tmp_path, hubs, seed) > 1  # so some were acknowledged while the faults went on


class OnlyOrders(FaultsAndOrders):
    """So that noticing a step left out takes no luck."""

    async def strike(self):
        await self.give_orders(hiding=0.6, failing=1)
        await asyncio.sleep(1)
        if self.random.random() < 0.3:
            await self.heal(None)
            await asyncio.sleep(2)
            fail_other_disks_once_saved(self.world, hub := self.world.hubs[0])
            self.spawn(hub, hub.quarantine("node-0"))
            await asyncio.sleep(2)


def endure_only_orders(folder, seed):
    faults = partial(endure, faults=8, kind=OnlyOrders)
    simulate(faults, folder, seed, nodes=48, budget=8, liars=LIARS)


@pytest.mark.long
@pytest.mark.parametrize("seed", TELLING_SEEDS)
def test_with_every_step_the_same_faults_break_nothing(tmp_path, seed):
    """So the product must pass every run that is shown below to notice a step left out."""
    endure_only_orders(tmp_path, seed)


def reserve_alone(ledger, floor, reserve=Ledger.reserve):
    """It writes under a number that no other replica has heard of."""
    reserve(ledger, floor)
    ledger.replica._majority, majority = 0, ledger.replica._majority
    ledger._write(ledger.replica.reserved)
    ledger.replica._majority = majority


@pytest.mark.long
@pytest.mark.parametrize(
    ("owner", "step", "stand_in"),
    [
        (OrderPins, "is_behind", False),
        (Currency, "confirm", lambda self, **_: asyncio.sleep(0, True)),
        (Ledger, "reserve", reserve_alone),
        (OrderExchange, "_has_majority", lambda *_: True),
        (currency, "fence", SimpleNamespace(enough=lambda n, sure, k, a: n >= k - a and sure >= a)),
    ],
    ids=["the nodes' marks", "confirming", "reserving", "a majority of disks", "2A + 1"],
)
def test_the_simulation_notices_a_step_left_out(tmp_path, monkeypatch, owner, step, stand_in):
    monkeypatch.setattr(owner, step, stand_in)
    with pytest.raises(AssertionError, match="orders: "):
        for seed in TELLING_SEEDS:
            endure_only_orders(tmp_path / str(seed), seed)
