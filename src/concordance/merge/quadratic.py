"""A second proof of a floor under the smallest cutoff, for budgets too large to branch on.

Write a left-out set as signs z, with z[0] = 1, and z[i] = 1 where node i is left out. Give each
question a linear form in z that is at least one whenever the question falls under the floor. The
sum of the forms' squares, z'Qz, is then at least the number that fall. If diag(u) - Q is positive
semidefinite, z'Qz <= sum(u) for every z at once, so a sum under the rank proves the floor.

Floats only look for the forms and u, by ascent on the semidefinite relaxation. The proof is then
checked in integers. Replicas must also find the same proof, so every float is rounded to a grid
before it is summed: such sums are exact, in whatever order a library adds them.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

ONE = 1 << 20  # of a form, in the integer check
DIMENSIONS = 12
ITERATIONS = 150
# The ascent's settings, for an objective that is about one. Poor ones can only fail to prove.
STEP = 2.0
MOMENTUM = 0.9
PENALTY = 1.5  # on leaving out more or fewer nodes than the budget
_FIRST = np.eye(DIMENSIONS)[0]


class QuadraticProof:
    """Each attempt starts from the last one's vectors, which relax the nodes' signs."""

    def __init__(self, support: NDArray[np.uint16], budget: int, rank: int) -> None:
        self._nodes, self._budget, self._rank = len(support), budget, rank
        self._support = np.ascontiguousarray(support.T, np.int64)
        self._sums = self._support.sum(axis=1)
        self._most = np.sort(self._support, axis=1)[:, self._nodes - budget :].sum(axis=1)
        noise = hashlib.shake_128(b"start").digest(self._nodes * DIMENSIONS)
        start = np.frombuffer(noise, np.int8).reshape(self._nodes, DIMENSIONS) / 512
        start[:, 0] = 2 * budget / self._nodes - 1
        self._vectors = _normalised(start)

    def attempt(self, floor: int, work: int) -> tuple[bool, int]:
        """Tries to prove that no cutoff is under `floor`. Also returns the work that is left."""
        gaps = self._sums - floor + 1
        needed = self._rank - int((gaps <= 0).sum())
        in_reach = (gaps > 0) & (gaps <= self._most)
        gaps = gaps[in_reach, None]
        takes = np.minimum(self._support[in_reach], gaps)
        work -= takes.size * (4 * ITERATIONS * DIMENSIONS + 2 * self._nodes) + 8 * self._nodes**3
        if work < 0 or needed <= 0:
            return False, work
        steepness = self._ascend(_on_grid(takes / gaps))
        return self._check(linear_forms(takes, gaps, steepness), needed), work

    def _ascend(self, shares: Floats) -> Floats:
        """Returns each form's steepness: Cantelli's best, for the worst vectors that it finds."""
        by_node, velocity = np.ascontiguousarray(shares.T), np.zeros_like(self._vectors)
        for _ in range(ITERATIONS):
            left_out = _on_grid((self._vectors + _FIRST) / 2)
            taken = _product(shares, left_out)
            short = np.maximum(1 - taken[:, :1], 0)
            variance = _dot(taken[:, 1:], taken[:, 1:]) + 0.001
            steepness: Floats = short / (variance + short * short)
            forms = steepness * (taken - _FIRST) + _FIRST
            excess = left_out.sum(axis=0) - self._budget * _FIRST
            pull = _product(by_node, _on_grid(steepness * forms)) / self._rank
            pull -= PENALTY / self._nodes * excess
            pull -= _dot(pull, self._vectors) * self._vectors
            velocity = MOMENTUM * velocity + STEP * pull.clip(-8, 8)
            self._vectors = _normalised(self._vectors + velocity)
        return steepness

    def _check(self, forms: Integers, needed: int) -> bool:
        # Support is never negative, so the worst sets spend the whole budget. For those this form
        # is zero, and any multiple of its square may be taken from Q.
        spending = np.array([self._nodes - 2 * self._budget] + [1] * self._nodes)
        penalty = int(PENALTY * self._rank / self._nodes * ONE**2 / 4)
        largest = np.abs(forms).max(axis=1).tolist()
        if sum(each**2 for each in largest) + penalty * self._nodes**2 >= 1 << 61:
            return False  # the products below could overflow
        matrix = _gram(forms.T) - penalty * np.outer(spending, spending)
        vectors = np.vstack([_FIRST, self._vectors])
        # At the relaxation's optimum, diag(u) and Q do the same to the vectors.
        pulled = (matrix >> 24) @ np.rint(vectors * 2**12).astype(np.int64) / 2**28
        wanted = _on_grid(pulled * vectors).sum(axis=1).clip(-ONE, ONE)
        diagonal = (wanted * ONE**2).astype(np.int64)
        # All the room under the rank goes to making the matrix definite.
        diagonal += (needed * ONE**2 - 1 - sum(diagonal.tolist())) // len(diagonal)
        return sum(diagonal.tolist()) < needed * ONE**2 and is_semidefinite(
            np.diag(diagonal) - matrix
        )


def linear_forms(takes: Integers, gaps: Integers, steepness: Floats) -> Integers:
    """Row j times z is at least ONE wherever the nodes left out take all of gap j."""
    rise = np.rint(steepness * (ONE // 2)).astype(np.int64)
    by_node = -(-rise * takes // gaps)  # rounded up
    return np.hstack([ONE - 2 * rise + by_node.sum(axis=1, keepdims=True), by_node])


def is_semidefinite(matrix: Integers) -> bool:
    """True only if a symmetric matrix is exactly LL' plus a diagonally dominant one.

    It needs a margin to say so, since L is a rounded Cholesky factor.
    """
    size = len(matrix)
    lengths = np.ceil(np.sqrt(np.abs(matrix.diagonal())))  # of the factor's rows
    rest = matrix - np.diag(size * lengths + lengths.sum())
    factor = np.zeros((size, size))
    for index in range(size):
        if rest.diagonal()[index:].min() < 1:
            return False
        factor[index:, index] = column = rest[index:, index] / np.sqrt(rest[index, index])
        rest[index:, index:] -= np.outer(column, column)
    # Nothing below relies on the floats. Python's own integers can't overflow.
    whole = np.rint(factor).astype(np.int64)
    if (whole.astype(object) ** 2).sum(axis=1).max() >= 1 << 63:
        return False
    residual = matrix.astype(object) - _gram(whole)
    return bool((2 * residual.diagonal() >= np.abs(residual).sum(axis=1)).all())


def _gram(rows: Integers) -> Integers:
    rows = np.ascontiguousarray(rows)
    products: Integers = np.einsum("ik,jk->ij", rows, rows)
    return products


def _product(left: Floats, right: Floats) -> Floats:
    # `@` would start a pool of BLAS threads beside a serving hub.
    product: Floats = np.einsum("ik,jk->ij", left, np.ascontiguousarray(right.T))
    return product


def _on_grid(values: Floats, bits: int = 16) -> Floats:
    return np.rint(values * (1 << bits)) / (1 << bits)


def _dot(left: Floats, right: Floats) -> Floats:
    sums: Floats = _on_grid(left * right, 24).sum(axis=1, keepdims=True)
    return sums


def _normalised(vectors: Floats) -> Floats:
    return vectors / np.sqrt(_dot(vectors, vectors))
