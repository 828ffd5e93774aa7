"""Checks the arrays and numbers that a caller hands to the rule."""

import operator
from collections.abc import Iterable
from typing import SupportsIndex

import numpy as np
from numpy.typing import ArrayLike, NDArray

from concordance.merge.errors import RuleError
from concordance.merge.scaling import UNIT


def as_support(values: ArrayLike, name: str, columns: str) -> NDArray[np.uint16]:
    """Copies whole numbers from 0 to 1024, of shape (nodes, columns). Nothing is rounded."""
    array = as_matrix(values, name, columns)
    if array.dtype.kind == "f" and not np.array_equal(array, np.floor(array)):
        raise RuleError(f"{name} must hold whole numbers: `concordance.scale` makes them")
    if array.size and not (array.min() >= 0 and array.max() <= UNIT):
        raise RuleError(f"{name} must be from 0 to {UNIT}, not {array.min()} to {array.max()}")
    return np.array(array, np.uint16, order="C")


def as_matrix(values: ArrayLike, name: str, columns: str) -> NDArray[np.number]:
    """The values as a 2-D array of numbers. `name` and `columns` word the error if they aren't."""
    try:
        array = np.asarray(values)
    except ValueError:
        raise RuleError(f"{name} must have rows of equal length") from None
    if array.ndim != 2:
        raise RuleError(f"{name} must have shape (nodes, {columns}), not {array.shape}")
    if array.dtype.kind not in "iuf":
        raise RuleError(f"{name} must hold whole numbers, not {array.dtype}")
    return array


def as_integer(value: SupportsIndex, name: str) -> int:
    """The value as an int. Booleans and floats are refused."""
    # A mask of booleans would otherwise be read as nodes 0 and 1.
    if isinstance(value, bool | np.bool_) or not isinstance(value, int | np.integer):
        raise RuleError(f"{name} must be an integer, not {value!r}")
    return operator.index(value)


def as_nodes(values: Iterable[SupportsIndex], nodes: int, name: str) -> set[int]:
    """The values as a set of nodes' places, each from 0 to `nodes` - 1."""
    if not isinstance(values, Iterable):
        raise RuleError(f"the {name} nodes must be a list of their numbers, not {values!r}")
    chosen = {as_integer(value, f"a {name} node") for value in values}
    for node in chosen:
        if not 0 <= node < nodes:
            raise RuleError(f"a {name} node must be numbered from 0 to {nodes - 1}, not {node}")
    return chosen
