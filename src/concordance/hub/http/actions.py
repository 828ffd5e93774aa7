"""Copies of one write: what they have in common, and how a resent PUT or DELETE acts only once."""

import asyncio
import hashlib
import re
import secrets
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from contextlib import suppress

from concordance.hub.config import TokenEntry
from concordance.hub.http.bodies import ReceivedRequest, Response
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.refusal import HubRefusal

_REMEMBERED = 1_000

Endpoint = Callable[[ReceivedRequest, TokenEntry], Awaitable[Response]]  # it raises any refusal


def attempt_of(request: ReceivedRequest, subject: object = None) -> Attempt:
    """The request's id and `revision`, and a way to tell whether its caller still waits.

    `subject` is what its body names, so that an id which is used again stands for no other write.
    """
    revision, given = map(request.query_params.get, ("revision", "request"))
    if revision is not None and not re.fullmatch(r"[1-9][0-9]{0,17}", revision):
        raise HubRefusal("invalid_request", "`revision` is a number that a hub has given")
    if given is not None and not re.fullmatch(r"[0-9A-Za-z_-]{8,64}", given):
        raise HubRefusal("invalid_request", "`request` is 8 to 64 letters, digits, - and _")
    query = sorted(each for each in request.query_params.items() if each[0] != "revision")
    whole = given or secrets.token_hex(16), request.method, request.head.path, query, subject
    name = hashlib.sha256(repr(whole).encode()).hexdigest()[:32]
    return Attempt(name, int(revision) if revision else None, request.caller.has_left)


def seen_by(request: ReceivedRequest) -> int | None:
    """The newest epoch that the request's sender knew of, if it says."""
    seen = request.query_params.get("seen_epoch")
    if seen is not None and not re.fullmatch(r"[0-9]{1,18}", seen):
        raise HubRefusal("invalid_request", "`seen_epoch` is an epoch's number, or 0 for none")
    return None if seen is None else int(seen)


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
        while (reply := self._replies.get(key)) is not None:
            with suppress(HubRefusal):  # the first may be refused only because its caller has gone
                return await reply
            if self._replies.get(key) is reply:
                del self._replies[key]
        reply = self._replies[key] = asyncio.ensure_future(endpoint(request, token))
        try:
            response = await reply
        except Exception:
            if self._replies.get(key) is reply:
                del self._replies[key]
            raise
        if len(self._replies) > _REMEMBERED:
            self._replies.popitem(last=False)
        return response
