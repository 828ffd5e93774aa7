"""Visits every way for the real fence to take three changes of who is suspended.

Each change may come before the last is fenced. One hub hears of none, and gives no word. Six nodes
pin any of the epochs, one lies, and one may then lose its disk. The order of the steps doesn't
matter, since a pin only rises. Hubs' words and restarts are in test_roll_call_explorer.py.
"""

from functools import cache
from itertools import product

import pytest
from msgspec.structs import replace

from concordance.epoch import fence
from tests.epoch.builders import make_calibration, make_draft
from tests.epoch.observer import Violation

LIAR, HONEST, BUDGET = "liar", "abcde", 1
CHOICES = (), ("a",), ("a", "b"), ("c", "d"), ("b", LIAR)
EPOCHS = 4
FIRST = replace(make_draft(make_calibration("cases"), [*HONEST, LIAR], BUDGET), number=1)


def chains():
    """The records, each with the epoch that was the last to be fenced when it was saved."""
    for choices in product(CHOICES, repeat=EPOCHS - 1):
        for waits in product((False, True), repeat=EPOCHS - 2):
            records, fenced = [FIRST], [1]
            for suspended, has_waited in zip(choices, (True, *waits), strict=True):
                parent = records[-1]
                fenced.append(parent.number if has_waited else fenced[-1])
                draft = replace(parent, number=parent.number + 1, suspended=suspended)
                records.append(replace(draft, earlier=fence.inherited(draft, parent, fenced[-1])))
            yield records, fenced


def explore():
    """Returns the number of states, and of those in which the last epoch answers."""

    @cache
    def is_closed(members, pinned):
        return fence.closed(members, pinned) or fence.closed_on_disks(members, pinned)

    @cache
    def answers(serving, behind, wiped):
        confirmed = len(behind.intersection(serving))
        return fence.enough(confirmed + (wiped in {*serving} - behind), confirmed, len(serving), 1)

    def having(pins, holds):
        return frozenset([LIAR, *(e for e, pin in zip(HONEST, pins, strict=True) if holds(pin))])

    worlds = [
        [(having(pins, n.__le__), having(pins, n.__ge__)) for n in range(1, EPOCHS + 1)]
        for pins in product(range(1, EPOCHS + 1), repeat=len(HONEST))
    ]
    states = served = 0
    for (records, fenced), world in ((c, w) for c in map(_terms, chains()) for w in worlds):
        states += 1
        needed = (number - 1 for number in {*fenced, EPOCHS})
        if not all(is_closed(each, world[at][0]) for at in needed for each in records[at][1]):
            continue
        if not answers(records[-1][0], world[-1][0], None):
            continue
        served += 1
        for (serving, _), (_, behind) in zip(records[:-1], world, strict=False):
            if any(answers(serving, behind, wiped) for wiped in HONEST):
                raise Violation(f"P4: {serving} answer after {records[-1][0]}: {world}")
    return states, served


def _terms(chain):
    records, fenced = chain
    pairs = zip(records, fenced, strict=True)
    return [(tuple(each.serving), fence.still_open(each, at)) for each, at in pairs], fenced


def test_p4_holds_through_any_suspensions_and_returns():
    states, served = explore()
    print(f"{states:,} states, {served:,} of them with an answer in the last epoch")
    assert 0 < served < states


def overlooks_suspension(record, real=fence.membership):
    return real(replace(record, suspended=()))


def closes_only_its_parent(draft, parent, fenced, real=fence.inherited):
    return real(draft, replace(parent, earlier=()), fenced)


def one_disk_fewer(members, stored):
    return len(stored.intersection(members.names)) >= 3 * members.budget


@pytest.mark.parametrize(
    ("name", "broken"),
    [
        ("membership", overlooks_suspension),
        ("inherited", closes_only_its_parent),
        ("closed_on_disks", one_disk_fewer),
    ],
)
def test_the_explorer_finds_the_bug_when_a_step_is_taken_out(monkeypatch, name, broken):
    monkeypatch.setattr(fence, name, broken)
    with pytest.raises(Violation, match="P4"):
        explore()
