"""Visits every state that the real `Ledger` can reach within a scope.

A step is a copy of a request that reaches a replica, an exchange between two replicas (with the
reply delivered or lost), or a restart on the same disk, an empty one or a restored backup. Nothing
is sent between a step and its fsync, so the two are one step here.

    python -m tests.epoch.ledger_explorer    # every scope, with its size and time
"""

import pickle
import time
from collections import deque
from itertools import permutations
from typing import NamedTuple

from concordance.epoch.protocol import VoteRequest, Votes
from concordance.hub.ledger.core import Command, Ledger
from concordance.hub.ledger.holds import granting
from concordance.wire.messages import HIGHEST_VERSION
from tests.epoch.ledger_checks import RECORDS, MemoryMap, check_chain, keeps, name_of
from tests.epoch.observer import Table, Violation, cache_pure_methods

NAMES = "ABC"
LIFT = Command("lift", {"bar": None}, 0, "receipt/lift")
BAR = Command("bar", {"bar": "ada"}, 0, "receipt/bar")  # a restriction, so it acts at once too
FIRST = Command("first", {"toe": "gout"})
OTHER = Command("other", {"toe": "sprain"})
COMMANDS = {each.request: each for each in (LIFT, BAR, FIRST, OTHER)}


class Scope(NamedTuple):
    copies: tuple[tuple[int, str], ...]  # each reaches its replica at any time, and gets one number
    restarts: int = 0


class World(NamedTuple):
    hubs: tuple[int, ...]
    saved: frozenset[str]
    copies: tuple[tuple[int, str], ...]
    restarts: int
    damaged: frozenset[int]  # lost writes, and not yet voting again


class LedgerExplorer:
    def __init__(self, scope, ledger=Ledger):
        self.scope, self.new_ledger = scope, ledger
        self.hubs, self.messages, self.records = Table(), Table(), RECORDS
        self.most_requests = 0
        cache_pure_methods(self)

    def run(self):
        """Returns the number of states."""
        hubs = [self.pure_start(index, name, ()) for index, name in enumerate(NAMES)]
        for a, b in permutations(range(3), 2):
            _, reply = self.pure_deliver(b, hubs[b], a, self.pure_ask(hubs[a]))
            hubs[a], _ = self.pure_deliver(a, hubs[a], b, reply)
        start = self._first(tuple(hubs))
        came_from, queue = {start: None}, deque([start])
        while queue:
            world = queue.popleft()
            try:
                self._check(world)
            except Violation as violation:
                steps = []
                while came_from[world]:
                    world, step = came_from[world]
                    steps.append(step)
                raise Violation("\n".join([str(violation), *reversed(steps)])) from None
            for step, after in self._steps(world):
                if after not in came_from:
                    came_from[after] = world, step
                    queue.append(after)
        return len(came_from)

    def _first(self, hubs):
        return World(hubs, frozenset(), *self.scope, frozenset())

    def _exchanges(self, world, pairs):
        for a, b in pairs:
            hub, reply = self.pure_deliver(b, world.hubs[b], a, self.pure_ask(world.hubs[a]))
            yield f"{NAMES[a]} asks {NAMES[b]}", (asked := self._set(world, b, hub))
            hub, _ = self.pure_deliver(a, world.hubs[a], b, reply)
            yield f"{NAMES[a]} asks {NAMES[b]}, who replies", self._set(asked, a, hub)

    def _steps(self, world):
        for copy in world.copies:
            a, request = copy
            rest = world._replace(copies=tuple(each for each in world.copies if each != copy))
            after = self.pure_propose(a, world.hubs[a], request)
            yield f"{request} reaches {NAMES[a]}", self._set(rest, a, after)
        yield from self._exchanges(world, permutations(range(3), 2))
        for a, hub in enumerate(world.hubs if world.restarts else ()):
            disk, run = self.pure_disk(hub), self.hubs.values[hub].replica.run + "'"
            disks = {
                (): "an empty disk",
                self.pure_disk(world.hubs[a - 1]): "a backup",
                disk: "its disk",
            }
            for each, label in disks.items():
                if len(damaged := world.damaged if each == disk else world.damaged | {a}) < 2:
                    after = world._replace(restarts=world.restarts - 1, damaged=damaged)
                    started = self.pure_start(a, run, each)
                    yield f"{NAMES[a]} restarts on {label}", self._set(after, a, started)

    def _set(self, world, index, hub):
        ledger, hubs = self.hubs.values[hub], list(world.hubs)
        hubs[index] = hub
        damaged = world.damaged - {index} if ledger.replica.voting else world.damaged
        saved = world.saved | {name_of(ledger.saved)}
        return World(tuple(hubs), saved, world.copies, world.restarts, damaged)

    def _check(self, world):
        newest = self.pure_check(world.saved)
        keepers = sum(
            index in world.damaged or self.pure_holds(hub, newest)
            for index, hub in enumerate(world.hubs)
        )
        if keepers < 2:
            raise Violation(f"lost: {newest} is saved, but a majority vote without it")

    # The calls into the real code. Each is a function of its arguments alone, and is cached.

    def pure_check(self, saved):
        _, requests = check_chain(saved, self.records, COMMANDS)
        self.most_requests = max(self.most_requests, len(requests))
        return max(saved, default=None)

    def pure_holds(self, hub, name):
        return name is None or keeps(self.hubs.values[hub]._map.entries, name, self.records)

    def _copy(self, hub):
        return pickle.loads(pickle.dumps(self.hubs.values[hub]))

    def _settle(self, index, ledger):
        """Casts the replica's own votes, and forgets those that can no longer be counted."""
        replica = ledger.replica
        ledger.step()
        for _ in range(2):
            ledger.receive(NAMES[index], ledger.reply(ledger.ask()))
        reserved = replica.state.promise.number if replica.reserving else None
        written = replica.state.written.number if ledger.head.unsaved else None
        replica._votes = {
            name: Votes(v.reserved * (v.reserved == reserved), v.written * (v.written == written))
            for name, v in replica._votes.items()
        }
        ledger.waiting = [each for each in ledger.waiting if replica.reserving]
        entries = ledger._map.entries
        key = (
            *(frozenset(entries.items()), replica.run, replica.state, replica.unheard),
            *(tuple(replica._votes.values()), repr(ledger.waiting)),
        )
        return self.hubs.add(ledger, key)

    def pure_start(self, index, run, disk):
        return self._settle(index, self.new_ledger(NAMES[index], NAMES, run, MemoryMap(disk)))

    def pure_disk(self, hub):
        return tuple(sorted(self.hubs.values[hub]._map.entries.items()))

    def pure_ask(self, hub):
        return self.messages.add((self.pure_disk(hub), self.hubs.values[hub].ask()))

    def pure_propose(self, index, hub, request):
        ledger, command = self._copy(hub), COMMANDS[request]
        if command is BAR and not ledger.is_overtaken(command):
            command = ledger.restrict(command)
        ledger.waiting.append(command)
        ledger.reserve(0)
        return self._settle(index, ledger)

    def pure_deliver(self, index, hub, sender, message):
        ledger, (items, message) = self._copy(hub), self.messages.values[message]
        ledger._map.merge(dict(items))
        assert ledger.receive(NAMES[sender], message)
        hub = self._settle(index, ledger)
        if not isinstance(message, VoteRequest):
            return hub, None
        return hub, self.messages.add((self.pure_disk(hub), ledger.reply(message)))


