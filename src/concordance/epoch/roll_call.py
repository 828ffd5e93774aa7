"""Every hub's word in place of the fence, when too many earlier members are gone to close it.

Those nodes may only be cut off, and a stale hub may be with them. So each hub must give its *word*
that it knows of the new epoch, after which that run of it answers in no older one.

A hub's next run may start from an old disk, so it serves an epoch only after one of two things.

1. It is *confirmed*, as a node is: a majority of voting replicas have each shown it a state with
   no unsettled activation, or it is such a replica itself. It then knows every epoch that was
   settled before it started.
2. K - A of the epoch's members are confirmed and have pinned just that epoch. The roll is called
   only once 2A + 1 of the earlier members have pinned the new one. A + 1 of those are honest, and
   are never again confirmed in an older epoch. So a run that starts after a word can't find K - A.

The nodes' disks may stand in for the word of a hub that can't be reached: see `closed_on_disks` in
fence.py. That assumes more than a word does, so every hub within reach must still give its own.

There are no sockets, disks or clocks here. All that `hear` is given was sent since this run began.
"""

from collections.abc import Iterable, Sequence, Set

import msgspec

from concordance.epoch import fence
from concordance.epoch.record import Membership
from concordance.epoch.state import State, entry_of


class Word(msgspec.Struct, frozen=True, array_like=True):
    """What a hub says of the roll call, beside its state."""

    called: int = 0  # the highest epoch for which it knows that the roll is called
    answering: tuple[str, ...] = ()  # the answering-only hubs that it lets link


class RollCall:
    """What one run of one hub has heard from the others."""

    def __init__(self, name: str, replicas: Sequence[str]) -> None:
        self.called = 0
        self._name = name
        self._settled = dict.fromkeys(replicas, 0)
        self._words: dict[str, Word] = {}
        self._vouchers: frozenset[str] = frozenset()
        self._shown_whole: frozenset[tuple[tuple[str, ...], int]] = frozenset()

    @property
    def is_confirmed(self) -> bool:
        """Whether this hub knows every epoch that was settled before it started."""
        return self._name in self._vouchers or 2 * len(self._vouchers) > len(self._settled)

    @property
    def settled_everywhere(self) -> int:
        """The highest epoch that every replica has shown as settled."""
        return min(self._settled.values())

    def follow(self, replicas: Sequence[str]) -> None:
        """The replicas are these from now on. A hub that is confirmed stays so."""
        kept = {self._name} if self.is_confirmed else self._vouchers.intersection(replicas)
        self._words = {
            n: e for n, e in self._words.items() if n in replicas or n not in self._settled
        }
        self._settled = {name: self._settled.get(name, 0) for name in replicas}
        self._vouchers = frozenset(kept)

    def hear(self, sender: str, state: State, word: Word, *, voting: bool) -> None:
        """Takes a hub's message. The caller has merged the state, if it is a replica's."""
        self._words[sender] = word
        if sender in self._settled:
            self.called = max(self.called, word.called)
            self._settled[sender] = max(self._settled[sender], entry_of(state.settled).number)
            if voting and entry_of(state.stored) == entry_of(state.settled):
                self._vouchers |= {sender}

    def may_serve(self, members: Membership, confirmed: Set[str]) -> bool:
        """Whether an epoch may be served, given the confirmed nodes that have pinned just it."""
        if fence.closed(members, confirmed):
            self._shown_whole |= {(members.names, members.budget)}
        return self.is_confirmed or (members.names, members.budget) in self._shown_whole

    def call(self, number: int, earlier: Iterable[Membership], pinned: Set[str]) -> None:
        """Calls the roll for this hub's settled epoch, if enough earlier members have pinned it."""
        if all(can_call(members, pinned) for members in earlier):
            self.called = max(self.called, number)

    def awaited(self, number: int) -> list[str]:
        """The hubs that have yet to give their word on this epoch."""
        hubs = set(self._settled).union(*(word.answering for word in self._words.values()))
        return sorted(hub for hub in hubs if self._words.get(hub, Word()).called != number)


def can_call(members: Membership, pinned: Set[str]) -> bool:
    """Whether so many have pinned a later epoch that K - A are never again confirmed in theirs."""
    return fence.proves_current(sum(name in pinned for name in members.names), members.budget)
