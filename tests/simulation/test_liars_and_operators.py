"""Liars within the budget can't make an operator's calibration or `revert` fail, or wait long."""

import asyncio
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import msgspec
import pytest
from msgspec.structs import replace

from concordance.hub.epochs.lifecycle import Epochs
from concordance.wire import messages as m
from concordance.wire.api import CalibrationRequest
from concordance.wire.channel import WITH_HUB
from concordance.wire.dialling import keep_linked
from concordance.wire.tls import Credentials
from tests.simulation.machine.scheduler import world
from tests.simulation.test_services import add_lists

pytestmark = pytest.mark.simulated


class Liar:
    """One link. It supports nothing, and prepares what it is asked to unless it is `preparing`."""

    terms = WITH_HUB

    def __init__(self):
        self.standing = m.Standing(None, True, ("5" * 32,), process=bytes(16))
        self.channel, self.pin, self.wanted = None, None, ()

    def tell(self, **changes):
        if (standing := replace(self.standing, **changes)) != self.standing:
            self.standing = standing
            self.channel.send(standing)

    def opened(self, channel):
        self.channel, self.pin = channel, None
        channel.send(self.standing)

    def closed(self, channel):
        pass

    def received(self, channel, batch):
        for each in batch:
            if type(each) is m.Announcement:
                if each.activation and each.activation.number > self.pinned:
                    self.tell(activation=each.activation)
                terms = each.orders_mark, each.orders_probe, self.pinned, True
                if (pin := m.OrdersPin(*terms, notes=each.notes, remembers=True)) != self.pin:
                    self.pin = pin
                    channel.send(pin)
            elif type(each) is m.CataloguesWanted:
                self.wanted = each.preparations
                if not self.standing.is_preparing:
                    self.tell(prepared=each.preparations)
            elif type(each) is m.Questions:
                asked = msgspec.msgpack.decode(each.questions, type=list[m.Question])
                channel.send_now(*m.blocks_of(asked[0].id, True, [b""] * len(asked)))

    @property
    def pinned(self):
        return self.standing.activation.number if self.standing.activation else 0


@pytest.fixture
def consortium(make_consortium):
    return make_consortium()


@contextmanager
def lying(consortium, script):
    """Two members turn liar, and are calibrated. Their script then runs for the block's length."""
    cluster, names, phase = consortium.cluster, consortium.nodes[:2], ["calm"]
    liars = {(name, hub): Liar() for name in names for hub in consortium.hubs}

    async def run():
        async with asyncio.TaskGroup() as group:
            tasks = []
            for (name, hub), liar in liars.items():
                config = cluster.config(name)
                hubs = {each.name: each for each in config.consortium.hubs}
                tasks += [group.create_task(keep_linked(hub, hubs, Credentials(config.tls), liar))]
            await until(lambda: phase != ["calm"])
            tasks += [group.create_task(script(names, liars))]
            await until(lambda: phase == ["over"])
            for task in tasks:
                task.cancel()

    cluster.stop(*names)
    consortium.command("automatic-muting", "off")
    with ThreadPoolExecutor(1) as thread:
        done = thread.submit(asyncio.run, run())
        try:
            time.sleep(2)
            consortium.first_epoch(600, force=True, cap=0.125)
            time.sleep(70)
            phase[0] = "lying"
            time.sleep(1)
            yield
        finally:
            phase[0] = "over"
        done.result()


async def until(condition):
    while not condition():
        await asyncio.sleep(0.1)


def more_cases(consortium):
    return CalibrationRequest(consortium.cases[600:650], add=True, force=True)


def test_liars_who_keep_being_taken_back_cost_a_calibration_one_more_start(consortium):
    starts = []

    async def script(names, liars):
        holder, prints = liars[names[0], "hub-1"], (f"{e:032x}" for e in itertools.count(1))
        for name in itertools.cycle(names):
            holder.tell(fingerprints=(own := next(prints),), prepared=(), is_preparing=True)
            await until(lambda own=own: any(e.fingerprint == own for e in holder.wanted))
            starts.append(pinned := holder.pinned)
            new = m.Preparation(next(prints), holder.wanted[0].catalogue)
            shown = {"fingerprints": (new.fingerprint,), "prepared": (new,), "is_preparing": True}
            liars[name, "hub-0"].tell(**shown)
            await until(lambda pinned=pinned: holder.pinned > pinned)

    with lying(consortium, script), consortium.client("hub-1") as client:
        report = client.calibrate(more_cases(consortium))
    assert report.outcome in ("acknowledged", "saved")
    assert len(starts) == 2 and starts[0] < starts[1] < report.epoch - 1


def test_a_liar_that_prepares_an_unchanged_catalogue_holds_up_nothing_for_long(consortium):
    async def script(names, liars):
        for liar in liars.values():
            liar.tell(prepared=(), is_preparing=True)

    with lying(consortium, script), consortium.client("hub-0") as client:
        for request in more_cases(consortium), CalibrationRequest(back_to=0):
            began_s = time.monotonic()
            assert client.calibrate(request).outcome == "acknowledged"
            assert time.monotonic() - began_s < 60


@pytest.mark.parametrize("request_", ["calibrate", "revert"])
def test_a_liar_that_is_taken_back_just_before_each_save_fails_no_request(
    consortium, monkeypatch, request_
):
    """Every service follows a member that is taken back, so a calibration of one no longer fits."""
    due, taken_back, propose_all = [], [], Epochs.propose_all

    async def script(names, liars):
        for number, name in enumerate(itertools.cycle(names)):
            await until(lambda: due)
            pinned = liars[name, "hub-1"].pinned
            new = m.Preparation(f"{number:032x}", liars[name, "hub-1"].wanted[0].catalogue)
            for hub in consortium.hubs:
                liars[name, hub].tell(fingerprints=(new.fingerprint,), prepared=(new,))
            await until(lambda name=name, pinned=pinned: liars[name, "hub-1"].pinned > pinned)
            taken_back.append(due.pop())

    async def overtaken(epochs, *terms):
        if world.process.host is world.host("hub-1"):
            due.append(True)
            await asyncio.wait_for(until(lambda: not due), 120)
        return await propose_all(epochs, *terms)

    with lying(consortium, script), consortium.client("hub-1") as client:
        if request_ == "calibrate":
            add_lists(consortium, force=True)
            request = more_cases(consortium)
        else:
            client.calibrate(more_cases(consortium))
            request = CalibrationRequest(back_to=0)
        monkeypatch.setattr(Epochs, "propose_all", overtaken)
        assert client.calibrate(request).outcome in ("acknowledged", "saved")
    assert len(taken_back) == {"calibrate": 3, "revert": 1}[request_]
