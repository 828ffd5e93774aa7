"""A question that is sent many times, to any hubs, is one question of the sample."""

import itertools
import json
import random
from pathlib import Path

from concordance.hub.ledger.confirmations import REFUSED, Sample
from concordance.hub.ledger.standing import StandingOrders
from concordance.wire.messages import HIGHEST_VERSION, Order

CONFIRMATION = '["ward",{"text":"gout"},true,"a swollen toe",false]'


class Hubs:
    """They hear of each other's draws only at the end, in any order."""

    def __init__(self, folder):
        self.folder, self.maps = folder, [StandingOrders(folder) for _ in range(3)]
        self.samples, self.times_ms = list(map(Sample, self.maps)), itertools.count(1)

    def send(self, hub, ticket, cases="cases"):
        """Gives the answer's id, if it was sampled."""
        id = f"hub-{hub}-{(now_ms := next(self.times_ms)):x}-0"
        return self.samples[hub].draw(id, cases, now_ms, ticket=ticket) and id

    def confirm(self, id, version=1, value=CONFIRMATION):
        self.maps[0].merge({f"confirmed/{id}": Order(version, value)})

    def joined(self):
        entries = [each for held in self.maps for each in held.entries.items()]
        sample = Sample(joined := StandingOrders(self.folder))
        for key, order in random.Random(0).sample(entries, len(entries)):
            joined.merge({key: order})
            sample.answers()
        return sample

    def lucky(self):
        return next((t, id) for t in map(str, itertools.count()) if (id := self.send(0, t)))


def test_confirming_the_copy_that_came_back_settles_the_shed_and_the_unseen_ones(tmp_path):
    hubs, dice, told = Hubs(tmp_path), random.Random(0), 0
    for ticket in map(str, range(800)):
        for _ in range(dice.randrange(6)):
            hubs.send(dice.randrange(3), ticket, dice.choice([REFUSED, "cases"]))
        if id := hubs.send(dice.randrange(3), ticket):
            hubs.confirm(id)
            told += 1
        hubs.send(dice.randrange(3), ticket, dice.choice([REFUSED, "cases"]))
    drawn = (sample := hubs.joined()).between(0, 10**6)
    assert 160 < len(drawn) == told < 240
    assert all(each.confirmation and not each.was_refused for each in drawn)
    assert sample.chance(10**6) == 0.25


def test_a_question_that_ends_refused_or_unconfirmed_still_counts_once(tmp_path):
    hubs = Hubs(tmp_path)
    ticket, id = hubs.lucky()

    def fates():
        return [(bool(e.confirmation), e.was_refused) for e in hubs.joined().between(0, 10**6)]

    hubs.send(1, ticket, REFUSED)
    assert fates() == [(False, True)]
    hubs.send(2, ticket)
    assert fates() == [(False, False)]
    hubs.confirm(id)
    assert fates() == [(True, False)]
    hubs.confirm(id, HIGHEST_VERSION, None)
    assert fates() == [(False, False)]


def test_a_caller_who_reuses_an_id_cannot_fill_the_map(tmp_path):
    hubs = Hubs(tmp_path)
    ticket, _ = hubs.lucky()
    for cases in ["cases", REFUSED] * 500:
        hubs.send(0, ticket, cases)
    assert len(hubs.maps[0].entries) < 400


def test_stored_draws_with_tickets_open(tmp_path):
    stored = json.loads((Path(__file__).parents[1] / "samples/draws-2.json").read_text())
    (entries := StandingOrders(tmp_path)).merge({k: Order(*each) for k, each in stored.items()})
    [drawn] = Sample(entries).between(0, 10**6)
    assert drawn.confirmation.diagnosis.text == "gout"
