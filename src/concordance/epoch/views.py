"""Which replicas save each write, so that a majority can go on after a restart without the rest.

A disk may be old, and nothing on it shows that. If any majority could save a write, the only good
copy might thus be on the replica that is away. So writes are saved by a *view*: some runs of
replicas, who must *all* vote. Each start, failure or return makes a new one, in which a member is

    joined      It has stopped voting in earlier views.
    witnessed   All have joined, and between them they hold every saved write. The *witnesses*, who
                are nodes, have stored a note for each replica that the view leaves out.
    loaded      All are witnessed, and it has copied what they hold. It votes.

A replica is *whole* if it has loaded a later view than any that left it out. It then has every
saved write, unless its disk is old. So a majority hold every one if they include a whole run that
has loaded a view, or more whole disks than may be old. They also know who is whole: any view that
voted shares a replica with them, and a run that is too young to remember it has read the witnesses.
A view of all the replicas needs no witnesses.

A note is stored by 3A + 1 of K witnesses, and read from K - A. Those share 2A + 1, so one shows it
while A lie and A have old disks. Where that is too much to ask, the witnesses are `NOBODY`. Any
majority then saves a write, and a start must hear from all the others, as protocol.py says.

The replicas and their witnesses are a *setup*. A view that changes it answers to the old and the
new together, and the old ends once all of its members have loaded it.

Nobody links to a replica that the authority has removed, so nobody may wait for one. A view with
*every* replica of a later statement therefore needs no other. Until it is loaded, a removed replica
counts as a lost disk. A run whose setup is older than its statement votes only in a new view, since
its disk may be from before others were added.

There are no sockets, disks or clocks here. The caller has one duty: `kept` must be on disk, and its
stores must go by `quorum`, before it sends `report`.
"""

import hashlib
from collections.abc import Collection, Iterable, Mapping, Set
from enum import IntEnum

import msgspec
from msgspec.structs import replace

from concordance.epoch.quorum import Quorum

Notes = Mapping[str, int]  # by replica, the highest view that has left it out


