"""A small made-up consortium, and ways to put traffic before its muting policy."""

import math
from functools import cache

import numpy as np
from msgspec.structs import replace

from concordance.hub.muting.policy import REVIEW_EVERY_S, Policy
from concordance.hub.muting.watch import Observation
from concordance.lab.liars.band import Band, Replies
from concordance.lab.simulation import DEADLINE_MS, SimulatedConsortium
from tests.lab.made_up_scores import BUDGET, LIARS, made_up

NOT_ASKED = math.nan
LIAR_NAMES = [f"hospital-{node:02}" for node in LIARS]


@cache
def labelled():
    return made_up(2000)


@cache
def heldout():
    return made_up(1000, seed=1)


@cache
def honest_consortium():
    return SimulatedConsortium(labelled(), BUDGET)


def names(mutes):
    return sorted(mute.name for mute in mutes)


class Stage:
    """One hub's policy. A proposal is saved at once, unless the test says otherwise."""

    def __init__(self, consortium=None, cutoff_keys=()):
        self.consortium = consortium or honest_consortium()
        self.record = self.consortium.first
        self.policy = Policy(self.record, self.consortium.calibration.set_aside, cutoff_keys)
        self.now_s = 0.0
        self.epochs_s = []
        self._asked = 0

    @property
    def muted(self):
        return names(self.record.muted)

    def serve(self, draft):
        self.record = replace(draft, number=self.record.number + 1)
        self.epochs_s.append(self.now_s)

    def band(self, lie, liars=LIARS):
        band = Band(lie, liars, labelled())
        band.see(self.record, self.consortium.calibration)
        return band

    def fresh(self, count):
        self._asked += count
        return heldout().take(np.arange(self._asked - count, self._asked) % len(heldout()))

    def review(self, asked=None, band=None, slow=None):
        """`slow` gives some nodes' waits in milliseconds, for all questions or for each."""
        asked = self.fresh(100) if asked is None else asked
        replies = band.reply(asked) if band else Replies.honest(asked)
        waits_ms = np.full(replies.delay.shape, 3.0)
        for node, wait_ms in (slow or {}).items():
            waits_ms[:, node] = wait_ms
        sent = Replies(replies.support, waits_ms / DEADLINE_MS).on_the_wire()
        batch = [
            Observation(key, asked.support.shape[2], each, waits)
            for key, each, waits in zip(asked.keys.tolist(), sent, waits_ms, strict=True)
        ]
        self.now_s += REVIEW_EVERY_S
        proposal = self.policy.review(self.record, batch, self.now_s)
        if proposal:
            self.serve(proposal.draft)
        return proposal

    def wait(self, seconds):
        self.now_s += seconds
