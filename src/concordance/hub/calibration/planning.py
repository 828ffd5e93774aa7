"""Fixes all of a calibration that must not depend on its scores: cases, members and settings."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import (
    Calibration,
    ConfirmedCases,
    EpochRecord,
    ScoredQuestion,
)
from concordance.epoch.services import placed_among
from concordance.epoch.suspension import carried
from concordance.hub.calibration.panel import (
    beside_a_snapshot,
    changed_unsaid,
    differs_from,
    indexed_by,
    members_of,
    panel_following,
    panel_of,
    scorers_in_use,
)
from concordance.hub.cases import confirmed_cases, removals
from concordance.hub.cases.indexed import Indexed
from concordance.hub.cases.plan import CalibrationPlan, questions_for
from concordance.hub.cases.windows import best_windows
from concordance.hub.config import HubConfig
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.late_requests import liars_could_cause
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.removed_cases import clock_us
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.muting.ramps import fewest_to_choose
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.limits import (
    check_size,
    default_budget,
)
from concordance.merge.ramps import NO_CAP, capped
from concordance.merge.rank import rank
from concordance.wire.api import (
    MAX_SERVICES,
    CalibrationRequest,
    Evidence,
)

ReadRequest = Callable[[], CalibrationRequest]  # slow, so only the child process calls it
_FEW_MORE = 0.1  # of the cases
_MOST_WINDOWS = 4  # that are looked into, if the best turn out to have too few usable cases


class Plan(NamedTuple):
    """All that is fixed before any score is seen."""

    request: CalibrationRequest  # its settings
    read: ReadRequest
    first: Epoch | None  # the newest when the request came
    parent: Epoch | None  # gives what the request leaves out
    questions: CalibrationPlan
    panel: Panel
    outline: EpochRecord
    heeded: frozenset[int]  # the stamps of the removals that are known, its own included
    stamp: int  # its own, if it removes any case
    returning: frozenset[str]  # the members to take back, if nobody asked for it
    seen: Epoch | None  # the newest that the request's sender knew of
    promotes: bool = False  # it is the hubs' own try to prove the epoch on confirmed cases
    following: EpochRecord | None = None  # another service's outline, whose members it takes
    is_restart: bool = False  # its request has given way once, so liars get no further say

    @property
    def keeps_settings(self) -> bool:
        """Whether it has a parent, and the request changes none of its settings."""
        request, outline = self.request, self.outline
        return (
            (previous := self.parent.record if self.parent else None) is not None
            and (outline.budget, outline.deadline_ms) == (previous.budget, previous.deadline_ms)
            and (request.cap is None or capped(request.cap) == previous.ramp)
            and (outline.guide == "off") == (previous.guide == "off")
            and outline.waives_floor == previous.waives_floor
            and not request.new_guide
        )

    @property
    def brings_other_cases(self) -> bool:
        """Whether an operator chose them. A timer's, or a few more, only move the sample on."""
        if self.promotes:
            return True
        request, now = self.request, {each.question for each in self.questions.cutoff}
        before = {e.asked.question for e in self.parent.calibration.cutoff} if self.parent else now
        only_adds = request.add or (request.questions is not None and before <= now)
        if only_adds and len(now ^ before) < _FEW_MORE * len(before):
            return False
        if request.if_changed:
            return request.questions is not None and not request.add
        return request.questions is not None or request.confirmed is not None

    @property
    def silenced(self) -> set[str]:
        """The members that may have indexed the patients of some confirmed cases."""
        return {self.panel.names[seat] for seats in set(self.questions.silent) for seat in seats}

    @property
    def is_unattended(self) -> bool:
        """Whether it would be saved with nobody having chosen what it changes."""
        is_nightly = self.request.if_changed and not (self.request.force or self.request.trial)
        return bool(self.returning) or (is_nightly and self.keeps_settings)


class Outdated(Exception):
    """Another hub has changed what a plan took from its parent, or a removal has come to light."""


