"""As `sitecustomize`, it makes a hub treat epochs as release 0.4.0 does.

Such a hub saves and answers in format 4, and can't read format 5. It asks nodes for support, and
keeps that in its calibration and its audit record.
"""

import asyncio
import struct

from msgspec.structs import replace

from concordance.epoch.record import EpochRecord, ScoredQuestion
from concordance.hub import app
from concordance.hub.audit.entries import Entries
from concordance.hub.calibration import calibrator, panel
from concordance.hub.calibration.planning import Planner
from concordance.hub.cases.plan import CalibrationPlan
from concordance.hub.consensus import archive, replication
from concordance.hub.epochs import lifecycle
from concordance.merge.levels import SUPPORT, entries

_LEAST = [SUPPORT[level] + bool(level % 8) for level in range(81)]  # support that has each level
_OLDER_VOTES = tuple(32 * min(each, 32) for each in _LEAST)


def _support(reply):
    return {place: _LEAST[level] for place, level in entries(reply)}


def _stored(scored):
    def packed(reply):
        return b"".join(struct.pack("<HH", *pair) for pair in _support(reply).items())

    return ScoredQuestion(
        scored.asked, scored.replies, b"", tuple(e and packed(e) for e in scored.replies)
    )


def _audited(entry):
    def packed(reply):
        row = [_support(reply).get(at, 0) for at in range(len(entry.candidates))]
        return struct.pack(f"<{len(row)}H", *row)

    return replace(entry, replies=[None if e is None else packed(e) for e in entry.replies])


_outline, _with_replies, _add = Planner._outline, CalibrationPlan.with_replies, Entries.add
panel.FULL_REACH = 0
calibrator.cases_to_sample = lambda cases, nodes: range(cases)
CalibrationPlan.with_replies = lambda plan, scored: replace(
    _with_replies(plan, list(map(_stored, scored))), format_version=2
)
Entries.add = lambda entries, entry: _add(entries, _audited(entry))
EpochRecord.ramp = property(lambda _: _OLDER_VOTES)
Planner._outline = lambda *terms: replace(
    _outline(*terms), format_version=4, rule="spare-places", cap=1 / 32, cap_is_fixed=True
)
archive.READABLE_FORMATS = (1, 2, 3, 4)
replication.FORMAT_VERSION = 4
lifecycle.WHOLE_VOTES = "spare-places"
app.leave_old_rule = lambda epochs: asyncio.Event().wait()
