"""Keeps a calibration that nobody is watching from making the sets clearly larger.

It is measured against the last one that an operator ran, so that small steps can't add up. An
operator's own may be worse, and then the nodes that fell keep the scorers that they had.
"""

import logging
from collections.abc import Callable, Collection, Sequence
from math import prod
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import EpochRecord, Member
from concordance.epoch.rule import questions_for_table, rank_in
from concordance.hub.calibration.report import mean_size, nodes_of
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.muting.discount import may_discount
from concordance.hub.muting.ramps import choices
from concordance.hub.muting.terms import Mutes
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import NodeCalibration

log = logging.getLogger(__name__)

_CLEARLY_TIMES, _CLEARLY_MORE = 1.5, 1.0
_STEADY_TIMES = 1.1
_WEAKER = 0.7  # of a node's mean support for the right answers
_FELL = "support the right answers much less than before"


class Sizes(NamedTuple):
    """An epoch's mean set size: with no attack, and under the worst one found."""

    usual: float
    bound: float

    def exceed(self, accepted: "Sizes") -> bool:
        """Whether either is clearly larger, and the bound has not fallen by as many times."""
        pairs = zip(self, accepted, strict=True)
        is_larger = any(now > _CLEARLY_TIMES * before + _CLEARLY_MORE for now, before in pairs)
        return is_larger and not (self.bound < accepted.bound and prod(self) <= prod(accepted))


class HeldBack(HubRefusal):
    """An unattended draft was clearly worse."""


