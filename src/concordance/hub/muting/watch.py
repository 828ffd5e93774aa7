"""Samples live traffic on the hot path, and keeps a window of it for the policy to review."""

import random
from collections import Counter, deque
from collections.abc import Collection, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from concordance.epoch.record import EpochRecord
from concordance.hub.muting.forecast import MOST_CELLS, Reading
from concordance.hub.muting.stalling import Timings

Item = TypeVar("Item")

BATCH = 256  # questions sampled between two reviews
_DISTINCT_QUESTIONS = 768
_OLDEST_S = 3600
_ASKS_REMEMBERED = 2048
_HOT_FROM = 6  # asks, of those remembered
_REVIEWS_REMEMBERED = 30


class Observation(NamedTuple):
    """One live question, once every node that was asked has replied or run out of time."""

    key: int  # the same for each asking of a question. Its text is not kept.
    candidates: int
    replies: Sequence[bytes | None]  # every member's, muted or not
    waits_ms: Sequence[float]  # NaN if not asked, infinite if there was no reply


class Sampler(Generic[Item]):
    """A reservoir: each question has the same chance, and no node can tell which were drawn."""

    def __init__(self, chance: random.Random) -> None:
        self._chance = chance
        self._batch: list[Item] = []
        self._seen = 0

    def offer(self, item: Item) -> None:
        self._seen += 1
        if self._seen <= BATCH:
            self._batch.append(item)
        elif (place := int(self._chance.random() * self._seen)) < BATCH:
            self._batch[place] = item

    def take(self) -> list[Item]:
        batch, self._batch, self._seen = self._batch, [], 0
        return batch


class RecentTraffic:
    """The latest distinct questions, and how long each node took over the latest asks."""

    def __init__(self, unread: Collection[int]) -> None:
        """Questions with a key in `unread` are timed, but their scores are left alone."""
        self._unread = unread
        self.timings: deque[Timings] = deque(maxlen=_REVIEWS_REMEMBERED)
        self._readings: dict[int, tuple[float, Reading]] = {}  # with their times, oldest first
        self._cells = 0
        self._asks: deque[int] = deque(maxlen=_ASKS_REMEMBERED)

    def add(self, batch: Sequence[Observation], record: EpochRecord, now_s: float) -> None:
        waits_ms = np.array([each.waits_ms for each in batch], np.float64)
        self.timings.append(Timings.of(waits_ms, record.budget, record.deadline_ms))
        answered = [
            each
            for each in batch
            if each.replies.count(None) <= record.budget and each.key not in self._unread
        ]
        self._asks.extend(each.key for each in answered)
        # The latest asking stands for a question, or liars could behave the first time only.
        for key, each in {each.key: each for each in answered}.items():
            self._forget(key)
            reading = Reading.of(each.replies, each.candidates, record.power)
            self._readings[key] = now_s, reading
            self._cells += reading.support.size
        for key, (seen_s, _) in list(self._readings.items()):
            is_full = len(self._readings) > _DISTINCT_QUESTIONS or self._cells > MOST_CELLS
            if not is_full and now_s - seen_s < _OLDEST_S:
                break
            self._forget(key)

    def forget_scores(self) -> None:
        self._readings.clear()
        self._asks.clear()
        self._cells = 0

    def distinct(self) -> list[Reading]:
        return [each for _, each in self._readings.values()]

    def hot(self) -> list[Reading]:
        """Questions asked again and again, where a flood would be lost among the distinct ones."""
        counts = Counter(self._asks)
        return [each for key, (_, each) in self._readings.items() if counts[key] >= _HOT_FROM]

    def _forget(self, key: int) -> None:
        if old := self._readings.pop(key, None):
            self._cells -= old[1].support.size
