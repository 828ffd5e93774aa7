def tally(
    replies: tuple[bytes | None, ...], seats: bytes, ramp: bytes, candidates: int, cutoff: int, /
) -> tuple[bytes, bytes, bytes, list[int]]:
    """Returns places, their levels, their votes, and the rows that have no reply.

    There is a row for each of the `seats`, and one with no reply has whole votes. There is a column
    for each named candidate whose votes add up to `cutoff`. The last, whose place is `candidates`,
    stands for all the others. `ramp` has 256 votes, or so many for each reply.
    All but levels are uint16.
    """

def ranked(
    places: bytes, levels: bytes, kept: bytes, firm: bytes, liars: int, /
) -> tuple[list[tuple[int, int]], frozenset[int]]:
    """A `Decision`'s set and its precautions, from a tally and two bools for each column."""

def unexcluded(
    replies: tuple[bytes | None, ...],
    seats: bytes,
    ramp: bytes,
    candidates: int,
    places: bytes,
    kept: list[tuple[int, int]],
    /,
) -> list[tuple[int, bool]]:
    """The uint16 `places` that are not `kept`, each with whether the seats give it a whole vote.

    Those that get one come first, and each part rises. A seat with no reply gives nothing.
    """
