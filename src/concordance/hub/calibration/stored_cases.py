"""A stored calibration's cases, as an operator lists, removes and maps them."""

import hashlib
from collections import Counter
from collections.abc import Sequence
from typing import Literal

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord, ScoredQuestion
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion, StoredCase
from concordance.wire.catalogue import Catalogue, fold


def listed(record: EpochRecord, stored: Calibration) -> list[StoredCase]:
    """Each answer is given by its id, if it has one."""
    confirmed = record.confirmed.cases if record.confirmed else 0
    parts: dict[Literal["confirmed", "file", "extra"], Sequence[ScoredQuestion]] = {
        "confirmed": stored.cutoff[:confirmed],
        "file": stored.cutoff[confirmed:] + stored.set_aside,
        "extra": stored.extra,
    }
    cases, seen = [], Counter[str]()
    for kind, part in parts.items():
        for asked in (each.asked for each in part):
            seen[id := _id_of(asked, stored)] += 1
            code = stored.catalogue.conditions[asked.answer].id if stored.catalogue else None
            answer, candidates = code or stored.answer_text(asked), [*asked.candidates] or None
            case = LabelledQuestion(asked.question, answer, candidates, occurrence=seen[id])
            cases.append(StoredCase(id, kind, case))
    return cases


def without(stored: Calibration, ids: Sequence[str]) -> Calibration:
    """The calibration less these cases. It has no confirmed ones."""
    parts = {part: getattr(stored, part) for part in ("cutoff", "set_aside", "extra")}
    unwanted = set(ids)
    if unknown := unwanted - {_id_of(e.asked, stored) for part in parts.values() for e in part}:
        raise HubRefusal(
            "invalid_request",
            f"no stored case from a file has the id {min(unknown)[:80]!r}; "
            "a confirmed case is erased with `confirm --erase`",
        )
    kept = {
        name: tuple(each for each in part if _id_of(each.asked, stored) not in unwanted)
        for name, part in parts.items()
    }
    return replace(stored, **kept)


def answers_in(new: Catalogue, old: Catalogue, successors: dict[str, str]) -> list[str]:
    """What to call each old condition: its given successor, or else its id, or else its text."""
    given = {fold(name): successor for name, successor in successors.items()} if new != old else {}
    return [
        given.get(fold(each.id or each.text))
        or given.get(fold(each.text))
        or (each.id if each.id and new.place_of(each.id) is not None else each.text)
        for each in old.conditions
    ]


def _id_of(asked: CalibrationQuestion, stored: Calibration) -> str:
    """It comes from the case alone, so it means the same on every hub and in a later epoch."""
    case = f"{fold(asked.question)}\n{fold(stored.answer_text(asked))}"
    return hashlib.sha256(case.encode()).hexdigest()[:12]
