from typing import TypeVar

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")
_Candidate = TypeVar("_Candidate")
# The levels for a similarity of 1, the most credit for being unknown, and weights by shortfall.
_Scale = tuple[float, int, bytes]
# Features, their rarities, the rarity of any other, the weight of a pair, and the pivot.
_Rarities = tuple[bytes, bytes, float, float, float]
_Text = tuple[bytes, bytes]  # terms and marks
_Postings = tuple[bytes, bytes, bytes]
_Fit = tuple[bytes, _Postings, bytes, float, float]

class _Ranker: ...

def look_up(dictionary: dict[_Key, _Value], keys: list[_Key], /) -> list[_Value] | None:
    """Each key's value, or None if any is missing. Their waits for memory overlap."""

def with_longer(
    candidates: list[_Candidate], runs: list[bytes], /
) -> list[_Candidate | tuple[_Candidate, ...]]:
    """Each candidate, or a tuple of it and those whose names contain one of its names.

    The order within a tuple doesn't depend on the list's, so a tuple can be the key of a cache.
    """

def question_vector(question: _Text, rarities: _Rarities, /) -> bytes:
    """Pairs of uint64 and float64, rising. Only the given features count towards its length."""

def weigh_list(
    vector: bytes, profiles: list[bytes], scale: _Scale, own: _Fit | None, question: _Text, /
) -> list[float]:
    """One weight for each packed profile, which ends with its link to the `own` conditions."""

def match_catalogue(vector: bytes, postings: _Postings, size: int, /) -> bytes:
    """The vector's product with each owner's weights, as float64."""

def ranker(parts: tuple[_Rarities, _Postings, bytes, _Fit | None, _Scale], /) -> _Ranker:
    """A catalogue's model, checked once."""

def best(ranker: _Ranker, question: _Text, count: int, /) -> tuple[list[int], list[float]]:
    """The best conditions' places and weights, best first. The question decides among equals."""

def replies(ranker: _Ranker, count: int, reach: int, asked: list[_Text | bytes], /) -> list[bytes]:
    """What `reply_to` would make of each one's `best`. Bytes are packed findings."""

def reply(weights: list[float], reach: int, /) -> bytes:
    """The same for what `weigh_list` gave."""
