"""Visits every state that the real `Replica`, `Pin` and `enough` can reach within a scope.

A step is a proposal's next move, an exchange between two replicas (whole, or with a message lost or
held back for later), a node's hint, or a restart on the same, an older or an empty disk. Nothing is
sent between a step and its fsync, so the two are one step here.

    python -m tests.epoch.explorer    # every scope, with its size and time
"""

import time
from collections import deque
from dataclasses import dataclass
from itertools import permutations
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch import fence
from concordance.epoch.protocol import Replica, VoteRequest, Votes
from concordance.epoch.state import Entry, State, activated, entry_of
from concordance.node.pin import Pin
from concordance.wire.activation import Activation
from tests.epoch.observer import Observer, Table, Violation, cache_pure_methods


@dataclass(frozen=True)
class Scope:
    proposers: tuple[int, ...]  # each may reserve one number, in any order
    restarts: int
    delayed: int  # messages held back at any one time
    hubs: int = 3
    activates: bool = True
    nodes: int = 5
    budget: int = 1
    node_disks: bool = (
        False  # a node may restart on any disk that it had, and not only an empty one
    )


class World(NamedTuple):
    hubs: tuple[int, ...]
    history: int
    in_flight: tuple[tuple[int, int, int], ...]  # sender, receiver, message
    proposers: tuple[int, ...]
    restarts: int
    damaged: frozenset[int]  # lost writes, and not yet voting again


def activation_of(entry):
    return Activation("test", entry.number, entry.digest, "hub", b"")


# A digest here spells out the record's ancestry.
FIRST = activation_of(Entry(1, b"1;"))
START = replace(activated(FIRST), settled=FIRST)


