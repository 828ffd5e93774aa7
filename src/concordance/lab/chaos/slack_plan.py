"""Draws the episodes that test P6. The liars fill the budget, and honest nodes go missing too.

Each episode begins with the liars' trick alone, since within P1 they must get nothing refused.
"""

import math
import random
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeVar, get_args

from concordance.lab.chaos.history import Fault, Trick
from concordance.lab.chaos.rig import one_way

Theme = Literal["stalls", "failures", "stalls and failures", "crashes", "more stalls"]
Upset = Literal["calibration", "kill", "pause"]

RECOVERY_S = 0.2  # from the end of a stall until its node is taken to be back
_TRICK_ALONE_S = 1.5
_LENGTH_S = 7.0
_SHORTEST_STALL_S, _LONGEST_STALL_S = 0.05, 2.0

Card = TypeVar("Card")


class Timed(NamedTuple):
    """A fault, with its start and end in seconds from the start of its episode."""

    fault: Fault
    from_s: float
    until_s: float


@dataclass(frozen=True)
class SlackEpisode:
    """Faults on honest nodes, with perhaps a trick by the liars and an upset of one hub."""

    theme: Theme
    faults: tuple[Timed, ...]
    trick: Trick | None
    players: tuple[str, ...]  # the liars that play the trick
    upset: Upset | None  # what happens to `hub` meanwhile
    hub: str
    seed: int  # for the choice of calibration questions


class SlackPlanner:
    """Draws episodes without end."""

    def __init__(
        self,
        seed: int,
        hubs: Sequence[str],
        nodes: Sequence[str],
        liars: Collection[str],
        slack: int,
    ) -> None:
        self._random = random.Random(seed)
        self._hubs, self._slack = list(hubs), slack
        self._liars = [name for name in nodes if name in liars]
        self._honest = [name for name in nodes if name not in liars]

    def episodes(self) -> Iterator[SlackEpisode]:
        """Yields episodes without end, dealing out the themes, tricks and upsets."""
        draw = self._random
        themes: Iterator[Theme] = self._dealt(("stalls", *get_args(Theme)))
        tricks: Iterator[Trick | None] = self._dealt((None, None, *get_args(Trick)))
        upsets: Iterator[Upset | None] = self._dealt((None, None, *get_args(Upset)))
        for theme, trick, upset in zip(themes, tricks, upsets, strict=True):
            faults, hub = self._faults(theme), draw.choice(self._hubs)
            if upset in ("kill", "pause"):
                from_s = draw.uniform(_TRICK_ALONE_S, _LENGTH_S - _LONGEST_STALL_S)
                faults.append(Timed(Fault(upset, (hub,)), from_s, from_s + self._stall_s()))
            count = draw.choice((len(self._liars), draw.randint(1, max(len(self._liars), 1))))
            players = tuple(self._liars[:count]) if trick else ()
            seed = draw.getrandbits(32)
            yield SlackEpisode(theme, tuple(faults), trick, players, upset, hub, seed)

    def _dealt(self, deck: Sequence[Card]) -> Iterator[Card]:
        """From shuffled decks, so that even a short run meets every kind."""
        while True:
            yield from self._random.sample(deck, len(deck))

    def _faults(self, theme: Theme) -> list[Timed]:
        def lasting(fault: Fault) -> list[Timed]:
            return [Timed(fault, _TRICK_ALONE_S, _LENGTH_S)]

        slack = self._slack
        match theme:
            case "stalls":
                return self._stalls(slack)
            case "more stalls":
                return self._stalls(slack + 1)
            case "crashes":
                return lasting(Fault("kill", tuple(self._random.sample(self._honest, slack))))
            case "failures":
                return lasting(Fault("fail", count=slack))
            case "stalls and failures":
                return lasting(Fault("fail", count=1)) + self._stalls(max(slack - 1, 1))

    def _stalls(self, at_once: int) -> list[Timed]:
        """Chains of stalls side by side, each on its own share of the honest nodes."""
        draw, stalls = self._random, []
        for chain in range(min(at_once, len(self._honest))):
            from_s = _TRICK_ALONE_S
            while from_s < _LENGTH_S:
                name, hubs = [draw.choice(self._honest[chain::at_once])], self._hubs
                cuts = draw.choice((one_way(name, hubs), one_way([draw.choice(hubs)], name)))
                pause = Fault("pause", tuple(name))
                fault = draw.choice((pause, pause, Fault("one-way", cuts=cuts)))
                stalls.append(Timed(fault, from_s, from_s + self._stall_s()))
                from_s = stalls[-1].until_s + RECOVERY_S
        return stalls

    def _stall_s(self) -> float:
        return math.exp(self._random.uniform(*map(math.log, (_SHORTEST_STALL_S, _LONGEST_STALL_S))))
