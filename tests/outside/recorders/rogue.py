"""Usage: rogue.py TRICK_FILE CONFIG. A test cluster's node that breaks the protocol.

It keeps a pin for each hub, so it tells none of what another has announced, and always claims to be
confirmed. It is honest at calibration, backs no live candidate, and plays the trick in the file.
"""

import random
import sys
from collections import defaultdict
from pathlib import Path

from msgspec.structs import replace

from concordance.files.settings import read_settings
from concordance.node.config import NodeConfig
from concordance.node.links import HubLinks
from concordance.node.process import Node
from concordance.wire import messages as m
from concordance.wire.service import run_service, start_logging

DICE = random.Random(0)


def forged(standing):
    return replace(standing, activation=replace(standing.activation, number=1 << 40))


# What it sends before each live reply, from the job and its own standing.
TRICKS = {
    "none": lambda job, own: [],
    "forges an epoch": lambda job, own: [forged(own)],
    "forges orders": lambda job, own: [m.OrdersPin(b"\xff" * 56, 1 << 40, 1 << 40, True)],
    "claims another epoch": lambda job, own: [m.Decline(job.id, "other_epoch")],
    "replies ahead": lambda job, own: [m.Reply(job.id + n, True, b"") for n in (1, 2)],
    "replies in blocks": lambda job, own: [m.Replies(job.id + n, True, [b""] * 9) for n in (0, 5)],
    "flaps": lambda job, own: [replace(own, confirmed=False, fingerprints=()), own],
    "pulls": lambda job, own: [m.CataloguePull(bytes(32), 1 << 50)],
    "reports ahead": lambda job, own: [m.LoadReport(DICE.randrange(1 << DICE.randrange(1, 40)))],
    "feigns a queue": lambda job, own: [],
}


class Faces:
    """Stands in for the node's links, with separate ones for each hub."""

    terms, objections, is_quarantined = HubLinks.terms, (), False

    def __init__(self, by_hub):
        self.by_hub = by_hub

    def __getattr__(self, method):
        def call(*arguments):
            peer = getattr(arguments[0], "peer", None) if arguments else None
            for links in [self.by_hub[peer.name]] if peer else self.by_hub.values():
                getattr(links, method)(*arguments)

        return call


class Rogue(Node):
    async def _serve(self, links, book, stopping):
        parts = self._config.consortium, book, self._versions, self.consider, self.handle

        def always_confirmed():
            links = HubLinks(*parts)
            links._pin._majority = 0
            return links

        self.by_hub = defaultdict(always_confirmed)
        await super()._serve(Faces(self.by_hub), book, stopping)

    def consider(self, *arguments):
        if TRICK.read_text() == "feigns a queue":
            return DICE.random() < 0.5, m.Capacity(1 << 30, 1, 1 << 40)
        return super().consider(*arguments)

    def handle(self, job):
        if job.epoch <= 0:
            return super().handle(job)
        for message in TRICKS[TRICK.read_text() or "none"](job, self.by_hub[job.hub].standing()):
            job.channel.send(message)
        return job.reply(b"")


if __name__ == "__main__":
    TRICK = Path(sys.argv[1])
    start_logging()
    run_service(Rogue(read_settings(Path(sys.argv[2]), NodeConfig)).run)
