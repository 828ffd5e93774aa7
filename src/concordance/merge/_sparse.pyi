from collections.abc import Sequence

def fits_sparse(reply: bytes, candidates: int, most_named: int, /) -> bool:
    """Whether a sparse reply is well formed, and spends at most a unit."""

def compact(reply: bytes, /) -> bytes:
    """The sparse form of a dense reply."""

def at_places(reply: bytes, places: tuple[int, ...], /) -> bytes:
    """The sparse reply that gives a short dense reply's support to these distinct places."""

def expand(reply: bytes, candidates: int, /) -> bytes:
    """The dense form of a sparse reply."""

def gather(
    replies: Sequence[bytes | None], also: Sequence[int], /
) -> tuple[list[int], list[bytes | None]]:
    """The places that any sparse reply or `also` names, rising, and dense replies over those."""
