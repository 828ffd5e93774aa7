"""The protocol keeps P3 and P4 in every reachable state, and does not with any one step removed."""

import dataclasses

import pytest
from msgspec.structs import replace

from concordance.epoch.protocol import Replica, VoteReply, VoteRequest
from concordance.epoch.state import Promise, State, merge
from concordance.node.pin import Pin
from tests.epoch.explorer import LARGE, SMALL, Explorer, Scope
from tests.epoch.observer import Violation

# If a change to the protocol or the model lowers one, find out why.
STATES = {
    "one epoch and a restart": 8_960,
    "one epoch and a late message": 21_656,
    "a race": 16_577,
    "one epoch, a restart and a late message": 1_129_681,
    "one epoch and two restarts": 80_454,
    "a race and a restart": 699_749,
    "a race and a late message": 3_422_409,
    "a race to save, a restart and a late message": 3_051_093,
    "five replicas": 442_108,
}
SCOPES = [*SMALL, *(pytest.param(name, marks=pytest.mark.long) for name in LARGE)]


@pytest.mark.parametrize("name", SCOPES)
def test_p3_p4_hold_in_every_reachable_state(name):
    scope = (SMALL | LARGE)[name]
    states, highest_shown = Explorer(scope).run()
    # Guards against a model that is safe only because little happens in it.
    assert states > 0.9 * STATES[name]
    assert highest_shown == (1 + len(scope.proposers) if scope.activates else 1)


class TrustsItsDisk(Pin):
    def __init__(self, hubs, activation=None):
        super().__init__(hubs, activation)
        self._majority *= activation is None


def test_p4_holds_whatever_disks_nodes_restart_on_but_not_if_they_trust_those():
    scope = dataclasses.replace(SMALL["one epoch and a restart"], node_disks=True)
    assert Explorer(scope).run()[1] == 2
    with pytest.raises(Violation, match="P4"):
        Explorer(scope, pin=TrustsItsDisk).run()


class SendsBeforeItsOwnFsync(Replica):
    """A proposal reaches this replica's own disk only when the first vote for it comes back."""

    def __init__(self, name, *rest):
        super().__init__(name, *rest)
        self.name, self.unsynced = name, State()

    def ask(self):
        return VoteRequest(self.run, merge(self.state, self.unsynced))

    def receive(self, sender, message):
        if sender != self.name or self.ask().state == self.state:
            super().receive(sender, message)


class ReservesBeforeItsOwnFsync(SendsBeforeItsOwnFsync):
    def reserve(self):
        self.unsynced = State(Promise(self.state.promise.number + 1, self.run))


class WritesBeforeItsOwnFsync(SendsBeforeItsOwnFsync):
    @property
    def reserved(self):
        return 0 if self.unsynced.written.number else super().reserved

    def write(self, entry):
        self.unsynced = State(written=entry)


class VotesWithoutRecovering(Replica):
    voting = True


class RecoversFromAMajority(Replica):
    @property
    def voting(self):
        return len(self.unheard) <= 1


class RecoversFromOldReplies(Replica):
    def receive(self, sender, message):
        super().receive(sender, message)
        if isinstance(message, VoteReply) and message.run != self.run:
            self.unheard -= {sender}


class ShowsAnUnsettledActivation(Replica):
    @property
    def announcement(self):
        return self.state.stored, self.voting


class VouchesBelowItsHighest(Replica):
    @property
    def announcement(self):
        return self.state.settled, self.voting


class VouchesWhileRecovering(Replica):
    @property
    def announcement(self):
        return self.state.settled, self.state.settled == self.state.stored


class VotesForAnOutbidRecord(Replica):
    def reply(self, ask, has_record):
        reply = super().reply(ask, has_record)
        written = ask.state.written.number if self.voting else 0
        return replace(reply, votes=replace(reply.votes, written=written))


class ConfirmedByOneHub(Pin):
    @property
    def confirmed(self):
        return bool(self._vouchers)


def ignores_confirmation(replies, confirmed, members, budget):
    return replies >= members - budget


def needs_one_confirmed_too_few(replies, confirmed, members, budget):
    return replies >= members - budget and confirmed >= 2 * budget


QUIET = Scope((0,), restarts=0, delayed=0)
RESTART = Scope((0,), restarts=1, delayed=0)
LATE_SAVE = Scope((0,), restarts=1, delayed=1, activates=False)
RACE = Scope((0, 1), restarts=0, delayed=0, activates=False)
LATE_RACE = Scope((0, 1), restarts=1, delayed=1, activates=False)
BROKEN = [
    pytest.param(
        "replica", ReservesBeforeItsOwnFsync, LATE_RACE, "P3: one number", marks=pytest.mark.long
    ),
    ("replica", WritesBeforeItsOwnFsync, LATE_SAVE, "P3: epoch 2 is saved, but"),
    ("replica", VotesWithoutRecovering, RESTART, "P3"),
    ("replica", RecoversFromAMajority, RESTART, "P3"),
    ("replica", RecoversFromOldReplies, LATE_SAVE, "P3"),
    ("replica", VotesForAnOutbidRecord, RACE, "P3: saved epoch 3 ignores saved 2"),
    ("replica", ShowsAnUnsettledActivation, QUIET, "P4"),
    ("replica", VouchesBelowItsHighest, QUIET, "P4"),
    ("replica", VouchesWhileRecovering, RESTART, "P4"),
    ("pin", ConfirmedByOneHub, QUIET, "P4"),
    ("enough", ignores_confirmation, QUIET, "P4"),
    ("enough", needs_one_confirmed_too_few, QUIET, "P4"),
]


@pytest.mark.parametrize(("part", "broken", "scope", "promise"), BROKEN)
def test_the_explorer_finds_the_bug_when_a_step_is_taken_out(part, broken, scope, promise):
    with pytest.raises(Violation, match=promise) as found:
        Explorer(scope, **{part: broken}).run()
    print(found.value)
