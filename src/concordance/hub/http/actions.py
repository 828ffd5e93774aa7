"""Lets a caller whose reply was lost send a PUT or DELETE again, and learn what the first did."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable

from concordance.hub.config import TokenEntry
from concordance.hub.http.bodies import ReceivedRequest, Response

_REMEMBERED = 1_000

Endpoint = Callable[[ReceivedRequest, TokenEntry], Awaitable[Response]]  # it raises any refusal


class RepeatedActions:
    """Runs each action with an Idempotency-Key once. The caller's token has been checked."""

    def __init__(self) -> None:
        self._replies: OrderedDict[tuple[str, ...], asyncio.Future[Response]] = OrderedDict()

    async def run(
        self, endpoint: Endpoint, request: ReceivedRequest, token: TokenEntry
    ) -> Response:
        """Calls the endpoint, unless the request's key is running or has succeeded."""
        head = request.head
        if head.method not in ("PUT", "DELETE") or "idempotency-key" not in head.headers:
            return await endpoint(request, token)
        key = head.headers["idempotency-key"], token.sha256, head.method, head.path, head.query
        if (reply := self._replies.get(key)) is None:
            reply = self._replies[key] = asyncio.ensure_future(endpoint(request, token))
        try:
            response = await reply
        except Exception:
            self._replies.pop(key, None)
            raise
        if len(self._replies) > _REMEMBERED:
            self._replies.popitem(last=False)
        return response
