"""Visits the states that the real `Views` and `Quorum` can reach, to see if a saved write is lost.

There is one write, which any voter may take at any time. Its votes are never forgotten, so a late
count is covered, and it spreads only when it has to. A step is a proposal of any majority, one
report, one stage, a read or a write of the witnesses, a vote, a recovery from all the others, or a
restart on the same, an older or an empty disk. Small scopes are searched in full, and large ones by
random walks.

    python -m tests.epoch.view_explorer    # every scope, with its size and time
"""

import random
import time
from collections import Counter, deque
from dataclasses import dataclass
from itertools import combinations
from typing import NamedTuple

from concordance.epoch.views import (
    NOBODY,
    Kept,
    Setup,
    Stage,
    Terms,
    View,
    Views,
    Witnesses,
    replicas_of,
)
from tests.epoch.observer import Table, Violation, cache_pure_methods

# One honest node stands for each set of witnesses. test_views.py checks the counting.
OLD, NEW = Witnesses(("old",)), Witnesses(("other",))
TWO, THREE, FOUR, FIVE = map(tuple, ("AB", "ABC", "ABCD", "ABCDE"))
USUAL, GROWN = Setup(THREE, OLD), Setup(THREE, OLD, 1)
LOST = "a saved write is lost"
SEARCHED_STEPS = "hears", "goes_on", "proposes", "recovers", "votes", "restarts"
STRAY_STEPS = *SEARCHED_STEPS, *["hears", "reads", "stores", "steps", "votes"] * 2


@dataclass(frozen=True)
class Scope:
    """`plan` has the proposals and restarts in order. Any other steps may come between them.

    "AC" is A's proposal of itself and C, "AC+" the same for the last of the setups, and "?" any
    proposal. "a" is a restart of A, and "!" any restart. With no plan, they come at any time.
    If the last setup has a statement, a restart reads that, and the replicas that it removes count
    as lost disks until the first setup is over.
    """

    plan: str = ""
    first: Setup = USUAL
    wanted: tuple[Setup, ...] = ()  # others that a proposal may ask for
    founder: str = ""  # it was once the only replica, and its disk may go back to then
    newcomer: str = ""  # it was added, but has never joined a view


class Hub(NamedTuple):
    views: int
    has: bool = False  # the write
    shown: frozenset[str] = frozenset()  # the others that had it at their last report
    is_voter: bool = True  # it answers reads and vouches to nodes
    is_damaged: bool = False


class World(NamedTuple):
    hubs: tuple[Hub, ...]
    turn: int = 0  # how many proposals and restarts there have been
    notes: frozenset = frozenset()  # a witness, a replica and a number
    votes: frozenset = frozenset()  # a quorum's view, and a voter
    owed_from: int = 0  # once the write is saved, the first view whose members must all have it


