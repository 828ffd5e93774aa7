"""What a hub tells nodes about who asked."""

from random import Random
from types import SimpleNamespace

import pytest

from concordance.hub.nodes.callers import SPOT_CHECK, CallerNames
from concordance.hub.nodes.name_keys import NameKeys
from concordance.wire.messages import Callers


class Hub:
    """Two nodes' links, and timers that pass when they are told to."""

    def __init__(self):
        self.told, self._timers = [], []
        by_name = {name: self._link(name) for name in ("hacked", "new")}
        links = SimpleNamespace(by_name=by_name, quarantined={"hacked"}, name_keys=NameKeys())
        self.names = CallerNames(links, self)

    def _link(self, name):
        channel = SimpleNamespace(send=lambda message: self.told.append((name, message)))
        return SimpleNamespace(channel=channel)

    def call_later(self, wait_s, callback):
        self._timers.append(callback)

    def wait(self):
        while self._timers:
            self._timers.pop(0)()

    def ask(self, token):
        return self.names.share_of(token, 0.4)


def test_names_follow_later_and_go_to_no_quarantined_node():
    hub = Hub()
    for id, account in enumerate(["ehr", "", SPOT_CHECK, "ehr"]):
        hub.names.note(account, id, hub.ask(account))
    hub.names.tell_if_due()
    assert not hub.told
    hub.wait()
    assert hub.told == [("new", Callers({"ehr": [0, 3], SPOT_CHECK: [2]}))]


def test_no_name_that_a_node_is_told_shows_who_asks_a_question_that_it_can_still_sway():
    hub, dice, shares, out = Hub(), Random(0), {}, []
    for id in range(500):
        token = dice.choice(["admin", "ward", SPOT_CHECK])
        shares[id] = hub.ask(token)
        out.append((token, id, shares[id]))
        while out and dice.random() < 0.6:
            hub.names.note(*out.pop(dice.randrange(len(out))))
        if dice.random() < 0.1:
            hub.wait()
        named = [id for _, told in hub.told for ids in told.ids.values() for id in ids]
        assert {shares[id] for id in named}.isdisjoint(share for _, _, share in out)
    assert len(set(named)) == len(named) > 450


def test_nodes_can_tell_callers_apart_but_not_a_spot_check():
    ward, check, clinic, again = map(Hub().ask, ("ward", SPOT_CHECK, "clinic", "ward"))
    assert 0 != ward == check == again != clinic


@pytest.mark.parametrize("stays", [0, 0.25, 0.7])
def test_a_spot_check_changes_caller_about_as_often_as_live_questions_do(stays):
    """Otherwise liars could lie just when the caller changes, or just when it stays."""
    hub, dice, caller, repeats = Hub(), Random(0), 0, 0
    for _ in range(3_000):
        for _ in range(10):
            caller = caller if dice.random() < stays else (caller + dice.randint(1, 3)) % 4
            last = hub.ask(str(caller))
        repeats += hub.ask(SPOT_CHECK) == last
    assert repeats / 3_000 == pytest.approx(stays, abs=0.08)
