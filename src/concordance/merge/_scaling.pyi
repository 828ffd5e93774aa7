"""The native loops of scaling.py."""

from array import array

def shares(weights: array[float], total: float, unit: int, step: int, /) -> bytes | None:
    """Packs floor(unit * weight / total). None if a weight is negative or not finite."""

def spent(reply: bytes, /) -> int:
    """The sum of a reply's little-endian uint16 values."""
