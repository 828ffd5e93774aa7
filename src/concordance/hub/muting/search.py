"""Searches for the group of nodes whose muting would shrink sets the most.

Colluding liars cover for each other, so muting one of them may change nothing. The search starts
from whole groups of suspects instead, and then tries single changes.
"""

from collections.abc import Callable, Sequence

import numpy as np

from concordance.hub.muting.forecast import Floats, Nodes

# Each node must pay for its place, so that bystanders aren't muted. One that stands out needn't:
# a flood collapses once half of its liars are muted, and the rest would only aim again.
_COST_OF_A_MUTE = 1.015
_COST_OF_A_STANDOUT = 0.99
_STANDS_OUT_AT = 4.0  # robust standard deviations above the median node
_MOST_TRIALS = 100
_MOST_PREFIXES = 8


class Suspects:
    """The unmuted nodes, ranked by each of several signs. Liars can hide from any one of them."""

    def __init__(self, signs: Sequence[Floats], muted: Nodes) -> None:
        nodes = np.delete(np.arange(len(signs[0])), list(muted))
        self.rankings: list[list[int]] = []
        self.standouts: Nodes = frozenset()
        for sign in signs:
            above = sign[nodes] - np.median(sign[nodes])
            spread = 1.48 * np.median(np.abs(above))
            self.rankings.append(nodes[np.argsort(-above)].tolist())
            self.standouts |= frozenset(nodes[above > _STANDS_OUT_AT * spread].tolist())

    def best_group(self, size: Callable[[Nodes], float], most: int) -> Nodes:
        """The group of at most `most` nodes with the smallest size that a short search finds."""
        costs: dict[Nodes, float] = {}

        def cost(group: Nodes) -> float:
            if group not in costs and len(costs) < _MOST_TRIALS:
                standouts = len(group & self.standouts)
                places = _COST_OF_A_MUTE ** (len(group) - standouts)
                costs[group] = size(group) * places * _COST_OF_A_STANDOUT**standouts
            return costs.get(group, np.inf)

        counts = np.linspace(0, most, _MOST_PREFIXES + 1).round().astype(int)
        best = min((frozenset(each[:count]) for each in self.rankings for count in counts), key=cost)
        likely = [each[place] for place in range(most + 1) for each in self.rankings]
        before = None
        while best != before:
            before = best
            for node in dict.fromkeys([*best, *likely]):
                if len(best ^ {node}) <= most:
                    best = min(best, best ^ {node}, key=cost)
        return best
