"""The life of one consortium, all drawn from a seed: its shape, its liars, its work and its faults.

Callers ask throughout. Storms of faults meet the shifts' work, and after each the service must come
back by itself. The promises' checker and the shifts then judge the record. Last, every replica may
lose its disk, and the consortium be restored as the operator's manual says.
"""

import random
import threading
import time
from collections import Counter
from contextlib import suppress

from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.checker import check
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.sightings import watching_replicas
from concordance.lab.synth.workload import write_workload
from concordance.node.config import ScorerConfig
from concordance.wire.api import CalibrationRequest
from tests.simulation import audits
from tests.simulation.consortium import Consortium
from tests.simulation.machine.scheduler import START_S, world
from tests.simulation.plug_in import FACTORY
from tests.simulation.shifts import FAILURES, FIRST_CASES, SHIFTS, Tokens
from tests.simulation.storms import Storm

WITNESSED_FROM = 1_000  # such seeds have a budget with which replicas vote in views
_STORMS, _STORM_S = 3, 15.0
_RATE_PER_S = 4
_QUESTIONS = 96  # few, so that hubs and epochs can be compared on the same ones
_LIES = "hide", "plant", "garbage", "stall", "late", "hiccup"
_ERASURE_SPREADS_S = 7.0


class Threads:
    """Leaving the block waits for all, and raises the first one's error."""

    def __init__(self):
        self._threads, self._errors = [], []

    def start(self, work, *arguments):
        def run():
            try:
                work(*arguments)
            except Exception as error:
                self._errors.append(error)

        self._threads.append(threading.Thread(target=run))
        self._threads[-1].start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for thread in self._threads:  # which may grow meanwhile
            thread.join()
        if self._errors:
            raise self._errors[0]


