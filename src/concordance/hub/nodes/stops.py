"""The nodes that were told that they may stop, and have yet to. It knows no clock.

A caller claims its places at every hub in reach, and only then looks at what is left. So of two
that share a hub, at least one sees the other, and no majority is needed.
"""

from collections.abc import Iterable
from typing import NamedTuple

from concordance.hub.refusal import HubRefusal

_LASTS_S = 600.0
_MOST_CLAIMS = 1_000


class _Claim(NamedTuple):
    until_s: float
    processes: dict[str, bytes]  # by node


class Stops:
    """A claim ends for a node once another process of it links."""

    def __init__(self) -> None:
        self.processes: dict[str, bytes] = {}  # each node's last, which outlasts its link
        self._claims: dict[str, _Claim] = {}

    def claim(self, id: str, names: Iterable[str], now_s: float) -> None:
        """Replaces the claim with this id. With no names, it only withdraws that."""
        self._claims = {k: e for k, e in self._claims.items() if now_s < e.until_s and k != id}
        if processes := {name: self.processes[name] for name in names if name in self.processes}:
            if len(self._claims) >= _MOST_CLAIMS:
                raise HubRefusal("overloaded", "too many stops have been announced")
            self._claims[id] = _Claim(now_s + _LASTS_S, processes)

    def is_stopping(self, name: str, now_s: float) -> bool:
        """Whether any claim is for the process that the node last ran."""
        running = name, self.processes.get(name)
        claims = self._claims.values()
        return any(now_s < each.until_s and running in each.processes.items() for each in claims)
