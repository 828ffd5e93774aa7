"""Finds the nodes that keep giving no reply.

A node misses a question if it gives no reply, even in far longer than the slowest of the nodes
that can't all be bad took. So an overloaded hub or a slow
network blames nobody. Nor do random stragglers, or one question that some scorers choke on.

A node that was not asked misses a question only if more were missing than on an ordinary day.
An attacker can cut off that many anyway, so muting one that is often paused would spare nobody.

A node also has a *debt*, which is slow to drain, so that short pulses of failure add up.
"""

from collections import Counter, deque
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import EpochRecord
from concordance.hub.muting.evidence import (
    FEWEST_QUESTIONS,
    REVIEWS_REMEMBERED,
    WINDOW,
    Nodes,
    Observation,
)
from concordance.hub.nodes.relief import leeway
from concordance.merge.limits import slack_of

_FEWEST_HOLDUPS = 8  # distinct questions
_REVIEWS_FAILED = 6  # as long as it takes to count as down
_REVIEWS_AWAY = 13  # of those remembered. An outage that is too short for that spans two or three.
_DEBT_LASTS_QUESTIONS = 200_000  # sampled ones, which take half an hour at the least
_TIMES_ITS_PEERS = 5
_FEWEST_REMEMBERED = 2 * WINDOW  # questions, so that a few holdups are a small share of them


class _Holdup(NamedTuple):
    caller: str
    key: int
    replies: list[int]  # by member, hashed
    silent: Nodes


class Holdups:
    """The questions that were held up or missed in the latest reviews, and by whom."""

    def __init__(self, record: EpochRecord) -> None:
        self._members, self._deadline_ms = len(record.members), record.deadline_ms
        self._slack = slack_of(record.budget)
        self._tolerated = min(record.budget + self._slack, self._members - 1)
        self._asked: deque[Counter[str]] = deque()
        self._held: deque[list[_Holdup]] = deque()
        self._debts = np.zeros(self._members)  # reviews in which it failed what it was asked

    def add(self, batch: Sequence[Observation], muted: Nodes = frozenset()) -> Nodes:
        """Notes one review's questions, and returns the nodes that missed any."""
        holdups, failed = [], set[int]()
        for seen, row in zip(batch, self._lateness(batch), strict=True):
            late = frozenset(np.flatnonzero(row).tolist()).difference(seen.relieved)
            missing = frozenset(seen.question.missing)
            away = frozenset(node for node in missing if np.isnan(seen.waits_ms[node]))
            away = away.union(seen.relieved)
            if len(missing - muted) <= self._slack:
                away &= muted
            failed |= missing & late
            if silent := missing & late | away:
                replies = [hash((each, seen.question.choices)) for each in seen.question.replies]
                holdups.append(_Holdup(seen.caller, seen.key, replies, silent))
        self._debts = (self._debts - len(batch) / _DEBT_LASTS_QUESTIONS).clip(0)
        self._debts[list(failed)] += 1
        self._asked.append(Counter(each.caller for each in batch))
        self._held.append(holdups)
        while (
            len(self._asked) > REVIEWS_REMEMBERED
            and sum(map(Counter.total, self._asked)) > _FEWEST_REMEMBERED
        ):
            del self._asked[0], self._held[0]
        return frozenset[int]().union(*(each.silent for each in holdups))

    def silent(self) -> list[int]:
        """The nodes that keep missing questions, the worst first."""
        if sum(map(Counter.total, self._asked)) < FEWEST_QUESTIONS:
            return []
        habitual, reviews = self._habitual()
        is_in_debt = np.ceil(self._debts) >= _REVIEWS_FAILED
        return [node for node in habitual if is_in_debt[node] or reviews[node] >= _REVIEWS_AWAY]

    def absences(self, nodes: Collection[int]) -> tuple[list[Nodes], float]:
        """For each question that any of these missed, which of them did. Then their share."""
        reviews, asked = self._credible()
        missed = [each.silent.intersection(nodes) for holdups in reviews for each in holdups]
        absences = list(filter(None, missed))
        return absences, len(absences) / asked

    def _lateness(self, batch: Sequence[Observation]) -> NDArray[np.bool_]:
        waits = np.nan_to_num(np.clip([e.waits_ms for e in batch], 0, self._deadline_ms))
        usual = np.sort(waits, axis=1)[:, [-self._tolerated - 1]]
        is_late: NDArray[np.bool_] = waits > usual + leeway(usual, self._deadline_ms)
        return is_late

    def _habitual(self) -> tuple[list[int], Counter[int]]:
        """The nodes that are blamed far more than their peers, and each node's reviews with any."""
        questions: list[dict[int, list[int]]] = [{} for _ in range(self._members)]
        reviews = Counter[int]()
        for holdups in self._credible()[0]:
            reviews.update(frozenset[int]().union(*(each.silent for each in holdups)))
            for each in holdups:
                for node in each.silent:
                    questions[node][each.key] = each.replies
        worst = sorted(range(self._members), key=lambda node: -len(questions[node]))
        least = max(_TIMES_ITS_PEERS * len(questions[worst[self._tolerated]]), _FEWEST_HOLDUPS)
        return [
            node
            for node in worst
            if len(questions[node]) >= least
            and _distinct(list(questions[node].values())[-WINDOW:]) >= _FEWEST_HOLDUPS
        ], reviews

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
