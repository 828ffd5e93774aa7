"""Visits every timing of a few changes, with the real `Holds` at each of two replicas.

Either replica may propose a change or the end of a bridge, notice an acknowledgement late or never,
and restart. Liars decide when an epoch is acknowledged. Time moves in ticks, and a hold takes two.
"""

from copy import copy
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from concordance.epoch.bridge import Holds
from concordance.epoch.record import Bridged, EpochRecord
from tests.epoch.builders import make_calibration, make_draft

HOLD, MOST_TICKS = 2, 4
FIRST = replace(make_draft(make_calibration("a"), "wxyz", 1), number=1)
RULES = 1, 2, 3  # each is a rank


class State(NamedTuple):
    records: tuple[EpochRecord, ...] = (FIRST,)
    ended: tuple[int, ...] = ()  # when a later epoch was first acknowledged, for each that has one
    now: int = 0
    restarts: int = 1


def steps(state, replicas, most_epochs, is_timed_from_activation):
    """An epoch is active as soon as it is proposed, since a delay there only lengthens a hold."""
    records, ended, now, restarts = state
    newest = records[-1]
    if now < MOST_TICKS:
        yield state._replace(now=now + 1), replicas
    for number in range(len(ended) + 2, len(records) + 1):
        yield state._replace(ended=ended + (now,) * (number - 1 - len(ended))), replicas
    for at, holds in enumerate(replicas):
        other = replicas[1 - at]
        if restarts:
            yield state._replace(restarts=restarts - 1), (type(holds)(holds.hold_s), other)
        for record in records[: None if is_timed_from_activation else len(ended) + 1][-2:]:
            (noted := copy(holds)).note_acknowledged(record, now)
            yield state, (noted, other)
        earlier = [
            (e, records[e.number - 1]) for e in (*newest.bridged, Bridged(newest.number, b""))
        ]
        for rule in RULES[: len(records) + 1] if len(records) < most_epochs else ():
            draft = replace(newest, number=newest.number + 1, rank=rule)
            draft = replace(draft, bridged=holds.needed(draft, earlier, now))
            served = {rule, *(records[each.number - 1].rank for each in draft.bridged)}
            for record, ended_at in zip(records, (*ended, *[now] * len(records)), strict=False):
                # A try just before that epoch's end, and another now.
                assert record.rank in served or now >= ended_at + HOLD, (state, draft.bridged)
            yield state._replace(records=(*records, draft)), replicas


def explore(kind=Holds, hold=HOLD, most_epochs=4, is_timed_from_activation=False):
    """Returns the states that it reached."""
    seen, queue = {}, [(State(), (kind(hold), kind(hold)))]
    while queue:
        for state, replicas in steps(*queue.pop(), most_epochs, is_timed_from_activation):
            key = state, frozenset(tuple(each._ends_s.items()) for each in replicas)
            if key not in seen:
                seen[key] = state
                queue.append((state, replicas))
    return seen.values()


@pytest.mark.long
def test_p6_every_epoch_within_a_hold_of_a_try_has_the_rule_of_that_try():
    shapes = {tuple(len(each.bridged) for each in state.records) for state in explore()}
    assert {(0, 1, 0, 1), (0, 1, 2, 1), (0, 1, 2, 0), (0, 1, 1, 0)} <= shapes


class Forgetful(Holds):
    """A change during a bridge bridges only its parent."""

    def needed(self, draft, earlier, now_s):
        return super().needed(draft, earlier[-1:], now_s)


class OneTimer(Holds):
    """A later bridge ends with the first."""

    def is_over(self, bridged, now_s):
        return any(now_s >= each for each in self._ends_s.values())


@pytest.mark.parametrize(
    "flaw",
    [
        {"hold": HOLD - 1},
        {"is_timed_from_activation": True},
        {"kind": Forgetful},
        {"kind": OneTimer},
    ],
    ids=["too short", "timed from activation", "forgetful", "one timer"],
)
def test_the_explorer_finds_a_flawed_bridge(flaw):
    with pytest.raises(AssertionError):
        explore(**flaw)
