"""As `sitecustomize`, it makes a hub treat epochs as release 0.4.0 does.

Such a hub saves and answers in format 4, and can't read format 5.
"""

import asyncio

from msgspec.structs import replace

from concordance.hub import app
from concordance.hub.calibration.calibrator import Calibrator
from concordance.hub.consensus import archive, replication
from concordance.hub.epochs import lifecycle

_outline = Calibrator._outline
Calibrator._outline = lambda *terms: replace(
    _outline(*terms), format_version=4, rule="spare-places"
)
archive.READABLE_FORMATS = (1, 2, 3, 4)
replication.FORMAT_VERSION = 4
lifecycle.WHOLE_VOTES = "spare-places"
app.leave_old_rule = lambda epochs: asyncio.Event().wait()
