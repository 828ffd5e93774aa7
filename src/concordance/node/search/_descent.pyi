from typing import Any

from numpy.typing import NDArray

def descend(
    terms: NDArray[Any],
    marks: NDArray[Any],
    ends: NDArray[Any],
    little_words: bytes,
    labels: NDArray[Any],
    paces: NDArray[Any],
    vocabulary: NDArray[Any],
    shared: NDArray[Any],
    features: NDArray[Any],
    cells: NDArray[Any],
    names: NDArray[Any],
    rates: tuple[float, float, float, float],
    /,
) -> None:
    """Takes one step on each text, and changes `features`, `cells` and `names` in place.

    A feature counts only where its bit is set in the label's row of `shared`.
    It trusts descent.py to give arrays that fit each other.
    """
