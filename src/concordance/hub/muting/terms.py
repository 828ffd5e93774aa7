"""Who is muted and for how long: terms, strikes, and the limit on places."""

import time
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import Literal

from msgspec.structs import replace

from concordance.epoch.record import EpochRecord, Mute
from concordance.epoch.rule import rank_in

FIRST_TERM_S = 300
LONGEST_TERM_S = 24 * 3600
_STRIKES_LAST_TERMS = 20  # so a hospital that restarts every night collects none
_SUSPENDED = 0  # the term of an operator's muting that is released only while its node is no member

Cause = Literal["down", "swelling", "stalling", "operator"]


@dataclass(frozen=True)
class Mutes:
    """An epoch's muted nodes, and the released ones whose strikes are remembered."""

    muted: tuple[Mute, ...] = ()
    released: tuple[Mute, ...] = ()

    @staticmethod
    def of(record: EpochRecord) -> "Mutes":
        """The mutes that this record holds."""
        return Mutes(record.muted, record.released)

    def applied_to(self, record: EpochRecord, questions: int) -> EpochRecord:
        """A draft like `record`, with this muting and the rank that pays for it.

        `questions` is `questions_for_table`. A rank of 0 means that they are too few.
        """
        draft = replace(
            record, number=0, parent=record.number, muted=self.muted, released=self.released
        )
        return replace(draft, rank=rank_in(draft, questions))

    def free_places(self, budget: int) -> int:
        """Nodes that were down at calibration are muted on top of the budget's worth."""
        return budget - sum(mute.cause != "down" for mute in self.muted)

    def muting(self, names: Iterable[str], cause: Cause, detail: str, now_s: float) -> "Mutes":
        """Only a finding on live traffic is a strike, and has a term."""
        earlier = {mute.name: mute for mute in (*self.released, *self.muted)}
        added = []
        for name in sorted(names):
            last = earlier.get(name)
            strikes = last.strikes if last and _is_remembered(last, now_s) else 0
            term_s = None
            if cause in ("swelling", "stalling"):
                term_s = min(FIRST_TERM_S * 2 ** min(strikes, 20), LONGEST_TERM_S)
                strikes += 1
            added.append(Mute(name, cause, detail, int(now_s), term_s, strikes))
        changed = {mute.name for mute in added}
        return Mutes((*_without(self.muted, changed), *added), _without(self.released, changed))

    def making_room(self, places: int, budget: int, may_end: Collection[str]) -> "Mutes":
        """Ends some of the named mutings until so many places are free. Repeat offenders' last."""
        ending = [mute for mute in self.muted if mute.name in may_end]
        ending.sort(key=lambda mute: (mute.strikes, mute.since_s))
        lacking = max(places - self.free_places(budget), 0)
        return self.releasing([mute.name for mute in ending[:lacking]])

    @property
    def suspended(self) -> list[str]:
        """The nodes that an operator has muted, and that are no members now."""
        return [mute.name for mute in self.released if mute.term_s == _SUSPENDED]

    def releasing(self, names: Collection[str]) -> "Mutes":
        """These mutes with the named nodes unmuted. Their strikes are kept."""
        leaving = [mute for mute in self.muted if mute.name in names and mute.strikes]
        released = _without(self.released, set(self.suspended).intersection(names))
        return Mutes(_without(self.muted, names), (*released, *leaving))

    def among(self, members: Collection[str]) -> "Mutes":
        """These mutes for an epoch of those members. An operator's waits for its node's return."""
        suspended = self.suspended
        resumed = (replace(mute, term_s=None) for mute in self.released if mute.name in suspended)
        muted, released = (*self.muted, *resumed), _without(self.released, suspended)
        gone = {mute.name for mute in (*muted, *released)} - set(members)
        ordered = (mute for mute in muted if mute.name in gone and mute.cause == "operator")
        waiting = (replace(mute, term_s=_SUSPENDED) for mute in ordered)
        return Mutes(_without(muted, gone), (*_without(released, gone), *waiting))


def only_operators(record: EpochRecord) -> EpochRecord:
    """The record with no mutings or strikes but those that an operator has ordered."""
    muted = tuple(each for each in record.muted if each.cause == "operator")
    waiting = tuple(each for each in record.released if each.term_s == _SUSPENDED)
    return replace(record, muted=muted, released=waiting)


def has_served(mute: Mute, now_s: float) -> bool:
    """A start in the future means that a clock jumped. The term must not become endless."""
    return mute.term_s is not None and abs(now_s - mute.since_s) >= mute.term_s


def reason(mute: Mute) -> str:
    """Why a node is muted and until when, for an operator."""
    if mute.term_s is not None:
        end = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(mute.since_s + mute.term_s))
        until = f"strike {mute.strikes}, may earn its way back from {end}"
    else:
        until = "until it is lifted" if mute.cause == "operator" else "until the next calibration"
    return f"{mute.cause}: {mute.detail} ({until})"


def _is_remembered(mute: Mute, now_s: float) -> bool:
    return now_s - mute.since_s < _STRIKES_LAST_TERMS * (mute.term_s or FIRST_TERM_S)


def _without(mutes: Iterable[Mute], names: Collection[str]) -> tuple[Mute, ...]:
    return tuple(mute for mute in mutes if mute.name not in names)
