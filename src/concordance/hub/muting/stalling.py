"""Finds the nodes that keep holding up answers, or leaving them unfinished.

A node holds a question up if it takes far longer than the slowest of the nodes that can't all be
bad. So an overloaded hub or a slow network blames nobody. Nor do random stragglers, or one question
that some scorers choke on.

A node also has a *debt*, which is slow to drain, so that short pulses of stalling add up.
"""

from collections import Counter, deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import EpochRecord
from concordance.hub.muting.estimate import Nodes
from concordance.hub.muting.evidence import REVIEWS_REMEMBERED, WINDOW, Observation
from concordance.hub.nodes.relief import leeway
from concordance.merge.limits import slack_of

_FEWEST_HOLDUPS = 8  # distinct questions
_FEWEST_REVIEWS = 3  # longer than a paused node takes to fail its heartbeats, and not be asked
_DEBT_LASTS_QUESTIONS = 200_000  # sampled ones, which take half an hour at the least
_TIMES_ITS_PEERS = 5
_FEWEST_REMEMBERED = 2 * WINDOW  # questions, so that a few holdups are a small share of them


class _Holdup(NamedTuple):
    caller: str
    key: int
    replies: list[int]  # by member, hashed
    nodes: Nodes
    unfinished: Nodes  # among those
    precautions: int
    was_delayed: bool  # the answer itself. A hub soon gives up on a node that is paused.
    unasked: Nodes  # so waiting less for them would have saved nothing


class Holdups:
    """The questions that were held up in the latest reviews, and by whom."""

    def __init__(self, record: EpochRecord) -> None:
        self._members, self._deadline_ms = len(record.members), record.deadline_ms
        self._tolerated = record.budget + slack_of(record.budget)
        self._asked: deque[Counter[str]] = deque()
        self._held: deque[list[_Holdup]] = deque()
        self._debts = np.zeros(self._members)  # reviews in which it left questions unfinished

    def late(self, batch: Sequence[Observation]) -> NDArray[np.bool_]:
        """Which members held up which questions, as (questions, members)."""
        return self._lateness(batch)[0]

    def _lateness(self, batch: Sequence[Observation]) -> tuple[NDArray[np.bool_], list[bool]]:
        """`late`, and for each question whether its answer was late by the same measure."""
        waits = np.nan_to_num(np.clip([e.waits_ms for e in batch], 0, self._deadline_ms))
        answers = np.minimum([each.answer_ms for each in batch], self._deadline_ms)
        usual = np.sort(waits, axis=1)[:, [-self._tolerated - 1]]
        most = usual + leeway(usual, self._deadline_ms)
        return waits > most, (answers > most[:, 0]).tolist()

    def add(self, batch: Sequence[Observation]) -> None:
        """Notes which nodes held up each of one review's questions."""
        holdups = []
        for seen, row, delayed in zip(batch, *self._lateness(batch), strict=True):
            if nodes := frozenset(np.flatnonzero(row).tolist()):
                unfinished = frozenset(node for node in nodes if seen.responses[node] is None)
                replies = list(map(hash, seen.responses))
                harm = unfinished, seen.precautions, delayed, frozenset(seen.relieved)
                holdups.append(_Holdup(seen.caller, seen.key, replies, nodes, *harm))
        self._debts = (self._debts - len(batch) / _DEBT_LASTS_QUESTIONS).clip(0)
        self._debts[list(set().union(*(each.unfinished for each in holdups)))] += 1
        self._asked.append(Counter(each.caller for each in batch))
        self._held.append(holdups)
        while (
            len(self._asked) > REVIEWS_REMEMBERED
            and sum(map(Counter.total, self._asked)) > _FEWEST_REMEMBERED
        ):
            del self._asked[0], self._held[0]

    def stallers(self, *, when_asked: bool = False) -> list[int]:
        """The worst first. `when_asked` leaves out the questions that the hub kept from them."""
        questions: list[dict[int, list[int]]] = [{} for _ in range(self._members)]
        reviews = Counter[int]()
        for holdups in self._credible()[0]:
            reviews.update(frozenset[int]().union(*(each.nodes for each in holdups)))
            for each in holdups:
                for node in each.nodes - each.unasked if when_asked else each.nodes:
                    questions[node][each.key] = each.replies
        worst = sorted(range(self._members), key=lambda node: -len(questions[node]))
        least = _TIMES_ITS_PEERS * len(questions[worst[self._tolerated]])
        return [
            node
            for node in worst
            if len(questions[node]) >= max(least, _FEWEST_HOLDUPS)
            and max(reviews[node], np.ceil(self._debts[node])) >= _FEWEST_REVIEWS
            and _distinct(list(questions[node].values())[-WINDOW:]) >= _FEWEST_HOLDUPS
        ]

    def harm(self, nodes: Nodes) -> tuple[float, float]:
        """For the questions that they left unfinished: the share delayed, and the size added."""
        reviews, asked = self._credible()
        held = [each for holdups in reviews for each in holdups if each.unfinished & nodes]
        filled = sum(each.precautions for each in held)
        return sum(each.was_delayed for each in held) / max(asked, 1), filled / max(asked, 1)

    def _credible(self) -> tuple[list[list[_Holdup]], int]:
        """Each review's holdups, and the questions that they are of.

        Among three callers or more, the one that is held up most is left out if the others asked
        as much as it did. Its questions may be the cause.
        """
        asked = sum(self._asked, Counter[str]())
        held = Counter(each.caller for holdups in self._held for each in holdups)
        for caller, _ in held.most_common(len(asked) > 2):
            if 2 * asked[caller] <= asked.total():
                others = [[e for e in holdups if e.caller != caller] for holdups in self._held]
                return others, asked.total() - asked[caller]
        return list(self._held), asked.total()


def _distinct(replies: list[list[int]]) -> float:
    """How many of these questions most members tell apart. A changing suffix makes no new one."""
    return float(np.median([len(set(each)) for each in zip(*replies, strict=True)]))
