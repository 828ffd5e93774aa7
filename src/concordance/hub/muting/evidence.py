"""A fair sample of a hub's recent questions, in which no caller and no topic weighs much.

A muting that suits one topic or one caller's questions may be wrong for all others. A question's
topic is the candidate that most nodes favour, which rewording the question does not change.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import EpochRule
from concordance.merge.votes import Replies, gather, support_of, votes

Item = TypeVar("Item")
Floats = NDArray[np.floating]
Nodes = frozenset[int]
Topic = str | int | None  # a text, a place in the catalogue, or None for all the unusual ones

BATCH = 128  # questions sampled between two reviews
FEWEST_QUESTIONS = 60
WINDOW = 512  # questions kept
REVIEWS_REMEMBERED = 120  # of those that had any questions
_FRAMED = 1.15  # liars can make an honest node seem to aim, so that sign must be this much stronger
_BROADEST = 1.6  # the most breadth that is allowed for, since liars can rehearse a flood


class Question(NamedTuple):
    """All that a rule needs to decide a set."""

    replies: Replies  # of every member, muted or not
    choices: int  # how many a full set would hold
    cohort: int | None = None  # as `EpochRule.decide` takes it

    @property
    def missing(self) -> list[int]:
        """The seats with no reply."""
        return [seat for seat, reply in enumerate(self.replies) if reply is None]

    def without(self, seats: Collection[int]) -> "Question":
        """As if these nodes had been missing."""
        return self._with(seats, None)

    def with_no_support_from(self, seats: Collection[int]) -> "Question":
        """As if these nodes had replied, and supported nothing."""
        return self._with(seats, b"")

    def _with(self, seats: Collection[int], reply: bytes | None) -> "Question":
        replies = [reply if seat in seats else each for seat, each in enumerate(self.replies)]
        return self._replace(replies=replies)


class Observation(NamedTuple):
    """One answered question, once every node that was asked has replied or run out of time."""

    caller: str
    key: int  # the same for each asking of a question. Its text is not kept.
    candidates: Sequence[str]  # empty in an open epoch
    question: Question
    waits_ms: Sequence[float]  # as in `Outcome.costs_ms`
    relieved: Sequence[int] = ()  # the seats that the hub did not ask, as they were behind
    served: Sequence[int] = ()

    def decided_by(self, rule: EpochRule) -> "Observation":
        """With the set that this rule serves.

        If whole votes fill it, that shows no flood. Another node's reply then stands in for theirs.
        """
        replies, choices, cohort = self.question
        kept = rule.decide(replies, choices, cohort)
        if len(kept) == choices and None in replies:
            given = [each for each in replies if each is not None]
            stand_in = given[self.key % len(given)]
            stood_in = [stand_in if each is None else each for each in replies]
            kept = rule.decide(stood_in, choices, cohort)
        return self._replace(served=[at for at, _ in kept])


class ReadObservation(NamedTuple):
    """An observation, and what its replies say of each node."""

    seen: Observation
    topic: Topic
    # Each node's share of a candidate's votes, summed over the weaker half of the set. Then the
    # same for as many near misses.
    carried: Floats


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
        """Finds a question's topic, and whose votes its weak candidates rest on."""
        places, levels = gather(seen.question.replies, [0])  # so that there is always a candidate
        favoured = np.sqrt(support_of(levels)).sum(axis=0).argmax()  # so a few count for little
        topic = seen.candidates[places[favoured]] if seen.candidates else int(places[favoured])
        muted, cast = record.left_out, votes(levels, record.ramp, record.steps)
        cast *= [[each.name not in muted] for each in record.members]
        totals = cast.sum(axis=0, dtype=np.int64)
        best = np.argsort(-totals)[: np.count_nonzero(totals)]
        is_served = np.isin(places[best], seen.served)
        weak = best[is_served][is_served.sum() // 2 :]
        missed = best[~is_served][: len(weak)]
        in_set, outside = ((cast[:, each] / totals[each]).sum(axis=1) for each in (weak, missed))
        carried = np.array([in_set, outside * len(weak) / max(len(missed), 1)])
        return ReadObservation(seen, topic if topic in self._shares else None, carried)

    def most(self, topic: Topic, total: float) -> float:
        """How much of `total` questions one topic may make up."""
        return max(1, 2 * self._shares[topic] * total)

    def make_up(self, topics: Iterable[Topic], total: int) -> bool:
        """Whether questions on these topics are varied enough to count as `total`."""
        return sum(min(n, self.most(each, total)) for each, n in Counter(topics).items()) >= total


class Weighing:
    """How much each of some questions weighs, and who asked it."""

    def __init__(self, weights: Floats, callers: Sequence[str] = ()) -> None:
        self.weights = weights
        self._callers = np.unique(callers or [""] * len(weights), return_inverse=True)[1]

    def saving(self, before: Floats, after: Floats) -> tuple[float, float]:
        """The share of these costs that a change saves, and its standard error.

        Each caller's saving is a share of its own costs, so none can count for more by asking
        costly questions. The caller who saves most is left out if the others outweigh any one.
        """
        callers, weights = self._callers, self.weights
        own = np.bincount(callers, weights)
        scale = np.maximum(*(np.bincount(callers, weights * each) for each in (before, after)))
        saved = (before - after) * (own / scale)[callers]
        keenest = np.bincount(callers, weights * saved).argmax()
        if round(own.sum() - own[keenest]) > FEWEST_QUESTIONS:
            weights = weights * (callers != keenest)
        weights = weights / weights.sum()
        mean = float(weights @ saved)
        return mean, float(np.linalg.norm(weights * (saved - mean)))


class Sample:
    """Some questions, weighed so that no topic has much more than its share."""

    def __init__(self, readings: Sequence[ReadObservation], topics: Topics) -> None:
        alike = Counter(each.topic for each in readings)
        caps = [topics.most(each.topic, len(readings)) / alike[each.topic] for each in readings]
        weights = np.minimum(caps, 1.0)
        self.questions = [each.seen.question for each in readings]
        self.weighing = Weighing(weights, [each.seen.caller for each in readings])
        self.size = float(np.average([len(e.seen.served) for e in readings], weights=weights))
        self._carried = np.tensordot(weights, [each.carried for each in readings], 1)

    def suspicion(self, muted: Nodes, breadth: Floats) -> Floats:
        """How much of the sets' weak candidates each node carries, where the median node has 1.

        A hospital with few notes names many more, so each node's `breadth` is allowed for. Liars
        that back the answer carry less, and show by voting for nothing that is just outside a set.
        """
        in_set, outside = self._carried
        heard = np.delete(np.arange(len(in_set)), list(muted))
        usual = max(np.median(in_set[heard]), in_set.sum() / len(heard) / 100, 1e-9)
        aim = 1 + (in_set - outside - np.median((in_set - outside)[heard])) / usual
        plain = in_set / usual / breadth.clip(1, _BROADEST)
        shares: Floats = np.maximum(plain, aim / _FRAMED) * (in_set > 0)
        return shares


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
