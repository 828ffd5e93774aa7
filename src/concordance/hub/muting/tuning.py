"""The choices that a calibration makes: the power, and the nodes to mute."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from concordance.epoch.record import EpochRecord, Mute, ScoredQuestion


class Choice(NamedTuple):
    power: int
    muted: tuple[Mute, ...]
    released: tuple[Mute, ...]
    notes: list[str]


def choose(
    set_aside: Sequence[ScoredQuestion],
    members: Sequence[str],
    budget: int,
    alpha: float,
    down: Collection[int],
    previous: EpochRecord | None,
    now_s: int,
) -> Choice:
    """The bare rule, without the nodes that were down."""
    detail = "it answered under half of the calibration questions"
    return Choice(
        1, tuple(Mute(members[seat], "down", detail, now_s, None) for seat in down), (), []
    )
