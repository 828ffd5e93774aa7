"""Where calls wait while no hub can serve the epoch.

If each asked again by itself, an outage of seconds would multiply the load on the hubs and
saturate the caller. So one call at a time goes to look, and the rest follow once a hub answers.
"""

import asyncio
import random
import time

_LOOK_EVERY_S = 0.05
_SPACING_S = 0.002  # between the calls that follow
_LONGEST_PAUSE_S = 2.0


class Vigil:
    def __init__(self) -> None:
        self._waiting = 0
        self._next_look_s = 0.0
        self._answered_s = 0.0
        self._answered_epoch = 0

    def answered(self, epoch: int) -> None:
        self._answered_s, self._answered_epoch = time.monotonic(), epoch

    async def wait(self, epoch: int, give_up_s: float) -> bool:
        """Returns True when the call may ask again, or False at `give_up_s`."""
        refused_s = time.monotonic()
        self._waiting += 1
        try:
            while True:
                spread_s = min(self._waiting * _SPACING_S, _LONGEST_PAUSE_S)
                pause_s = _LOOK_EVERY_S + random.uniform(0, spread_s)
                await asyncio.sleep(min(pause_s, give_up_s - time.monotonic()))
                if (now_s := time.monotonic()) >= give_up_s:
                    return False
                if self._answered_s > refused_s and self._answered_epoch >= epoch:
                    return True
                if now_s >= self._next_look_s:
                    self._next_look_s = now_s + _LOOK_EVERY_S
                    return True
        finally:
            self._waiting -= 1
