"""Bridges between epochs, so that a question which is asked again keeps its coverage (P6).

Theory of operation
-------------------
Each epoch's *own rule* covers 95%, but the worse of two may cover only 90%, and liars can hold a
question up until the epoch has changed. So an epoch that changes the rule is a *bridge*. Its record
names earlier epochs, and its sets also hold whatever their own rules keep.

    epoch      1      2           3              4           5
    serves     a      b and a     c, b and a     c and b     c

An epoch may still answer until a later one is acknowledged. So its rule stays in every new epoch
until that acknowledgement is a *hold* old. Take the oldest epoch that could answer a question's
first try. Every epoch that begins within a hold of that try has its rule. So all the tries get sets
that contain one set, and which one was fixed before any node saw the question.

A replica times a hold from when it sees the acknowledgement itself, which is never too early. One
that restarts begins again. So no time is stored or sent, and any replica can end any bridge.

Nothing here knows sockets or clocks.
"""

import math
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from concordance.epoch.record import FORMAT_VERSION, Bridged, EpochRecord, Mute, digest

MOST_BRIDGED = 4  # each has a table, of 220 MB at 40 nodes


def own_rule(record: EpochRecord) -> EpochRecord:
    """The record but for what is known not to bear on its own sets. So any new field counts."""
    muted = sorted((Mute(each.name, each.cause, "", 0, None) for each in record.muted), key=repr)
    history = {"number": 0, "parent": 0, "earlier": (), "released": (), "kept": (), "bridged": ()}
    notes = {"usual_size": 0, "promised_size": 0, "changed_in": 0}
    return replace(record, format_version=FORMAT_VERSION, muted=tuple(muted), **history, **notes)


def standing_in(parent: EpochRecord) -> Bridged:
    """The parent's rule with no member counted, which keeps every candidate.

    Its hold ends last, so it stands in for any rule that a bridge must leave out.
    """
    return Bridged(parent.number, digest(parent), tuple(sorted(e.name for e in parent.members)))


def within_limit(record: EpochRecord, parent: EpochRecord) -> EpochRecord:
    """With no rule too many."""
    if len(record.bridged) <= MOST_BRIDGED:
        return record
    return replace(record, bridged=(*record.bridged[: MOST_BRIDGED - 1], standing_in(parent)))


class Removals:
    """When one replica may let a removed service's last rules go."""

    def __init__(self, hold_s: float) -> None:
        self._hold_s = hold_s
        self._number: int | None = None  # of the last epoch that it has noted
        self._first_end_s = math.inf  # for any that was only in epochs that it missed
        self._ends_s: dict[str, float] = {}

    def note_acknowledged(
        self, record: EpochRecord, services: Collection[str], now_s: float
    ) -> None:
        """From now on, no question that is asked can be answered in any other service."""
        end_s = now_s + self._hold_s
        if self._number not in (record.parent, record.number):
            self._first_end_s, self._ends_s = end_s, {}
        self._number = record.number
        ends_s = {name: min(each, end_s) for name, each in self._ends_s.items()}
        self._ends_s = ends_s | dict.fromkeys(services, math.inf)

    def is_over(self, service: str, newest: int, now_s: float) -> bool:
        """Whether it can be made again after that epoch with no bridge."""
        end_s = self._ends_s.get(service, self._first_end_s) if newest == self._number else math.inf
        return not self._hold_s or now_s >= end_s


class Holds:
    """When one replica may let each earlier rule go."""

    def __init__(self, hold_s: float) -> None:
        self.hold_s = hold_s
        self._ends_s: dict[int, float] = {}  # by the number of the earlier epoch

    def note_acknowledged(self, record: EpochRecord, now_s: float) -> None:
        """From now on, no question that is asked can be answered in an epoch before this one."""
        ends_s, end_s = self._ends_s, now_s + self.hold_s
        self._ends_s = {each.number: ends_s.get(each.number, end_s) for each in record.bridged}

    def is_over(self, bridged: Bridged, now_s: float) -> bool:
        """Whether an epoch that begins from now on can do without this rule."""
        return now_s >= self._ends_s.get(bridged.number, math.inf)

    def needed(
        self, draft: EpochRecord, earlier: Iterable[tuple[Bridged, EpochRecord]], now_s: float
    ) -> tuple[Bridged, ...]:
        """What a draft must bridge, of all that its parent bridges and the parent itself."""
        own = own_rule(draft)
        return tuple(
            each
            for each, record in earlier
            if not self.is_over(each, now_s)
            if own_rule(record) != own or len(each.changed) == len(record.members)
        )
