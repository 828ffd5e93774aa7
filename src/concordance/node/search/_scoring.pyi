from typing import TypeVar

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")
_Candidate = TypeVar("_Candidate")
# The levels for a similarity of 1, the most credit for being unknown, and weights by shortfall.
_Scale = tuple[float, int, bytes]

def look_up(dictionary: dict[_Key, _Value], keys: list[_Key], /) -> list[_Value] | None:
    """Each key's value, or None if any is missing. Their waits for memory overlap."""

def with_longer(
    candidates: list[_Candidate], runs: list[bytes], /
) -> list[_Candidate | tuple[_Candidate, ...]]:
    """Each candidate, or a tuple of it and those whose names contain one of its names.

    The order within a tuple doesn't depend on the list's, so a tuple can be the key of a cache.
    """

def question_vector(
    terms: bytes,
    marks: bytes,
    features: bytes,
    rarities: bytes,
    rarity_of_others: float,
    pair_weight: float,
    pivot: float,
    /,
) -> bytes:
    """Pairs of uint64 and float64, rising. Only the given features count towards its length."""

def weigh_list(question: bytes, profiles: list[bytes], scale: _Scale, /) -> list[float]:
    """One weight for each packed profile."""

def match_catalogue(
    question: bytes, features: bytes, starts: bytes, postings: bytes, size: int, /
) -> tuple[bytes, bytes]:
    """Each condition's similarity, and the rows of the features that the question has."""

def loose_vector(terms: bytes, marks: bytes, lexicon: bytes, /) -> bytes:
    """Like `question_vector`, with the features of wording.py, in no particular order."""

def weigh_best(
    similarities: bytes,
    priors: bytes,
    fitted: tuple[bytes, bytes, float] | None,  # sums, baselines and the profiles' gain
    turn: int,
    count: int,
    scale: _Scale,
    /,
) -> tuple[list[int], list[float]]:
    """The best conditions' places and weights, best first. `turn` chooses among equals."""
