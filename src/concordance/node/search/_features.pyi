from typing import Any

from numpy.typing import NDArray

def invert(
    terms: NDArray[Any],
    marks: NDArray[Any],
    ends: NDArray[Any],
    patients: NDArray[Any],
    postings_per_feature: int,
    postings_per_patient: int,
    features_with_pairs: int,
    /,
) -> tuple[bytes, bytes, bytes, bytes]:
    """The features, users, starts and postings of layout.py."""

def tally(
    terms: NDArray[Any],
    marks: NDArray[Any],
    ends: NDArray[Any],
    patients: NDArray[Any],
    segments: NDArray[Any],
    least: int,
    lexicon: bytes = ...,
    /,
) -> tuple[bytes, bytes, int]:
    """The features that `least` patients have in these segments, rising, and how many have each.

    The third result is the sum of those counts over all features, however rare. With a
    `lexicon`, the features are those of wording.py.
    """

def company(
    terms: NDArray[Any],
    marks: NDArray[Any],
    ends: NDArray[Any],
    patients: NDArray[Any],
    segments: NDArray[Any],
    lexicon: bytes,
    roles: NDArray[Any],
    least: int,
    sums: NDArray[Any],
    together: NDArray[Any],
    shape: tuple[int, int],
    /,
) -> None:
    """Fills in `sums` and `together` from the segments, for synonyms.py.

    `shape` has the rows and columns of each plane of `sums`. There is one for each part, and one
    for the company that `least` patients keep. `together` has rows by rows.
    """
