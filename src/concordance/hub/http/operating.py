"""The endpoints that need an admin token."""

import asyncio
import logging
import re

from concordance.epoch.codec import encode_calibration
from concordance.epoch.record import Calibration, EpochRecord, encode_record
from concordance.epoch.rule import support_for_answers
from concordance.hub.answering.explaining import explain
from concordance.hub.config import TokenEntry
from concordance.hub.epochs.prepared import summarise
from concordance.hub.http.bodies import Request, Response, as_json, read_body
from concordance.hub.http.services import Services
from concordance.hub.http.status import status_of
from concordance.hub.refusal import HubRefusal
from concordance.wire import api

log = logging.getLogger(__name__)

_MAX_ENTRY_BYTES = 8 << 20
_MSGPACK = "application/vnd.msgpack"


class Operating:
    """An operator's actions, each logged under the token's name."""

    def __init__(self, hub: Services) -> None:
        self._hub = hub

    async def calibrate(self, request: Request, caller: TokenEntry) -> Response:
        asked = await read_body(request, api.CalibrationRequest, api.MAX_CALIBRATION_BYTES)
        return as_json(await self._hub.calibrator.calibrate(asked, request.caller.has_left))

    async def epoch(self, request: Request, caller: TokenEntry) -> Response:
        record, calibration = await self._epoch(request)
        support = await asyncio.to_thread(support_for_answers, calibration.cutoff, record.power)
        return as_json(api.EpochDetail(summarise(record, calibration), support.tolist()))

    async def record(self, request: Request, caller: TokenEntry) -> Response:
        return Response(encode_record((await self._epoch(request))[0]), _MSGPACK)

    async def calibration(self, request: Request, caller: TokenEntry) -> Response:
        _, calibration = await self._epoch(request)
        encoded = await asyncio.to_thread(b"".join, encode_calibration(calibration))
        return Response(encoded, _MSGPACK)

    async def audit_entry(self, request: Request, caller: TokenEntry) -> Response:
        if self._hub.audit is None:
            raise HubRefusal("not_found", "this hub keeps no audit record; configure [audit]")
        entry = await self._hub.audit.find(request.path_params["id"])
        if entry is None:
            raise HubRefusal("not_found", "this hub's audit record has no such answer")
        return as_json(entry)

    async def explain(self, request: Request, caller: TokenEntry) -> Response:
        entry = await read_body(request, api.AuditEntry, _MAX_ENTRY_BYTES)
        return as_json(await explain(self._hub.epochs, entry))

    async def quarantine(self, request: Request, caller: TokenEntry) -> Response:
        name, status = _name(request), status_of(self._hub)
        force = request.query_params.get("force", "false")
        if force not in ("true", "false"):
            raise HubRefusal("invalid_request", "`force` is true or false")
        node = next((node for node in status.nodes if node.name == name), None)
        if node is None and name not in self._hub.links.quarantined:
            raise HubRefusal("not_found", f"no node is named {name}")
        if request.method == "DELETE":
            await self._hub.orders.give("quarantine", name, None)
            return _done(caller, f"{name} is no longer quarantined")
        if node and node.member and not node.missing and status.epoch:
            after, budget = status.budget_in_use + 1, status.epoch.budget
            if after > budget and force == "false":
                raise HubRefusal(
                    "conflict",
                    f"this would leave {after} nodes missing, over the budget of {budget}, so "
                    "every question would be refused",
                )
        await self._hub.orders.give("quarantine", name, caller.name)
        return _done(caller, f"{name} is quarantined, and counts as missing")

    async def mute(self, request: Request, caller: TokenEntry) -> Response:
        name, muting = _name(request), self._hub.muting
        if request.method == "DELETE":
            return _done(caller, await muting.lift(name))
        return _done(caller, await muting.mute(name, caller.name))

    async def automatic_muting(self, request: Request, caller: TokenEntry) -> Response:
        return _done(caller, await self._hub.muting.switch(on=request.method == "PUT"))

    async def member(self, request: Request, caller: TokenEntry) -> Response:
        name = _name(request)
        if request.method == "PUT":
            await self._hub.orders.give("member", name, caller.name)
            return _done(caller, f"{name} is a member from the next calibration")
        if name not in self._hub.orders.roster(self._hub.config.members):
            raise HubRefusal("not_found", f"{name} is not a member of the next calibration")
        await self._hub.orders.give("member", name, None)
        return _done(caller, f"{name} is no member from the next calibration")

    async def revoke_certificate(self, request: Request, caller: TokenEntry) -> Response:
        serial = request.path_params["serial"]
        if not re.fullmatch(r"[0-9a-fA-F]{1,40}", serial):
            raise HubRefusal("invalid_request", "a serial number is up to 40 hexadecimal digits")
        await self._hub.orders.give("revocation", f"{int(serial, 16):x}", caller.name)
        return _done(caller, f"certificate {serial} is revoked")

    async def tokens(self, request: Request, caller: TokenEntry) -> Response:
        if request.method != "POST":
            return as_json(self._hub.tokens.listed())
        issued = await self._hub.tokens.issue(await read_body(request, api.TokenRequest))
        log.info("%s: the token %s is issued", caller.name, issued.name)
        return as_json(issued)

    async def revoke_token(self, request: Request, caller: TokenEntry) -> Response:
        await self._hub.tokens.revoke(name := _name(request))
        return _done(caller, f"the token {name} is revoked")

    async def _epoch(self, request: Request) -> tuple[EpochRecord, Calibration]:
        number = request.path_params["number"]
        if not re.fullmatch(r"[0-9]{1,18}", number):
            raise HubRefusal("not_found", "no epoch has that number")
        return await self._hub.epochs.load(int(number))


def _name(request: Request) -> str:
    name = request.path_params["name"]
    if not re.fullmatch(api.NAME_PATTERN, name):
        raise HubRefusal("invalid_request", "a name is 1 to 63 letters, digits, dots, - and _")
    return name


def _done(caller: TokenEntry, message: str) -> Response:
    log.info("%s: %s", caller.name, message)
    return as_json(api.Done(message))