class Explorer:
    def __init__(self, scope, replica=Replica, pin=Pin, enough=fence.enough):
        self.scope, self.new_replica = scope, replica
        self.names = [chr(ord("A") + index) for index in range(scope.hubs)]
        self.replicas, self.messages = Table(), Table()
        self.observer = Observer(scope, self.names, self.replicas, pin, enough)
        self.histories = self.observer.histories
        cache_pure_methods(self)

    def run(self):
        """Returns the number of states, and the highest epoch that any node was shown."""
        start = self._start()
        came_from, queue = {start: None}, deque([start])
        while queue:
            world = queue.popleft()
            try:
                self._check(world)
            except Violation as violation:
                raise Violation(
                    "\n".join([str(violation), *self._trace(world, came_from)])
                ) from None
            for _, after in self._steps(world):
                if after not in came_from:
                    came_from[after] = world
                    queue.append(after)
        return len(came_from), max(a.number for h in self.histories.values for a in h.shown)

    def _trace(self, world, came_from):
        steps = []
        while before := came_from[world]:
            step = next(step for step, after in self._steps(before) if after == world)
            steps.append(step[0].format(*(self.names[index] for index in step[1:])))
            world = before
        return reversed(steps)

    def _start(self):
        """Epoch 1 is active, and every replica has recovered."""
        hubs = [self.pure_start(index, f"{name}'", START) for index, name in enumerate(self.names)]
        for a, b in permutations(range(len(hubs)), 2):
            _, reply = self.pure_deliver(b, hubs[b], a, self.pure_ask(hubs[a]))
            hubs[a], _ = self.pure_deliver(a, hubs[a], b, reply)
        history = self.observer.empty
        for index, hub in enumerate(hubs):
            history = self.observer.pure_observe(history, index, hub)
        return World(
            tuple(hubs), history, (), self.scope.proposers, self.scope.restarts, frozenset()
        )

    def _steps(self, world):
        for a, hub in enumerate(world.hubs):
            for label, after in self.pure_moves(a, hub, self.histories.values[world.history].shown):
                yield (label, a), self._set(world, a, after)
            if a in world.proposers:
                rest = list(world.proposers)
                rest.remove(a)
                after = self._set(world, a, self.pure_reserve(a, hub))
                yield ("{} reserves", a), after._replace(proposers=tuple(rest))
            if world.restarts:
                yield from self._restarts(world, a, hub)
            for b in range(len(world.hubs)):
                if a != b:
                    yield from self._carry(world, a, b, self.pure_ask(hub), "{} asks {}")
                    yield from self._hold(world, a, b, self.pure_ask(hub), "{} asks {}, slowly")
        for held in world.in_flight:
            rest = world._replace(in_flight=tuple(m for m in world.in_flight if m != held))
            yield from self._carry(rest, *held, "{}'s late message reaches {}")

    def _carry(self, world, a, b, message, label):
        hub, reply = self.pure_deliver(b, world.hubs[b], a, message)
        world = self._set(world, b, hub)
        yield (label, a, b), world
        if reply is not None:
            hub, _ = self.pure_deliver(a, world.hubs[a], b, reply)
            yield (label + ", who replies", a, b), self._set(world, a, hub)
            if len(world.in_flight) < self.scope.delayed:
                for _, after in self._hold(world, b, a, reply, label):
                    yield (label + ", who replies slowly", a, b), after

    def _hold(self, world, a, b, message, label):
        if len(world.in_flight) < self.scope.delayed:
            in_flight = tuple(sorted({*world.in_flight, (a, b, message)}))
            yield (label, a, b), world._replace(in_flight=in_flight)

    def _restarts(self, world, a, hub):
        state = self.replicas.values[hub].state
        no_activation = replace(state, stored=FIRST, settled=FIRST)
        disks = {
            State(): "an empty disk",
            START: "its first disk",
            replace(no_activation, written=START.written): "a disk from before the record",
            no_activation: "a disk from before the activation",
            state: "its disk",
        }
        for disk, label in disks.items():
            damaged = world.damaged if disk == state else world.damaged | {a}
            if 2 * len(damaged) < len(world.hubs):
                after = world._replace(restarts=world.restarts - 1, damaged=damaged)
                run = self.replicas.values[hub].run + "'"
                yield (
                    ("{} restarts on " + label, a),
                    self._set(after, a, self.pure_start(a, run, disk)),
                )

    def _set(self, world, index, hub):
        hubs, history, in_flight, proposers, restarts, damaged = world
        if hubs[index] == hub:
            return world
        hubs = (*hubs[:index], hub, *hubs[index + 1 :])
        if index in damaged and self.replicas.values[hub].voting:
            damaged -= {index}
        history = self.observer.pure_observe(history, index, hub)
        return World(hubs, history, in_flight, proposers, restarts, damaged)

    def _check(self, world):
        saved = self.observer.pure_check(world.history)
        keepers = sum(
            index in world.damaged or self.replicas.values[hub].state.written >= saved
            for index, hub in enumerate(world.hubs)
        )
        if 2 * keepers <= len(world.hubs):
            raise Violation(f"P3: epoch {saved.number} is saved, but a majority vote without it")

    # The calls into the real code. Each is a function of its arguments alone, and is cached.

    def _settle(self, index, replica):
        """Cast the replica's own vote, and forget votes that can no longer be counted."""
        ask = replica.ask()
        replica.receive(self.names[index], replica.reply(ask, has_record=True))
        state = replica.state
        reserved = state.promise.number if replica.reserving else None
        written = state.written.number if replica.saved < state.written else None
        stored = entry_of(state.stored).number if state.stored != state.settled else None
        replica._votes = {
            name: Votes(
                *(
                    n if n == o else 0
                    for n, o in zip(
                        (v.reserved, v.written, v.stored), (reserved, written, stored), strict=True
                    )
                )
            )
            for name, v in replica._votes.items()
        }
        return self.replicas.add_object(replica)

    def pure_start(self, index, run, state):
        return self._settle(index, self.new_replica(self.names[index], self.names, run, state))

    def pure_ask(self, hub):
        return self.messages.add(self.replicas.values[hub].ask())

    def pure_deliver(self, index, hub, sender, message):
        replica, message = self.replicas.copy(hub), self.messages.values[message]
        replica.receive(self.names[sender], message)
        hub = self._settle(index, replica)
        if not isinstance(message, VoteRequest):
            return hub, None
        return hub, self.messages.add(replica.reply(message, has_record=True))

    def pure_reserve(self, index, hub):
        replica = self.replicas.copy(hub)
        replica.reserve()
        return self._settle(index, replica)

    def pure_moves(self, index, hub, shown):
        now = self.replicas.values[hub]
        moves = [("{} takes a node's hint", "hint", a) for a in sorted(shown, key=entry_of)]
        if number := now.reserved:
            digest = now.state.written.digest + f"{number}{now.run};".encode()
            moves.append((f"{{}} writes epoch {number}", "write", Entry(number, digest)))
        if self.scope.activates and now.saved > entry_of(now.state.stored):
            moves.append(("{} activates", "activate", activation_of(now.saved)))
        results = []
        for label, method, argument in moves:
            replica = self.replicas.copy(hub)
            getattr(replica, method)(argument)
            results.append((label, self._settle(index, replica)))
        return [(label, after) for label, after in results if after != hub]


SMALL = {
    "one epoch and a restart": Scope(proposers=(0,), restarts=1, delayed=0),
    "one epoch and a late message": Scope(proposers=(0,), restarts=0, delayed=1),
    "a race": Scope(proposers=(0, 1), restarts=0, delayed=0),
}
LARGE = {
    "one epoch, a restart and a late message": Scope(proposers=(0,), restarts=1, delayed=1),
    "one epoch and two restarts": Scope(proposers=(0,), restarts=2, delayed=0),
    "a race and a restart": Scope(proposers=(0, 1), restarts=1, delayed=0),
    "a race and a late message": Scope(proposers=(0, 1), restarts=0, delayed=1),
    "a race to save, a restart and a late message": Scope((0, 1), 1, 1, activates=False),
    "five replicas": Scope((0,), 0, 0, hubs=5),
}

if __name__ == "__main__":
    for name, scope in (SMALL | LARGE).items():
        began_s = time.process_time()
        states, _ = Explorer(scope).run()
        print(f"{states:>10,} states {time.process_time() - began_s:6.1f} s  {name}", flush=True)