class Witnesses(msgspec.Struct, frozen=True, order=True, array_like=True):
    """The nodes that keep the notes, of which `budget` may lie, and as many have old disks."""

    names: tuple[str, ...] = ()
    budget: int = 0

    @classmethod
    def among(cls, names: Iterable[str], budget: int) -> "Witnesses":
        """These members, if they could still store a note with the budget or a third gone."""
        witnesses = cls(tuple(sorted(names)), budget)
        spare = len(witnesses.names) - (3 * budget + 1)
        return witnesses if budget and spare >= max(budget, len(witnesses.names) // 3) else NOBODY

    def lacking_to_store(self, keepers: Set[str]) -> int:
        """How many more must store a note."""
        needed = 3 * self.budget + 1 if self.names else 0
        return max(needed - sum(name in keepers for name in self.names), 0)

    def lacking_to_read(self, heard: Set[str]) -> int:
        """How many more must show their notes."""
        return max(sum(name not in heard for name in self.names) - self.budget, 0)


NOBODY = Witnesses()


class Setup(msgspec.Struct, frozen=True, order=True, array_like=True):
    """The replicas, and their witnesses."""

    replicas: tuple[str, ...]
    witnesses: Witnesses = NOBODY
    statement: int = 0  # the number of the authority's, by which the replicas became these


class Terms(msgspec.Struct, frozen=True, order=True, array_like=True):
    """The setups that a later view must answer to. The higher of two is the later."""

    view: int
    is_established: bool  # all the members of that view have loaded it, so one setup is left
    setups: tuple[Setup, ...]

    @property
    def is_open(self) -> bool:
        """Whether any majority saves a write."""
        return self.is_established and self.setups[0].witnesses == NOBODY


class View(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Some runs, each after its replica's name. The last setup is the one that it establishes."""

    number: int = 0
    runs: tuple[tuple[str, str], ...] = ()
    setups: tuple[Setup, ...] = ()

    @property
    def members(self) -> frozenset[str]:
        """The names of the runs' replicas."""
        return frozenset(name for name, _ in self.runs)

    @property
    def notes(self) -> dict[str, int]:
        """What its witnesses must store."""
        return dict.fromkeys(sorted(replicas_of(self.setups) - self.members), self.number)


class Stage(IntEnum):
    """How far a run has come in the highest view that it knows of."""

    OUTSIDE = 0
    JOINED = 1
    WITNESSED = 2
    LOADED = 3


class Kept(msgspec.Struct, frozen=True):
    """The content of the file `views`."""

    terms: Terms
    joined: int = 0
    loaded: int = 0
    notes: tuple[tuple[str, int], ...] = ()


class Report(msgspec.Struct, frozen=True):
    """What a run tells the others, whenever it changes."""

    run: str
    kept: Kept
    view: View = View()
    stage: Stage = Stage.OUTSIDE
    is_trusted: bool = False  # it has held every saved write at some time, whatever its disk was
    has_read: tuple[Witnesses, ...] = ()  # since it started


def replicas_of(setups: Iterable[Setup]) -> frozenset[str]:
    """Those that are in any of the setups."""
    return frozenset(name for setup in setups for name in setup.replicas)


class Views:
    """One run's part. After anything is heard, call `step`."""

    def __init__(self, name: str, run: str, kept: Kept) -> None:
        """`run` must differ from that of every other start of every replica."""
        self.name = name
        self.report = Report(run, kept)
        self.others: dict[str, Report] = {}
        self.stated = Setup(())  # the replicas by the newest statement that the caller has

    @property
    def kept(self) -> Kept:
        """What must be on disk."""
        return self.report.kept

    @property
    def view(self) -> View:
        """The highest that this run knows of."""
        return self.report.view

    @property
    def is_open(self) -> bool:
        """Whether any majority saves a write, and no view is being formed to end that."""
        return self.kept.terms.is_open and self.view.number <= self.kept.terms.view

    @property
    def is_formed(self) -> bool:
        """Whether writes can be saved, so long as the voters are there."""
        terms = self.kept.terms
        return self.is_open or (terms.is_established and terms.view == self.view.number)

    @property
    def is_outdated(self) -> bool:
        """Whether the authority has changed the replicas since the last setup."""
        last = self.kept.terms.setups[-1]
        return self.stated.statement > last.statement and self.stated.replicas != last.replicas

    @property
    def is_undercut(self) -> bool:
        """Whether a later view has left a member out, as when disks went back and notes did not."""
        return any(n in self.view.members and at > self.view.number for n, at in self.kept.notes)

    @property
    def quorum(self) -> Quorum:
        """What the replica's stores go by."""
        terms, view = self.kept.terms, self.view
        replicas = replicas_of(terms.setups)
        if self.is_open:
            name = f"after {terms.view}" if terms.view else ""
            is_sure = self.report.is_trusted or not self.is_outdated
            return Quorum(replicas, name, may_vote=self.name in replicas and is_sure)
        digest = hashlib.sha256(msgspec.msgpack.encode(view)).hexdigest()[:16]
        is_loaded = self.report.stage == Stage.LOADED
        return Quorum(replicas, f"{view.number} {digest}", view.members or replicas, is_loaded)

    def hear(self, sender: str, report: Report) -> None:
        """Takes another replica's report. Those of one run must come in order."""
        self.others[sender] = report
        if report.kept.terms.view:  # before any view, they are only what its configuration says
            self._keep(terms=max(self.kept.terms, report.kept.terms))
        self.hear_notes(dict(report.kept.notes))
        if report.view > self.view:
            self._set(view=report.view, stage=Stage.OUTSIDE)

    def hear_notes(self, notes: Notes) -> None:
        """Takes notes that a replica once wrote."""
        known = dict(self.kept.notes)
        known |= {name: number for name, number in notes.items() if number > known.get(name, 0)}
        self._keep(notes=tuple(sorted(known.items())))

    def note_read(self, heard: Set[str]) -> None:
        """These nodes have shown their notes since this run began, and `hear_notes` has them."""
        witnesses = (setup.witnesses for setup in self.kept.terms.setups)
        read = {each for each in witnesses if each.names and not each.lacking_to_read(heard)}
        self._set(has_read=tuple(sorted(read)))

    def note_recovered(self) -> None:
        """The stores have heard from all the other replicas, as protocol.py says."""
        if self.is_open and self.quorum.may_vote:
            self._set(is_trusted=True)

    def draft(self, members: Collection[str], wanted: Setup) -> View:
        """The next view, of these replicas' last known runs."""
        reports = {**self.others, self.name: self.report}
        numbers = (max(each.view.number, each.kept.joined) for each in reports.values())
        highest = max(*numbers, self.kept.terms.view, *dict(self.kept.notes).values())
        runs = tuple((name, reports[name].run) for name in sorted(members))
        setups = self.kept.terms.setups
        if not self.kept.terms.view:  # so each member has only the list that it first started with
            setups += tuple(e for name, _ in runs for e in reports[name].kept.terms.setups)
        earlier = (setup for setup in dict.fromkeys(setups) if setup != wanted)
        return View(highest + 1, runs, (*earlier, wanted))

    def propose(self, view: View) -> None:
        """Ends this run's part in any earlier view."""
        assert view > self.view
        self._set(view=view, stage=Stage.OUTSIDE)

    def absentees_needed(self, view: View) -> frozenset[str]:
        """If the members may lack a saved write, the replicas without whom nobody can tell."""
        last, setups = view.setups[-1], self.kept.terms.setups
        short = [setup for setup in setups if not self._hold_all(view, setup)]
        short += [each for each in view.setups if not _is_majority(view.members, each)]
        # Two changes on, later views may have had none of that setup's replicas but one old disk.
        short += [each for each in setups if _changes_between(each, last) > 1]
        needed = (last if _changes_between(each, last) else each for each in short)
        return replicas_of(needed) - view.members

    def unread(self, view: View) -> list[Witnesses]:
        """The witnesses that some member must still read."""
        young = [report for report in self._reports(view).values() if not report.is_trusted]
        partial = (each for each in self.kept.terms.setups if not view.members >= {*each.replicas})
        witnesses = (setup.witnesses for setup in partial if setup.witnesses.names)
        return [each for each in witnesses if any(each not in one.has_read for one in young)]

    def unstored(self, view: View, keepers: Set[str]) -> list[Witnesses]:
        """The witnesses of whom too few are among the `keepers` of the view's notes."""
        partial = (each for each in view.setups if not view.members >= {*each.replicas})
        return [each.witnesses for each in partial if each.witnesses.lacking_to_store(keepers)]

    def step(self, keepers: Set[str], *, has_copied: bool) -> None:
        """Goes at most one stage further.

        `keepers` have stored the notes of `view`. `has_copied`: this disk has all that each other
        member held at some time after it had joined.
        """
        view, stage, kept = self.view, self.report.stage, self.kept
        if stage == Stage.OUTSIDE:
            if (self.name, self.report.run) in view.runs and view.number > kept.joined:
                self._set(stage=Stage.JOINED)
                self._keep(joined=view.number)
        elif not self._have_all_reached(stage):
            return
        elif stage == Stage.JOINED and self._may_follow():
            self.hear_notes(view.notes)
            if not self.unstored(view, keepers):
                self._set(stage=Stage.WITNESSED)
        elif stage == Stage.WITNESSED and has_copied:
            self._set(stage=Stage.LOADED, is_trusted=True)
            terms = Terms(view.number, False, view.setups)
            self._keep(loaded=view.number, terms=max(kept.terms, terms))
        elif stage == Stage.LOADED:
            self._keep(terms=max(kept.terms, Terms(view.number, True, view.setups[-1:])))

    def _have_all_reached(self, stage: Stage) -> bool:
        reports = self._reports(self.view)
        is_there = (each.view == self.view and each.stage >= stage for each in reports.values())
        return len(reports) == len(self.view.runs) and all(is_there)

    def _may_follow(self) -> bool:
        view, kept = self.view, self.kept
        is_latest = view.number > kept.terms.view and all(
            number < view.number or view.notes.get(name) == number for name, number in kept.notes
        )
        answers_to_all = {*view.setups} >= {*kept.terms.setups}
        return (
            is_latest and answers_to_all and not (self.unread(view) or self.absentees_needed(view))
        )

    def _hold_all(self, view: View, setup: Setup) -> bool:
        reports = {n: each for n, each in self._reports(view).items() if n in setup.replicas}
        if len(reports) == len(setup.replicas):
            return True
        if setup.witnesses == NOBODY:
            return _is_majority({name for name in reports if reports[name].is_trusted}, setup)
        notes = dict(self.kept.notes)
        whole = [each for name, each in reports.items() if each.kept.loaded >= notes.get(name, 0)]
        may_be_old = (len(setup.replicas) - 1) // 2
        are_enough = len(whole) > may_be_old and any(each.kept.loaded for each in whole)
        return are_enough or any(each.is_trusted for each in whole)

    def _reports(self, view: View) -> dict[str, Report]:
        known = {**self.others, self.name: self.report}
        return {
            name: known[name] for name, run in view.runs if name in known and known[name].run == run
        }

    def _set(self, **fields: object) -> None:
        self.report = replace(self.report, **fields)

    def _keep(self, **fields: object) -> None:
        self._set(kept=replace(self.kept, **fields))


def _changes_between(setup: Setup, later: Setup) -> int:
    return len({*setup.replicas} ^ {*later.replicas}) if later.statement > setup.statement else 0


def _is_majority(names: Set[str], setup: Setup) -> bool:
    return 2 * sum(name in names for name in setup.replicas) > len(setup.replicas)
