"""Joins the sampled, confirmed answers to a calibration's labelled questions.

They are read afresh at every calibration, so that a correction, an erasure or a late confirmation
takes effect. A stored calibration has them first among its questions, and its record counts them.
A sampled question that gives no case lowers the rank by one, since it may have been a miss.
"""

import hashlib
import math
import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

from msgspec.structs import replace

from concordance.epoch.record import (
    ANY_CONDITION,
    Calibration,
    CalibrationQuestion,
    Case,
    ConfirmedCases,
    EpochRecord,
    Fate,
)
from concordance.epoch.rule import rank_in
from concordance.files.copies import is_detailed, one_patients_wordings, originals
from concordance.hub.cases import extras
from concordance.hub.cases.case_list import asked_in, without_drawn
from concordance.hub.cases.choices import cases_of
from concordance.hub.cases.dividing import with_cohorts
from concordance.hub.cases.editions import Edition
from concordance.hub.cases.identity import id_from
from concordance.hub.cases.indexed import Indexed
from concordance.hub.cases.plan import (
    COPIES,
    DRAWN_ARE_DROPPED,
    CalibrationPlan,
    note_on_doubted,
)
from concordance.hub.cases.windows import Window, after_cut
from concordance.hub.consensus.archive import Epoch
from concordance.hub.ledger.confirmations import Draws
from concordance.hub.muting.ramps import costliest, fewest_to_choose
from concordance.hub.refusal import HubRefusal
from concordance.merge.rank import fewest_questions
from concordance.reading.identifiers import identifiers_in
from concordance.wire.api import (
    MAX_CALIBRATION_QUESTIONS,
    NAME_PATTERN,
    CalibrationRequest,
    account_of,
)
from concordance.wire.catalogue import fold, is_row

_MOST_TRIES_OF_SO_FEW = 8  # the next would have less of the risk than a choice of ramp has
_MOST_CASES_TO_A_MISS = 300
_MOST_NAMED = 20
_SHARE_THAT_MATTERS = 0.1  # of the cases that are left
_FOLLOW_SETS = (
    "were never confirmed (so few diagnoses lie outside their sets that they can't be taken to "
    "arrive regardless, and that flag is disregarded)"
)


def from_files(epoch: Epoch) -> Calibration:
    """The epoch's calibration without its confirmed cases."""
    cases = epoch.record.confirmed.cases if epoch.record.confirmed else 0
    stored = epoch.calibration
    return replace(stored, cutoff=stored.cutoff[cases:])


def is_window(period: ConfirmedCases | None) -> bool:
    """Whether hubs chose it themselves, as they then do at every calibration: see windows.py."""
    return bool(period and period.cases and not period.until_ms)


def period_for(
    request: CalibrationRequest, previous: EpochRecord | None, first: EpochRecord | None
) -> ConfirmedCases | None:
    """An operator's stored period stays until a file replaces the questions.

    `first` was the newest when the request came. A file replaces no period that was given since.
    """
    stored, at_first = (each.confirmed if each else None for each in (previous, first))
    has_file = request.questions is not None and not request.add
    if has_file and stored and at_first and _days_of(stored) == _days_of(at_first):
        stored = None
    if (wanted := request.confirmed) is None:
        return stored if stored and stored.until_ms else None
    stored_since_ms = stored.since_ms if stored else 0
    since_ms = stored_since_ms if wanted.since_ms is None else wanted.since_ms
    return ConfirmedCases(since_ms, wanted.until_ms, wanted.arrive_regardless)


