"""Draws the episodes of a run. A seed fixes them all; only their timing depends on the machine.

An episode is a few overlapping faults, often with a recalibration among them. The cluster is
repaired between episodes, and no episode loses more than a minority of the replicas' disks.
"""

import itertools
import random
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Literal, get_args

from concordance.lab.chaos.history import Fault, FaultKind
from concordance.lab.chaos.rig import one_way, two_way

Side = Literal["hubs", "nodes"]

_STALE_HUB_EVERY = 6
# Either side of the 1 s after which a link is quiet, and of the 4 s after which it is closed.
_HOLDS_S = (0.0, 0.3, 1.5, 2.5, 5.0)
# The last two put every certificate out of date.
_SHIFTS_S = (-90, 90, 86_400, -30 * 86_400, 20 * 365 * 86_400)


@dataclass(frozen=True)
class Episode:
    """Faults that overlap, the order of mending them, and any calibrations among them."""

    faults: tuple[Fault, ...]
    gaps_s: tuple[float, ...]  # after each fault is injected, then after each is mended
    mending_order: tuple[int, ...]
    calibrating: tuple[str, ...]  # two hubs race
    # The faults that are in place before a calibration starts. It may then end before the rest.
    faults_before: int
    lead: float = 0  # with none before: when they strike, as a share of a calibration's length
    reindexed: tuple[str, ...] = ()  # nodes that offer a new snapshot to this calibration
    seed: int = 0  # for the choice of questions and documents


class Planner:
    """Draws episodes without end."""

    def __init__(
        self,
        seed: int,
        hubs: Sequence[str],
        nodes: Sequence[str],
        liars: Collection[str],
        budget: int,
        answering: Sequence[str] = (),
    ) -> None:
        """`answering` are those of the hubs that only answer."""
        self._random = random.Random(seed)
        self._hubs, self._nodes, self._budget = list(hubs), list(nodes), budget
        self._answering, self._replicas = answering, [h for h in hubs if h not in answering]
        self._liars = [name for name in nodes if name in liars]
        self._honest = [name for name in nodes if name not in liars]
        self._deck: list[tuple[FaultKind, Side]] = []

    def episodes(self) -> Iterator[Episode]:
        """Yields episodes without end. At fixed turns, one makes some hubs miss an epoch."""
        for number in itertools.count():
            is_due = number % _STALE_HUB_EVERY == 1 and len(self._replicas) > 2
            episode = self._stale_hub() if is_due else self._at_random()
            reindexed = self._random.randint(0, self._spare) if episode.calibrating else 0
            yield replace(
                episode,
                reindexed=self._some(self._honest, reindexed),
                seed=self._random.getrandbits(32),
            )

    def _at_random(self) -> Episode:
        draw = self._random
        faults = self._faults(draw.randint(1, 3))
        gaps_s = [draw.uniform(0, 0.5) for _ in range(2 * len(faults))]
        gaps_s[len(faults) - 1] = draw.choice(_HOLDS_S)
        return Episode(
            faults,
            tuple(gaps_s),
            mending_order=tuple(draw.sample(range(len(faults)), len(faults))),
            calibrating=self._some(self._replicas, draw.choice((0, 1, 1, 2))),
            faults_before=draw.choice((0, 0, len(faults))),
            lead=1 - draw.random() ** 2,  # mostly late, where the epoch is saved and activated
        )

    def _stale_hub(self) -> Episode:
        """Hubs miss an epoch and are then asked, which random faults seldom bring about.

        Half of the time, every node also forgets its pin and can reach only those hubs.
        """
        stale = (*self._few(self._replicas, (len(self._replicas) - 1) // 2), *self._answering)
        rest = [name for name in self._hubs if name not in stale]
        apart, calibrating = Fault("partition", cuts=two_way(stale, rest)), self._some(rest, 1)
        if self._random.random() < 0.5:
            return Episode((apart,), (0, 0), (0,), calibrating, faults_before=1)
        faults = (
            apart,
            Fault("partition", cuts=two_way(stale, self._nodes)),
            Fault("partition", cuts=two_way(rest, self._nodes)),
            Fault("kill", tuple(self._nodes), loses_pin=True),
        )
        long_s = max(_HOLDS_S)
        gaps_s = (0, long_s, 0, 0, 0, long_s, 0, 0)
        return Episode(faults, gaps_s, (3, 1, 2, 0), calibrating, faults_before=2)

    @property
    def _spare(self) -> int:
        return max(0, self._budget - len(self._liars))

    def _faults(self, count: int) -> tuple[Fault, ...]:
        """No process is killed or paused twice over."""
        faults: list[Fault] = []
        stopped: set[str] = set()
        spare_disks = (len(self._replicas) - 1) // 2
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
