"""From replies to arrays of levels, and from levels to votes."""

from collections.abc import Iterable, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from concordance.merge import _levels
from concordance.merge.levels import SUPPORT, UNNAMED
from concordance.merge.ramps import STEP_WIDTH, Ramp, Steps, sloped

Levels = NDArray[np.uint8]
Votes = NDArray[np.uint16]
Replies = Sequence[bytes | None]  # by member

CERTAIN = 1 << 30  # a chance of 1, in assured support


def gather(replies: Replies, also: Iterable[int] = ()) -> tuple[NDArray[np.uint16], Levels]:
    """The places that any reply or `also` names, rising, and their levels: (members, places)."""
    places, levels = _levels.gather(tuple(replies), tuple(also))
    shape = len(replies), len(places) // 2
    return np.frombuffer(places, np.uint16), np.frombuffer(levels, np.uint8).reshape(shape)


def votes(levels: Levels, ramp: Ramp, steps: Steps = ()) -> Votes:
    """Of any shape. With `steps`, each row has its own in place of the ramp."""
    if steps:
        return np.array([votes(*each) for each in zip(levels, ramps_of(steps), strict=True)])
    return table_of(ramp)[levels]  # `take` would first copy the levels, at eight times their size


def ramps_of(steps: Steps) -> list[Ramp]:
    """One for each node."""
    return [_ramp_to(each) for each in steps]


@lru_cache(maxsize=256)
def _ramp_to(step: int) -> Ramp:
    return sloped(step - STEP_WIDTH // 2, STEP_WIDTH)


def support_of(levels: Levels) -> NDArray[np.uint16]:
    """Their chances in whole 1,024ths, rounded down."""
    return votes(levels, SUPPORT)


@lru_cache(maxsize=256)
def table_of(ramp: Ramp) -> Votes:
    """A vote for every byte."""
    return np.pad(np.array(ramp, np.uint16), (0, UNNAMED + 1 - len(ramp)))
