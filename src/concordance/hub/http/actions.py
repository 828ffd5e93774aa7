"""Lets a caller whose reply was lost send a PUT or DELETE again, and learn what the first did."""

import asyncio
from collections import OrderedDict

from concordance.hub.http.bodies import Caller, Response
from concordance.hub.http.connection import Application
from concordance.hub.http.parsing import Head

_REMEMBERED = 1_000

_Key = tuple[str | None, ...]


class RepeatedActions:
    """Stands before an application, and runs each action with an Idempotency-Key once.

    Only successes are remembered, so a caller with no token can't push any out.
    """

    def __init__(self, application: Application) -> None:
        self._application = application
        self._running: dict[_Key, asyncio.Future[Response]] = {}
        self._succeeded: OrderedDict[_Key, Response] = OrderedDict()

    async def respond(self, head: Head, caller: Caller) -> Response:
        """Passes a request on, unless its `Idempotency-Key` is running or has succeeded."""
        if head.method not in ("PUT", "DELETE") or "idempotency-key" not in head.headers:
            return await self._application(head, caller)
        headers = head.headers
        key = headers["idempotency-key"], headers.get("authorization"), head.method, head.path
        if key in self._succeeded:
            return self._succeeded[key]
        if key not in self._running:
            self._running[key] = asyncio.ensure_future(self._run(key, head, caller))
        return await self._running[key]

    async def _run(self, key: _Key, head: Head, caller: Caller) -> Response:
        try:
            response = await self._application(head, caller)
        finally:
            del self._running[key]
        if response.status == 200:
            self._succeeded[key] = response
            if len(self._succeeded) > _REMEMBERED:
                self._succeeded.popitem(last=False)
        return response
