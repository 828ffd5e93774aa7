"""A stored calibration's cases, as an operator lists and removes them."""

from collections import Counter
from collections.abc import Sequence
from typing import Literal

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord, ScoredQuestion
from concordance.hub.cases.identity import with_ids
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion, StoredCase
from concordance.wire.catalogue import fold


def listed(record: EpochRecord, stored: Calibration) -> list[StoredCase]:
    """Each answer is given by its id, if it has one that no edition gave to another."""
    stored = with_ids(stored)
    confirmed = record.confirmed.cases if record.confirmed else 0
    parts: dict[Literal["confirmed", "file", "extra"], Sequence[ScoredQuestion]] = {
        "confirmed": stored.cutoff[:confirmed],
        "file": stored.cutoff[confirmed:] + stored.set_aside + lacking_in(stored),
        "extra": stored.extra,
    }
    cases, seen, former = [], Counter[str](), dict(stored.unasked.former)
    teachers = set(stored.guide.teachers if stored.guide else ())
    for kind, part in parts.items():
        for asked in (each.asked for each in part):
            seen[wording := fold(asked.question)] += 1  # so that no relabelling makes two alike
            candidates = None if stored.catalogue else [*asked.candidates]
            answer = _name_of_answer(asked, stored)
            text = stored.answer_text(asked)
            is_lacking = stored.catalogue and asked.candidates
            if fold(answer) in former and not (is_lacking and former[fold(answer)] == text):
                answer = text
            case = LabelledQuestion(asked.question, answer, candidates, occurrence=seen[wording])
            case.fewest_words = stored.unasked.fewest_words
            case.lasting_id, case.given_by = asked.id, asked.source or None
            cases.append(StoredCase(asked.id, kind, case, cohort=asked.cohort))
            cases[-1].teaches = asked.id in teachers
    return cases


def lacking_in(stored: Calibration) -> tuple[ScoredQuestion, ...]:
    """The cases that wait for an edition with their answers. No node has scored them."""
    return tuple(ScoredQuestion(each, ()) for each in stored.unasked.lacking)


def without(stored: Calibration, ids: Sequence[str]) -> Calibration:
    """The calibration less these cases, which it counts as withheld. It has no confirmed ones."""
    stored = with_ids(stored)
    parts = stored.cutoff, stored.set_aside, stored.extra, lacking_in(stored)
    unwanted = set(ids)
    if unknown := unwanted - {e.asked.id for part in parts for e in part}:
        raise HubRefusal(
            "invalid_request",
            f"no stored case from a file has the id {min(unknown)[:80]!r}; "
            "a confirmed case is erased with `confirm --erase`",
        )
    kept = [tuple(e for e in part if e.asked.id not in unwanted) for part in parts]
    cutoff, set_aside, extra, lacking = kept
    unasked = replace(
        stored.unasked,
        lacking=tuple(each.asked for each in lacking),
        withheld=stored.unasked.withheld + sum(map(len, parts)) - sum(map(len, kept)),
        withheld_extra=stored.unasked.withheld_extra + len(stored.extra) - len(extra),
    )
    return replace(stored, cutoff=cutoff, set_aside=set_aside, extra=extra, unasked=unasked)


def _name_of_answer(asked: CalibrationQuestion, stored: Calibration) -> str:
    if stored.catalogue is None:
        return stored.answer_text(asked)
    if asked.candidates:  # the catalogue lacks it
        is_reused = stored.catalogue.place_of(asked.candidates[-1]) is not None
        return asked.candidates[0 if is_reused else -1]
    return stored.catalogue.conditions[asked.answer].id or stored.answer_text(asked)
