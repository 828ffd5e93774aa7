"""The highest activation that a node has seen since it started.

It lives in memory, because a node's disk may be old. A restarted node has therefore forgotten what
it pinned. Every activation is on a majority of replicas before any node sees it, so once a majority
have vouched for their highest, the node is again at least where it was: it is confirmed.
"""

from concordance.wire.activation import Activation


class Pin:
    """The pinned activation, and the hubs that have vouched since the start."""

    def __init__(self, hubs: int) -> None:
        self.activation: Activation | None = None
        self._majority = hubs // 2 + 1
        self._vouchers: frozenset[str] = frozenset()

    def take(self, hub: str, activation: Activation | None, vouches: bool) -> None:
        """Take a hub's announcement, whose signature the caller has verified."""
        # Strictly higher, so that one number never gets a second digest.
        if activation is not None and activation.number > self.number:
            self.activation = activation
        if vouches:
            self._vouchers |= {hub}

    @property
    def number(self) -> int:
        return self.activation.number if self.activation else 0

    @property
    def confirmed(self) -> bool:
        return len(self._vouchers) >= self._majority