class Planner:
    """Makes a plan from a request and the newest epoch. It asks no node anything."""

    def __init__(
        self,
        config: HubConfig,
        orders: StandingOrders,
        epochs: ServiceEpochs,
        links: NodeLinks,
        confirmations: ConfirmationStore,
    ) -> None:
        self._config = config
        self._confirmations = confirmations
        self._orders = orders
        self._epochs = epochs
        self._tables = epochs.tables
        self._links = links
        self._first_seen: dict[str, tuple[str, int]] = {}  # by member: a fingerprint, and when

    @property
    def roster(self) -> list[str]:
        """The members of the next calibration."""
        return self._orders.roster(self._config.members)

    async def plan(
        self,
        request: CalibrationRequest,
        read: ReadRequest,
        first: Epoch | None,
        newest: Epoch | None,
        returning: frozenset[str] = frozenset(),
        *,
        promotes: bool = False,
        following: EpochRecord | None = None,
    ) -> Plan:
        """`first` was the newest epoch when the request came."""
        previous = newest.record if newest else None
        service, others = self._epochs.service, await self._epochs.others()
        if len(others) >= MAX_SERVICES:
            names = ", ".join(each.service for each in others)
            detail = f"an epoch holds at most {MAX_SERVICES} services, and this one has {names}"
            raise HubRefusal("conflict", f"{detail}; see `concordance service remove`")
        removed = self._links.pins.removed_cases
        heeded = frozenset(removed.stamps).union(
            newest.calibration.history.heeded if newest else ()
        )
        if stamp := removed.new_stamp(clock_us()) if request.remove else 0:
            heeded |= {stamp}
        asked = asked_at_first = newest and await self._cases_from_files(newest, request)
        if first is not newest:
            asked_at_first = first and await self._cases_from_files(first, request)
        checked = previous is not None and previous.cases_are_checked
        alpha = self._config.alpha
        keeps_cases = request.add or request.questions is None
        if previous and keeps_cases:
            alpha = min(alpha, previous.alpha)  # or one hub's setting could lower the coverage
        period = confirmed_cases.period_for(request, previous, first.record if first else None)
        had_window = previous is not None and confirmed_cases.is_window(previous.confirmed)
        takes_window = promotes or (had_window and keeps_cases and not period)
        questions = await self._tables.compute(
            _questions_in, read, asked, alpha, asked_at_first, checked, takes_window or bool(period)
        )
        frozen_ms = frozen_ms_of(newest, promotes) if newest and request.guide is not False else 0
        has_enough = len(questions.cutoff) >= fewest_to_choose(alpha) and questions.is_proven
        if not (questions.is_proven or request.confirmed):
            period = None  # as release 0.6.0 stored beside drawn cases
        elif has_enough and not frozen_ms:
            takes_window = False
        removals.refuse_removed(questions.unknown_ids, removed)
        if questions.leaving:
            await self._confirmations.read_majority()
            ever = self._confirmations.sample.confirmed_questions(service)
            confirmed_cases.refuse_copies_of_removed(questions, ever)
        if following and previous:
            panel = panel_following(self._links, following, previous, questions.catalogue)
        else:
            panel = self._panel(request, previous, others, questions, returning, promotes=promotes)
        changed_ms = await self._changed_ms(panel, newest)
        indexed = indexed_by(self._links, panel, changed_ms)  # while its nodes are linked
        has_lost_window = False
        if takes_window and newest:
            tries = newest.record.rescored + 1 if request.if_changed or returning else 0
            since_ms = max(usable_since_ms(indexed, newest.calibration), frozen_ms)
            try:
                questions, period = await self._with_window(questions, indexed, since_ms, tries)
            except HubRefusal as refusal:  # the file may do without the guide's secret cases
                if promotes or not has_enough or refusal.problem.code != "calibration_failed":
                    raise
                has_lost_window = True
        elif period:
            await self._confirmations.read_majority()
            sampled = self._confirmations.sample.between(period.since_ms, period.until_ms, service)
            newest_cases = request.confirmed.newest if request.confirmed else None
            terms = newest_cases, indexed, fewest_to_choose(alpha)
            questions, period = await self._tables.compute(
                confirmed_cases.joined, questions, period, sampled, *terms
            )
        check_size(len(panel.names), panel.budget, len(questions.everything))
        cap = _fixed_cap(request, first.record if first else None, previous)
        outline = self._outline(request, previous, questions, panel, cap, alpha)
        suspended = carried(previous or next(iter(others), None), panel.names, panel.budget)
        outline = replace(outline, service=service, suspended=suspended)
        outline = placed_among(outline, previous, others)
        outline = await asyncio.to_thread(confirmed_cases.paid_for, outline, questions, period)
        parts = questions, panel, outline, heeded, stamp, returning, first
        plan = Plan(request, read, first, newest, *parts, promotes, following)
        most, left = 0, period.cases if period else 0
        is_moved_on = plan.is_unattended and (has_lost_window or (period and not takes_window))
        if newest and is_moved_on and _most_confirmed(newest) > left:
            most = _most_confirmed(newest)
            confirmed_cases.refuse_to_lose_most(most, left, len(questions.cutoff))
        return plan._replace(questions=questions.with_changes(changed_ms, most))

    async def _with_window(
        self, questions: CalibrationPlan, indexed: Indexed, since_ms: int, tries: int
    ) -> tuple[CalibrationPlan, ConfirmedCases]:
        """With the confirmed cases of the best window that can be used."""
        await self._confirmations.read_majority()
        sampled, alpha = await self._confirmations.every_draw(self._epochs.service), questions.alpha
        found = await asyncio.to_thread(best_windows, sampled, since_ms, alpha, tries)
        return await self._tables.compute(
            confirmed_cases.joined_to_best,
            questions,
            [(each, each.of(sampled)) for each in found[:_MOST_WINDOWS]],
            indexed,
        )

    async def require_current(self, plan: Plan, newest: Epoch | None) -> None:
        """Raises `Outdated` unless the request would have given the same plan from `newest`."""
        previous = plan.parent and plan.parent.record
        if newest is None and previous:
            raise Outdated  # its service was removed
        if placed_among(plan.outline, previous, await self._epochs.others()) != plan.outline:
            raise Outdated
        if newest is None or newest.record == previous:
            return
        if previous and newest.record.last_change <= previous.number < newest.record.number:
            return  # only other services have changed
        if plan.is_restart and plan.parent:
            is_by_liars: bool = await asyncio.to_thread(liars_could_cause, plan.parent, newest)
            if is_by_liars:
                return
        is_other = previous and previous.calibration_digest != newest.record.calibration_digest
        if is_other and (plan.returning or plan.request.if_changed):  # it may have kept rows
            raise Outdated
        terms = plan.request, plan.read, plan.first, newest, plan.returning
        now = await self.plan(*terms, promotes=plan.promotes, following=plan.following)
        has_other_members = not previous or previous.members != newest.record.members
        if (
            now.questions != plan.questions
            or replace(now.outline, members=plan.outline.members) != plan.outline
            or (has_other_members and differs_from(now.panel, plan.outline))
        ):
            raise Outdated

    async def _changed_ms(self, panel: Panel, parent: Epoch | None) -> dict[str, int]:
        """By member, the time before which no confirmed case counts for it, whatever its snapshot.

        A scorer's time is taken once, so that planning again gives the same plan.
        """
        if parent is None:  # nothing says what has changed since a removed service's questions
            await self._confirmations.read_majority()
            is_made_again = any(self._confirmations.sample.answers(self._epochs.service))
            return dict.fromkeys(panel.names if is_made_again else (), clock_us() // 1000)
        found = {e: ms for e, ms in parent.calibration.history.changed_ms if e in panel.names}
        changed = changed_unsaid(self._links, panel, parent.record)
        # A hub or a node of 0.7.0 went by any snapshot, and so left these with no time.
        if beside := [e for e in beside_a_snapshot(self._links, panel) if e.name not in found]:
            async for earlier in self._epochs.history(parent.record):
                changed += set(beside).intersection(changed_unsaid(self._links, panel, earlier))
        for each in changed:
            if self._first_seen.get(each.name, ("", 0))[0] != each.fingerprint:
                self._first_seen[each.name] = each.fingerprint, clock_us() // 1000
            found[each.name] = self._first_seen[each.name][1]
        return found

    async def _cases_from_files(self, epoch: Epoch, request: CalibrationRequest) -> Calibration:
        stored = without_replies(confirmed_cases.from_files(epoch))
        removed = self._links.pins.removed_cases
        made_in = await self._epochs.first_to_use(epoch.record)
        return removals.less_removed(stored, made_in, removed, request.remove, epoch.record.service)

    def _panel(
        self,
        request: CalibrationRequest,
        previous: EpochRecord | None,
        others: list[EpochRecord],
        questions: CalibrationPlan,
        returning: frozenset[str],
        *,
        promotes: bool,
    ) -> Panel:
        evidence = _evidence(request, previous, questions)
        if previous and (returning or promotes):
            names = [each.name for each in previous.members]
            terms = previous.budget, previous.deadline_ms, questions.catalogue
            staying = [each for each in previous.members if each.name not in returning]
            return panel_of(self._links, names, *terms, staying, evidence, previous.suspended)
        names = self.roster
        if previous and request.if_changed:  # a newcomer that can't score would spend the budget
            seated = {each.name for each in previous.members}
            names = [e for e in names if e in seated or not self._links.absence(e, "", None)]
        if not names:
            raise HubRefusal(
                "calibration_failed", "there are no members; run `concordance member add`"
            )
        budgets = request.budget, *(e.budget for e in (previous, *others) if e), self._config.budget
        budget = next((b for b in budgets if isinstance(b, int)), default_budget(len(names)))
        check_size(len(names), budget, len(questions.cutoff) + len(questions.extra))
        deadline_ms = request.deadline_ms or (previous or self._config).deadline_ms
        # A service's new cases are no reason to change the other services' sets.
        keeps_scorers = (request.questions is not None or request.remove) and not request.if_changed
        staying = scorers_in_use(self._links, others, names) if keeps_scorers else []
        suspended = carried(previous or next(iter(others), None), names, budget)
        terms = budget, deadline_ms, questions.catalogue
        return panel_of(self._links, names, *terms, staying, evidence, suspended)

    def _outline(
        self,
        request: CalibrationRequest,
        previous: EpochRecord | None,
        questions: CalibrationPlan,
        panel: Panel,
        cap: float | None,
        alpha: float,
    ) -> EpochRecord:
        """All of the record that is fixed before any score is seen."""
        was_guided = request.guide is None and previous is not None and previous.guide != "off"
        was_waived = request.floor is None and previous is not None and previous.waives_floor
        if request.new_guide and request.guide is False:
            raise HubRefusal("invalid_request", "ask for a new guide or for none, but not both")
        return EpochRecord(
            number=0,
            parent=0,
            members=members_of(panel),
            budget=panel.budget,
            alpha=alpha,
            rank=rank(len(questions.cutoff), alpha),
            deadline_ms=panel.deadline_ms,
            muted=(),
            calibration_digest=b"",
            cap=cap or NO_CAP,
            cap_is_fixed=cap is not None,
            guide="unused" if request.guide or request.new_guide or was_guided else "off",
            waives_floor=request.floor is False or was_waived,
        )


def _evidence(
    request: CalibrationRequest, previous: EpochRecord | None, questions: CalibrationPlan
) -> Evidence:
    evidence = request.evidence or (previous.evidence if previous else "notes")
    if evidence == "reference" and questions.catalogue:
        raise HubRefusal(
            "invalid_request",
            "reference documents are searched for lists of candidates, and not for a catalogue",
        )
    if previous and request.if_changed and evidence != previous.evidence:
        raise HubRefusal("invalid_request", "changing the evidence needs a whole calibration")
    return evidence


def usable_since_ms(indexed: Indexed, stored: Calibration) -> int:
    """Nodes may hold an earlier patient, or an edition may have split their diagnosis."""
    return max([indexed.since_ms, *(ms for _, ms in stored.history.split_ms)])


def frozen_ms_of(epoch: Epoch, promotes: bool) -> int:
    """When the guide was frozen that a window's cases must be secret from, or 0 with none.

    An epoch that proves nothing yet can't wait for that.
    """
    record, calibration = epoch
    guide = calibration.guide if record.guide == "used" else None
    if promotes and record.guide != "off" and not why_unproven(*epoch):
        guide = calibration.successor or guide
    return guide.frozen_ms if guide and guide.model else 0


def _most_confirmed(epoch: Epoch) -> int:
    """The most confirmed cases of any calibration from the last that an operator ran."""
    period, history = epoch.record.confirmed, epoch.calibration.history
    return max(period.cases if period else 0, history.most_confirmed)


def _questions_in(
    read: ReadRequest,
    stored: Calibration | None,
    alpha: float,
    first: Calibration | None,
    checked: bool,
    has_period: bool,
) -> CalibrationPlan:
    return questions_for(
        read(), stored, alpha, first, stored_was_checked=checked, has_period=has_period
    )


def without_replies(calibration: Calibration) -> Calibration:
    """All that a plan reads of it, which is quick to pickle."""
    parts = {
        part: tuple([ScoredQuestion(each.asked, ()) for each in getattr(calibration, part)])
        for part in ("cutoff", "extra")
    }
    return replace(calibration, **parts)


def _fixed_cap(
    request: CalibrationRequest, first: EpochRecord | None, previous: EpochRecord | None
) -> float | None:
    """A cap that the operator gave stays until a later request replaces the questions."""
    at_first, now = (each.cap if each and each.cap_is_fixed else None for each in (first, previous))
    keeps_questions = request.questions is None or request.add
    return request.cap or (now if keeps_questions or now != at_first else None)
