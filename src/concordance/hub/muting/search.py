"""Searches for the group of nodes whose muting would shrink sets the most.

Colluding liars cover for each other, so muting one of them may change nothing. The search starts
from whole groups of suspects instead, and then tries single changes.
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from concordance.hub.muting.forecast import Floats, Nodes

# A node that doesn't stand out must pay for its place, so that bystanders aren't muted.
_COST_OF_A_MUTE = 1.015
_STANDS_OUT_AT = 4.0  # robust standard deviations above the median node
_LIKE_THE_GROUP = 0.7
_MOST_TRIALS = 100
_MOST_PREFIXES = 8


class Suspects:
    """The unmuted nodes, ranked by each of several signs. Liars can hide from any one of them."""

    def __init__(self, signs: Sequence[Floats], muted: Nodes) -> None:
        nodes = np.delete(np.arange(len(signs[0])), list(muted))
        self._muted = muted
        self._scores = np.array([_above_the_median(sign, nodes) for sign in signs])
        self._rankings = [nodes[np.argsort(-scores[nodes])].tolist() for scores in self._scores]
        self.standouts = frozenset(
            np.flatnonzero(self._scores.max(axis=0) > _STANDS_OUT_AT).tolist()
        )

    def mostly_stand_out(self, group: Nodes) -> bool:
        return 2 * len(group & self.standouts) > len(group)

    def foremost(self, most: int) -> Nodes:
        """The nodes that stand out the most, by the sign in which the top `most` do so most."""
        tops = [self._scores[sign, each[:most]] for sign, each in enumerate(self._rankings)]
        sign = int(np.argmax([top.sum() for top in tops]))
        least = max(_STANDS_OUT_AT, tops[sign].max(initial=0) / 3)
        return frozenset(self._rankings[sign][: int((tops[sign] >= least).sum())])

    def with_accomplices(self, group: Nodes, most: int) -> Nodes:
        """Adds the nodes that stand out as the group does.

        A flood collapses once half of its liars are muted, but the rest would only aim again.
        """
        if not group:
            return group
        typical = np.median(self._scores[:, list(group)], axis=1)
        sign = int(typical.argmax())
        least = max(_STANDS_OUT_AT, _LIKE_THE_GROUP * typical[sign])
        alike = [node for node in self._rankings[sign] if self._scores[sign, node] >= least]
        return group.union([node for node in alike if node not in group][: most - len(group)])

    def best_group(self, size: Callable[[Nodes], float], most: int) -> Nodes:
        """Up to `most` more nodes to mute. `size` is given all who would then be muted."""
        costs: dict[Nodes, float] = {}

        def cost(group: Nodes) -> float:
            if group not in costs and len(costs) < _MOST_TRIALS:
                places = _COST_OF_A_MUTE ** len(group - self.standouts)
                costs[group] = size(self._muted | group) * places
            return costs.get(group, np.inf)

        counts = np.linspace(0, most, _MOST_PREFIXES + 1).round().astype(int)
        best = min(
            (frozenset(each[:count]) for each in self._rankings for count in counts), key=cost
        )
        likely = [each[place] for place in range(most + 1) for each in self._rankings]
        before = None
        while best != before:
            before = best
            for node in dict.fromkeys([*best, *likely]):
                if len(best ^ {node}) <= most:
                    best = min(best, best ^ {node}, key=cost)
        return best


def _above_the_median(sign: Floats, nodes: NDArray[np.intp]) -> Floats:
    """In robust standard deviations among `nodes`. Other nodes get zero."""
    above = sign[nodes] - np.median(sign[nodes])
    scores = np.zeros(len(sign))
    scores[nodes] = above / max(1.48 * np.median(np.abs(above)), 1e-6)
    return scores
