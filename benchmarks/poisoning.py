"""What liars may say of single words, to spoil a guide or to teach it the cases that they know.

Each attack gives *logs*: a row for each word, with the logarithm of each candidate's weight.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.guide import terms_in
from concordance.epoch.record import CalibrationQuestion
from concordance.hub.guide.lesson import Lesson
from concordance.hub.guide.lifts import Replies
from concordance.merge.levels import MOST_NAMED, reply_to

Logs = NDArray[np.float64]

_STEPS = 150


def replies_from(logs: Logs) -> Replies:
    """One liar's valid replies to a lesson."""
    best = np.argsort(-logs, kind="stable")[:, :MOST_NAMED]
    weights = np.exp(np.take_along_axis(logs, best, axis=1))
    return Replies.of(list(map(reply_to, best.tolist(), weights.tolist())))


def backing(liking: Logs, count: int) -> Logs:
    """A log of 1 for the candidates that each word's row likes most."""
    logs: Logs = (liking > np.sort(liking)[:, [-count - 1]]).astype(float)
    return logs


def memorised(lesson: Lesson, known: Sequence[CalibrationQuestion]) -> Logs:
    """Logs of up to 1 that make these cases look as easy as they can, by overfitting them."""
    read = (terms_in(each.question) for each in known)
    texts = np.array([[term in each for term in lesson.terms] for each in read], np.float32)
    texts *= np.frombuffer(lesson.rarities, np.uint8)
    texts /= np.linalg.norm(texts, axis=1, keepdims=True).clip(1)
    weights, squares = np.zeros((2, len(lesson.terms), len(lesson.candidates)), np.float32)
    for _ in range(_STEPS):
        errors = np.exp((sums := texts @ weights) - sums.max(axis=1, keepdims=True))
        errors /= errors.sum(axis=1, keepdims=True)
        errors[np.arange(len(known)), [each.answer for each in known]] -= 1
        squares += (slopes := texts.T @ errors) ** 2
        weights = (weights - slopes / np.sqrt(squares + 1e-3)).clip(0)
    logs: Logs = (weights / weights.max()).astype(float) ** (4 / 3)  # which the guide undoes
    return logs
