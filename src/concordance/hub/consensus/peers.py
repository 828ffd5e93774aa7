"""Links between hub replicas. They carry the majority protocol and the standing orders."""

import logging
from collections.abc import Callable

from concordance.hub.orders.standing import StandingOrders
from concordance.wire.channel import BETWEEN_HUBS, Channel
from concordance.wire.messages import BetweenHubs, Consensus, Orders

log = logging.getLogger(__name__)


class Peers:
    terms = BETWEEN_HUBS
    on_linked: Callable[[str], None]
    on_consensus: Callable[[str, bytes], None]

    def __init__(self, orders: StandingOrders) -> None:
        self._orders = orders
        self.channels: dict[str, Channel] = {}
        orders.listeners.append(self._share_orders)

    def is_connected(self, peer: str) -> bool:
        return peer in self.channels and self.channels[peer].responsive

    def send(self, peer: str, payload: bytes) -> None:
        if peer in self.channels:
            self.channels[peer].send(Consensus(payload))

    def opened(self, channel: Channel) -> None:
        name = channel.peer.name
        if name in self.channels:
            self.channels[name].close("connected again")
        log.info("linked to replica %s, version %s", name, channel.version)
        self.channels[name] = channel
        # First, so that a replica with an empty disk has the orders by the time that it votes.
        channel.send(Orders(self._orders.entries))
        self.on_linked(name)

    def received(self, channel: Channel, batch: list[BetweenHubs]) -> None:
        for message in batch:
            if type(message) is Consensus:
                self.on_consensus(channel.peer.name, message.payload)
            elif type(message) is Orders:
                self._orders.merge(message.entries)

    def closed(self, channel: Channel) -> None:
        log.warning("replica %s %s", channel.peer.name, channel.close_reason)
        if self.channels.get(channel.peer.name) is channel:
            del self.channels[channel.peer.name]

    def _share_orders(self) -> None:
        for channel in self.channels.values():
            channel.send(Orders(self._orders.entries))
