"""A fair sample of a hub's recent questions, in which no caller and no topic weighs much.

A muting that suits one topic or one caller's questions may be wrong for all others. A question's
topic is the candidate that most nodes favour, which rewording the question does not change.
"""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import EpochRule, Replies
from concordance.merge.sharpening import sharpen
from concordance.merge.sparse import gather
from concordance.merge.votes import votes

Item = TypeVar("Item")
Floats = NDArray[np.floating]
Topic = str | int | None  # a text, a place in the catalogue, or None for all the unusual ones

BATCH = 128  # questions sampled between two reviews
FEWEST_QUESTIONS = 60
WINDOW = 512  # questions kept, and candidates kept of each
REVIEWS_REMEMBERED = 120  # of those that had any questions


class Observation(NamedTuple):
    """One answered question, once every node that was asked has replied or run out of time."""

    caller: str
    key: int  # the same for each asking of a question. Its text is not kept.
    candidates: Sequence[str]  # empty in an open epoch
    choices: int  # how many a full set would hold
    responses: Replies  # of every member, muted or not
    waits_ms: Sequence[float]  # as in `Outcome.costs_ms`
    answer_ms: float = math.inf  # less than the deadline if the hub gave up on a stalled node
    served: Sequence[int] = ()  # the set, without its precautions
    precautions: int = 0
    relieved: Sequence[int] = ()

    def decided_by(self, rule: EpochRule) -> "Observation":
        """With the set that this rule serves."""
        decision = rule.decision(self.responses, self.choices)
        served = [at for at, _ in decision.kept if at not in decision.precautions]
        return self._replace(served=served, precautions=len(decision.precautions))


class ReadObservation(NamedTuple):
    """An observation, with its replies as numbers."""

    seen: Observation
    topic: Topic
    support: NDArray[np.uint16]  # in votes, as (candidates, nodes). Silence is zero.
    is_served: NDArray[np.bool_]  # by candidate


class Sampler(Generic[Item]):
    """A reservoir for each caller, so that a busy one can't crowd the others out."""

    def __init__(self, chance: random.Random) -> None:
        self._chance = chance
        self._batches: dict[str, list[Item]] = defaultdict(list)
        self._seen = Counter[str]()

    def offer(self, caller: str, item: Item) -> None:
        """Gives the item an equal chance of being in its caller's next batch."""
        self._seen[caller] += 1
        if len(batch := self._batches[caller]) < BATCH:
            batch.append(item)
        elif (place := int(self._chance.random() * self._seen[caller])) < BATCH:
            batch[place] = item

    def take(self) -> list[Item]:
        """Callers take turns until the batch is full."""
        turns: list[tuple[float, Item]] = []
        for batch in self._batches.values():
            self._chance.shuffle(batch)
            turns += [(turn + self._chance.random(), item) for turn, item in enumerate(batch)]
        self._batches.clear()
        self._seen.clear()
        return [item for _, item in sorted(turns, key=lambda each: each[0])[:BATCH]]


class Topics:
    """How much each topic may count: twice its share of the calibration's answers.

    Answers that occur once are one topic with all that never occur, so a caller gains nothing by
    inventing candidates.
    """

    def __init__(self, calibration: Calibration) -> None:
        asked = [each.asked for each in calibration.cutoff]
        counts = Counter[Topic](e.candidates[e.answer] if e.candidates else e.answer for e in asked)
        self._shares = {topic: count / len(asked) for topic, count in counts.items() if count > 1}
        self._shares[None] = 1 - sum(self._shares.values())

    def read(self, seen: Observation, record: EpochRecord) -> ReadObservation:
        """Finds a question's topic, and keeps the support for its most favoured candidates."""
        names: Sequence[Topic] = seen.candidates
        replies = seen.responses
        if not names:
            names, replies = gather(replies, [0])  # so that there is always a candidate
        joined = b"".join([reply or bytes(2 * len(names)) for reply in replies])
        support = sharpen(np.frombuffer(joined, "<u2").reshape(len(replies), -1), record.power).T
        favour = np.sqrt(support).sum(axis=1)  # roots, so that a few nodes count for little
        best = np.argsort(-favour)[: min(WINDOW, np.count_nonzero(favour))]
        topic = names[int(favour.argmax())]
        is_served = np.isin(best if seen.candidates else np.array(names)[best], seen.served)
        return ReadObservation(
            seen,
            topic if topic in self._shares else None,
            votes(support[best], record.cap),
            is_served,
        )

    def most(self, topic: Topic, total: float) -> float:
        """How much of `total` questions one topic may make up."""
        return max(1, 2 * self._shares[topic] * total)

    def make_up(self, topics: Iterable[Topic], total: int) -> bool:
        """Whether questions on these topics are varied enough to count as `total`."""
        return sum(min(n, self.most(each, total)) for each, n in Counter(topics).items()) >= total


