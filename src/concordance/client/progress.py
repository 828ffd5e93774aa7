"""Passes a calibration's progress to a program's callback."""

import logging
from collections.abc import Callable

from concordance.wire.api import Progress

log = logging.getLogger(__name__)


def tell(on_progress: Callable[[Progress], None], progress: Progress) -> None:
    """An error is only logged. Raising it would hang up, and so end the calibration."""
    try:
        on_progress(progress)
    except Exception:
        log.exception("on_progress failed, and the calibration goes on")
