"""Visits every state of a change of members that the real `Replica` and `RollCall` can reach.

Epoch 2 has other members than epoch 1, and has just been settled by A with B's vote. Of the earlier
members, more than the budget never hear of it, and they reply to any hub in epoch 1. So does a
liar. The others pin epoch 2 one at a time, and may restart. A restarted node replies in any epoch,
but is not confirmed in an older one than it had pinned: tests/epoch/explorer.py shows that.

A step is an exchange between two hubs, with or without its reply, a hub's look at the nodes, a
node's pin, or a hub's restart on its own disk or its first one.
"""

from collections import deque
from typing import NamedTuple

import pytest

from concordance.epoch import fence
from concordance.epoch.protocol import Replica, Votes
from concordance.epoch.record import Membership
from concordance.epoch.roll_call import RollCall, Word
from concordance.epoch.state import Entry, activated, entry_of, merge
from tests.epoch.explorer import START, activation_of
from tests.epoch.observer import Table, Violation, cache_pure_methods

SECOND = activation_of(Entry(2, b"1;2;"))
LIAR, LEFT, GONE = ("liar",), ("left-0", "left-1"), ("gone-0", "gone-1")
EARLIER = Membership(LIAR + LEFT + GONE, 1, 1)
REPLICAS = ("A", "B", "C")


class World(NamedTuple):
    hubs: tuple[tuple[int, int], ...]  # each one's `Replica` and `RollCall`
    pinned: int  # so many of `LEFT`
    restarts: int
    damaged: frozenset[int]
    was_fenced: bool  # so a caller may have seen epoch 2


class Explorer:
    def __init__(self, answering, restarts, roll_call=RollCall):
        self.answering, self.restarts, self.new_roll_call = answering, restarts, roll_call
        self.names = REPLICAS + answering
        self.replicas, self.rolls = Table(), Table()
        cache_pure_methods(self)

    def run(self):
        """Returns the number of states, and of those in which epoch 2 has been fenced."""
        start = World(tuple(map(self._first, self.names)), 0, self.restarts, frozenset(), False)
        seen, queue = {start}, deque([start])
        while queue:
            self._check(world := queue.popleft())
            for after in self._steps(world):
                if after not in seen:
                    seen.add(after)
                    queue.append(after)
        return len(seen), sum(world.was_fenced for world in seen)

    def _first(self, name):
        replica, roll = Replica(name, REPLICAS, name, START), self.new_roll_call(name, REPLICAS)
        for other in self.names:
            roll.hear(other, START, self._word(other, roll), voting=True)
        if name in REPLICAS:
            replica.unheard = frozenset()
        if name == "A":
            replica.hint(SECOND)
        if name == "B":
            replica.state = merge(START, activated(SECOND))
        return self._keep(name, replica, roll)

    def _steps(self, world):
        if world.pinned < len(LEFT):
            yield world._replace(pinned=world.pinned + 1)
        for a, hub in enumerate(world.hubs):
            for after in self.pure_look(a, hub, world.pinned):
                yield self._set(world, a, after)
            for loses_writes in (False, True) if world.restarts else ():
                damaged = world.damaged | ({a} if loses_writes and a < len(REPLICAS) else set())
                if 2 * len(damaged) < len(REPLICAS):
                    after = world._replace(restarts=world.restarts - 1, damaged=damaged)
                    yield self._set(after, a, self.pure_restart(a, hub, loses_writes))
            for b, other in enumerate(world.hubs):
                if a != b and min(a, b) < len(REPLICAS):
                    asker, asked = self.pure_exchange(a, hub, b, other)
                    yield (after := self._set(world, b, asked))
                    yield self._set(after, a, asker)

    def _set(self, world, index, hub):
        hubs, pinned, restarts, damaged, was_fenced = world
        replica = self.replicas.values[hub[0]]
        damaged = damaged - {index} if damaged and replica.voting else damaged
        hubs = (*hubs[:index], hub, *hubs[index + 1 :])
        return World(hubs, pinned, restarts, damaged, was_fenced or replica.state.fenced == 2)

    def _check(self, world):
        for name, hub in zip(self.names, world.hubs, strict=True):
            if world.was_fenced and self.pure_answers_in_the_first(hub, world.pinned):
                raise Violation(f"P4: {name} answers in epoch 1 after 2 was served")

    def _word(self, name, roll):
        return Word(roll.called, self.answering if name in REPLICAS else ())

    def _open(self, hub):
        return self.replicas.copy(hub[0]), self.rolls.copy(hub[1])

    def _keep(self, name, replica, roll):
        """A hub hears itself. Votes that can't be counted any more are forgotten."""
        if name in REPLICAS:
            replica.receive(name, replica.reply(replica.ask(), has_record=True))
            roll.hear(name, replica.state, self._word(name, roll), voting=replica.voting)
        is_open = replica.state.stored != replica.state.settled
        replica._votes = {
            voter: Votes(stored=2 if is_open and votes.stored == 2 else 0)
            for voter, votes in replica._votes.items()
        }
        # So is all that no later step reads. Only A collects words, as the others would alike.
        roll._settled = dict.fromkeys(REPLICAS, 0)
        roll._words = dict(sorted(roll._words.items())) if name == "A" else {}
        if roll.is_confirmed:
            roll._vouchers, roll._shown_whole = frozenset(REPLICAS), frozenset()
        return self.replicas.add_object(replica), self.rolls.add_object(roll)

    def pure_answers_in_the_first(self, hub, pinned):
        (replica, roll), confirmed = self._open(hub), {*LIAR, *LEFT[pinned:], *GONE}
        members = len(EARLIER.names)
        return (
            entry_of(replica.state.settled).number == 1
            and roll.may_serve(EARLIER, confirmed)
            and fence.enough(members, len(confirmed), members, EARLIER.budget)
        )

    def pure_look(self, index, hub, pinned):
        """The liar shows the hub whichever epoch it has, and may also show it the second."""
        name, (replica, roll), hinted = self.names[index], self._open(hub), self._open(hub)
        hinted[0].hint(SECOND)
        if replica.state.settled != SECOND:
            roll.may_serve(EARLIER, {*LIAR, *LEFT[pinned:], *GONE})
        elif name == "A":
            roll.call(2, [EARLIER], {*LIAR, *LEFT[:pinned]})
            if not roll.awaited(2):
                replica.note_fenced(2)
        return self._keep(name, replica, roll), self._keep(name, *hinted)

    def pure_restart(self, index, hub, loses_writes):
        name, before = self.names[index], self.replicas.values[hub[0]]
        replica = Replica(name, REPLICAS, name, START if loses_writes else before.state)
        return self._keep(name, replica, self.new_roll_call(name, REPLICAS))

    def pure_exchange(self, a, asker, b, asked):
        """Both hubs, once the second has heard the first, and the first its reply."""

        def send(sender, replica, roll, message, to_replica, to_roll):
            if sender in REPLICAS:
                to_replica.receive(sender, message)
            to_roll.hear(sender, message.state, self._word(sender, roll), voting=replica.voting)

        first, second = self._open(asker), self._open(asked)
        send(self.names[a], *first, request := first[0].ask(), *second)
        if max(a, b) < len(REPLICAS):
            send(self.names[b], *second, second[0].reply(request, has_record=True), *first)
        return self._keep(self.names[a], *first), self._keep(self.names[b], *second)


