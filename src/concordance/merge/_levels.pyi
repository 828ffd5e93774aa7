from array import array

ENTRY_BYTES: int
FULL_REACH: int  # every level is less
SILENT: int  # in place of a level: the node gave no reply
UNNAMED: int  # likewise: its reply does not name the candidate

def pack(
    places: array[int], weights: array[float], total: float, reach: int, candidates: int, /
) -> bytes:
    """The reply for uint16 places and their weights. Raises ValueError if they are unusable."""

def fits(reply: bytes, candidates: int, most_named: int, /) -> bool:
    """Whether a reply is well formed, and its chances add up to 1 at most, but for rounding."""

def from_support(support: bytes, is_open: bool, /) -> bytes | None:
    """The reply for what a node of version 0.4.0 sent, or None. It has yet to pass `fits`."""

def gather(replies: tuple[bytes | None, ...], also: tuple[int, ...], /) -> tuple[bytes, bytes]:
    """The uint16 places that any reply or `also` names, rising, and a row of levels for each."""

def levels_at(replies: tuple[bytes | None, ...], place: int, /) -> bytes:
    """Each reply's level for one candidate, or `UNNAMED`, or `SILENT`."""

def checked_levels(replies: tuple[bytes | None, ...], terms: bytes, /) -> bytes:
    """Likewise for different questions, with `SILENT` for any reply that fails `fits`.

    `terms` has three int32s for each: the two that `fits` takes, and the place.
    """
