"""Bounds a sum of squares over every way to leave out exactly `budget` nodes.

Write a left-out set as signs z, with z[0] = 1, and z[i] = 1 where node i is left out. The sum of
some linear forms' squares is z'Qz. If diag(u) - Q is positive semidefinite, z'Qz <= sum(u) for
every z at once. Floats only look for u, by ascent on the semidefinite relaxation. The proof is then
checked in whole numbers, which floats hold exactly up to 2**53.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from concordance.merge.exact_floats import Floats, dots, on_grid, product, total

DIMENSIONS = 48
FIRST = np.eye(DIMENSIONS)[0]  # stands for the sign 1
_STEPS = 400


class Relaxation:
    """A unit vector in place of each node's sign. They only suggest, so no proof rests on them."""

    def __init__(self, nodes: int, budget: int, rank: int) -> None:
        noise = np.frombuffer(hashlib.shake_128(b"start").digest(nodes * DIMENSIONS), np.int8)
        self.vectors: Floats = noise.reshape(nodes, DIMENSIONS) / 640
        self.vectors[:, 0] = 2 * budget / nodes - 1
        self._velocity, self._budget = np.zeros_like(self.vectors), budget
        # On leaving out more or fewer nodes than the budget, and on the square of that.
        self.price, self.penalty = 0.0, rank / (8 * budget * nodes)
        self._move()

    def climb(self, pull: Floats, pace: float, momentum: float) -> None:
        """One step up a gradient. It changes no array in place, so a shallow copy is a fork."""
        excess = total(self.left_out, 0) - self._budget * FIRST
        pull = pull - self.penalty * excess - self.price * FIRST
        lengths, across = np.sqrt(dots(pull, pull)), pull - dots(pull, self.vectors) * self.vectors
        stiffness = lengths + total(lengths) / len(pull) + self.penalty * len(pull) / 8
        self._velocity = momentum * self._velocity + pace * across / stiffness
        self.price += 0.1 * self.penalty * float(excess[0])
        self._move()

    def _move(self) -> None:
        vectors = self.vectors + self._velocity
        self.vectors = vectors / np.sqrt(dots(vectors, vectors))
        self.left_out = (self.vectors + FIRST) / 2  # relaxes x, which is 1 for a node left out


def stays_under(
    forms: NDArray[np.int64], one: int, budget: int, limit: int, hints: Relaxation
) -> tuple[bool, float]:
    """Tries to prove |forms z / one|² < limit for every z. Also estimates the largest value."""
    if sum(each**2 for each in np.abs(forms).max(axis=1).tolist()) >= 1 << 50:
        return False, 1.05 * limit
    nodes, whole = forms.shape[1] - 1, forms.astype(np.float64)
    matrix = whole.T @ whole
    rough = on_grid(matrix * (2 / one**2), 18)
    for _ in range(_STEPS):
        vectors = np.vstack([FIRST, hints.vectors])
        pull = product(rough, 18, vectors)
        hints.climb(pull[1:], 0.3, 0.9)
    # spending·z is zero, so its product with any other form may be taken from Q.
    spending = np.array([nodes - 2 * budget] + [1] * nodes, np.float64)
    other = hints.penalty / 8 * spending
    other[0] += hints.price / 2
    free = np.outer(spending, np.rint(one**2 * other))
    matrix = matrix - free - free.T
    # At the relaxation's optimum, diag(u) and Q do the same to the vectors.
    wanted = dots(product(on_grid(matrix / one**2, 18), 18, vectors), vectors)
    diagonal = [int(each * one**2) for each in wanted[:, 0].tolist()]
    # All the room under the limit goes to making the matrix definite.
    room = (limit * one**2 - 1 - sum(diagonal)) // len(diagonal)
    bound = np.diag([float(each + room) for each in diagonal])
    is_exact = max(np.abs(free).max(), np.abs(bound).max()) < 1 << 49
    return bool(is_exact) and is_semidefinite(bound - matrix), float(total(pull * vectors)) / 2


def is_semidefinite(matrix: Floats) -> bool:
    """True only if a symmetric matrix is exactly LL' plus a diagonally dominant one.

    It holds whole numbers under 2**52, and needs a margin, since L is a rounded Cholesky factor.
    """
    size, lengths = len(matrix), np.ceil(np.sqrt(np.abs(matrix.diagonal())))
    factor, owed = np.zeros((size, size)), 0.0
    for at in range(size):
        column = matrix[at:, at] - factor[at:, :at] @ factor[at, :at]
        pivot = column[0] - owed - (size - at) * lengths[at]
        if not pivot >= 1:
            return False
        root = np.floor(np.sqrt(pivot))
        factor[at:, at] = np.rint(column / root).clip(-(2**26), 2**26)
        factor[at, at] = root
        owed += root
    if (factor * factor).sum(axis=1).max() >= 1 << 51:
        return False  # so some product above or below may not be exact
    rest = matrix - factor @ factor.T
    return bool((2 * rest.diagonal() >= np.abs(rest).sum(axis=1)).all())
