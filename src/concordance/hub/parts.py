"""A hub's parts, joined together."""

from concordance.durable import make_folder
from concordance.hub.asking.answering import Answering
from concordance.hub.asking.fanout import Fanout
from concordance.hub.audit.record import Audit
from concordance.hub.calibration.calibrator import Calibrator
from concordance.hub.config import HubConfig
from concordance.hub.epochs import Epochs
from concordance.hub.keys import read_secret
from concordance.hub.links.nodes import NodeLinks
from concordance.hub.links.peers import Peers
from concordance.hub.monitoring.list_lengths import ListLengths
from concordance.hub.monitoring.spot_checks import SpotChecks
from concordance.hub.muting.driver import Muting
from concordance.hub.orders import StandingOrders
from concordance.hub.replay import Replays
from concordance.hub.tokens import Tokens
from concordance.wire.channel import Handler
from concordance.wire.frames import Violation
from concordance.wire.tls import Credentials, Identity


class Hub:
    def __init__(self, config: HubConfig) -> None:
        secret = read_secret(config)
        make_folder(config.data_dir, 0o700)
        self.config = config
        self.credentials = Credentials(config.tls)
        self.orders = orders = StandingOrders(config.data_dir)
        self.tokens = Tokens(config.tokens, orders)
        self.peers = Peers(orders)
        self.links = links = NodeLinks(config.consortium, orders)
        self.fanout = fanout = Fanout(links)
        self.replays = Replays(links, fanout)
        self.epochs = epochs = Epochs(config, links, self.peers, self.replays)
        self.audit = Audit(config.audit, secret) if config.audit else None
        self.answering = Answering(config.name, epochs, links, fanout, self.audit)
        self.calibrator = Calibrator(config, secret, orders, epochs, links, fanout)
        self.spot_checks = (
            SpotChecks(config.spot_checks, epochs, self.answering) if config.spot_checks else None
        )
        self.list_lengths = ListLengths()
        self.answering.observers.append(self.list_lengths.observe)
        self.muting = Muting(epochs, orders, config.automatic_muting)
        self.answering.observers.append(self.muting.observe)

    def route(self, peer: Identity) -> Handler:
        """Any node that the authority signed may link. Only an epoch's members are asked."""
        if peer.role == "node":
            self.links.check_revocation(peer)
            return self.links
        replicas = {hub.name for hub in self.config.consortium.hubs} - {self.config.name}
        if peer.role == "hub" and peer.name in replicas:
            return self.peers
        raise Violation("is neither a node nor another replica")
