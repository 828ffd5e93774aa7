"""The native loops of scaling.py."""

from array import array

UNIT: int

def shares(weights: array[float], total: float, step: int, /) -> bytes | None:
    """Packs floor(UNIT * weight / total). None if a weight is negative or not finite."""

def fits(reply: bytes, candidates: int, /) -> bool:
    """Whether a reply has one value for each candidate, and spends at most one unit."""
