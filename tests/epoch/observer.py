"""What the explorer remembers of a run, and the promises that it checks on that.

Nodes don't affect each other, so they aren't stepped one by one. Each state carries the set of all
conditions that a node could be in by now, with any choice of announcements, and any number of
restarts on any disk. The fence must hold for every way to draw the honest nodes from that set.
"""

from functools import cache
from itertools import combinations_with_replacement, pairwise
from typing import NamedTuple

from concordance.epoch.state import Entry
from concordance.wire.activation import Activation


class Violation(Exception):
    """A broken promise. The explorer adds the steps that lead to it."""


class History(NamedTuple):
    written: frozenset[Entry]
    saved: frozenset[Entry]
    shown: frozenset[Activation]
    announcements: tuple[tuple[Activation | None, bool], ...]
    nodes: frozenset[tuple[int, int]]  # a pin, and the highest that the node ever pinned


class Table:
    """Numbers for values, so that a world is a few integers and each real call is made once."""

    def __init__(self):
        self.values, self._numbers = [], {}

    def add(self, value, key=None):
        number = self._numbers.setdefault(value if key is None else key, len(self.values))
        if number == len(self.values):
            self.values.append(value)
        return number

    def add_object(self, value):
        fields = (tuple(f.items()) if isinstance(f, dict) else f for f in vars(value).values())
        return self.add(value, tuple(fields))

    def copy(self, number):
        original = self.values[number]
        clone = object.__new__(type(original))
        vars(clone).update(
            {k: dict(v) if isinstance(v, dict) else v for k, v in vars(original).items()}
        )
        return clone


def cache_pure_methods(instance):
    for name in dir(type(instance)):
        if name.startswith("pure_"):
            setattr(instance, name, cache(getattr(instance, name)))


class Observer:
    def __init__(self, scope, names, replicas, pin, enough):
        self.scope, self.names, self.replicas, self.enough = scope, names, replicas, enough
        self.pins, self.histories = Table(), Table()
        self.fresh_pin = self.pins.add_object(pin(scope.hubs))
        silence, nodes = ((None, False),) * scope.hubs, frozenset({(self.fresh_pin, 0)})
        self.empty = self.histories.add(History(*[frozenset()] * 3, silence, nodes))
        cache_pure_methods(self)

    def pure_observe(self, history, index, hub):
        """The history once replica `index` has become `hub`."""
        written, saved, shown, announcements, nodes = self.histories.values[history]
        replica = self.replicas.values[hub]
        written |= {replica.state.written} - {Entry()}
        saved |= {replica.saved} - {Entry()}
        shown |= {replica.announcement[0]} - {None}
        announcements = (*announcements[:index], replica.announcement, *announcements[index + 1 :])
        nodes = self.pure_listen(nodes, announcements)
        return self.histories.add(History(written, saved, shown, announcements, nodes))

    def pure_listen(self, nodes, announcements):
        """Every condition that nodes can reach by restarting and hearing these announcements."""
        reached, queue = set(nodes), list(nodes)
        while queue:
            pin, highest = queue.pop()
            pins = [self.pure_take(pin, *heard) for heard in enumerate(announcements)]
            stored = reached if self.scope.node_disks else ()
            disks = {
                self.pure_restart(p) for p, _ in stored if self.pins.values[p].number <= highest
            }
            for after in (self.fresh_pin, *disks, *pins):
                node = after, max(highest, self.pins.values[after].number)
                if node not in reached:
                    reached.add(node)
                    queue.append(node)
        return frozenset(reached)

    def pure_restart(self, pin):
        """From a disk that holds this pin, which may be an old one."""
        stored = self.pins.values[pin]
        return self.pins.add_object(type(stored)(self.scope.hubs, stored.activation))

    def pure_take(self, pin, index, announcement):
        pin = self.pins.copy(pin)
        pin.take(self.names[index], *announcement)
        return self.pins.add_object(pin)

    def pure_check(self, history):
        """Check all that doesn't depend on the disks. Returns the highest saved epoch."""
        written, saved, _, _, nodes = self.histories.values[history]
        if len({entry.number for entry in written}) < len(written):
            raise Violation("P3: one number has two records")
        for older, newer in pairwise(sorted(saved)):
            if not newer.digest.startswith(older.digest):
                raise Violation(f"P3: saved epoch {newer.number} ignores saved {older.number}")
        pins = self.pins.values
        self.pure_fence(frozenset((pins[p].number, pins[p].confirmed, h) for p, h in nodes))
        return max(saved)

    def pure_fence(self, conditions):
        """Liars pin everything, reply in every epoch, and claim to be confirmed."""
        members, liars = self.scope.nodes, self.scope.budget
        for honest in combinations_with_replacement(sorted(conditions), members - liars):
            # The highest epoch that K - A nodes have pinned, and that a client may have seen.
            seen = sorted(highest for _, _, highest in honest)[liars]
            for epoch in range(1, seen):
                replies = [confirmed for number, confirmed, _ in honest if number == epoch]
                if self.enough(len(replies) + liars, sum(replies) + liars, members, liars):
                    raise Violation(f"P4: epoch {epoch} is answered after {seen}, by {honest}")
