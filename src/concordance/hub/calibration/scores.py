"""A calibration's second step: the nodes score its cases."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.cohorts import whole_cases
from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.hub.calibration import rehearsal
from concordance.hub.calibration.debut import Debut
from concordance.hub.calibration.pace import usual_floor_per_s, usual_highest_per_s
from concordance.hub.calibration.panel import (
    FITTING,
    catalogue_prepared,
    given_up_on,
    part_of,
    with_new_scorers,
)
from concordance.hub.calibration.planning import Plan
from concordance.hub.calibration.rows import Rows
from concordance.hub.calibration.scoring import Scoring, answered_shares, too_many_down
from concordance.hub.calibration.teaching import Teaching
from concordance.hub.cases import removals
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.epochs.watch_names import watched_as
from concordance.hub.guide.planning import Guides
from concordance.hub.guide.pulling import Puller
from concordance.hub.guide.shown import ShownCases
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import in_turns
from concordance.wire.api import Progress

log = logging.getLogger(__name__)

_CASES_AT_ONCE = 64
_TOO_SLOW = "it was too slow for the calibration"


class Scope(NamedTuple):
    """Which members a calibration scores, and the share of the risk that it has."""

    outline: EpochRecord  # with those members, and the number of its try
    rows: Rows | None  # None: all of them
    returning: frozenset[str]  # those of the plan's that may have their turn


class Scores(NamedTuple):
    """All that the nodes said."""

    epoch: Epoch  # the outline, with its calibration
    guides: Guides
    down: list[int]  # the seats that answered under half of the cases
    late: dict[str, str]  # why, for those that were only slow
    is_whole: bool  # every member was scored
    notes: list[str]
    needed_ms: int | None
    capacity_per_s: float | None


class Scorer:
    """Sends a plan's cases to the nodes, and makes a calibration of their replies."""

    def __init__(
        self,
        epochs: ServiceEpochs,
        links: NodeLinks,
        fanout: Fanout,
        shown: ShownCases,
        puller: Puller,
        debut: Debut,
    ) -> None:
        self._epochs, self._tables = epochs, epochs.tables
        self._links, self._fanout, self._shown = links, fanout, shown
        self._puller, self._debut = puller, debut

    @asynccontextmanager
    async def scored(
        self, plan: Plan, scope: Scope, progress: Progress, abandoned: Callable[[], bool]
    ) -> AsyncIterator[Scores]:
        """Within the block, nodes keep the catalogue, and the child process is reserved."""
        request, questions, (outline, rows, returning) = plan.request, plan.questions, scope
        previous = plan.parent.record if plan.parent else None
        panel = part_of(plan.panel, rows.names) if rows else plan.panel
        progress.done, progress.total = 0, len(questions.everything)
        highest_per_s = request.rate_per_s or usual_highest_per_s(progress.total, len(panel.names))
        floor_per_s = usual_floor_per_s(progress.total)
        terms = panel, highest_per_s, progress, abandoned, floor_per_s
        scoring = Scoring(self._links, self._fanout, *terms)
        parts = self._tables, self._shown, self._puller, self._debut
        teaching = Teaching(*parts, plan._replace(outline=outline))
        is_new = not plan.parent or plan.parent.calibration.catalogue != panel.catalogue
        given_up = given_up_on(previous) if is_new else panel.names
        prepared = catalogue_prepared(self._links, panel, abandoned, given_up)
        async with prepared as fitting, AsyncExitStack() as rest:
            scoring.leave_behind(fitting)
            new, drift = with_new_scorers(panel, plan.parent), self._tables.drift
            caught = {name: drift.caught.get(name, ()) for name in panel.names}
            processes = drift.processes(panel.names)
            kept = rows.stored(questions.everything) if rows else []
            sampled = (
                rows.sampled(kept)
                if rows
                else await asyncio.to_thread(
                    whole_cases, outline.cohorts, questions.cutoff, len(outline.members)
                )
            )
            weighing = asyncio.create_task(teaching.weighed(*await teaching.frozen(abandoned)))
            rest.callback(weighing.cancel)
            log.info("calibrating on %d questions", progress.total)
            unscored = [] if rows and not rows.names else questions.everything
            for asked in unscored[:1]:
                await scoring.warm_up(asked, new)
            replies = await scoring.run(
                unscored, sampled, gives_way=bool(returning), are_few=bool(rows)
            )
            log.info("scored the questions; choosing the ramp and building the table")
            rest.enter_context(self._tables.claimed())  # until now, floods could be muted
            guides = await weighing
            whole = await in_turns(rows.joined(kept, replies), _CASES_AT_ONCE) if rows else replies
            noises = (rows.noises if rows else []) + 2 * [*scoring.noises.items()]
            calibration = await self._calibration(plan, whole, noises, guides)
            digest = await self._tables.digest(calibration)
            scored = Epoch(replace(outline, calibration_digest=digest), calibration)
            drift.rescored(caught, *scored)
            drift.scored_by(processes, *scored)
            shares = await asyncio.to_thread(answered_shares, replies[: len(questions.cutoff)])
            down, present = scoring.down_seats(shares), self._links.present(panel)
            # A new scorer has nothing cached, and may fall behind before the pace can tell.
            behind = {panel.names[seat] for seat in down if shares[seat]}.intersection(new, present)
            slow = [*scoring.left_behind, *sorted(behind)]
            late = {name: FITTING if name in fitting else _TOO_SLOW for name in slow}
            seats = _seats_down(plan, scope, {panel.names[seat] for seat in down})
            needed_ms = None if rows else await scoring.rehearse(questions.cutoff)
            notes = [*scoring.notes, *_notes_on_deadline(plan, needed_ms)]
            capacity_per_s = None if rows else round(scoring.capacity_per_s, 2)
            yield Scores(scored, guides, seats, late, not rows, notes, needed_ms, capacity_per_s)

    async def _calibration(
        self,
        plan: Plan,
        replies: Sequence[ScoredQuestion],
        noises: list[tuple[str, int]],
        guides: Guides,
    ) -> Calibration:
        calibration = plan.questions.dated(int(time.time() * 1000)).with_replies(replies)
        calibration = removals.heeding(calibration, plan.heeded)
        if plan.parent and not plan.brings_other_cases:
            calibration = await asyncio.to_thread(watched_as, plan.parent.calibration, calibration)
        calibration = self._links.marks.kept_in(calibration)
        guide, successor = guides.proven.guide if guides.proven else None, guides.successor
        return replace(calibration, noises=tuple(sorted(noises)), guide=guide, successor=successor)


def _seats_down(plan: Plan, scope: Scope, down: set[str]) -> list[int]:
    """With those that have no row and were not asked. Refuses if they are too many."""
    absent = down.union(scope.rows.still_down if scope.rows else ())
    if scope.returning and scope.returning <= absent:
        raise HubRefusal("calibration_failed", "they answered under half of the cases")
    if len(absent - plan.panel.suspended) > scope.outline.budget:
        raise too_many_down(sorted(absent), plan.panel)
    return plan.panel.seats_of(absent)


def _notes_on_deadline(plan: Plan, needed_ms: int | None) -> list[str]:
    """Refuses one that is too short, unless nothing is saved or nobody could change it."""
    too_short = rehearsal.objection(needed_ms, plan.panel.deadline_ms)
    if too_short and not (plan.request.force or plan.request.trial or plan.returning):
        raise HubRefusal("calibration_failed", f"{too_short}. --force saves it anyway")
    return [too_short] if too_short else []
