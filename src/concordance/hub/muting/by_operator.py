"""Carries out operators' orders to mute and unmute, each in a new epoch and every service.

An order takes its place in the ledger first. It then makes an epoch even if nothing changes. So an
earlier one that has stalled since its check finds its parent gone, checks again, and is refused.
"""

import time
from collections.abc import Awaitable, Callable

from concordance.epoch.rule import questions_for_table
from concordance.hub.consensus.archive import Epoch, WholeEpoch
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.muting.terms import Mutes
from concordance.hub.refusal import HubRefusal, explained_by
from concordance.merge.levels import SILENT

Check = Callable[[], Awaitable[None]]  # it refuses an operator's request that has been overtaken


async def mute(epochs: Epochs, name: str, operator: str, check: Check) -> tuple[str, str | None]:
    """Mutes a node for an operator, in a new epoch. Returns the outcome and any remark."""

    def change(epoch: Epoch) -> Mutes:
        mutes = Mutes.of(record := epoch.record)
        if name in [*(e.name for e in mutes.muted if e.cause == "operator"), *mutes.suspended]:
            return mutes
        mutes = mutes.muting([name], "operator", f"muted by {operator}", time.time())
        if mutes.free_places(record.budget) < 0:
            detail = f"at most {record.budget} nodes may be muted; unmute one first"
            raise HubRefusal("conflict", detail)
        return mutes

    where, remark = await _order(epochs, name, change, check)
    message = f"{name} is muted {where}"
    active = epochs.active
    if active and active.rule.guided and not active.record.floor:
        active = None
    if active and active.rule.smallest_cutoff == 0:
        message += "; the smallest cutoff is now zero, so sets may hold every candidate"
    elif active and (missing := active.rule.table.votes_that_fill) <= active.panel.slack:
        message += f"; with {missing} of the others missing, sets may now hold every candidate"
    return message, remark


async def lift(epochs: Epochs, name: str, check: Check) -> tuple[str, str | None]:
    """Unmutes a node in a new epoch. One that was down at calibration is refused."""

    def change(epoch: Epoch) -> Mutes:
        cause = next((each.cause for each in epoch.record.muted if each.name == name), None)
        if cause == "down":
            detail = f"{name} was down at calibration, so only calibrating again unmutes it"
            raise HubRefusal("conflict", detail)
        if cause == "operator" and _was_down(name, epoch):  # that cause hides the other
            detail = (
                f"{name} was down at calibration; run `concordance calibrate`, without "
                "--if-changed, while it answers, and then lift the muting. If all the cases are "
                "confirmed ones that it may have indexed, add a file of cases"
            )
            raise HubRefusal("conflict", detail)
        return Mutes.of(epoch.record).releasing([name])

    where, remark = await _order(epochs, name, change, check)
    return f"{name} is not muted {where}", remark


async def _order(
    epochs: Epochs, name: str, change: Callable[[Epoch], Mutes], check: Check
) -> tuple[str, str | None]:
    """Returns where the change now holds, and a remark if that epoch is not acknowledged."""

    def applied(epoch: Epoch) -> Epoch:
        draft = change(epoch).applied_to(epoch.record, questions_for_table(*epoch))
        if not draft.rank:
            detail = "too few calibration questions to keep coverage with so many nodes muted"
            raise HubRefusal("conflict", f"{detail}; add more, or use `quarantine`")
        return Epoch(draft, epoch.calibration)

    async def apply(newest: WholeEpoch | None) -> WholeEpoch:
        if newest is None:
            raise HubRefusal("not_calibrated", "there is no epoch; run `concordance calibrate`")
        record, drafts = newest.record, []
        if name not in [*(member.name for member in record.members), *Mutes.of(record).suspended]:
            raise HubRefusal("not_found", f"{name} is not a member of epoch {record.number}")
        await check()
        for service, epoch in newest.items():
            with explained_by(f"in the service {service}, " if len(newest) > 1 else ""):
                drafts.append(applied(epoch))
        return WholeEpoch(drafts)

    record, acknowledged, _ = next(iter((await epochs.propose_all(apply)).values()))
    remark = None if acknowledged else "that epoch is saved but not yet served everywhere"
    return f"from epoch {record.number}", remark


def _was_down(name: str, epoch: Epoch) -> bool:
    """Whether the member answered under half of the cases, and of those from files.

    It counts as silent on any confirmed ones whose patients it may have indexed.
    """
    record, cases = epoch.record, epoch.calibration.cutoff
    seat = [member.name for member in record.members].index(name)
    silent = [each.answer_levels[seat] == SILENT for each in cases]
    from_files = silent[record.confirmed.cases if record.confirmed else 0 :]
    is_unknown = not record.members[seat].fingerprint
    return is_unknown or all(2 * sum(part) > len(part) for part in (silent, from_files) if part)
