"""Finds the nodes that keep holding up answers.

A node holds a question up if it takes far longer than the slowest node outside the budget's worth
of slowest ones. So an overloaded hub or a slow network blames nobody. Nor do random stragglers,
since muting a few of them would not help.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from concordance.hub.muting.forecast import Nodes
from concordance.hub.muting.suspicion import Places, Suspicion

# Longer than a paused node takes to fail its heartbeats. After that it is missing, and not asked.
_FEWEST_REVIEWS = 5
_FEWEST_HOLDUPS = 20
_LEAST_SHARE = 0.02  # of questions, held up by the group. Half of this already sets the p99.
_TIMES_THE_OTHERS = 5


@dataclass(frozen=True)
class Timings:
    """Counts for each node, over the questions sampled between two reviews."""

    questions: int
    asked: NDArray[np.int64]
    held: NDArray[np.bool_]  # (questions, nodes)

    @staticmethod
    def of(waits_ms: NDArray[np.float64], budget: int, deadline_ms: int) -> "Timings":
        """`waits_ms` is (questions, nodes): NaN if not asked, infinite if there was no reply."""
        waits = np.nan_to_num(waits_ms.clip(0, deadline_ms))
        others = np.sort(waits, axis=1)[:, [-budget - 1]]
        held = waits > 1.5 * others + deadline_ms / 8
        return Timings(len(waits), (~np.isnan(waits_ms)).sum(axis=0), held)


def find_stalling(history: Sequence[Timings], places: Places, budget: int) -> Suspicion | None:
    """`history` has the newest last."""
    if len(history) < _FEWEST_REVIEWS:
        return None
    held = np.concatenate([each.held for each in history])
    holdups = held.sum(axis=0)
    reviews = np.sum([each.held.any(axis=0) for each in history], axis=0)
    is_stalling = (
        (holdups >= max(_FEWEST_HOLDUPS, _TIMES_THE_OTHERS * np.sort(holdups)[-budget - 1]))
        & (reviews >= _FEWEST_REVIEWS)
        & (history[-1].asked == history[-1].questions)
    )
    is_stalling[list(places.muted)] = False
    group = [int(node) for node in np.argsort(-holdups) if is_stalling[node]][: places.free]
    questions = int(held[:, group].any(axis=1).sum())
    if questions < _LEAST_SHARE * len(held):
        return None
    detail = f"it is one of {len(group)} that held up {questions} of {len(held)} live questions"
    return Suspicion(frozenset(group), detail)


def prompt(history: Sequence[Timings], nodes: Nodes, budget: int) -> Nodes:
    """Those of `nodes` that are being asked, and hold up no more questions than the others do."""
    holdups = np.sum([each.held.sum(axis=0) for each in history], axis=0)
    questions = sum(each.questions for each in history)
    if questions < _FEWEST_HOLDUPS:
        return frozenset()
    allowed = 2 * np.sort(holdups)[-budget - 1] + questions * _LEAST_SHARE / 4
    return frozenset(node for node in nodes if holdups[node] <= allowed and history[-1].asked[node])
