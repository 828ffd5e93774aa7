"""Logs refused tokens and admins' downloads. A line holds no token, and is always one line."""

import logging
import time

from concordance.hub.http.bodies import ReceivedRequest
from concordance.hub.refusal import HubRefusal, UnknownToken
from concordance.wire.bucket import Bucket

log = logging.getLogger(__name__)


class AccessLog:
    """Strangers' tokens have their own ration of lines, so they can't hide a revoked one's use."""

    def __init__(self) -> None:
        self._rations = {is_known: Bucket(rate_per_s=0.1, burst=50) for is_known in (False, True)}
        self._left_out = 0

    def refused(self, request: ReceivedRequest, route: str, refusal: HubRefusal) -> None:
        """Names the route and not the path, in which a caller may have put its token."""
        if not self._rations[not isinstance(refusal, UnknownToken)].take(time.monotonic()):
            self._left_out += 1
            return
        since = f" ({self._left_out:,} more since the last line)" if self._left_out else ""
        self._left_out, place = 0, (request.caller.address, request.method, route)
        log.warning("refused a token from %s at %s %s: %.400a%s", *place, str(refusal), since)

    def downloaded(self, request: ReceivedRequest, name: str) -> None:
        """Every one is logged, since only an admin can cause it."""
        target = f"{request.head.path}?{request.head.query}".removesuffix("?")
        log.info("%s: downloads %.1000a to %s", name, target, request.caller.address)
