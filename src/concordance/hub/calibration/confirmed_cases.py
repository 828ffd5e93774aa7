"""Joins the sampled, confirmed answers to a calibration's labelled questions.

They are read afresh at every calibration, so that a correction, an erasure or a late confirmation
takes effect. A stored calibration has them first among its questions, and its record counts them.
"""

import random

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ConfirmedCases, EpochRecord
from concordance.epoch.rule import rank_in
from concordance.hub.answering.confirmations import Confirmation
from concordance.hub.calibration.questions import CalibrationPlan, not_in, without_copies
from concordance.hub.consensus.archive import Epoch
from concordance.hub.muting.caps import costliest, fewest_to_choose
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import MAX_CALIBRATION_QUESTIONS, CalibrationRequest


def from_files(epoch: Epoch) -> Calibration:
    """The epoch's calibration without its confirmed cases."""
    cases = epoch.record.confirmed.cases if epoch.record.confirmed else 0
    return replace(epoch.calibration, cutoff=epoch.calibration.cutoff[cases:])


def period_for(request: CalibrationRequest, previous: EpochRecord | None) -> ConfirmedCases | None:
    """The stored period stays until a file replaces the questions."""
    is_replaced = request.questions is not None and not request.add
    stored = previous.confirmed if previous and not is_replaced else None
    if (wanted := request.confirmed) is None:
        return stored
    stored_since_ms = stored.since_ms if stored else 0
    since_ms = stored_since_ms if wanted.since_ms is None else wanted.since_ms
    return ConfirmedCases(since_ms, wanted.until_ms, wanted.arrive_regardless)


def joined(
    plan: CalibrationPlan,
    period: ConfirmedCases,
    sampled: list[tuple[int, Confirmation | None]],
    newest: int | None,
) -> tuple[CalibrationPlan, ConfirmedCases]:
    """The plan with the period's cases first, and the period with its counts."""
    if (catalogue := plan.catalogue) is None:
        detail = "confirmed cases need a catalogue, since hubs don't keep their lists"
        raise HubRefusal("invalid_request", detail)
    if len(sampled) > (most := newest or MAX_CALIBRATION_QUESTIONS):
        sampled = sampled[-most:]
        period = replace(period, since_ms=sampled[0][0])
    # One that was confirmed before its draw reached the replica has no question.
    confirmed = [each for _, each in sampled if each and each.question]
    cases, outside = [], 0
    for each in (each for each in confirmed if not each.is_repeat):
        places = map(catalogue.place_of, filter(None, (each.diagnosis.id, each.diagnosis.text)))
        if (place := next((at for at in places if at is not None), None)) is None:
            outside += 1
        elif each.question:
            cases.append(CalibrationQuestion(each.question, (), place))
    cases, older = without_copies(cases, catalogue), plan.cutoff
    if newest and len(older) > newest - len(sampled):
        # Files have no dates, and may be sorted by diagnosis. The same request makes the same plan.
        older = random.Random(0).sample(older, newest - len(sampled))
    unconfirmed = len(sampled) - len(confirmed)
    charge = "are left out" if period.arrive_regardless else "each lower the rank by one"
    counts = {
        f"that nobody confirmed {charge}": unconfirmed,
        "were repeats": len(confirmed) - outside - len(cases),
        "have a diagnosis that the catalogue lacks": outside,
        "cases from files were dropped": len(plan.cutoff) - len(older),
    }
    note = f"{len(cases):,} of {len(sampled):,} sampled answers are confirmed cases"
    note += "".join(f"; {count:,} {what}" for what, count in counts.items() if count)
    plan = plan._replace(
        cutoff=cases + not_in(older, cases, catalogue),
        extra=not_in(plan.extra, cases, catalogue),
        notes=[*plan.notes, note],
    )
    charged = 0 if period.arrive_regardless else unconfirmed
    return plan, replace(period, cases=len(cases), unconfirmed=charged)


def require_rank(outline: EpochRecord, questions: int) -> None:
    """Refuses unless a rank is left, whichever cap is chosen."""
    if outline.confirmed and (unconfirmed := outline.confirmed.unconfirmed):
        draft = outline if outline.cap_is_fixed else costliest(outline, questions)
        if questions < fewest_to_choose(outline.alpha) or not rank_in(draft, questions):
            raise HubRefusal(
                "calibration_failed",
                f"{unconfirmed:,} sampled answers are unconfirmed, and {questions:,} cases leave "
                "no room for that many misses; confirm more, or give --since and --until",
            )