class Sample:
    """Some questions' candidates in one table, and how much each question weighs."""

    def __init__(self, readings: Sequence[ReadObservation], topics: Topics) -> None:
        self.seen = [each.seen for each in readings]
        self.support = np.concatenate([each.support for each in readings]).astype(np.float32)
        self.is_served = np.concatenate([each.is_served for each in readings])
        self.served_sizes = np.array([len(each.served) for each in self.seen], np.float64).clip(1)
        self.question = np.repeat(np.arange(len(readings)), [len(e.support) for e in readings])
        self.replied = np.array([[r is not None for r in each.responses] for each in self.seen])
        self.choices = np.array([each.choices for each in self.seen], np.float64)
        self.callers = np.unique([each.caller for each in self.seen], return_inverse=True)[1]
        alike = Counter(each.topic for each in readings)
        caps = [topics.most(each.topic, len(readings)) / alike[each.topic] for each in readings]
        self.weights: Floats = np.minimum(caps, 1.0)

    def saving(self, before: Floats, after: Floats) -> tuple[float, float]:
        """The share of these costs that a change saves, and its standard error.

        Each caller's saving is a share of its own costs, so none can count for more by asking
        costly questions. The caller who saves most is left out if the others outweigh any one.
        """
        callers, weights = self.callers, self.weights
        own = np.bincount(callers, weights)
        scale = np.maximum(*(np.bincount(callers, weights * each) for each in (before, after)))
        saved = (before - after) * (own / scale)[callers]
        keenest = np.bincount(callers, weights * saved).argmax()
        if round(own.sum() - own[keenest]) > FEWEST_QUESTIONS:
            weights = weights * (callers != keenest)
        weights = weights / weights.sum()
        mean = float(weights @ saved)
        return mean, float(np.linalg.norm(weights * (saved - mean)))


class Window:
    """The latest questions. Past its topic's share, a new one displaces its own caller's oldest."""

    def __init__(self, topics: Topics) -> None:
        self._topics = topics
        self._reviews = 0
        # Oldest first, each with the review that brought it.
        self._by_caller: dict[str, list[tuple[int, ReadObservation]]] = defaultdict(list)

    def add(self, readings: Iterable[ReadObservation]) -> None:
        """Takes in one review's questions, and forgets those that are too old or too many."""
        self._reviews += 1
        for each in readings:
            kept = self._by_caller[each.seen.caller]
            kept.append((self._reviews, each))
            alike = [at for at, (_, other) in enumerate(kept) if other.topic == each.topic]
            if len(alike) > self._topics.most(each.topic, WINDOW):
                del kept[alike[0]]
            if sum(map(len, self._by_caller.values())) > WINDOW:
                del max(self._by_caller.values(), key=len)[0]
        for kept in self._by_caller.values():
            kept[:] = [each for each in kept if each[0] > self._reviews - REVIEWS_REMEMBERED]

    def sample(self) -> Sample | None:
        """None while the questions are too few or too alike to judge by."""
        readings = [each for kept in self._by_caller.values() for _, each in kept]
        is_enough = self._topics.make_up((each.topic for each in readings), FEWEST_QUESTIONS)
        return Sample(readings, self._topics) if is_enough else None
