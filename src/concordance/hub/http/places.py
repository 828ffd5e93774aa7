"""Bounds how many of one token's slow calls a hub works on at once."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from concordance.hub.refusal import HubRefusal

AT_ONCE = 32
MOST_WAITING = 256
_LONGEST_WAIT_S = 5.0


class Places:
    """A token's further calls wait at no cost, and are refused if too many do, or for too long."""

    def __init__(self) -> None:
        self._places: dict[str, asyncio.Semaphore] = {}
        self._calls = Counter[str]()

    @asynccontextmanager
    async def of(self, token_name: str) -> AsyncIterator[None]:
        """Holds one of the token's places."""
        if self._calls[token_name] >= AT_ONCE + MOST_WAITING:
            raise _too_many(token_name)
        places = self._places.setdefault(token_name, asyncio.Semaphore(AT_ONCE))
        self._calls[token_name] += 1
        try:
            try:
                await asyncio.wait_for(places.acquire(), _LONGEST_WAIT_S)
            except TimeoutError:
                raise _too_many(token_name) from None
            try:
                yield
            finally:
                places.release()
        finally:
            self._calls[token_name] -= 1
            if not self._calls[token_name]:
                del self._calls[token_name], self._places[token_name]


def _too_many(token_name: str) -> HubRefusal:
    return HubRefusal("rate_limited", f"the token {token_name} has too many such calls in progress")
