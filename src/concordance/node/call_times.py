"""How long a scorer's calls take, by the number of questions in them. It knows no clock.

One model server scores 32 questions in the time of one, and another takes 32 times as long. So a
call is taken to cost one question's time, and a *further share* of that for each other question.
The share comes from calls of unlike sizes that follow each other, since the speed itself drifts.
"""

import statistics
from collections import deque

_KEPT = 15
_UNLIKE = 1.5  # times as many questions
_DEADLINE_SHARE = 0.45  # a question may have to wait out one call before its own
_ALWAYS_WORTH = 1.25  # times the call for one question


class CallTimes:
    """Follows the calls that succeed."""

    def __init__(self) -> None:
        self._calls = deque[tuple[int, float]](maxlen=_KEPT)
        self._shares = deque[float](maxlen=_KEPT)
        self._share = 0.0
        self._one_s: float | None = None  # worked out when it is needed

    def __bool__(self) -> bool:
        return bool(self._calls)

    def note(self, questions: int, took_s: float) -> None:
        """A call has ended."""
        if self._calls:
            (few, few_s), (many, many_s) = sorted((self._calls[-1], (questions, took_s)))
            if many >= _UNLIKE * few:
                each_s = max(many_s - few_s, 0) / (many - few)
                one_s = few_s - each_s * (few - 1)
                self._shares.append(each_s / one_s if each_s < one_s else 1)
                self._share = statistics.median(self._shares)
        self._calls.append((questions, took_s))
        self._one_s = None

    def share_under(self, time_s: float) -> float:
        """The share of the latest calls that took less than this."""
        return sum(took_s < time_s for _, took_s in self._calls) / (len(self._calls) or 1)

    def usual_s(self, questions: int) -> float:
        """What a call of so many would take."""
        if self._one_s is None:
            singly_s = [took_s / self._times_one(count) for count, took_s in self._calls]
            self._one_s = statistics.median_high(singly_s or [0.0])
        return self._one_s * self._times_one(questions)

    def best_size(self, most: int, deadline_s: float) -> int:
        """The most questions for one call, if others are to be scored in time after it."""
        one_s = self.usual_s(1)
        allowed_s = max(_DEADLINE_SHARE * deadline_s, _ALWAYS_WORTH * one_s)
        if self.usual_s(most) <= allowed_s:
            return most
        return 1 + int((allowed_s - one_s) / (self._share * one_s))

    def _times_one(self, questions: int) -> float:
        return 1 + self._share * (questions - 1)
