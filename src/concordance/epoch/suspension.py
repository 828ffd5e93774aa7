"""Which members to suspend, if an operator lets hubs go on without those that stay dark.

A *suspended* member keeps its seat and its row of the calibration. It is not asked, is in no group,
and uses none of the budget. The budget itself stays, so 3A + 1 members must be left.

- **Coverage.** The honest members that are left are one of the groups among which merge/rank.py has
  already divided the risk. So the choice may depend on anything, even the scores. A cohort whose
  cases can't pay for it proves nothing meanwhile.
- **Order.** To the fence it is a change of members like any other: see fence.py and roll_call.py.
- **Retries.** An earlier rule that lacks more than the budget would keep every candidate, so no
  bridge serves it. Any other is bridged as usual.

Every change costs a table and some of the rank, and liars can go dark at will. So hubs leave an
ordinary day's absences alone, and only a suspension that ends an outage may cost a cohort its proof
or cut into a bridge.

There are no sockets or clocks here.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import rank_in, terms_of_cohort
from concordance.merge.limits import slack_of

GATHER_S = 2.0  # members that go dark together are not all seen to at once


class Due(NamedTuple):
    """Members to suspend, and since when the last of them has been dark."""

    names: frozenset[str]
    since_s: float
    ends_outage: bool  # more than the budget will then have been dark for the whole time


def next_due(
    record: EpochRecord, dark_since_s: Mapping[str, float], back: Collection[str], overdue_s: float
) -> Due | None:
    """The first suspension that time alone would bring. `back` are to return in the same epoch.

    It also takes any that have been dark since `overdue_s`.
    """
    budget, serving = record.budget, record.serving
    dark = sorted((dark_since_s[name], name) for name in serving if name in dark_since_s)
    room = len(serving) + len(back) - (3 * budget + 1)
    fewest = max(slack_of(budget) + 1, len(dark) - budget)  # the rest must fit in the budget
    if len(dark) < fewest or room < max(len(dark) - budget, 1):
        return None
    until_s = max(dark[fewest - 1][0] + GATHER_S, overdue_s)
    overdue = [each for each in dark if each[0] <= until_s]
    chosen = overdue[:room]
    return Due(frozenset(name for _, name in chosen), overdue[-1][0], len(overdue) > budget)


def stops(record: EpochRecord, absent: Collection[str]) -> bool:
    """Whether the epoch can answer nothing without these members."""
    return len(set(record.serving).intersection(absent)) > record.budget


def with_suspended(record: EpochRecord, names: Collection[str], questions: int) -> EpochRecord:
    """A draft with just these suspended. `questions` is `questions_for_table`."""
    draft = replace(record, number=0, parent=record.number, suspended=tuple(sorted(names)))
    return replace(draft, rank=rank_in(draft, questions))


def carried(record: EpochRecord | None, names: Collection[str], budget: int) -> tuple[str, ...]:
    """Those who stay suspended in a later epoch of these members, as far as it has room."""
    staying = [name for name in record.suspended if name in names] if record else []
    return tuple(staying[: max(len(names) - (3 * budget + 1), 0)])


def objection(
    before: Sequence[EpochRecord], after: Sequence[EpochRecord], *, ends_outage: bool
) -> str | None:
    """Why every service's record must not change so."""
    if any(len(each.members) - len(each.left_out) <= each.budget for each in after):
        return "too many of the others are muted or discounted"
    kept = list(map(_paying, after))
    is_paid = any(kept) if ends_outage else kept == list(map(_paying, before))
    return None if is_paid else "the labelled cases are too few to pay for that"


def _paying(record: EpochRecord) -> set[int]:
    """The cohorts whose cases pay for all that the record leaves out."""
    places = range(len(record.cohorts) or 1)
    return {at for at in places if terms_of_cohort(record, at).record.rank}