@pytest.mark.parametrize(
    ("answering", "restarts"), [((), 2), pytest.param(("D",), 1, marks=pytest.mark.long)]
)
def test_p4_holds_in_every_state_of_a_roll_call(answering, restarts):
    states, fenced = Explorer(answering, restarts).run()
    print(f"{states:,} states, {fenced:,} of them after the fence")
    assert 0 < fenced < states


class TakesAMajoritysWord(RollCall):
    def awaited(self, number):
        return super().awaited(number)[1:]


class AsksOnlyReplicas(RollCall):
    def awaited(self, number):
        return [hub for hub in super().awaited(number) if hub in REPLICAS]


class TrustsItsDisk(RollCall):
    def may_serve(self, members, confirmed):
        return True


class StartsOnOneNodeTooFew(RollCall):
    def may_serve(self, members, confirmed):
        return super().may_serve(members, confirmed | {LEFT[0]})


class CallsOnOneNodeTooFew(RollCall):
    def call(self, number, earlier, pinned):
        super().call(number, earlier, pinned | {LEFT[-1]})


class ConfirmedByOneReplica(RollCall):
    @property
    def is_confirmed(self):
        return bool(self._vouchers)


class ConfirmedWhileRecovering(RollCall):
    def hear(self, sender, state, word, *, voting):
        super().hear(sender, state, word, voting=True)


@pytest.mark.parametrize(
    "broken",
    [
        TakesAMajoritysWord,
        AsksOnlyReplicas,
        TrustsItsDisk,
        StartsOnOneNodeTooFew,
        CallsOnOneNodeTooFew,
        ConfirmedByOneReplica,
        ConfirmedWhileRecovering,
    ],
)
def test_the_explorer_finds_the_bug_when_a_step_is_taken_out(broken):
    scope = (("D",), 0) if broken is AsksOnlyReplicas else ((), 1)
    with pytest.raises(Violation, match="P4"):
        Explorer(*scope, broken).run()
