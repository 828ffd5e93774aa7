"""The admin's endpoints for hospitals' sign-on: which issuers count, and who is barred."""

from functools import partial

from concordance.hub.config import TokenEntry
from concordance.hub.http.actions import attempt_of
from concordance.hub.http.bodies import ReceivedRequest, Response, as_json, read_body
from concordance.hub.http.operating import done, name_in
from concordance.hub.http.parts import Parts
from concordance.hub.ledger.callers.provider import Provider
from concordance.hub.ledger.standing import key_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Issuer, is_person


class Issuers:
    """Removing an issuer and barring a clinician act at once, as revoking a token does."""

    def __init__(self, hub: Parts) -> None:
        self._giving, self._orders, self._sign_on = hub.giving, hub.orders, hub.tokens.sign_on

    async def listed(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/issuers."""
        return as_json(self._sign_on.listed())

    async def issuer(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT or DELETE /v1/issuers/NAME. The hub first tries a new issuer's keys."""
        if request.method == "DELETE":
            attempt, name = attempt_of(request), await self._known(request)
            if self._orders.of("issuer")[name] and name in self._orders.of("removed-issuer"):
                attempt = self._giving.placed(attempt)
            keys = key_of("issuer", name), key_of("removed-issuer", name)
            remark = await self._giving.restrict(dict.fromkeys(keys), attempt)
            return done(caller, f"the issuer {name} is removed", remark)
        name, issuer = name_in(request), await read_body(request, Issuer)
        await (trial := Provider(name, issuer)).fetch()
        if not trial.keys:
            raise HubRefusal("invalid_request", trial.problem or "it lists no key for signatures")
        adding = partial(self._sign_on.adding, name, issuer)
        remark = await self._giving.give(adding, caller, attempt_of(request, issuer))
        return done(caller, f"tokens from {issuer.url} may ask, as {name}/PERSON", remark)

    async def bar(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT or DELETE /v1/issuers/NAME/bars?person=PERSON."""
        if not is_person(person := request.query_params.get("person", "")):
            raise HubRefusal("invalid_request", "`person` is 1 to 255 printable characters")
        name, attempt = f"{await self._known(request)}/{person}", attempt_of(request)
        if request.method == "DELETE":
            lifting = partial(self._sign_on.barring, name, None)
            remark = await self._giving.give(lifting, caller, attempt)
            return done(caller, f"{name} is not barred", remark)
        (key,) = barring = self._sign_on.barring(name, caller.name)
        if key in self._orders.entries and not self._orders.value_of(key):
            attempt = self._giving.placed(attempt)
        remark = await self._giving.restrict(barring, attempt)
        return done(caller, f"{name} is barred", remark)

    async def _known(self, request: ReceivedRequest) -> str:
        if (name := name_in(request)) not in self._orders.of("issuer"):
            await self._giving.look_for(key_of("issuer", name))
        if name not in self._orders.of("issuer"):
            raise HubRefusal("not_found", f"no issuer is named {name}")
        return name
