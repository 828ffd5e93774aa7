"""The ledger neither forks, loses nor undoes a write, and each check fails on a doctored one."""

import shutil
from pathlib import Path

import pytest

from concordance.hub.ledger.chain import receipt_of
from concordance.hub.ledger.core import Command, Ledger
from concordance.hub.ledger.standing import StandingOrders
from concordance.wire.messages import Order
from tests.epoch.ledger_checks import MemoryMap
from tests.epoch.ledger_explorer import LARGE, SMALL, HoldExplorer, LedgerExplorer
from tests.epoch.ledger_simulation import Simulation
from tests.epoch.observer import Violation

SCOPES = [*SMALL, *(pytest.param(name, marks=pytest.mark.long) for name in LARGE)]


@pytest.mark.parametrize("name", SCOPES)
def test_no_reachable_state_forks_loses_or_undoes_a_write(name):
    explorer = LedgerExplorer((SMALL | LARGE)[name])
    assert explorer.run() > 1_000
    assert explorer.most_requests == 1  # so writes are saved, and never both of a conflicting pair


@pytest.mark.parametrize("hubs", [3, 5])
@pytest.mark.parametrize("seeds", [range(8), pytest.param(range(8, 100), marks=pytest.mark.long)])
def test_no_write_is_lost_or_undone_under_random_faults(hubs, seeds):
    counts = [Simulation(seed, hubs).run() for seed in seeds]
    for event in ("acknowledged", "conflicts", "lost disks", "restores", "removals", "given up"):
        assert sum(each[event] for each in counts) > 2, event


def test_in_every_state_the_later_of_a_lift_and_a_returning_bar_stands():
    assert (explorer := HoldExplorer()).run() > 1_000
    assert explorer.judged == {"before", "after"}


@pytest.mark.parametrize(("left_out", "undone"), [("witnessed", "lift"), ("nodes", "bar")])
def test_the_explorer_notices_a_revision_that_is_not_witnessed(left_out, undone):
    with pytest.raises(Violation, match=f"^undone: a later {undone}"):
        HoldExplorer(**{left_out: False}).run()


class IgnoresRevisions(Ledger):
    def _conflicts(self, *_):
        return False


class OverlooksUnsavedEntries(Ledger):
    def _conflicts(self, command, ahead):
        return super()._conflicts(command, type(ahead)())


class ForgetsRequests(Ledger):
    def saved_as(self, command):
        return 0


class VotesWithoutRecovering(Ledger):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.replica.unheard = frozenset()


class SavesAlone(Ledger):
    def step(self):
        super().step()
        if self.waiting and self.head.unsaved:
            self._apply()


class RefusesWhatItHasOffered(Ledger):
    def is_undecided(self, command):
        return False


class RestrictsAboveLaterEntries(Ledger):
    def restrict(self, command):
        self._map.merge({key: Order(1 << 40, None) for key in command.values})
        return command


@pytest.mark.parametrize(
    ("ledger", "scope", "broken"),
    [
        (IgnoresRevisions, "a late lift and a bar", "undone"),
        (OverlooksUnsavedEntries, "two first confirmations", "undone"),
        (VotesWithoutRecovering, "a write and a restart", "lost"),
        (SavesAlone, "a late lift and a bar", "lost|fork"),
    ],
)
def test_the_explorer_notices_a_doctored_ledger(ledger, scope, broken):
    with pytest.raises(Violation, match=f"^({broken}): "):
        LedgerExplorer(SMALL[scope], ledger).run()


@pytest.mark.long
@pytest.mark.parametrize(
    ("ledger", "broken"),
    [
        (IgnoresRevisions, "undone"),
        (OverlooksUnsavedEntries, "undone"),
        (ForgetsRequests, "twice"),
        (VotesWithoutRecovering, "lost"),
        (SavesAlone, "lost"),
        (RefusesWhatItHasOffered, "acted"),
        (RestrictsAboveLaterEntries, "undone|stuck"),
    ],
)
def test_the_simulation_notices_a_doctored_ledger(ledger, broken):
    with pytest.raises(Violation, match=f"^({broken}): "):
        for seed in range(300):
            Simulation(seed, ledger=ledger).run()


@pytest.mark.long
def test_the_simulation_notices_a_head_that_travels_ahead_of_its_values(monkeypatch):
    monkeypatch.setattr(Simulation, "last", ())
    with pytest.raises(Violation, match=r"^(lost|undone|twice): "):
        for seed in range(300):
            Simulation(seed).run()


def alone(held=None):
    ledger = Ledger("only", ["only"], "run", held or MemoryMap())
    ledger.step()

    def commit(command, floor=0):
        ledger.waiting = [command]
        ledger.reserve(floor)
        while ledger.has_work:
            ledger.receive("only", ledger.reply(ledger.ask()))
        return ledger.saved_as(command)

    return ledger, commit


def test_a_write_that_changes_nothing_shuts_out_an_earlier_one():
    ledger, commit = alone()
    commit(Command("bar", {"bob": "barred"}))
    abandoned = Command("lift", {"bob": None}, ledger.revision)
    assert commit(Command("bar again", {"bob": "barred"}, ledger.revision))
    assert ledger.is_refused(abandoned)


def test_a_write_with_no_revision_replaces_nothing():
    ledger, commit = alone()
    assert commit(Command("first", {"toe": "gout"}))
    assert commit(Command("the same", {"toe": "gout"}, receipt="receipt/the same"))
    assert ledger.is_refused(Command("another", {"toe": "sprain"}))


def test_an_entry_beats_the_values_of_an_earlier_release():
    ledger, commit = alone(held := MemoryMap({"bob": Order(9_000, "barred")}))
    commit(ledger.ticking("import"))
    assert ledger.revision > 9_000 and commit(Command("lift", {"bob": None}, ledger.revision))
    assert held.entries["bob"].value is None


def test_a_backup_of_a_lost_chain_gives_back_its_values_and_undoes_no_later_one():
    _, commit = alone(lost := MemoryMap())
    commit(Command("before the loss", {"bob": "barred", "eve": "barred"}), floor=1_000)
    _, commit = alone(held := MemoryMap())
    commit(Command("after it", {"bob": None}), floor=2_000)
    held.merge(lost.entries)
    ledger, commit = alone(held)
    assert [held.entries[key].value for key in ("bob", "eve")] == [None, "barred"]
    assert commit(Command("later", {"eve": None}, ledger.revision))


def test_a_stored_ledger_opens_and_finishes_its_undecided_entry(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "samples" / "ledger-1", tmp_path / "hub")
    ledger, commit = alone(held := StandingOrders(tmp_path / "hub"))
    assert held.roster(("south",)) == ["north"]
    assert ledger.saved_as(Command("first", {}, receipt=receipt_of("first")))
    assert ledger.is_refused(Command("late", {"member/west": "ada"}, expects=1))
    assert held.quarantined == {"north"} and held.holds.open
    assert commit(ledger.ticking("next"))
    assert held.roster(("south",)) == ["east", "north"]
