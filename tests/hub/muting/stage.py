"""A made-up consortium with default settings, and ways to put traffic before its muting policy.

Its hospitals are small, so the ramp that a hub chooses does not stop liars, and muting must.
A module that imports `each_setting` also runs on large hospitals whose operator has set no cap.
"""

import math
from functools import cache
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from concordance.hub.muting import ramps
from concordance.hub.muting.policy import REVIEW_EVERY_S, Policy
from concordance.hub.muting.terms import Mutes
from concordance.lab.liars.band import Band, Replies
from concordance.lab.simulation import SimulatedConsortium, observations
from concordance.measure.support_table import SupportTable, levels_of
from tests.lab.made_up_scores import BUDGET, LIARS, NODES, made_up

NOT_ASKED = math.nan
LIAR_NAMES = [f"hospital-{node:02}" for node in LIARS]
HONEST = [node for node in range(NODES) if node not in LIARS]
HONEST_NAMES = [f"hospital-{node:02}" for node in HONEST]
STALLING = dict.fromkeys(LIARS, math.inf)
_has_no_cap = False


@pytest.fixture(autouse=True, params=["default", "no cap"])
def each_setting(request, monkeypatch):
    monkeypatch.setattr(f"{__name__}._has_no_cap", request.param == "no cap")


@pytest.fixture
def small_flood(each_setting, monkeypatch):
    """On large hospitals such a flood is not worth an epoch, but its liars must still be found."""
    if _has_no_cap:
        monkeypatch.setattr("concordance.hub.muting.proposal.CLEAR_SAVING", 0.04)


@pytest.fixture
def any_saving(monkeypatch):
    """Such silence adds too little to these short lists to be worth an epoch, but must be found."""
    monkeypatch.setattr("concordance.hub.muting.proposal.CLEAR_SAVING", -math.inf)


@cache
def large_labelled():
    return made_up(2000)


@cache
def large_heldout():
    return made_up(1000, seed=1)


@cache
def of_small_hospitals(large, seed):
    """Each hospital knows nothing of about a third of the questions."""
    table = large()
    knows = np.random.default_rng(seed).random(table.support.shape[:2]) < 0.65
    return SupportTable(table.questions, levels_of(table.support * knows[:, :, None]))


def labelled():
    return large_labelled() if _has_no_cap else of_small_hospitals(large_labelled, seed=0)


def heldout():
    return large_heldout() if _has_no_cap else of_small_hospitals(large_heldout, seed=1)


def fixed_cap():
    return 1 if _has_no_cap else None


def calibrated_on(table):
    """With no discount, as in an epoch that has bands of lengths. So only muting stops liars."""
    with mock.patch.object(ramps, "with_discount", lambda _, chosen, *rest: chosen):
        return SimulatedConsortium(table, BUDGET, cap=fixed_cap())


@cache
def _honest_consortium(large, _setting):
    return calibrated_on(large_labelled() if large else labelled())


def honest_consortium(large=False):
    return _honest_consortium(large, _has_no_cap)


def names(mutes):
    return sorted(mute.name for mute in mutes)


class Stage:
    """One hub's policy. A proposal is saved at once, unless the test says otherwise."""

    def __init__(self, consortium=None, large=False):
        """With `large`, every hospital knows every question."""
        self.labelled = large_labelled() if large else labelled()
        self.heldout = large_heldout() if large else heldout()
        self.consortium = consortium or honest_consortium(large)
        self.record = self.consortium.first
        self.policy = Policy(self.record, self.consortium.basis)
        self.now_s = 0.0
        self.epochs_s = []
        self.away = ()  # the nodes that the hub has no link to
        self._asked = 0

    @property
    def muted(self):
        return names(self.record.muted)

    def serve(self, draft):
        self.record = replace(draft, number=self.record.number + 1)
        self.epochs_s.append(self.now_s)

    def mute(self, names, cause, **changes):
        mutes = Mutes.of(self.record).muting(names, cause, "for a test", self.now_s)
        self.serve(replace(mutes.applied_to(self.record, len(labelled())), **changes))

    def rule(self, record):
        return self.consortium.rule(self.consortium.muted_in(record))

    def band(self, lie, liars=LIARS):
        band = Band(lie, liars, self.labelled)
        band.see(self.record, self.consortium.calibration)
        return band

    def fresh(self, count):
        self._asked += count
        return self.heldout.take(np.arange(self._asked - count, self._asked) % len(self.heldout))

    def review(self, asked=None, band=None, slow=None, caller="ward"):
        return self.review_all(self.observe(asked, band, slow, caller))

    def observe(self, asked=None, band=None, slow=None, caller="ward"):
        """`slow` gives some nodes' waits in milliseconds, for all questions or for each."""
        asked = self.fresh(100) if asked is None else asked
        replies = band.reply(asked) if band else Replies.honest(asked)
        waits_ms = np.full(replies.delay.shape, 3.0)
        for node, wait_ms in (slow or {}).items():
            waits_ms[:, node] = wait_ms
        budget, batch = self.record.budget, observations(asked, replies, waits_ms, caller)
        return [each for each in batch if len(each.question.missing) <= budget]

    def review_all(self, batch):
        self.now_s += REVIEW_EVERY_S
        batch = [each.decided_by(self.rule(self.record)) for each in batch]
        proposal = self.policy.review(self.record, batch, self.now_s, self.away)
        facts = self.record, self.policy, self.now_s
        if not (proposal and self.consortium.is_borne_out(proposal, *facts)):
            return None
        self.serve(proposal.draft)
        return proposal

    def holds_to_a_third_more(self, band):
        """Whether the band's sets are now within that of muting exactly the liars.

        A hub leaves them that much: it wants a saving of a fifth, by three standard errors.
        """
        band.see(self.record, self.consortium.calibration)
        kept = band.reply(self.heldout).kept_by(self.rule(self.record).table, self.record.ramp)
        least = self.consortium.mean_size(self.heldout, frozenset(LIARS))
        return self.heldout.set_sizes(kept).mean() <= 4 / 3 * least

    def wait(self, seconds):
        self.now_s += seconds
