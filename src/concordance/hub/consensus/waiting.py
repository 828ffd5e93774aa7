"""Waiting for a condition, and how long each wait may last."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

# These bound how long things take. No promise depends on any of them.
RESEND_S = 0.5
PIECE_S = 2.0  # for the next piece of a blob, before asking again
RETRY_S = 2.0  # after a copy, a repair or a table has failed
MAJORITY_S = 10.0  # for a majority that is out of reach, or does not vote
SAVE_S = 120.0  # for a reachable majority to copy a calibration
OWN_TABLE_S = 300.0
OTHER_TABLES_S = 15.0
PINS_S = 10.0
TAKEOVER_S = 3.0  # for another hub's proposal to move, before finishing it here
SCRUB_S = 3600.0  # between checks of every stored blob


class Signal:
    """Wakes every waiter when anything in replication may have changed."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def until(
        self, condition: Callable[[], object], timeout_s: float | None = None, poll_s: float = 1.0
    ) -> bool:
        """Wait for `condition`. `poll_s` is for the parts of it that nobody notifies about."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    with suppress(TimeoutError):
                        async with asyncio.timeout(poll_s):
                            await self._event.wait()
        return bool(condition())