def joined(
    plan: CalibrationPlan,
    period: ConfirmedCases,
    sampled: Draws,
    newest: int | None,
    indexed: Indexed,
    fewest_cases: int,
) -> tuple[CalibrationPlan, ConfirmedCases]:
    """The plan with the period's cases first, and the period with its counts."""
    if (catalogue := plan.catalogue) is None:
        detail = "confirmed cases need a catalogue, since hubs don't keep their lists"
        raise HubRefusal("invalid_request", detail)
    if len(sampled) > (most := newest or MAX_CALIBRATION_QUESTIONS):
        sampled = sampled[-most:]
        period = replace(period, since_ms=sampled[0].time_ms)
    in_time, window_parts = after_cut(sampled, indexed.since_ms, indexed.until_ms.values())
    too_early, sampled = len(sampled) - len(in_time), in_time
    if plan.adds_conditions:  # hubs took no diagnosis of those, so such answers are unconfirmed
        period = replace(period, arrive_regardless=False)
    edition = Edition(catalogue, plan.with_replies([]), {})
    # One that was confirmed before its draw reached the replica has no question.
    confirmed = [(time_ms, e.question, e) for time_ms, e, *_ in sampled if e and e.question]
    shown = (each.confirmation for each in sampled if not each.was_not_proven)
    # A diagnosis with an id for its text is from a caller's own list, whose set may have held it.
    # If that id is a small number, it may also have meant another condition there.
    ids = {each.id for each in catalogue.conditions} - {*catalogue.texts}
    misses = sum(not (e.covered or e.diagnosis.text in ids) for e in shown if e and e.question)
    is_newly_stated = period.arrive_regardless and not period.cases
    if follow_sets := is_newly_stated and misses < len(confirmed) // _MOST_CASES_TO_A_MISS:
        period = replace(period, arrive_regardless=False)
    clean = [each for each in confirmed if not identifiers_in(each[1])]
    known = [
        CalibrationQuestion(text, (), place, id_from(text, time_ms), _source(each.asker))
        for time_ms, text, each in clean
        if (place := edition.place_of(each.diagnosis.id, each.diagnosis.text)) is not None
        and not (each.diagnosis.text in ids and is_row(each.diagnosis.text))
    ]
    answers = (catalogue.texts[each.answer] for each in known)
    if split := [each for each in answers if each in plan.split]:
        detail = f"the catalogue splits {split[0]!r}, which {len(split):,} confirmed cases have; "
        raise HubRefusal("invalid_request", detail + "give a file of cases, without --confirmed")
    _refuse_earlier_splits(plan, edition, sampled)
    _refuse_possible_splits(plan, sampled)
    drawn, real = sum(each.is_drawn for each in plan.cases), without_drawn(plan.cases)
    filed = _at_most(real, newest - len(sampled)) if newest else real
    dropped = len(asked_in(real, "file", "scored")) - len(asked_in(filed, "file", "scored"))
    # Hubs of 0.6.0 sampled no shorter question while the longest limit was in force.
    fewest_words = max((each.fewest_words for each in sampled), default=0)
    cases = [
        Case(known[at], "confirmed", "scored", may_be_copy=first != at)
        for at, first in enumerate(originals(cases_of(known, catalogue)))
    ]
    cases = _beside(cases, filed)
    refused = sum(each.was_refused for each in sampled)
    lost = sum(each.was_lost for each in sampled)
    unconfirmed = len(sampled) - len(confirmed) - refused - lost
    excused = sum(
        not (was_refused or was_lost or (each and each.question))
        for time_ms, each, was_refused, _, was_lost, *_ in sampled
        if period.arrive_regardless and time_ms >= plan.history.widened_ms
    )
    early = " from before an edition added conditions" if period.arrive_regardless else ""
    never = _FOLLOW_SETS if follow_sets else f"{early} were never confirmed".lstrip()
    charges = {
        never: unconfirmed - excused,
        "were refused": refused,
        "had a diagnosis that was too broad, unclear or erased": lost,
        "identify patients or are ambiguous": len(confirmed) - len(clean),
        "have a diagnosis that the catalogue lacks": len(clean) - len(known),
    }
    counts = {
        **{f"{what}, and each lower the rank by one": count for what, count in charges.items()},
        "that nobody confirmed are left out": excused,
        "of the cases may be copies, and add no rank": sum(each.may_be_copy for each in cases),
        "cases from files were dropped": dropped,
    }
    note = f"{len(cases):,} of {len(sampled):,} sampled answers are confirmed cases"
    note += "".join(f"; {count:,} {what}" for what, count in counts.items() if count)
    asked_ms = {
        id_from(each.confirmation.question, each.time_ms): each.time_at_nodes_ms
        for each in sampled
        if each.confirmation and each.confirmation.question
    }
    silent = [indexed.silent_on(asked_ms[each.asked.id]) for each in cases]
    notes = [*plan.notes, note, *indexed.notes(too_early, silent)]
    notes += [DRAWN_ARE_DROPPED.format(drawn)] if drawn else []
    every = cases + filed
    is_outlived = plan.extra and extras.are_outlived(every, plan.beside_extra)
    if is_outlived or extras.are_too_long(every, catalogue):
        notes += note_on_doubted(every := extras.doubting(every))
    plan = plan.with_cases(every)
    history = replace(plan.history, fewest_words=fewest_words)
    plan = plan._replace(history=history, notes=notes, silent=silent, window_parts=window_parts)
    if too_early and len(plan.cutoff) < fewest_cases:
        detail = f"only {len(plan.cutoff):,} cases are left: {indexed.notes(too_early, ())[0]}"
        raise HubRefusal("calibration_failed", f"{detail}. Until then, give a file of cases")
    if drawn and len(plan.cutoff) < fewest_cases:
        detail = f"only {len(plan.cutoff):,} cases are typed or confirmed, and {fewest_cases} are "
        raise HubRefusal("calibration_failed", f"{detail}needed, since drawn ones can't join them")
    return plan, replace(period, cases=len(cases), unconfirmed=sum(charges.values()))


