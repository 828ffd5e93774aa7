"""Serves an earlier epoch's calibration again, under a new number. No node is scored."""

import asyncio
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial

from msgspec.structs import replace

from concordance.epoch.record import WHOLE_VOTES, CalibrationQuestion, EpochRecord
from concordance.epoch.rule import questions_for_table
from concordance.epoch.services import fits_beside
from concordance.epoch.suspension import carried
from concordance.hub.calibration.panel import catalogue_prepared, hear_witnesses, is_barred
from concordance.hub.calibration.report import mean_size, report_on
from concordance.hub.calibration.scoring import require_caller
from concordance.hub.cases import removals
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.late_requests import (
    calibrated,
    differs_only_in_scores,
    epoch_seen,
    liars_could_cause,
    refuse_if_calibrated_since,
)
from concordance.hub.epochs.lifecycle import of_services
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.muting.terms import Mutes
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import DEFAULT_SERVICE, CalibrationReport, CalibrationRequest
from concordance.wire.messages import CALIBRATION


async def go_back(
    epochs: ServiceEpochs,
    links: NodeLinks,
    roster: list[str],
    request: CalibrationRequest,
    abandoned: Callable[[], bool],
    seen: int | None,
) -> CalibrationReport:
    """Carries out a request with `back_to`. Its sender knew of no epoch after `seen`."""
    if request != CalibrationRequest(back_to=(number := request.back_to)):
        raise HubRefusal("invalid_request", "going back takes no cases, removals or settings")
    epochs.require_majority()
    if (first := await epochs.newest()) is None:
        raise HubRefusal("not_calibrated", "there is no epoch; run `concordance calibrate`")
    seen = first.record.number if seen is None else min(seen, first.record.number)
    await refuse_if_calibrated_since(epochs, seen, first.record)
    number = number or await _before_the_last_change(epochs, first.record)
    if not number:
        raise HubRefusal("not_found", "there has been only one calibration")
    record, calibration = old = await epochs.load(number)
    undoings = [_Undoing(epochs, links, old, first, seen)]
    for other in await epochs.others():
        suspended = carried(other, undoings[0].panel.names, record.budget)
        if not fits_beside(replace(record, suspended=suspended), other):
            undoings.append(
                await _following(ServiceEpochs(epochs.whole, other.service), links, record)
            )
    for each in undoings:
        await each.check(roster)
    is_written = asyncio.Event()
    changes = {e.service: partial(e.change, is_written, abandoned) for e in undoings}
    async with AsyncExitStack() as stack:
        for each in undoings:
            epochs.tables.drift.brings_back(*each.old)
            prepared = catalogue_prepared(links, each.panel, abandoned, each.panel.names)
            await stack.enter_async_context(prepared)
        outcomes = await epochs.whole.propose_all(of_services(changes), is_written.set)
    saved, is_acknowledged, _ = outcomes[record.service]
    rule = await epochs.tables.rule(saved, calibration)
    report = report_on(saved, calibration, rule, await mean_size(calibration, rule))
    report.epoch, report.outcome = saved.number, "acknowledged" if is_acknowledged else "saved"
    report.notes.append(f"It has the cases, the scores and the settings of epoch {number}")
    report.notes += [f"So has {each.service}, which shares its scorers" for each in undoings[1:]]
    report.notes += [
        f"{name} is no member of it, and stays muted if a calibration seats it again"
        for name in Mutes.of(saved).suspended
    ]
    return report


