"""The plain rule in an epoch from before version 0.5.0, whose votes were capped support.

Every set that such an epoch served contains the plain rule's, so `explain` can still check that.
"""

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import Calibration, EpochRecord
from concordance.merge.limits import table_entries
from concordance.merge.rule import Rule
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Replies, Votes


def plain_set(
    record: EpochRecord, calibration: Calibration, support: Replies, candidates: int
) -> set[int]:
    """Where no table fits it is what all the nodes keep together, as floors have changed."""
    has_places = calibration.format_version > 1
    answers = [
        _votes(record, each.support, np.array([each.asked.answer]), has_places)
        for each in calibration.cutoff
    ]
    muted = {mute.name for mute in record.muted}
    seats = [seat for seat, member in enumerate(record.members) if member.name in muted]
    missing = [seat for seat, each in enumerate(support) if each is None]
    budget = record.budget if table_entries(len(support) - len(seats), record.budget) else 0
    left_out = seats if budget else seats + missing
    rule = Rule(np.hstack(answers), budget=budget, rank=record.rank, muted=left_out)
    cast = _votes(record, support, np.arange(candidates), calibration.catalogue is not None)
    return set(np.flatnonzero(rule.judge(cast, missing)[1]).tolist())


def _votes(record: EpochRecord, sent: Replies, wanted: NDArray[np.intp], has_places: bool) -> Votes:
    """For a run of places, as (members, places)."""
    width = 2 if has_places else 1
    counts = np.array([len(each or b"") // (2 * width) for each in sent])
    numbers = np.frombuffer(b"".join(filter(None, sent)), "<u2").astype(np.int64).reshape(-1, width)
    seats, raised = np.repeat(np.arange(len(sent)), counts), numbers[:, -1] ** record.power
    places = numbers[:, 0] if has_places else np.arange(len(seats)) % max(counts.max(), 1)
    if record.power > 1:
        raised = raised * UNIT // np.bincount(seats, raised).astype(np.int64).clip(1)[seats]
    cast, at = np.zeros((len(sent), len(wanted)), np.uint16), places - wanted[0]
    is_wanted = (at >= 0) & (at < len(wanted))
    cast[seats[is_wanted], at[is_wanted]] = raised[is_wanted].clip(max=int(record.cap * UNIT))
    return cast
