"""Reads the history in a calibration of format 1 to 3, which has a field for each kind of case."""

import msgspec
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, Case, Fate, History, Pool
from concordance.merge.levels import SILENT


class _Kinds(msgspec.Struct):
    lacking: list[CalibrationQuestion] = []
    withheld: int = 0
    withheld_extra: int = 0  # among those
    lacking_extra: list[CalibrationQuestion] = []
    doubted_extra: list[CalibrationQuestion] = []
    thinned: int = 0
    cut_at: list[tuple[str, int]] = []  # by id, each drawn case


def with_older_history(calibration: Calibration, data: bytes | memoryview) -> Calibration:
    """`data` is what the calibration's scores were read from."""
    parts = msgspec.msgpack.decode(data, type=dict[str, msgspec.Raw])
    fields = msgspec.msgpack.decode(parts["unasked"]) if "unasked" in parts else {}
    fates = fields.get("fates")  # from version 0.6.0
    fields |= fates or {}
    kinds, history = msgspec.convert(fields, _Kinds), msgspec.convert(fields, History)
    # That version gave fates to an older calibration that it mended, but that left a mark.
    levels = [set(each.answer_levels) for each in calibration.extra]
    has_silent_extras = bool(levels) and all(each == {SILENT} for each in levels)
    is_older = fates is None or bool(kinds.thinned) or has_silent_extras
    drawn, copies = {id for id, _ in kinds.cut_at}, set(history.copies)

    def held(cases: list[CalibrationQuestion], pool: Pool, fate: Fate) -> list[Case]:
        return [Case(e, pool, fate, is_older or e.id in drawn, e.id in copies) for e in cases]

    unscored = (
        *held(kinds.lacking, "file", "lacking"),
        *held(kinds.lacking_extra, "extra", "lacking"),
        *held(kinds.doubted_extra, "extra", "doubted"),
        *[Case.removed_from("file")] * (kinds.withheld - kinds.withheld_extra),
        *[Case.removed_from("extra")] * kinds.withheld_extra,
    )
    scored = {each.asked.id for each in calibration.cutoff + calibration.extra}
    ids = {"drawn": tuple(sorted(drawn & scored)), "copies": tuple(sorted(copies & scored))}
    history = replace(history, unscored=unscored, **ids)
    return replace(calibration, history=history, is_older=is_older)
