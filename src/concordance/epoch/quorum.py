"""Whose votes save a write. The epochs and both ledgers count by the same one: see views.py."""

from collections.abc import Iterable, Set
from typing import NamedTuple

Awaited = set[tuple[str, object]]  # members, each with a name for the write that waits for it


class Quorum(NamedTuple):
    """What one replica goes by now. A vote counts only if voter and asker name the same `view`."""

    replicas: frozenset[str]  # all that a start must hear from, unless it loads a view
    view: str = ""
    members: frozenset[str] = frozenset()  # who must all vote. With none, any majority will do.
    may_vote: bool = True

    @classmethod
    def of_any_majority(cls, replicas: Iterable[str]) -> "Quorum":
        """The quorum of replicas that have never formed a view."""
        return cls(frozenset(replicas))

    @property
    def is_open(self) -> bool:
        """Whether this replica may vote as soon as it has heard from all the others."""
        return self.may_vote and not self.members

    @property
    def is_loaded(self) -> bool:
        """Whether this replica has copied all that was ever saved from the other members."""
        return self.may_vote and bool(self.members)

    @property
    def electorate(self) -> frozenset[str]:
        """Those whose votes count."""
        return self.members or self.replicas

    @property
    def needed(self) -> int:
        """How many of those must vote."""
        return len(self.members) or len(self.replicas) // 2 + 1

    def is_met(self, voters: Set[str]) -> bool:
        """Whether these votes save a write."""
        return len(self.electorate & voters) >= self.needed

    def awaited(self, voters: Set[str]) -> frozenset[str]:
        """The members without whom a smaller view would have saved the write by now."""
        is_majority = 2 * len(self.replicas & voters) > len(self.replicas)
        return self.members - voters if is_majority else frozenset()
