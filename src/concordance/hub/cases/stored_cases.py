"""A stored calibration's cases, as an operator lists and removes them."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, Case, EpochRecord
from concordance.files.copies import is_detailed
from concordance.hub.cases.case_list import list_of
from concordance.hub.cases.identity import with_ids
from concordance.hub.refusal import HubRefusal
from concordance.reading.words import word_count
from concordance.wire.api import MAX_CANDIDATE_CHARACTERS, LabelledQuestion, StoredCase
from concordance.wire.catalogue import fold


def listed(record: EpochRecord, stored: Calibration) -> list[StoredCase]:
    """Each answer is given by its id, if it has one that no edition gave to another."""
    stored = with_ids(stored)
    confirmed = record.confirmed.cases if record.confirmed else 0
    cases, seen, former = [], Counter[str](), dict(stored.history.former)
    teachers = set(stored.guide.teachers if stored.guide else ())
    for each in list_of(stored, confirmed):
        if not each.is_held:
            continue
        asked = each.asked
        seen[wording := fold(asked.question)] += 1  # so that no relabelling makes two alike
        candidates = None if stored.catalogue else [*asked.candidates]
        answer = _name_of_answer(asked, stored)
        text = stored.answer_text(asked)
        is_lacking = stored.catalogue and asked.candidates
        if fold(answer) in former and not (is_lacking and former[fold(answer)] == text):
            answer = text
        answer = answer[:MAX_CANDIDATE_CHARACTERS]  # a stored one may be longer, if it is lacking
        occurrence = 0 if each.may_be_copy else seen[wording]
        case = LabelledQuestion(asked.question, answer, candidates, occurrence=occurrence)
        case.fewest_words = max(word_count(asked.question), 1) if each.is_drawn else 0
        case.lasting_id, case.given_by = asked.id, asked.source or None
        cases.append(StoredCase(asked.id, each.pool, case, cohort=asked.intake))
        cases[-1].teaches = asked.id in teachers
    return cases


def without(stored: Calibration, ids: Sequence[str]) -> Calibration:
    """The calibration less these cases, which it counts as withheld. It has no confirmed ones."""
    stored, unwanted = with_ids(stored), set(ids)
    leaving = [each for each in list_of(stored) if each.is_held and each.asked.id in unwanted]
    if unknown := unwanted - {each.asked.id for each in leaving}:
        raise HubRefusal(
            "invalid_request",
            f"no stored case from a file has the id {min(unknown)[:80]!r}; "
            "a confirmed case is erased with `confirm --erase`",
        )
    scored = {
        part: tuple(each for each in getattr(stored, part) if each.asked.id not in unwanted)
        for part in ("cutoff", "extra")
    }
    unscored = [each for each in stored.history.unscored if each not in leaving]
    unscored += [Case.removed_from(each.pool) for each in leaving]
    history = replace(stored.history, unscored=tuple(unscored))
    return replace(stored, **scored, history=history)


def require_copies_too(stored: Calibration, ids: Sequence[str]) -> None:
    """Refuses a removal that would leave the patient's words in what may be a copy."""
    alike, leaving = defaultdict[str, list[Case]](list), set(ids)
    for each in list_of(stored):
        if is_detailed(each.asked.question):
            alike[fold(each.asked.question)].append(each)
    for cases in alike.values():
        own = {each.asked.id for each in cases}
        is_one = sum(not each.may_be_copy for each in cases) == 1
        if is_one and own & leaving and (staying := own - leaving):
            detail = f"{min(own & leaving)} may be the same patient as {' '.join(sorted(staying))}"
            raise HubRefusal("invalid_request", f"{detail}; remove them together")


def _name_of_answer(asked: CalibrationQuestion, stored: Calibration) -> str:
    if stored.catalogue is None:
        return stored.answer_text(asked)
    if asked.candidates:  # the catalogue lacks it
        is_reused = stored.catalogue.place_of(asked.candidates[-1]) is not None
        return asked.candidates[0 if is_reused else -1]
    return stored.catalogue.conditions[asked.answer].id or stored.answer_text(asked)
