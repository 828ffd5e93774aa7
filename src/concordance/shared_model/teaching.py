"""Fits a few numbers to the teaching cases: the weights of evidence."""

from typing import NamedTuple

import numpy as np

from concordance.shared_model.evidence import BIAS_STARTS, MOST_AFFIRMED, TERMS, Asked, Evidence
from concordance.shared_model.features import Floats, Integers

_F = np.float32
_RIVALS = 60  # the likeliest wrong answers of each case, and as many of the rest
_PULL = 2.0  # toward the starting weights, in cases
_TYPICAL_LENGTH = 6  # affirmed phrases


class Weights(NamedTuple):
    """Of the kinds of bias and of evidence."""

    biases: Floats
    terms: Floats
    damping: float  # how much less each finding says in a longer question

    def gains(self, affirmed: Integers) -> Floats:
        """For questions that affirm so many phrases."""
        gains: Floats = (1 + _F(self.damping) * _lengths(affirmed)).clip(0.1, 4)
        return gains


START = Weights(np.array(BIAS_STARTS, _F), np.array([e.start for e in TERMS], _F), 0)


def log_chances(evidence: Evidence, weights: Weights, asked: Asked) -> Floats:
    """By question and condition. A frozen model gives the same, but for rounding."""
    logs = np.zeros((len(asked.affirmed), evidence.biases.shape[1]), _F)
    for term, weight in zip(TERMS, weights.terms, strict=True):
        if weight:
            asked.uses[term.channel].add_to(logs, evidence.matrices[term.matrix], weight)
    logs *= weights.gains(asked.affirmed)[:, None]
    return _normalised(logs + weights.biases @ evidence.biases)


def taught(evidence: Evidence, asked: Asked, answers: Integers, start: Weights = START) -> Weights:
    """The weights that make the answers likeliest. `start` only chooses the rivals."""
    logs = log_chances(evidence, start, asked)
    logs[np.arange(len(answers)), answers] = np.inf
    step = max((logs.shape[1] - _RIVALS) // _RIVALS, 1)
    places = np.arange(logs.shape[1])
    places = np.append(places[:_RIVALS], places[_RIVALS::step])
    columns = np.argsort(-logs)[:, places]
    offsets = np.where(places < _RIVALS, 0, np.log(step)).astype(_F)

    terms = [asked.uses[e.channel].sums(evidence.matrices[e.matrix], columns) for e in TERMS]
    table = np.stack([*evidence.biases[:, columns], *terms], axis=-1)
    count, usual = len(evidence.biases), np.concatenate(START[:2])
    fitted = _regression(table, offsets, usual)
    said = table[..., count:] @ fitted[count:]
    both = np.stack([said * _lengths(asked.affirmed)[:, None]], axis=-1)
    (damping,) = _regression(both, (offsets + table @ fitted).astype(_F), np.zeros(1, _F))
    weights = START._replace(damping=float(damping))
    table[..., count:] *= weights.gains(asked.affirmed)[:, None, None]
    fitted = _regression(table, offsets, usual)
    return Weights(fitted[:count], fitted[count:], weights.damping)


def _lengths(affirmed: Integers) -> Floats:
    return np.asarray(np.log((affirmed.clip(max=MOST_AFFIRMED) + 2) / (_TYPICAL_LENGTH + 2)), _F)


def _normalised(logs: Floats) -> Floats:
    logs -= logs.max(axis=1, keepdims=True)
    logs -= np.log(np.exp(logs).sum(axis=1, keepdims=True))
    return logs


def _regression(table: Floats, offsets: Floats, usual: Floats) -> Floats:
    """By Newton's method. The table is by case, rival and weight, and the first rival is right."""

    def loss(weights: Floats) -> tuple[float, Floats]:
        logs = _normalised(table @ weights + offsets)
        return float(_PULL / 2 * ((weights - usual) ** 2).sum() - logs[:, 0].sum()), np.exp(logs)

    weights, (least, chances) = usual, loss(usual)
    for _ in range(30):
        mean = (chances[:, None] @ table)[:, 0]
        spread = ((table - mean[:, None]) * np.sqrt(chances)[..., None]).reshape(-1, len(usual))
        slope = (mean - table[:, 0]).sum(axis=0) + _PULL * (weights - usual)
        move = np.linalg.solve(spread.T @ spread + _PULL * np.eye(len(usual)), slope).astype(_F)
        while (tried := loss(weights - move))[0] > least and np.abs(move).max() > 1e-4:
            move /= 2
        gain, weights, (least, chances) = least - tried[0], weights - move, tried
        if gain < 0.1:
            break
    return weights
