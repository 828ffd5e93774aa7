"""A hub's real links and fan-out, joined to nodes that a test plays by hand."""

import asyncio
import itertools
import time
from types import SimpleNamespace

import msgspec

from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.wire.messages import (
    Decline,
    LoadReport,
    OrdersPin,
    Question,
    Questions,
    Reply,
    Standing,
)
from concordance.wire.tls import Identity
from tests.epoch.builders import make_consortium
from tests.wire.no_pump import NoPump

NAMES = ["a", "b", "c", "d"]


class PlayedNode:
    """Stands for a channel. `support(question)` gives bytes, "failed", or None for silence.

    While `stalled` is a list, what the hub sends piles up in it.
    """

    version, runs_0_6, responsive, close_reason = "1", False, True, None

    def __setattr__(self, name, value):
        super().__setattr__(name, value)
        if name == "responsive":
            self.links.board.changes += 1

    def __init__(self, links, name, support):
        self.links, self.peer, self.support = links, Identity(name, "node", 1, 0), support
        self.asked, self.stalled, self.intake, self.capacity = [], None, "taken", None
        self.is_busy = False

    def send_now(self, message):
        soon = asyncio.get_running_loop().call_soon
        if self.stalled is not None:
            self.stalled.append(message)
        elif type(message) is Questions:
            if time.monotonic() * 1000 > message.sent_ms + message.deadline_ms:
                soon(self.links.received, self, [LoadReport(message.report, "expired")])
                return
            if message.report:
                report = LoadReport(message.report, self.intake, self.capacity, self.is_busy)
                soon(self.links.received, self, [report])
            for question in msgspec.msgpack.decode(message.questions, type=list[Question]):
                self.asked.append(question.text)
                soon(self.reply, question)

    def resume(self):
        backlog, self.stalled = self.stalled, None
        for message in backlog:
            self.send_now(message)

    def reply(self, question):
        if (support := self.support(question)) is not None:
            failed = support == "failed"
            reply = Decline(question.id, support) if failed else Reply(question.id, True, support)
            self.links.received(self, [reply])

    def allow(self, *sizes):
        pass

    def close(self, reason="left"):
        self.close_reason = reason
        self.links.closed(self)

    send = send_now


def counting_from_one(fanout):
    """So that a test can name its questions by their ids."""
    fanout._ids = itertools.count(1)
    return fanout


def make_bench(folder, has_heard=NAMES):
    """Those in `has_heard` have shown their removals on an earlier link."""
    consortium, keys = make_consortium(1)
    orders = StandingOrders(folder)
    pins = OrderPins(orders, b"secret")
    pins.allow_asking()
    for name in has_heard:
        pins.take(name, OrdersPin(b"", 0, 0, True))
        pins.forget(name)
    links = NodeLinks(consortium, orders, pins)

    def connect(name, support=lambda question: b"", **standing):
        node = PlayedNode(links, name, support)
        if name in links.by_name:  # it has lost that link, and is no second copy
            links.by_name[name].channel.responsive = False
        links.opened(node)
        links.received(node, [Standing(None, True, ("fingerprint",), **standing)])
        pins.take(name, OrdersPin(b"", 0, 0, True))
        return node

    return SimpleNamespace(
        links=links,
        orders=orders,
        pins=pins,
        fanout=counting_from_one(Fanout(links, NoPump())),
        connect=connect,
        consortium=consortium,
        keys=keys,
    )


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.005)