def joined_to_best(
    plan: CalibrationPlan, windows: Sequence[tuple[Window, Draws]], indexed: Indexed
) -> tuple[CalibrationPlan, ConfirmedCases]:
    """`joined`, for the first of these that has a rank left once its cases have been checked."""
    why = "too few of the sampled questions that hospitals can't have indexed are confirmed"
    for window, sampled in windows:
        period = ConfirmedCases(sampled[0].time_ms, 0, False)
        try:
            found, period = joined(
                plan, period, sampled, None, indexed, fewest_to_choose(plan.alpha)
            )
        except HubRefusal as refusal:
            why = str(refusal)
            continue
        if period.unconfirmed + found.terms.charge < window.lost + window.rank:
            return found._replace(window_parts=window.parts), period
        why = found.notes[len(plan.notes)]
    raise HubRefusal(
        "calibration_failed",
        f"no run of confirmed cases proves the coverage: {why}. Confirm more, have hospitals index "
        "with a longer --lag-days, or give a file of cases",
    )


def refuse_to_lose_most(before: int, now: int, left: int) -> None:
    """For a calibration that nobody watches. They may be there since the others are outdated."""
    if before - now > max(now, _SHARE_THAT_MATTERS * left):
        raise HubRefusal(
            "calibration_failed",
            "most of the confirmed cases no longer count, as when hospitals have indexed those "
            "patients. Run `concordance calibrate` if the others still stand for live questions, "
            "or else give a file of cases that do",
        )


def paid_for(
    outline: EpochRecord, plan: CalibrationPlan, period: ConfirmedCases | None
) -> EpochRecord:
    """The outline with its cohorts, period and charges. Refuses unless a rank is left."""
    terms = plan.terms._replace(for_spare=0) if _gains_no_rank(outline, plan) else plan.terms
    if not (period or terms.charge):
        return with_cohorts(outline, plan)
    period = period or ConfirmedCases(0, 0, False)
    paid = replace(period, unconfirmed=period.unconfirmed + terms.charge)
    outline = with_cohorts(replace(outline, confirmed=paid, window_parts=plan.window_parts), plan)
    questions = outline.cohorts[0].cases
    draft = outline if outline.cap_is_fixed else costliest(outline, questions)
    if (paid.unconfirmed or plan.window_parts > 1) and not (
        questions >= fewest_to_choose(draft.alpha) and rank_in(draft, questions)
    ):
        causes = {
            "sampled answers are unconfirmed, refused or unusable (confirm more, or give --since "
            "and --until)": period.unconfirmed,
            "cases were removed (give a file of the others, if they are still a fair sample)": (
                terms.count("removed", "file")
            ),
            "extra cases were removed (give a file of cases, with --extra for a fair sample of "
            "extra ones)": terms.count("removed", "extra"),
            "cases have broader codes than the catalogue's, or conditions that it has retired (in "
            "a file, give them this edition's answers, and leave out those that have none)": (
                terms.count("broad")
            ),
            COPIES: terms.copies,
            "periods could have been taken, as hospitals' notes end at different times (agree on "
            "one --lag-days, or give a later --since)": plan.window_parts * (plan.window_parts > 1),
        }
        named = " and ".join(f"{count:,} {what}" for what, count in causes.items() if count)
        detail = f"{named}; {questions:,} cases leave no room for that many misses"
        notes = (each for each in plan.notes if _FOLLOW_SETS in each)
        raise HubRefusal("calibration_failed", ". ".join([detail, *notes]))
    return outline