class Past(NamedTuple):
    """What a new calibration is compared with."""

    record: EpochRecord | None = None
    nodes: Sequence[NodeCalibration] = ()
    accepted: Sizes | None = None  # by an operator. None if one is watching this one.
    limit: Sizes | None = None  # the same, or what the mutings in force have made of it
    bound: float = 0.0  # the smaller of the limit's and the parent's own
    sizes: Sizes | None = None  # the parent's own
    excused: tuple[float, float] | None = None  # what the limit has beyond the accepted sizes

    @staticmethod
    async def of(epochs: ServiceEpochs, parent: Epoch | None, is_unattended: bool) -> "Past":
        """Call it before scoring, while the child still holds the parent's calibration."""
        if parent is None:
            return Past()
        record, nodes = parent.record, await epochs.tables.study(nodes_of, *parent)
        if not is_unattended:
            return Past(record, nodes)
        made = now = await _sizes_of(epochs, parent)
        has_mutings = any(each.cause != "down" for each in record.muted)
        has_mutings |= bool(record.suspended)
        if has_mutings or (record.reserve and not record.accepted):
            made = await _sizes_of(epochs, await epochs.load(await epochs.first_to_use(record)))
        limit = accepted = Sizes(*record.accepted or made)
        excused = None
        if has_mutings:  # only what changed between calibrations is their doing
            changes = zip(record.excused or (0, 0), made, now, strict=True)
            usual, bound = excused = Sizes(*(max(e + new - old, 0) for e, old, new in changes))
            most = accepted.usual + usual, accepted.bound + bound
            limit = Sizes(*map(max, accepted, map(min, now, most)))
        return Past(record, nodes, accepted, limit, min(limit.bound, now.bound), now, excused)

    def noted_in(self, draft: EpochRecord, nodes: Sequence[NodeCalibration]) -> EpochRecord:
        """The draft with what is accepted, and the scorers to keep until each changes once more."""
        if (record := self.record) is None:
            return draft
        same = {each.name for each in set(record.members) & set(draft.members)}
        fallen = set(self._weaker(nodes)) - same
        kept = [each for each in record.kept if each.name in same]
        kept += [each for each in record.members if each.name in fallen]
        scored = {each.name for each in draft.members if each.fingerprint}
        accepted = self.accepted and (self.accepted.usual, self.accepted.bound)
        excused = accepted and self.excused and (self.excused[0], self.excused[1])
        draft = replace(draft, accepted=accepted, excused=excused)
        return replace(draft, kept=tuple(e for e in kept if e.name in scored))

    def notes(self, draft: EpochRecord, is_barred: Callable[[Member], bool]) -> list[str]:
        """For the report."""
        fallen = [each for each in draft.kept if self.record and each not in self.record.kept]
        advice = "They keep their last snapshots, so `concordance revert` can go back"
        if any(map(is_barred, fallen)):
            advice = (
                "Their last snapshots hold patients who are excluded now, and go when this epoch's "
                "bridge ends. `concordance revert` can go back only until then"
            )
        return [f"{', '.join(each.name for each in fallen)} {_FELL}. {advice}"] if fallen else []

    async def steadied(self, epochs: ServiceEpochs, draft: Epoch) -> EpochRecord:
        """An unattended draft keeps the parent's ramp and discount if its own do worse.

        Ramps that the choice rates alike can differ widely, and no hospital is to blame for that.
        The rank pays for them all.
        """
        (record, calibration), old, limit = draft, self.record, self.limit
        if not (old and limit) or record.cap_is_fixed:
            return record
        heard = {each.name for each in record.members} - {each.name for each in record.muted}
        discounted = tuple(name for name in old.discounted if name in heard)
        if not may_discount(record):
            discounted = ()
        steps = record.steps if old.steps else ()
        if (record.ramp, record.discounted, record.steps) == (old.ramp, discounted, steps):
            return record
        own = await _sizes_of(epochs, draft)
        parts = (record if steps else old).risk_parts
        same = replace(record, cap=old.cap, slope=old.slope, risk_parts=parts)
        same = replace(same, discounted=discounted, steps=steps)
        questions = questions_for_table(same, calibration)
        same = replace(same, rank=rank_in(same, questions))
        paid = choices(questions, len(calibration.catalogue or ()), len(record.members))
        is_paid = same.rank and (bool(steps) or (same.cap, same.slope, parts) in paid)
        may_be_muted = Mutes.of(record).free_places(record.budget)
        is_paid = is_paid and len(heard) - len(discounted) - may_be_muted > record.budget
        if not is_paid or (own.bound <= _STEADY_TIMES * self.bound and not own.exceed(limit)):
            return record
        sizes = await _sizes_of(epochs, Epoch(same, calibration))
        is_better = (sizes.exceed(limit), sizes.bound) < (own.exceed(limit), own.bound)
        return same if is_better else record

    async def objection(
        self,
        epochs: ServiceEpochs,
        draft: Epoch,
        nodes: Sequence[NodeCalibration],
        *,
        mends: bool,
        silenced: Collection[str] = (),
    ) -> HeldBack | None:
        """The refusal of an unattended draft that is clearly worse.

        If it only `mends` members that don't count, staying put costs their whole votes and their
        places in the budget. With nothing for a hospital to put right, it is then refused only if
        its usual sets are as large as an attack could have made them. The same goes for a draft
        that lowers the bound at a lower rank, since paying for a try can force a cautious ramp,
        and for later ones that are no worse than that.
        """
        if not (was := self.limit) or not (now := await _sizes_of(epochs, draft)).exceed(was):
            return None
        names = ", ".join(self._weaker(nodes))
        if mends and not names and now.usual < was.bound:
            log.warning("taking members back takes sets to %.1f, and their bound to %.1f", *now)
            return None
        has_paid = self.record is not None and draft.record.rank < self.record.rank
        is_as_taken = self.sizes and self.sizes.exceed(was) and not now.exceed(self.sizes)
        if (has_paid or is_as_taken) and not names and not silenced and now.bound < was.bound:
            log.warning("a more cautious ramp takes sets to %.1f, and their bound to %.1f", *now)
            return None
        cause = f"{names} {_FELL}" if names else "No node stands out"
        cause += ". Have the hospitals mend their notes"
        if silenced:
            cause = (
                f"{', '.join(sorted(silenced))} may have indexed the patients of confirmed cases, "
                "and count as silent on those. Have the hospitals index with --lag-days"
            )
            if others := ", ".join(each for each in self._weaker(nodes) if each not in silenced):
                cause = f"{others} {_FELL}. {cause}"
        return HeldBack(
            "calibration_failed",
            f"sets would go from {was.usual:.1f} to {now.usual:.1f}, and from {was.bound:.1f} to "
            f"{now.bound:.1f} under attack, so nothing was saved. {cause}, or accept this with "
            "`concordance calibrate`",
        )

    def _weaker(self, nodes: Sequence[NodeCalibration]) -> list[str]:
        had = {each.name: each.usefulness for each in self.nodes}
        return [each.name for each in nodes if each.usefulness < _WEAKER * had.get(each.name, 0)]


async def _sizes_of(epochs: ServiceEpochs, epoch: Epoch) -> Sizes:
    rule = await epochs.tables.rule(*epoch)
    return Sizes(await mean_size(epoch.calibration, rule) or rule.size_bound, rule.size_bound)