class Story:
    def __init__(self, folder, seed):
        self._folder, self._seed = folder, seed
        self._dice = self.dice_for("story")
        self._budget = 1 if seed >= WITNESSED_FROM else 2
        self.backups, self.counts = [], Counter()
        self.may_have_reverted = False  # in an epoch that no reply named
        self._ambush = None

    def dice_for(self, purpose):
        return random.Random(f"{purpose} {self._seed}")

    def say(self, what):
        """The time is as in the processes' logs."""
        now_s = world.wall_s()
        print(f"{time.strftime('%M:%S', time.gmtime(now_s))},{now_s % 1 * 1000:03.0f} {what}")

    def acknowledged(self, what, hub):
        self.say(f"{what}, at {hub}")
        self.counts["acknowledged"] += 1
        if self._ambush:
            self._ambush(hub)

    def command(self, *words):
        """It may fail, but only with a message."""
        done = self.consortium.command(*words, check=False)
        said = (done.stderr or done.stdout).strip().rpartition("\n")[2]
        self.say(f"{' '.join(words[:2])} on {words[2].parent.name} gave {done.returncode}: {said}")
        assert "Traceback" not in done.stderr, done.stderr
        return done

    def back_up(self, hub):
        path = self._folder / f"backup-{next(world.numbers)}.zip"
        done = self.command("hub", "backup", self.consortium.cluster.config_path(hub), path)
        if not done.returncode and not done.stderr:
            self.backups.append(path)

    def restore(self, hub, path):
        self.say(f"restore of {path.name} on {hub}")
        self.counts["restores"] += 1
        self.consortium.command("hub", "restore", self.consortium.cluster.config_path(hub), path)

    def broken_promises(self):
        with self._drawn_consortium() as self.consortium:
            self.history = self.consortium.history
            self._begin()
            broken = self._weather_storms()
            if not broken and self._dice.random() < 0.5:
                broken = self._lose_every_disk()
            self.counts.update(
                calls=len(self.history.calls),
                answers=len(self.history.answers()),
                faults=len(self.history.injections),
                epochs=len(self.history.epochs),
                seconds=round(world.now_s - START_S),
            )
            return broken

    def _drawn_consortium(self):
        dice, workload = self._dice, self._folder / "workload"
        write_workload(workload, hospitals=dice.choice([7, 8]), documents=300, seed=0, plain=True)
        world.latency_s = dice.choice([0.0003, 0.002, 0.02])
        shape = {"hubs": dice.choice([3, 3, 3, 3, 5]), "answering_hubs": dice.choice([0, 0, 1])}
        shape["bridge_s"] = dice.choice([0, 5, 5, 60])
        shape["budget"] = self._budget
        self.say(f"{shape}, and {world.latency_s * 1000} ms between hosts")
        return Consortium(self._folder / "cluster", workload, **shape)

    def _begin(self):
        dice, consortium, cluster = self._dice, self.consortium, self.consortium.cluster
        self.history.questions = dice.sample(self.history.questions, _QUESTIONS)
        for name in cluster.processes:
            world.host(name).sync_s = dice.choice([0.0002, 0.002, 0.02])
        nodes = dice.sample(cluster.nodes, len(cluster.nodes))
        self.liars = nodes[: min(dice.choice([0, 0, 1, 2]), self._budget)]
        self.plug_ins = nodes[-dice.randint(1, 2) :]
        self.changing, self.spare = nodes[3], nodes[4] if len(nodes) > 7 else None
        for name in self.plug_ins:
            cluster.configure(name, scorer=ScorerConfig(FACTORY, dice.choice([1, 4])))
        consortium.up()
        if self.liars:
            self.say(f"{' and '.join(self.liars)} will {(lie := dice.choice(_LIES))}")
            consortium.enlist(self.liars, lie)
        consortium.first_epoch(FIRST_CASES, force=True)
        self.back_up(cluster.replicas[0])
        consortium.copy_disks(*cluster.processes)
        self._shifts = [kind(self) for kind in SHIFTS]

    def _weather_storms(self):
        consortium = self.consortium
        with (
            watching_replicas(consortium.cluster, self.history),
            calling(consortium.cluster, self.history, _RATE_PER_S),
        ):
            for _ in range(_STORMS):
                self._storm()
                if obstacle := self._calm():
                    return [obstacle]
                if self._dice.random() < 0.5:
                    consortium.copy_disks(self._dice.choice(consortium.hubs))
            if obstacle := self._recalibrate():
                return [obstacle]
        return [*self._verdict(is_restored=False), *audits.unmet(consortium)]

    def _storm(self):
        storm, until_s = Storm(self, self._dice), time.monotonic() + _STORM_S
        working = self._dice.sample(self._shifts, self._dice.randint(2, 6))
        tokens = next(each for each in self._shifts if isinstance(each, Tokens))

        def work(shift):
            while time.monotonic() < until_s:
                with suppress(*FAILURES):
                    shift.step(shift.dice.choice(self.consortium.cluster.replicas))
                time.sleep(shift.dice.uniform(0, 2 * shift.pause_s) / 2)

        def try_tokens(hub):
            while time.monotonic() < until_s:
                tokens.try_revoked(hub)
                time.sleep(1)

        with Threads() as threads:
            self._ambush = lambda hub: storm.ambush(hub, threads)
            for shift in working:
                threads.start(work, shift)
            for hub in self.consortium.hubs:
                threads.start(try_tokens, hub)
            storm.blow(until_s, threads)
            self._ambush = None

    def _calm(self):
        self.say("calm")
        orders = self.history.orders
        held = {self.spare, *(each.name for each in orders if each.kind == "quarantine")}
        if not (obstacle := self.consortium.settle(excused=held).obstacle):
            for shift in self._shifts:
                shift.tidy()
            obstacle = self.consortium.settle().obstacle
        if obstacle:
            print(self.consortium.command("status", check=False).stdout)
        return obstacle and f"progress: a minute after the faults ended, {obstacle}"

    def _recalibrate(self):
        hub = self._dice.choice(self.consortium.cluster.replicas)
        done = self.consortium.calibrate(hub, CalibrationRequest(force=True))
        if done.outcome != "acknowledged":
            return (
                f"progress: with no fault left, a calibration ended {done.detail or done.outcome}"
            )
        return self._calm()

    def _lose_every_disk(self):
        consortium, cluster = self.consortium, self.consortium.cluster
        with calling(cluster, self.history, _RATE_PER_S):
            time.sleep(_ERASURE_SPREADS_S)
            self.say("every replica loses its disk")
            loss = consortium.inject(Fault("wipe", tuple(cluster.replicas)))
            if self._dice.random() < 0.5:
                self.say("and every node its power")
                consortium.mend(consortium.cut_power(*cluster.nodes, by_chance=True))
            away = tuple(self._dice.sample(cluster.nodes, self._dice.choice([0, 0, 1, 3])))
            absence = consortium.inject(Fault("kill", away))
            self.restore(self._dice.choice(cluster.replicas), self._dice.choice(self.backups))
            consortium.mend(loss)
            time.sleep(5)
            if len(away) == 3:
                self.say(f"the hubs resume without {' '.join(away)}")
                consortium.command("hub", "resume", cluster.directory)
                time.sleep(2)
            consortium.mend(absence)
            time.sleep(10)  # for the nodes to link, and to bring the orders back
            if obstacle := self._recalibrate():
                return [obstacle]
        return list(self._verdict(is_restored=True))

    def _verdict(self, is_restored):
        may_go_back = is_restored or self.may_have_reverted
        for each in check(self.history):
            is_excused = each.promise == "progress"  # which `_calm` judges, whatever the weather
            is_excused |= is_restored and each.promise == "P3 durability"
            is_excused |= may_go_back and "scores that had been replaced" in each.detail
            if not is_excused:
                yield f"{each.promise}: {each.detail}"
        for shift in self._shifts:
            yield from shift.unmet(is_restored)
