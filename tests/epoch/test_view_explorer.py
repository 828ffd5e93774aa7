"""Views lose no saved write, and do with any one of their rules removed."""

import pytest
from msgspec.structs import replace

from concordance.epoch.views import Stage, Terms, Views
from tests.epoch.observer import Violation
from tests.epoch.view_explorer import SEARCHED, WALKED, Explorer, Scope

pytestmark = pytest.mark.long


class TrustsOneRestartedDisk(Views):
    def _hold_all(self, view, setup):
        notes, reports = dict(self.kept.notes), self._reports(view).items()
        return any(each.kept.loaded >= notes.get(name, 0) for name, each in reports)


class IgnoresWhoWasLeftOut(Views):
    def _hold_all(self, view, setup):
        return 2 * len(view.members.intersection(setup.replicas)) > len(setup.replicas)


class NeverReads(Views):
    def unread(self, view):
        return []


class NeverStores(Views):
    def unstored(self, view, keepers):
        return []


class NamesReplicasAndNotRuns(Views):
    @property
    def quorum(self):
        quorum = super().quorum
        return quorum._replace(view=" ".join(sorted(quorum.members)))


class VotesWhileItJoins(Views):
    earlier = None

    @property
    def quorum(self):
        quorum = super().quorum
        return quorum if quorum.may_vote or not self.earlier else self.earlier

    def _set(self, **fields):
        if (quorum := super().quorum).may_vote:
            self.earlier = quorum
        super()._set(**fields)


class LoadsBeforeAllAreWitnessed(Views):
    def _have_all_reached(self, stage):
        return super()._have_all_reached(Stage.JOINED if stage == Stage.WITNESSED else stage)


class ForgetsTheOldSetup(Views):
    def draft(self, members, wanted):
        self._keep(terms=replace(self.kept.terms, setups=(wanted,)))
        return super().draft(members, wanted)


class EndsTheOldSetupAlone(Views):
    def step(self, keepers, *, has_copied):
        super().step(keepers, has_copied=has_copied)
        if self.report.stage == Stage.LOADED:
            terms = Terms(self.view.number, True, self.view.setups[-1:])
            self._keep(terms=max(self.kept.terms, terms))


class TrustsItsOwnList(Views):
    is_outdated = False


class SkipsTwoChanges(Views):
    def absentees_needed(self, view):
        setups = self.kept.terms.setups
        is_whole = all(view.members >= {*each.replicas} for each in setups)
        return frozenset() if is_whole else super().absentees_needed(view)


def on_a_majority(quorum, voters):
    return 2 * len(voters) > len(quorum.replicas)


RESTARTED, LEFT_OUT = "the only replica in both has restarted", "one is left out, and then another"
# If a change to the protocol or the model lowers one, find out why.
STATES = {LEFT_OUT: 22_400, RESTARTED: 31_376, "a power cut": 2_955}
FOUNDER, NEWCOMER = "the founder's disk goes back", "and another has never joined"
STATES |= {FOUNDER: 58_227, NEWCOMER: 1_368, "one becomes two": 705, "one of two is removed": 904}
STATES |= {"a crash as one of four is removed": 9_072}


@pytest.mark.parametrize("name", STATES)
def test_p3_no_reachable_state_has_lost_a_saved_write(name):
    assert Explorer(SEARCHED[name]).search() > 0.9 * STATES[name]


@pytest.mark.parametrize("name", WALKED)
def test_p3_no_walk_loses_a_saved_write(name):
    explorer = Explorer(scope := WALKED[name])
    for seed in range(12):
        explorer.walk(seed)
    assert explorer.counts["saved"] > 12
    assert bool(explorer.counts["changed"]) == bool(scope.wanted)


def test_p3_is_lost_if_a_bare_majority_saves():
    with pytest.raises(Violation):
        Explorer(SEARCHED[LEFT_OUT], is_met=on_a_majority).search()


@pytest.mark.parametrize(
    ("variant", "name"),
    [
        (TrustsOneRestartedDisk, RESTARTED),
        (IgnoresWhoWasLeftOut, RESTARTED),
        (NeverReads, RESTARTED),
        (NeverStores, RESTARTED),
        (NamesReplicasAndNotRuns, "it goes on without the one that it left out"),
        (VotesWhileItJoins, LEFT_OUT),
        (TrustsItsOwnList, FOUNDER),
        (SkipsTwoChanges, NEWCOMER),
    ],
)
def test_p3_is_lost_without_any_one_rule(variant, name):
    with pytest.raises(Violation):
        Explorer(SEARCHED[name], views=variant).search()


UNPLANNED = Scope(wanted=SEARCHED["other witnesses"].wanted)
WITHOUT_B = "proposes:AC+ hears:CA goes_on:ACACACACAC votes:AC"
WITHOUT_C = "proposes:AB hears:BA goes_on:ABABABABAB votes:AB"
TWICE, LATE_NOTE = "proposes:CA proposes:CA", "steps:C stores:C steps:CC"


@pytest.mark.parametrize(
    ("variant", "script"),
    [
        (ForgetsTheOldSetup, f"{WITHOUT_B} restarts:A {WITHOUT_C}"),
        (
            EndsTheOldSetupAlone,
            f"proposes:ABC+ goes_on:ABCABCAC {WITHOUT_B} restarts:A {WITHOUT_C}",
        ),
        (
            LoadsBeforeAllAreWitnessed,
            f"{TWICE} hears:AC goes_on:AC restarts:A reads:A {LATE_NOTE} {WITHOUT_C}",
        ),
    ],
    ids=lambda each: getattr(each, "__name__", ""),
)
def test_p3_is_lost_in_a_longer_run_without_any_other_rule(variant, script):
    Explorer(UNPLANNED).follow(script)
    with pytest.raises(Violation):
        Explorer(UNPLANNED, views=variant).follow(script)