class HoldWorld(NamedTuple):
    hubs: tuple[int, ...]
    tick: int | None = None  # what the revision's entry must be above, once it has been asked for
    revision: int = 0
    is_lifted: bool = False
    barred: str = ""  # "before", "during" or "after" the giving of the revision
    lost_disk: tuple = ()


class HoldExplorer(LedgerExplorer):
    """C takes a bar on a disk that is at once rolled back, and that may return at any time.

    Meanwhile A gives a revision, and takes a lift that names it. With `nodes`, C takes no request
    after that revision until it has the revision's entry.
    """

    def __init__(self, *, witnessed=True, nodes=True):
        super().__init__(Scope(()))
        self.witnessed, self.nodes, self.judged = witnessed, nodes, set()

    def _first(self, hubs):
        return HoldWorld(hubs)

    def _set(self, world, index, hub):
        return world._replace(hubs=(*world.hubs[:index], hub, *world.hubs[index + 1 :]))

    def _steps(self, world):
        yield from self._exchanges(world, [(0, 1), (0, 2)])  # only A has work, so only it asks
        a, _, c = (self.hubs.values[hub] for hub in world.hubs)
        if world.tick is None:
            tick = a.ticking("tick")
            yield "A is asked for a revision", self._offer(world._replace(tick=tick.expects), tick)
        elif not world.revision:
            if version := a.saved_as(a.ticking("tick")._replace(expects=world.tick)):
                yield "A gives it", world._replace(revision=version - self.witnessed)
        elif not world.is_lifted:
            values = granting(LIFT.values, world.revision)
            lift = LIFT._replace(values=values, expects=world.revision)
            yield "lift reaches A", self._offer(world._replace(is_lifted=True), lift)
        if not world.barred and not (self.nodes and c.revision < world.revision):
            (barring := self._copy(world.hubs[2])).restrict(BAR._replace(expects=HIGHEST_VERSION))
            when = "after" if world.revision else "before" if world.tick is None else "during"
            disk = tuple(sorted(barring._map.entries.items()))
            yield "bar reaches C", world._replace(barred=when, lost_disk=disk)
        if world.lost_disk:
            (restored := self._copy(world.hubs[2]))._map.merge(dict(world.lost_disk))
            after = self._set(world._replace(lost_disk=()), 2, self._settle(2, restored))
            yield "the lost disk returns", after

    def _offer(self, world, command):
        (ledger := self._copy(world.hubs[0])).waiting.append(command)
        ledger.reserve(0)
        return self._set(world, 0, self._settle(0, ledger))

    def _check(self, world):
        for held in (self.hubs.values[hub]._map for hub in world.hubs):
            if world.barred != "during" and {"receipt/lift", "held/bar"} <= held.entries.keys():
                self.judged.add(world.barred)
                is_barred = bool(held.holds.imposed.get("bar", held.entries["bar"].value))
                if is_barred != (world.barred == "after"):
                    raise Violation(f"undone: a later {'lift' if is_barred else 'bar'}")


SMALL = {
    "a write and a restart": Scope(((0, "lift"),), restarts=1),
    "a late lift and a bar": Scope(((0, "lift"), (1, "bar"))),
    "two copies of one request, and a restart": Scope(((0, "first"), (1, "first")), restarts=1),
    "two first confirmations": Scope(((0, "first"), (1, "other"))),
}
LARGE = {
    "a write and two restarts": Scope(((0, "lift"),), restarts=2),
    "a late lift, a bar and a restart": Scope(((0, "lift"), (1, "bar")), restarts=1),
    "a lift, a bar and a late copy of the lift": Scope(((0, "lift"), (1, "bar"), (2, "lift"))),
}

if __name__ == "__main__":
    for name, scope in (SMALL | LARGE).items():
        began_s = time.process_time()
        states = LedgerExplorer(scope).run()
        print(f"{states:>10,} states {time.process_time() - began_s:6.1f} s  {name}", flush=True)
