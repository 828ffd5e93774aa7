"""The choices that a calibration makes: the ramp, and which mutings go on. No I/O and no clock."""

from collections.abc import Collection
from functools import partial

from msgspec.structs import replace

from concordance.epoch import suspension
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in
from concordance.hub.muting.ramps import costliest, with_chosen_ramp
from concordance.hub.muting.terms import Mutes
from concordance.hub.refusal import HubRefusal
from concordance.merge.workers import threads_for_a_hub


def tuned(
    outline: EpochRecord,
    calibration: Calibration,
    down: Collection[int],
    previous: EpochRecord | None,
    now_s: float,
    earlier: EpochRecord | None = None,
) -> tuple[EpochRecord, list[str]]:
    """The outline with its ramp, muting and rank, and notes for the operator.

    Operators' mutings and all strikes carry over. A calibration follows a clean-up, so terms end.
    `earlier` is what this gave before another epoch came first. Its slow choice may still hold.
    """
    names = [member.name for member in outline.members]
    questions = questions_for_table(outline, calibration)
    mutes = Mutes.of(previous).among(names) if previous else Mutes()
    ordered = [mute.name for mute in mutes.muted if mute.cause == "operator"]
    if len(ordered) > (most := most_muted(outline, questions)):
        raise HubRefusal(
            "calibration_failed",
            f"an operator has muted {', '.join(ordered)}, and these cases and this budget can pay "
            f"to mute only {most}; give more cases, or end a muting with `mute --lift`",
        )
    notes, dearest = [], costliest(outline, questions)
    chooses_ramp = not outline.cap_is_fixed and most_muted(dearest, questions) >= len(ordered)
    if not (chooses_ramp or outline.cap_is_fixed):
        notes.append("there is no cap, since these questions can't pay for both it and the muting")
    dearest = dearest if chooses_ramp else outline
    mutes = mutes.releasing(set(names) - set(ordered))
    # An operator's muting outlasts a node's absence.
    absent = {names[node] for node in down} - set(ordered)
    mutes = mutes.muting(
        absent, "down", "it answered under half of the calibration questions", now_s
    )
    # A refusal would let one liar stop every calibration. Its silence is only a vote of zero.
    if not (draft := mutes.applied_to(dearest, questions)).rank and draft.left_behind:
        mutes = mutes.releasing(draft.left_behind)
        outline = replace(outline, unscored=tuple(sorted(draft.left_behind)))
        notes.append(
            f"{', '.join(outline.unscored)} scored under half of the cases, which are too "
            "few to pay for leaving anyone out, so sets are larger until hubs have scored them"
        )
    if (most := most_muted(mutes.applied_to(dearest, questions), questions)) < outline.budget:
        notes.append(
            f"these questions can pay to mute only {most} of {outline.budget} liars, so liars "
            "can keep sets large; label more, and use --add"
        )
    draft = mutes.applied_to(outline, questions)
    if chooses_ramp:
        if earlier is None or _causes(earlier) != _causes(draft):
            earlier = _with_lasting_ramp(draft, calibration, questions)
        draft = mutes.applied_to(earlier, questions)
    return draft, notes


def _with_lasting_ramp(draft: EpochRecord, calibration: Calibration, questions: int) -> EpochRecord:
    """A suspended member with scores returns with no calibration, so the choice counts it.

    That must leave a rank that can pay for the suspension.
    """
    choose = partial(with_chosen_ramp, calibration=calibration, threads=threads_for_a_hub())
    if not draft.down.issuperset(draft.suspended):
        unscored = tuple(name for name in draft.suspended if name in draft.down)
        chosen = choose(replace(draft, suspended=unscored))
        chosen = suspension.with_suspended(chosen, draft.suspended, questions)
        if not suspension.objection([draft], [chosen], ends_outage=False):
            return replace(chosen, parent=draft.parent)
    return choose(draft)


def _causes(record: EpochRecord) -> dict[str, str]:
    return {each.name: each.cause for each in record.muted}


def with_running_terms(
    draft: EpochRecord, calibration: Calibration, previous: EpochRecord
) -> EpochRecord:
    """The draft with the hubs' own mutings too, or a liar could end them by changing its scorer.

    One that was muted only for staying down is free, since a lost scorer explains that.
    """
    free = {each.name for each in draft.members} - {each.name for each in draft.muted}
    changed = {each.name for each in set(draft.members) - set(previous.members)}
    free -= changed & {each.name for each in previous.muted if each.cause == "stalling"}
    running = tuple(each for each in previous.muted if each.term_s and each.name in free)
    released = tuple(each for each in draft.released if each not in running)
    mutes = Mutes(draft.muted + running, released)
    termed = mutes.applied_to(draft, questions_for_table(draft, calibration))
    return termed if termed.rank else draft


def most_muted(record: EpochRecord, questions: int) -> int:
    """How many nodes this many questions can pay to mute."""
    return max(n for n in range(record.budget + 1) if not n or rank_in(record, questions, n))
