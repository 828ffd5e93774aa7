"""What a search for nodes to mute is given, and what it hands back."""

from dataclasses import dataclass

from concordance.hub.muting.forecast import Nodes


@dataclass(frozen=True)
class Places:
    """At most the budget's worth of nodes may be muted, so a new one may replace another."""

    muted: Nodes
    free: int
    replaceable: tuple[int, ...]  # muted nodes, in the order in which they would be released

    @property
    def most(self) -> int:
        return self.free + len(self.replaceable)


@dataclass(frozen=True)
class Suspicion:
    nodes: Nodes
    detail: str  # the evidence, in plain words
    replaced: Nodes = frozenset()
