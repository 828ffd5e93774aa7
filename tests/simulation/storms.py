"""Overlapping faults, drawn at random, within what the promises assume.

So only a minority of replicas lose their disks in one storm. Some faults are ambushes, which come
just as something has been acknowledged, when a write that was not waited for would be lost.
"""

import time
from contextlib import contextmanager

from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import one_way
from tests.simulation.machine.scheduler import world

_GAP_S = 2.5  # between faults, on average
_AMBUSH_CHANCE = 0.2


class Storm:
    def __init__(self, story, dice):
        self._story, self._dice, self._consortium = story, dice, story.consortium
        cluster = story.consortium.cluster
        self._hubs, self._nodes, self._replicas = cluster.hubs, cluster.nodes, cluster.replicas
        self._everyone = list(cluster.processes)
        minority = dice.sample(self._replicas, (len(self._replicas) - 1) // 2)
        steady = [name for name in self._nodes if name != story.changing]
        self._may_lose_disks = [*minority, *cluster.answering, dice.choice(steady)]
        self._struck = set()  # a process has one such fault at a time
        kinds = [self._kill, self._cut_power, self._pause, self._lose_disk, self._partition]
        kinds += [self._strand_hub, self._shift_clock, self._spoil_disk, self._slow_plug_in]
        kinds += [self._stop]
        self._kinds = dice.sample(kinds, dice.randint(3, len(kinds)))  # so that each goes deeper

    def blow(self, until_s, threads):
        while time.monotonic() < until_s:
            threads.start(self._dice.choice(self._kinds))
            time.sleep(self._dice.expovariate(1 / _GAP_S))

    def ambush(self, hub, threads):
        if self._dice.random() < _AMBUSH_CHANCE:
            if hub in self._may_lose_disks and self._dice.random() < 0.5:
                threads.start(self._lose_disk, hub)
            else:
                threads.start(self._cut_power, self._dice.choice([[hub], self._hubs]))

    def _some(self):
        dice = self._dice
        groups = [[dice.choice(self._hubs)]] * 4 + [[dice.choice(self._nodes)]] * 2
        groups += [dice.sample(self._everyone, dice.randint(2, 5)), self._hubs, self._nodes]
        return dice.choice([*groups, self._everyone])

    @contextmanager
    def _taking(self, names):
        taken = tuple(name for name in names if name not in self._struck)
        self._struck.update(taken)
        yield taken
        self._struck.difference_update(taken)

    def _hold(self, fault, injection=None, what=None, at_least_s=0.0):
        lasts_s = at_least_s + self._dice.choice([0.3, 3, 10]) * self._dice.random()
        senders, receivers = (" ".join(sorted({e[at] for e in fault.cuts})) for at in (0, 1))
        deaf = " ".join(other for one, other in fault.cuts if one == fault.cuts[0][0])
        who = " ".join(fault.names) or f"{senders} to {receivers}"
        who = f"{deaf} apart" if fault.kind == "partition" else who
        self._story.say(f"{what or fault.kind} for {lasts_s:.1f} s: {who}")
        injection = injection or self._consortium.inject(fault)
        time.sleep(lasts_s)
        self._consortium.mend(injection)

    def _strike(self, kind, names):
        with self._taking(names) as taken:
            if taken:
                self._hold(Fault(kind, taken))

    def _kill(self):
        self._strike("kill", self._some())

    def _stop(self):
        with self._taking(self._some()) as taken:
            if taken:
                began_s = time.monotonic()
                self._consortium.cluster.stop(*taken)
                (injection := self._consortium.inject(Fault("kill", taken))).started_s = began_s
                self._hold(injection.fault, injection, "stop")

    def _pause(self):
        self._strike("pause", self._some())

    def _spoil_disk(self):
        self._strike(self._dice.choice(["hang", "break"]), [self._dice.choice(self._hubs)])

    def _cut_power(self, names=None):
        with self._taking(names or self._some()) as taken:
            if taken:
                injection = self._consortium.cut_power(*taken, by_chance=True)
                self._hold(injection.fault, injection, "power cut")

    def _lose_disk(self, name=None):
        name = name or self._dice.choice(self._may_lose_disks)
        kind = self._dice.choice(["wipe", "rollback"])
        if kind == "rollback" or name not in self._replicas or not self._story.backups:
            return self._strike(kind, [name])
        with self._taking([name]) as taken:
            if taken:
                injection = self._consortium.inject(Fault("wipe", taken))
                if self._dice.random() < 0.5:
                    self._story.restore(name, self._dice.choice(self._story.backups))
                self._hold(injection.fault, injection)
        return None

    def _partition(self):
        side = self._dice.sample(self._everyone, self._dice.randint(1, len(self._everyone) // 2))
        rest = [name for name in self._everyone if name not in side]
        if self._dice.random() < 0.3:
            self._hold(Fault("one-way", cuts=one_way(*self._dice.sample([side, rest], 2))))
        else:
            self._hold(self._consortium.apart(side))

    def _strand_hub(self):
        """It keeps its nodes, and so goes on answering, but hears of no change."""
        hub = self._dice.choice(self._hubs)
        self._hold(self._consortium.apart([hub], self._hubs), at_least_s=3)

    def _shift_clock(self):
        shift_s = self._dice.choice([-1, 1]) * self._dice.choice([3, 100, 3600])
        self._hold(Fault("clock", (self._dice.choice(self._everyone),), shift_s=shift_s))

    def _slow_plug_in(self):
        """Within the deadline, so it is no fault that the checker must allow for."""
        host = world.host(self._dice.choice(self._story.plug_ins))
        host.scoring_s = self._dice.uniform(0, 0.1)
        time.sleep(self._dice.uniform(0, 5))
        host.scoring_s = 0.0
