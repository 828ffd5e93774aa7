"""Names the sampled answers that show how a calibration does on live questions.

The name is a hash of the labelled questions. A calibration in which they have merely moved on, as
by a late diagnosis or a removal, keeps its parent's name. Otherwise each night would end an alarm.
"""

import hashlib

from msgspec.structs import replace

from concordance.epoch.record import Calibration


def watch_name(calibration: Calibration) -> str:
    """Each draw records that of its epoch."""
    past = calibration.history
    if past.watch:
        return past.watch
    questions = sorted(each.asked.question for each in calibration.cutoff)
    if past.widened_ms:
        questions.append(str(past.widened_ms))  # earlier sets could not hold what was added
    return hashlib.sha256("\n".join(questions).encode()).hexdigest()[:16]


def watched_as(parent: Calibration, calibration: Calibration) -> Calibration:
    """The calibration under its parent's name, unless its sets can hold a new condition."""
    past, name = calibration.history, watch_name(parent)
    old, new = (set(e.catalogue.texts if e.catalogue else ()) for e in (parent, calibration))
    is_wider = past.widened_ms != parent.history.widened_ms and not new <= old
    if is_wider or name == watch_name(calibration):
        return calibration
    return replace(calibration, history=replace(past, watch=name))