class _Undoing:
    """One service's way back, from `first`, which was the newest when the request came."""

    def __init__(
        self, epochs: ServiceEpochs, links: NodeLinks, old: Epoch, first: Epoch, seen: int
    ) -> None:
        self._epochs, self._links, self._first, self._seen = epochs, links, first, seen
        record, calibration = self.old = old
        self.service = record.service
        names, scorers = [e.name for e in record.members], [e.fingerprint for e in record.members]
        terms = CALIBRATION, names, scorers, record.budget, record.deadline_ms
        self.panel = Panel(
            *terms,
            catalogue=calibration.catalogue,
            readers=record.readers,
            suspended=frozenset(carried(first.record, names, record.budget)),
        )

    async def check(self, roster: list[str]) -> None:
        (record, calibration), links = self.old, self._links
        await hear_witnesses(links, self.panel)
        made_in = await self._epochs.first_to_use(record)
        if removals.brought_back(calibration, made_in, links.pins.removed_cases, record.service):
            raise _refusal(record, "it has cases that were removed since")
        if objection := _objection(self.old, self._first, roster):
            raise _refusal(record, objection)
        await self._require_scorers(self._first.record)

    async def _require_scorers(self, newest: EpochRecord) -> None:
        """One that holds excluded patients is as good as gone, once no rule of `newest` uses it."""
        record, links, used = self.old.record, self._links, set(newest.members)
        if any(is_barred(links, each) and each not in used for each in record.members):
            for each in newest.bridged:
                used.update((await self._epochs.load(each.number)).record.members)
        lacking = [
            each.name
            for each in record.members
            if each.name not in newest.suspended
            if links.absence(each.name, each.fingerprint, None)
            or (is_barred(links, each) and each not in used)
        ]
        if len(lacking) > record.budget:
            raise _refusal(
                record, f"{', '.join(lacking)} are away, or no longer have its snapshots"
            )

    async def change(
        self, is_written: asyncio.Event, abandoned: Callable[[], bool], newest: Epoch | None
    ) -> Epoch:
        record, calibration = self.old
        if newest is None:
            raise _refusal(record, "its service has been removed")
        if not is_written.is_set():
            require_caller(abandoned)
        elif calibrated(newest.record) == calibrated(record):  # another hub has built on it
            return newest
        is_other = calibrated(newest.record) != calibrated(self._first.record)
        if is_other and await asyncio.to_thread(liars_could_cause, self._first, newest):
            await epoch_seen(self._epochs, self._seen, newest)  # which refuses an operator's
        else:
            await refuse_if_calibrated_since(self._epochs, self._seen, newest.record)
        if not is_written.is_set():
            await self._require_scorers(newest.record)
        mutes = Mutes.of(newest.record).among(self.panel.names)
        mutes = mutes.releasing([each.name for each in mutes.muted if each.cause == "down"])
        down = {each.name for each in record.muted if each.cause == "down"}
        down |= {each.name for each in record.members if not each.fingerprint}
        down -= {each.name for each in mutes.muted if each.cause == "operator"}
        mutes = mutes.muting(down, "down", "it was down at that calibration", time.time())
        suspended = carried(newest.record, self.panel.names, record.budget)
        record = replace(record, suspended=suspended, reserve=0.0)
        draft = mutes.applied_to(record, questions_for_table(*self.old))
        if mutes.free_places(record.budget) < 0 or not draft.rank:
            raise _refusal(record, "its cases can't pay for the nodes that are muted now")
        return Epoch(replace(draft, kept=(), accepted=None, excused=None), calibration)


async def _following(epochs: ServiceEpochs, links: NodeLinks, leader: EpochRecord) -> _Undoing:
    """Another service goes back with the scorers, if that undoes nothing else of it."""
    why = f"it has other members or scorers, and the service {epochs.service} has changed since"
    first = await epochs.newest()
    try:
        old = await epochs.load(leader.number)
    except HubRefusal:
        raise _refusal(leader, why) from None
    if first is None or not await asyncio.to_thread(differs_only_in_scores, old, first):
        raise _refusal(leader, why)
    return _Undoing(epochs, links, old, first, first.record.number)


async def _before_the_last_change(epochs: ServiceEpochs, newest: EpochRecord) -> int:
    """New scorers or settings may give the very same scores, and so the same digest."""
    wanted = newest.number
    async for record in epochs.history(newest):
        if record.number != wanted or calibrated(record) != calibrated(newest):
            return wanted
        wanted = record.parent
    return 0 if await epochs.whole.lacks(wanted, newest.service) else wanted


def _objection(old: Epoch, newest: Epoch, roster: list[str]) -> str | None:
    record = old.record
    if record.rule != WHOLE_VOTES:
        return "it has the rule of an earlier release"
    if why_unproven(*old) and not why_unproven(*newest):
        return "its cases prove no coverage, so hubs would stop answering"
    if left := [each.name for each in record.members if each.name not in roster]:
        return f"some of its members were removed since: {', '.join(left)}"
    if _editions(old) != _editions(newest):
        return "the catalogue has changed since, and confirmed diagnoses follow the new one"
    if not _confirmed(old) <= _confirmed(newest):
        return "it has confirmed cases that were left out since, and may have been erased"
    return None


def _editions(epoch: Epoch) -> object:
    """The dates show an edition that came and went, under which diagnoses may have been filed."""
    past = epoch.calibration.history
    catalogue = epoch.calibration.catalogue
    return (catalogue, past.split_ms, past.widened_ms) if catalogue else ()


def _confirmed(epoch: Epoch) -> set[CalibrationQuestion]:
    count = epoch.record.confirmed.cases if epoch.record.confirmed else 0
    return {each.asked for each in epoch.calibration.cutoff[:count]}


def _refusal(record: EpochRecord, why: str) -> HubRefusal:
    name = "" if record.service == DEFAULT_SERVICE else f"{record.service} in "
    detail = f"{name}epoch {record.number} can't be served again, as {why}; calibrate instead"
    return HubRefusal("conflict", detail)
