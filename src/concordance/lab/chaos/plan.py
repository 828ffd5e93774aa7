"""Draws the episodes of a run. A seed fixes them all; only their timing depends on the machine.

An episode is a few overlapping faults, often with a recalibration among them. The cluster is
repaired between episodes, and no episode loses more than a minority of the hubs' disks.
"""

import random
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal, get_args

from concordance.lab.chaos.history import Fault, FaultKind
from concordance.lab.chaos.rig import one_way, two_way

Side = Literal["hubs", "nodes"]
# "first": the faults strike a calibration that is under way. "amid": it starts while they hold.
Timing = Literal["none", "first", "amid"]

# Either side of the 1 s after which a link is quiet, and of the 4 s after which it is closed.
_HOLDS_S = (0.0, 0.3, 1.5, 2.5, 5.0)
# The last two put every certificate out of date.
_SHIFTS_S = (-90, 90, 86_400, -30 * 86_400, 20 * 365 * 86_400)


@dataclass(frozen=True)
class Episode:
    faults: tuple[Fault, ...]
    gaps_s: tuple[float, ...]  # after each fault is injected, then after each is mended
    mending_order: tuple[int, ...]
    timing: Timing
    calibrating: tuple[str, ...]  # two hubs race
    lead: float  # when the first fault strikes, as a share of a calibration's usual length
    reindexed: tuple[str, ...]  # nodes that offer a new snapshot to this calibration
    seed: int  # for the choice of questions and documents


class Planner:
    def __init__(
        self,
        seed: int,
        hubs: Sequence[str],
        nodes: Sequence[str],
        liars: Collection[str],
        budget: int,
    ) -> None:
        self._random = random.Random(seed)
        self._hubs, self._nodes, self._budget = list(hubs), list(nodes), budget
        self._liars = [name for name in nodes if name in liars]
        self._honest = [name for name in nodes if name not in liars]
        self._deck: list[tuple[FaultKind, Side]] = []

    def episodes(self) -> Iterator[Episode]:
        draw = self._random
        while True:
            faults = self._faults(draw.randint(1, 3))
            timing: Timing = draw.choice(("none", "first", "first", "amid"))
            gaps_s = [draw.uniform(0, 0.5) for _ in range(2 * len(faults))]
            gaps_s[len(faults) - 1] = draw.choice(_HOLDS_S)
            calibrating = [] if timing == "none" else self._some(self._hubs, draw.choice((1, 1, 2)))
            yield Episode(
                faults,
                tuple(gaps_s),
                tuple(draw.sample(range(len(faults)), len(faults))),
                timing,
                tuple(calibrating),
                1 - draw.random() ** 2,  # mostly late, where the epoch is saved and activated
                self._some(self._honest, draw.randint(0, self._spare) if calibrating else 0),
                draw.getrandbits(32),
            )

    @property
    def _spare(self) -> int:
        return max(0, self._budget - len(self._liars))

    def _faults(self, count: int) -> tuple[Fault, ...]:
        """No process is killed or paused twice over."""
        faults: list[Fault] = []
        stopped: set[str] = set()
        spare_disks = (len(self._hubs) - 1) // 2
        # One group for the whole episode, so that its faults together often stay within budget.
        nodes = self._group()
        for _ in range(count):
            kind, side = self._deal()
            if kind in ("partition", "one-way"):
                faults.append(self._partition(kind, side, nodes))
            elif kind == "clock":
                names = nodes if side == "nodes" else self._few(self._hubs, len(self._hubs))
                faults.append(Fault(kind, names, shift_s=self._random.choice(_SHIFTS_S)))
            else:
                loses_hub_disks = side == "hubs" and kind in ("wipe", "rollback")
                free = [n for n in (self._hubs if side == "hubs" else nodes) if n not in stopped]
                if side == "hubs":
                    names = self._few(free, spare_disks if loses_hub_disks else len(free))
                else:
                    names = tuple(free)
                spare_disks -= len(names) * loses_hub_disks
                stopped.update(names)
                faults += [Fault(kind, names)] if names else []
        return tuple(faults) or self._faults(count)

    def _deal(self) -> tuple[FaultKind, Side]:
        """From a shuffled deck, so that even a short run meets every kind."""
        if not self._deck:
            self._deck = [(kind, side) for kind in get_args(FaultKind) for side in get_args(Side)]
            self._random.shuffle(self._deck)
        return self._deck.pop()

    def _group(self) -> tuple[str, ...]:
        """Nodes that use up the budget along with the liars, or at times far more."""
        if self._random.random() < 0.3:
            count = self._random.choice((self._budget + 1, 2 * self._budget, len(self._nodes)))
            return self._some(self._nodes, max(count, 1))
        return self._some(self._honest, self._spare) + self._few(self._liars, len(self._liars))

    def _partition(self, kind: FaultKind, side: Side, nodes: tuple[str, ...]) -> Fault:
        draw = self._random
        hubs = self._few(self._hubs, max(1, len(self._hubs) // 2))
        rest = [name for name in self._hubs if name not in hubs]
        near: Sequence[str]
        if side == "nodes":
            near, far = nodes, draw.choice((self._hubs, list(hubs), rest or self._hubs))
        elif draw.random() < 0.5:
            near, far = hubs, rest + draw.choice(([], self._nodes))
        else:  # a split brain, each side with nodes of its own
            theirs = self._some(self._nodes, draw.choice((self._budget, len(self._nodes) // 2)))
            far = rest + [name for name in self._nodes if name not in theirs]
            near = hubs + theirs
            near, far = (near, far) if draw.random() < 0.5 else (far, list(near))
        if kind == "partition":
            cuts = two_way(near, far)
        else:
            cuts = one_way(near, far) if draw.random() < 0.5 else one_way(far, near)
        return Fault(kind, cuts=tuple(cut for cut in cuts if set(cut) & set(self._hubs)))

    def _some(self, names: Sequence[str], count: int) -> tuple[str, ...]:
        return tuple(sorted(self._random.sample(names, min(count, len(names)))))

    def _few(self, names: Sequence[str], most: int) -> tuple[str, ...]:
        """From one to `most`, and more often few."""
        count = min(self._random.randint(1, max(most, 1)) for _ in range(2))
        return self._some(names, min(count, most))