def _gains_no_rank(outline: EpochRecord, plan: CalibrationPlan) -> bool:
    """From its spare cases. A calibration too small for a charge has few enough ranks to check."""
    count, spare = len(plan.cutoff), plan.terms.copies
    if not spare or count >= fewest_to_choose(outline.alpha):
        return False
    answers = Counter(each.answer for each in plan.everything)
    for places in plan.catalogue.strata.values() if plan.catalogue else ():
        if sum(answers[at] for at in places) >= fewest_questions(outline.alpha):
            return False  # it has floors, with ranks of their own
    count = with_cohorts(outline, plan).cohorts[0].cases
    return all(
        rank_in(later, count, muted) == rank_in(later, count - spare, muted)
        for later in (replace(outline, rescored=tries) for tries in range(_MOST_TRIES_OF_SO_FEW))
        for muted in range(outline.budget + 1)
    )


def _source(asker: str) -> str:
    """The token or the issuer, and never the person."""
    account = account_of(asker).removesuffix("/")
    return account if re.match(NAME_PATTERN, account) else ""


def _beside(confirmed: list[Case], filed: list[Case]) -> list[Case]:
    """One whose wording can be only one patient's may be a copy of a case from a file."""
    counts = (
        Counter(fold(each.asked.question) for each in part if not each.may_be_copy)
        for part in (filed, confirmed)
    )
    same = set(filter(is_detailed, one_patients_wordings(*counts)))
    return [
        e._replace(may_be_copy=True) if fold(e.asked.question) in same else e for e in confirmed
    ]


def refuse_copies_of_removed(plan: CalibrationPlan, confirmed: Mapping[str, str]) -> None:
    """`confirmed` has the questions of all time by answer id, as a later period may bring any."""
    if ids := [id for id, question in confirmed.items() if fold(question) in plan.leaving]:
        raise HubRefusal(
            "invalid_request",
            "a removed case may be the patient of a confirmed answer, whose words would stay. "
            f"First run `confirm --erase` with the answer {' and '.join(ids[:_MOST_NAMED])}",
        )


def _days_of(period: ConfirmedCases) -> tuple[int, int]:
    return period.since_ms, period.until_ms


def _refuse_earlier_splits(plan: CalibrationPlan, edition: Edition, sampled: Draws) -> None:
    """Hubs filed a diagnosis under the broader condition until the edition that split it."""
    split_ms = {edition.place_of(None, text): (ms, text) for text, ms in plan.history.split_ms}
    split_ms.pop(None, None)
    found = (
        (time_ms, split_ms.get(edition.place_of(each.diagnosis.id, each.diagnosis.text)))
        for time_ms, each, *_ in sampled
        if split_ms and each and each.question
    )
    if early := [split for time_ms, split in found if split and time_ms < split[0]]:
        time_ms, text = max(early)
        raise HubRefusal(
            "invalid_request",
            f"an edition split {text!r} on {_day(time_ms)}, and {len(early):,} confirmed cases "
            "from before a split have the broader answer; give --since a later day",
        )


def _refuse_possible_splits(plan: CalibrationPlan, sampled: Draws) -> None:
    """If nobody could say which conditions were split, any earlier diagnosis may be too broad."""
    times_ms = [time_ms for time_ms, each, *_ in sampled if each and each.question]
    if times_ms and ANY_CONDITION in plan.split:
        raise HubRefusal(
            "invalid_request",
            "the catalogue may split any condition, so confirmed cases may have too broad an "
            "answer. Name each origin in place of *, or give a file of cases without --confirmed",
        )
    split_ms = dict(plan.history.split_ms).get(ANY_CONDITION, 0)
    if early := sum(time_ms < split_ms for time_ms in times_ms):
        raise HubRefusal(
            "invalid_request",
            f"an edition may have split conditions on {_day(split_ms)}, and {early:,} confirmed "
            "cases from before then may have the broader answer; give --since a later day",
        )


def _day(time_ms: int) -> str:
    return f"{datetime.fromtimestamp(time_ms / 1000, UTC).date()} (UTC)"


def _at_most(cases: list[Case], count: int) -> list[Case]:
    """So many of the files' scored cases, and the same share of those with each other fate.

    Files have no dates, and may be sorted by diagnosis. Fewer are always a part of more.
    """
    by_fate = defaultdict[Fate, list[Case]](list)
    for each in cases:
        if each.pool == "file":
            by_fate[each.fate].append(each)
    if (scored := len(by_fate["scored"])) <= count:
        return cases
    staying = []
    for part in by_fate.values():
        part.sort(key=lambda each: hashlib.sha256(each.asked.id.encode()).digest())
        is_charged = count and not part[0].is_held
        staying += part if is_charged else part[: math.ceil(count * len(part) / scored)]
    return staying + [each for each in cases if each.pool != "file"]