class Explorer:
    def __init__(self, scope, views=Views, is_met=lambda quorum, voters: quorum.is_met(voters)):
        self.scope, self.new_views, self.is_met = scope, views, is_met
        self.setups = scope.first, *scope.wanted
        self.names = sorted(replicas_of(self.setups))
        self.table = Table()
        self.empty = {  # a new replica's configuration lists it
            name: Kept(Terms(0, True, (Setup(setup.replicas),)))
            for setup in reversed(self.setups)
            for name in setup.replicas
        }
        self.counts, self._forgets = Counter(), False
        self._cut = set()
        self._majorities = [
            (wanted, members)
            for wanted in self.setups
            for count in range(len(self.names))
            for members in combinations(self.names, count + 1)
            if 2 * len({*members} & {*wanted.replicas}) > len(wanted.replicas)
        ]
        cache_pure_methods(self)

    def search(self):
        """Returns the number of states."""
        start, self._forgets = self._start(), True
        came_from, queue = {start: None}, deque([start])
        while queue:
            world = queue.popleft()
            for label, after in self._steps(world):
                if after not in came_from:
                    came_from[after] = world, label
                    queue.append(after)
                    if self._is_lost(after):
                        trace = []
                        while came_from[after]:
                            after, label = came_from[after]
                            trace.append(label)
                        raise Violation("\n".join([LOST, *map(str, trace[::-1])]))
        return len(came_from)

    def walk(self, seed, stretches=40):
        """Disks may go back to any that they ever were. In each stretch, others are away."""
        dice, world, trace = random.Random(seed), self._start(), []
        disks = [{(self.empty[name], False): None} for name in self.names]
        for _ in range(stretches):
            if world.owed_from and dice.random() < 0.5:  # another write takes its place
                self.counts["saved"] += 1
                hubs = tuple(hub._replace(has=False, shown=frozenset()) for hub in world.hubs)
                world = world._replace(hubs=hubs, owed_from=0)
                disks = [{(kept, False): None for kept, _ in each} for each in disks]
            away = set(dice.sample(self.names, dice.choice((0, 1, 1, len(self.names) // 2))))
            for kind, name in self._stretch(dice, away):
                at = self.names.index(name)
                self._cut = {*self.names} - away if name in away else away
                disks[at][self._views(world.hubs[at]).kept, world.hubs[at].has] = None
                older = list(disks[at])[-dice.choice((3, 6, 12, 1000)) :][:1]
                steps = getattr(self, kind)(world, at, older)
                if steps := [step for step in steps if self._cut.isdisjoint(step[0])]:
                    longest = max(len(label) for label, _ in steps) * (dice.random() < 0.9)
                    label, after = dice.choice([e for e in steps if len(e[0]) >= longest])
                    trace += [(name, kind, *label)] * (after != world)
                    if self._is_lost(world := after):
                        raise Violation("\n".join([f"seed {seed}: {LOST}", *map(str, trace)]))
            self.counts["changed"] += self._terms(world).setups != (self.scope.first,)

    def follow(self, script):
        """For a run that a search takes minutes to find. A word is a step and who takes it in turn.

        `proposes:AC+` is as in a plan, in `hears:AC` A hears C, and a restart is on the first disk.
        """
        world = self._start()
        for kind, _, names in (word.partition(":") for word in script.split()):
            for name in names[:1] if kind in ("proposes", "hears") else names:
                at = self.names.index(name)
                steps = list(getattr(self, kind)(world, at, [(self._first[at], False)]))
                if kind == "hears":
                    steps = [each for each in steps if each[0] == (names[1],)]
                elif kind == "proposes":
                    steps = [each for each in steps if {*each[0]} == {*names} - {"+"}]
                    steps = steps[-1:] if "+" in names else steps[:1]
                world = steps[-1][1] if steps else world
                if self._is_lost(world):
                    raise Violation(LOST)

    def _stretch(self, dice, away):
        """What replicas would do, in part, and with any other steps in between."""

        def by_all(*kinds):
            return [(kind, name) for kind in kinds for name in dice.sample(here, len(here))]

        here = [name for name in self.names if name not in away]
        steps = [("restarts", name) for name in self.names if dice.random() < 0.2]
        steps += by_all("hears", "recovers", *["reads"] * (dice.random() < 0.3))
        if dice.random() < 0.85:
            steps += [("proposes", dice.choice(here)), *by_all(*["goes_on"] * 6)]
        steps = [each for each in steps + by_all("votes") if dice.random() < 0.97]
        del steps[dice.choice((len(steps), dice.randrange(len(steps) + 1))) :]
        for _ in range(dice.choice((0, 3, 12))):
            stray = dice.choice(STRAY_STEPS), dice.choice(self.names)
            steps.insert(dice.randrange(len(steps) + 1), stray)
        return steps

    def _start(self):
        """Every replica has loaded the first view, unless the setup has no witnesses."""
        first, hubs = self.scope.first, []
        members = [name for name in first.replicas if name != self.scope.newcomer]
        view = View(1, tuple((name, name) for name in members), (first,))
        for name in self.names:
            views = self.new_views(name, name, self.empty[name])
            if name in members and first.witnesses.names:
                views = self.new_views(name, name, Kept(Terms(1, True, (first,)), 1, 1))
                views._set(view=view, stage=Stage.LOADED, is_trusted=True)
            if name in members:
                views.note_recovered()
            hubs.append(Hub(self.table.add_object(views), is_voter=name in members))
        self._first = [self._views(hub).kept for hub in hubs]
        notes = ((each, *note) for each in first.witnesses.names for note in view.notes.items())
        return World(tuple(hubs), notes=frozenset(notes))

    def _views(self, hub):
        return self.table.values[hub.views]

    def _terms(self, world):
        terms = (self._views(hub).kept.terms for hub in world.hubs)
        return max((each for each in terms if each.view), default=self._first[0].terms)

    def _is_lost(self, world):
        """Whether a member or a majority of voters lack it. A setup that is over learns of that."""
        if not world.owed_from:
            return False
        for hub in world.hubs:
            report = self._views(hub).report
            if (
                report.stage == Stage.LOADED
                and report.view.number >= world.owed_from
                and not hub.has
            ):
                return True
        without = {
            n for n, h in zip(self.names, world.hubs, strict=True) if h.is_voter and not h.has
        }
        setups = self._terms(world).setups
        return all(
            2 * len(without.intersection(each.replicas)) > len(each.replicas) for each in setups
        )

    def _steps(self, world):
        for at, name in enumerate(self.names):
            for kind in SEARCHED_STEPS:
                for label, after in getattr(self, kind)(world, at, [(self._first[at], False)]):
                    yield (name, kind, *label), after

    def _is_due(self, world, *words):
        plan = self.scope.plan.split()
        return not plan or any(each in words for each in plan[world.turn : world.turn + 1])

    def _with(self, world, at, hub, **fields):
        if self._views(hub).report.is_trusted:
            hub = hub._replace(is_voter=True, is_damaged=False)
        return world._replace(hubs=(*world.hubs[:at], hub, *world.hubs[at + 1 :]), **fields)

    def _hearing(self, world, hub, names):
        for name in sorted({*names} - {self._views(hub).name} - self._cut):
            theirs = world.hubs[self.names.index(name)]
            shown = hub.shown | {name} if theirs.has else hub.shown - {name}
            hub = hub._replace(views=self.pure_hear(hub.views, theirs.views), shown=shown)
        return hub

    def _forgetting(self, hub):
        """A search keeps no report, since a step on an old one could as well have come sooner."""
        if self._forgets:
            return hub._replace(views=self.pure_forget(hub.views), shown=frozenset())
        return hub

    # The kinds of step. Each yields labels and worlds.

    def hears(self, world, at, disks):
        for other in self.names:
            hub = self._forgetting(self._hearing(world, world.hubs[at], [other]))
            yield (other,), self._with(world, at, hub)

    def reads(self, world, at, disks):
        hub = world.hubs[at]
        yield (), self._with(world, at, hub._replace(views=self.pure_read(hub.views, world.notes)))

    def stores(self, world, at, disks):
        yield (), world._replace(notes=self.pure_step(world.hubs[at].views, world.notes)[1])

    def steps(self, world, at, disks):
        hub = world.hubs[at]
        before, (after, _) = self._views(hub), self.pure_step(hub.views, world.notes)
        loads = self.table.values[after].report.stage == Stage.LOADED != before.report.stage
        has = hub.has or (loads and bool(hub.shown & before.view.members))
        yield (), self._with(world, at, self._forgetting(hub._replace(views=after, has=has)))

    def goes_on(self, world, at, disks):
        """Hears the members, and takes a step, with whatever it must read or store for that."""
        hub = world.hubs[at]
        if self._views(hub).is_open:
            return
        hub = self._hearing(world, hub, self._views(hub).view.members)
        if (views := self._views(hub)).unread(views.view):
            hub = hub._replace(views=self.pure_read(hub.views, world.notes))
        if views.report.stage == Stage.JOINED and views.unstored(views.view, set()):
            offered = self.pure_step(self.pure_step(hub.views, frozenset())[0], world.notes)[1]
            world = world._replace(notes=offered)
        yield from self.steps(self._with(world, at, hub), at, disks)

    def proposes(self, world, at, disks):
        name = self.names[at]
        for wanted, members in self._majorities:
            word = name + "".join(members).replace(name, "") + "+" * (wanted != self.scope.first)
            if wanted.statement < self._views(world.hubs[at]).kept.terms.setups[-1].statement:
                continue
            if name in members and self._cut.isdisjoint(members) and self._is_due(world, word, "?"):
                hub = self._hearing(world, world.hubs[at], members)
                hub = self._forgetting(
                    hub._replace(views=self.pure_propose(hub.views, members, wanted))
                )
                yield members, self._with(world, at, hub, turn=world.turn + 1)

    def recovers(self, world, at, disks):
        """From all the others, as one step, since explorer.py covers that exchange.

        Whoever could still count its earlier votes holds the write, and is among those. So either
        it gets the write back, or those votes are void, which is the case to explore.
        """
        hub, heard = world.hubs[at], frozenset()
        while not hub.is_voter and (unheard := self.pure_quorum(hub.views).replicas - heard):
            hub, heard = self._hearing(world, hub, unheard), heard | unheard
        if self.names[at] in heard and self.pure_quorum(hub.views).is_open:
            has = hub.has or bool(hub.shown & heard)
            hub = hub._replace(views=self.pure_recovered(hub.views), has=has, is_voter=True)
            votes = frozenset(each for each in world.votes if each[1] != self.names[at])
            yield tuple(heard), self._with(world, at, self._forgetting(hub), votes=votes)

    def votes(self, world, at, disks):
        quorum = self.pure_quorum((hub := world.hubs[at]).views)
        if world.owed_from or not (quorum.may_vote and hub.is_voter):
            return
        if quorum.members:
            votes = world.votes | {(quorum.view, self.names[at])}
            is_saved = self.is_met(quorum, {name for view, name in votes if view == quorum.view})
            after = self._with(world, at, hub._replace(has=True), votes=votes)
            saved = after._replace(votes=frozenset(), owed_from=self._views(hub).kept.loaded)
            yield (), saved if is_saved else after
            return
        pairs = list(zip(self.names, world.hubs, strict=True))
        owed_from = self._views(hub).kept.terms.view + 1
        able = [
            name for name, hub in pairs if hub.is_voter and self.pure_quorum(hub.views) == quorum
        ]
        for voters in combinations(able, len(quorum.replicas) // 2 + 1):
            hubs = tuple(hub._replace(has=hub.has or name in voters) for name, hub in pairs)
            yield voters, world._replace(hubs=hubs, votes=frozenset(), owed_from=owed_from)

    def restarts(self, world, at, disks):
        """In a search it reads the witnesses at once, which is when they show least."""
        hub, name = world.hubs[at], self.names[at]
        same = (kept := self._views(hub).kept), hub.has
        is_due = self._is_due(world, name.lower(), "!")
        if name == self.scope.founder:
            disks = [
                *disks,
                *((Kept(Terms(n, True, (Setup((name,)),)), n, n), False) for n in (0, 1)),
            ]
        for disk in dict.fromkeys([same, (kept, False), *disks]) if is_due else ():
            views = self.pure_start(name, f"{name}{world.turn}", disk[0])
            own = self.table.values[views]
            if self._forgets and own.unread(own.draft([name], self.scope.first)):
                views = self.pure_read(views, world.notes)
            started = Hub(views, disk[1], frozenset(), False, hub.is_damaged or disk != same)
            after = self._with(world, at, started, turn=world.turn + 1)
            if self._are_few_damaged(after):
                yield ("on its disk" if disk == same else "on an old disk",), after

    def _are_few_damaged(self, world):
        """A minority of each setup that is or may come to be in use."""
        damaged = {n for n, hub in zip(self.names, world.hubs, strict=True) if hub.is_damaged}
        first, last = {*self.setups[0].replicas}, self.setups[-1]
        setups = self.setups
        if last.statement and self._terms(world).setups == (last,):
            setups = (last,)
        elif last.statement and 2 * len(first - ({*last.replicas} - damaged)) > len(first):
            return False
        return all(2 * len(damaged.intersection(e.replicas)) < len(e.replicas) for e in setups)

    # The calls into the real code. Each is a function of its arguments alone, and is cached.

    def _changed(self, views, change):
        change(copy := self.table.copy(views))
        return self.table.add_object(copy)

    def pure_start(self, name, run, kept):
        views = self.new_views(name, run, kept)
        views.stated = self.setups[-1]
        return self.table.add_object(views)

    def pure_quorum(self, views):
        return self.table.values[views].quorum

    def pure_hear(self, views, theirs):
        other = self.table.values[theirs]

        def hear(own):
            own.hear(other.name, other.report)
            own.others = dict(sorted(own.others.items()))

        return self._changed(views, hear)

    def pure_recovered(self, views):
        return self._changed(views, lambda own: own.note_recovered())

    def pure_read(self, views, notes):
        def read(own):
            witnesses = {n for each in own.kept.terms.setups for n in each.witnesses.names}
            for witness, name, number in notes:
                if witness in witnesses:
                    own.hear_notes({name: number})
            own.note_read(witnesses)

        is_trusted = self.table.values[views].report.is_trusted
        return views if is_trusted else self._changed(views, read)

    def pure_step(self, views, notes):
        """Also returns the witnesses' notes once they have stored any that this run offers."""
        own = self.table.values[views]
        wanted = own.view.notes.items()
        partial = (each for each in own.view.setups if not own.view.members >= {*each.replicas})
        witnesses = {name for each in partial for name in each.witnesses.names}
        keepers = {w for w in witnesses if all((w, *note) in notes for note in wanted)}
        if own.report.stage == Stage.JOINED and {*wanted} <= {*own.kept.notes}:
            notes |= {(witness, *note) for witness in witnesses for note in wanted}
        return self._changed(views, lambda own: own.step(keepers, has_copied=True)), notes

    def pure_propose(self, views, members, wanted):
        return self._changed(views, lambda own: own.propose(own.draft(members, wanted)))

    def pure_forget(self, views):
        return self._changed(views, lambda own: own.others.clear())


SEARCHED = {
    "any restart, and any view": Scope("! ?"),
    "one is left out, and then another": Scope("AC AB"),
    "the only replica in both has restarted": Scope("AC a AB"),
    "it goes on without the one that it left out": Scope("AC a AC"),
    "a power cut": Scope("a b c AB"),
    "a restart in the full view": Scope("ABC a ABC"),
    "a view that its proposer forgot": Scope("CA CA a AB"),
    "other witnesses": Scope("ABC+ AC+ a AB", wanted=(Setup(THREE, NEW),)),
    "the first witnesses": Scope("ABC+ a AB+", Setup(THREE), (Setup(THREE, OLD),)),
    "the last witnesses": Scope("AC+ a AB", wanted=(Setup(THREE),)),
    "a replica is replaced": Scope("ABD+ a AC", wanted=(Setup(tuple("ABD"), OLD),)),
    "one of two is removed": Scope("! A+ !", Setup(TWO, OLD), (Setup(("A",), OLD, 1),)),
    "one of three is removed": Scope("AC ! AB+", wanted=(Setup(TWO, OLD, 1),)),
    "a crash as one of four is removed": Scope("! ABC+", Setup(FOUR), (Setup(THREE, NOBODY, 1),)),
    "one becomes two": Scope("! AB+ !", Setup(("A",)), (Setup(TWO, OLD, 1),)),
    "the founder's disk goes back": Scope("AC a AB", GROWN, founder="A"),
    "and another has never joined": Scope("a AC", GROWN, founder="A", newcomer="C"),
}
LARGE = {
    "any two views": Scope("? ?"),
    "any view, two restarts and a view": Scope("AC ! ! ?"),
    "any view, restart and view": Scope("? ! ?"),
}
WALKED = {
    "three replicas": Scope(),
    "five replicas": Scope("", Setup(FIVE, OLD)),
    "other witnesses, or none": Scope("", Setup(THREE), (Setup(THREE, OLD), Setup(THREE, NEW))),
    "a replica is replaced": Scope(wanted=(Setup(tuple("ABD"), OLD),)),
    "from three to five": Scope(wanted=(Setup(FIVE, NEW),)),
    "from three to five, with no witnesses": Scope("", Setup(THREE), (Setup(FIVE),)),
    "from four to three": Scope("", Setup(FOUR, OLD), (Setup(THREE, OLD, 1),)),
    "from four to three, with no witnesses": Scope("", Setup(FOUR), (Setup(THREE, NOBODY, 1),)),
    "from three to two": Scope(wanted=(Setup(TWO, OLD, 1),)),
}

if __name__ == "__main__":
    for name, scope in (SEARCHED | LARGE).items():
        began_s = time.process_time()
        states = Explorer(scope).search()
        print(f"{states:>10,} states {time.process_time() - began_s:6.1f} s  {name}", flush=True)
    for name, scope in WALKED.items():
        began_s, counts = time.process_time(), Counter()
        for seed in range(2_000):
            (explorer := Explorer(scope)).walk(seed)
            counts += explorer.counts
        print(f"{dict(counts)} {time.process_time() - began_s:6.1f} s  {name}", flush=True)
