"""The endpoints that need an admin token."""

import asyncio
import logging
import re
from collections.abc import Awaitable, Callable
from functools import partial
from pickle import PickleBuffer
from typing import cast
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from concordance.epoch.record import OF_0_7_0, Calibration, EpochRecord
from concordance.hub import disk
from concordance.hub.answering.explaining import explain
from concordance.hub.audit.blocks import DAY_S
from concordance.hub.calibration.planning import ReadRequest
from concordance.hub.cases import removals, stored_cases
from concordance.hub.cases.plan import settings_in
from concordance.hub.config import TokenEntry
from concordance.hub.consensus.archive import stored_form
from concordance.hub.consensus.peers import MAJORITY_S, NoMajority
from concordance.hub.epochs.late_requests import refuse_if_calibrated_since
from concordance.hub.epochs.prepared import detail_of
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.http.actions import attempt_of, seen_by
from concordance.hub.http.bodies import (
    ReceivedRequest,
    Response,
    as_json,
    decode_body,
    read_body,
    service_in,
)
from concordance.hub.http.inquiries import Inquiries
from concordance.hub.http.parts import Parts
from concordance.hub.http.status import status_of
from concordance.hub.ledger.addresses import moving, stored_as, unordered
from concordance.hub.ledger.callers.tokens import draw_token
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.standing import LOST_SERVICES, Values, key_of, pruning_of
from concordance.hub.members.suspending import SUSPEND_AFTER
from concordance.hub.muting import by_operator
from concordance.hub.muting.driver import AUTOMATIC_MUTING
from concordance.hub.refusal import HubRefusal, explained_by
from concordance.wire import api
from concordance.wire.addresses import Addresses
from concordance.wire.messages import Order

log = logging.getLogger(__name__)

_MAX_ENTRY_BYTES = 8 << 20
_MSGPACK = "application/vnd.msgpack"


class Operating:
    """An operator's actions, each logged under the token's name."""

    def __init__(self, hub: Parts) -> None:
        self._hub = hub
        self._downloads = WeakValueDictionary[bytes, Response]()  # calibrations that are being read
        self._encoding = asyncio.Lock()
        self._giving = hub.giving
        self._quick, self._slow = Inquiries(), Inquiries()

    async def calibrate(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/calibrations. It replies only when the calibration has ended."""
        body = PickleBuffer(await request.caller.read_body(api.MAX_CALIBRATION_BYTES))
        read = partial(decode_body, cast(memoryview, body), api.CalibrationRequest)
        asked = await self._hub.epochs.tables.compute(settings_in, read)
        if asked.written_off:
            await self._giving.give_own(partial(self._writing_off, asked.written_off))
        named, seen = service_in(request), seen_by(request)
        is_nightly = asked.if_changed and asked.questions is None and not asked.trial
        is_for_all = is_nightly and "service" not in request.path_params
        names = self._hub.services.names if is_for_all else [named]
        bare = api.CalibrationRequest(if_changed=True, rate_per_s=asked.rate_per_s)
        if named not in names:  # all services share the budget, and no other setting
            bare.budget = asked.budget
            if replace(asked, force=False) != bare:
                detail = f"there is no service {named}, so name the one that these settings are for"
                raise HubRefusal("invalid_request", detail)
        reports: dict[str, api.CalibrationReport] = {}
        refusals: list[HubRefusal] = []
        for name in names:  # one that fails holds back no other
            own = (asked, read) if name == named else (bare, partial(replace, bare))
            try:
                with explained_by(f"in the service {name}, " if names[1:] else ""):
                    reports[name] = await self._calibrate_for(caller, name, *own, request, seen)
                if seen and reports[name].outcome != "unchanged":
                    seen = reports[name].epoch  # its own change is no conflict
            except HubRefusal as refusal:
                refusals.append(refusal)
        if refusals:
            raise refusals[0]
        report = _of_all(reports)
        if any(each.outcome == "acknowledged" for each in reports.values()):
            report.notes += await self._hub.currency.after_calibration()
            report.notes += await self._order_copied_addresses(caller)
        return as_json(report)

    async def _calibrate_for(
        self,
        caller: TokenEntry,
        service: str,
        asked: api.CalibrationRequest,
        read: ReadRequest,
        request: ReceivedRequest,
        seen: int | None,
    ) -> api.CalibrationReport:
        """It stops before it saves if the caller leaves, or their token ends."""
        ended: list[HubRefusal] = []

        def is_abandoned() -> bool:
            try:
                self._hub.tokens.check_again(caller)
            except HubRefusal as refusal:
                ended[:] = [refusal]
            return bool(ended) or request.caller.has_left()

        try:
            calibrator = self._hub.services[service].calibrator
            return await calibrator.calibrate(asked, read, is_abandoned, seen)
        except HubRefusal as refusal:
            if ended and refusal.problem.code == "calibration_failed":
                raise ended[0] from None
            raise

    def _writing_off(self, names: list[str]) -> Values:
        """A later order for such a member ends the word."""
        removed = set(names).difference(self._hub.orders.roster(self._hub.config.members))
        values: dict[str, str | None] = {key_of("member", name): None for name in removed}
        return values | {key_of("written-off", name): "switched off" for name in removed}

    async def _order_copied_addresses(self, caller: TokenEntry) -> list[str]:
        """Returns a note for the report if they could not be saved."""
        change = partial(unordered, self._hub.addresses, self._hub.orders)
        try:
            if change():
                await self._giving.give(change, caller, Attempt.new(await self._giving.revision()))
        except HubRefusal as refusal:
            return [f"the newest addresses of hubs are not saved, so calibrate again: {refusal}"]
        return []

    async def resume(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/resumptions: see hub/ledger/incarnation.py."""
        hub, asked = self._hub, await read_body(request, api.Resumption)
        if not hub.tokens.is_authority(caller):
            raise HubRefusal("forbidden", "this needs a token from `concordance token sign`")
        if not hub.peers.is_replica:
            return done(caller, f"{hub.config.name} only answers, and follows the replicas", None)
        said = hub.config.name
        if asked.clearance:
            if not (name := hub.addresses.authority.text_of("clearance", asked.clearance)):
                raise HubRefusal("invalid_request", "the authority did not sign that clearance")
            hub.orders.merge({key_of("clearance", name): Order(1, asked.clearance)})
            await hub.currency.wait_for_disk(len(hub.orders.log))
            hub.links.pins.start_probe()  # so that the nodes are told
            said += " has the nodes forget the orders, and"
        was_waiting = hub.currency.incarnations.go_on_without_nodes()
        outcome = "goes on without the nodes" if was_waiting else "is not waiting for nodes"
        return done(caller, f"{said} {outcome}", None)

    async def revision(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/order-revisions: the revision for the caller's next order to name."""
        giving, purpose = self._giving, request.query_params.get("for")
        quicker: dict[str, Callable[[], Awaitable[int]]] = {
            "restriction": giving.plain_revision,
            "emergency": giving.own_revision,
        }
        if not (revising := giving.revision if purpose is None else quicker.get(purpose)):
            raise HubRefusal("invalid_request", "`for` is restriction or emergency, or is left out")
        return as_json(api.Revision(await revising()))

    async def note_shown(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/shown-cases: these labelled cases are about to be asked as live questions."""
        questions = (await read_body(request, api.ShownRequest)).questions
        if caller.role != "admin" and not await self._hub.shown.has_room_for(questions):
            raise HubRefusal(
                "forbidden", "so many cases were shown that only an admin may add more"
            )
        await self._hub.shown.note(questions)
        return done(caller, f"{len(questions):,} cases count as shown", None)

    async def prune(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/prunings: orders every replica to delete its older calibrations."""
        keep = (await read_body(request, api.PruningRequest)).keep
        epochs, seen = self._hub.epochs, seen_by(request)
        lost = {}
        if not request.path_params:  # before the names are read, so that it covers no new service
            lost[LOST_SERVICES] = await epochs.first_to_keep(keep, LOST_SERVICES)
        names = await epochs.services_ever()
        if request.path_params:
            if (name := service_in(request)) not in names:
                raise HubRefusal("not_found", f"no service was ever named {name}")
            names = [name]
        firsts = {name: await epochs.first_to_keep(keep, name) for name in names}
        for name, served in epochs.served.items() if seen is not None else ():
            if name in firsts:
                await refuse_if_calibrated_since(
                    ServiceEpochs(epochs, name), seen or 0, served.record
                )

        def change() -> Values:
            return {pruning_of(name): str(first) for name, first in (firsts | lost).items()}

        which = ", and ".join(f"of {name} from before epoch {at}" for name, at in firsts.items())
        if names == [api.DEFAULT_SERVICE]:
            which = which.removeprefix(f"of {names[0]} ")
        outcome = f"every replica deletes the calibrations {which}"
        attempt = attempt_of(request, keep)  # it only rises, so it needs no revision
        attempt = attempt._replace(revision=attempt.revision or await self._giving.plain_revision())
        return done(caller, outcome, await self._giving.give(change, caller, attempt))

    async def remove_service(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """DELETE /v1/services/NAME, which makes a new epoch."""
        name = service_in(request)
        record, acknowledged, _ = await self._hub.services.remove(name, seen_by(request))
        outcome = f"the service {name} is gone from epoch {record.number}. Hubs keep its cases"
        remark = None if acknowledged else "that epoch is saved but not yet served everywhere"
        return done(caller, f"{outcome} until `concordance prune`", remark)

    async def epoch(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/epochs/N: the settings, and the support that set the cutoffs."""
        return as_json(await asyncio.to_thread(detail_of, *await self._epoch(request)))

    async def record(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/epochs/N/record: the record as it is stored."""
        return Response((await self._epoch(request))[0].stored, _MSGPACK)

    async def calibration(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/epochs/N/calibration: the questions and replies as they are stored."""
        record, calibration = await self._epoch(request)
        async with self._encoding:
            if (response := self._downloads.get(record.calibration_digest)) is None:
                response = Response(await stored_form(calibration), _MSGPACK, is_shared=True)
                self._downloads[record.calibration_digest] = response
        return response

    async def questions(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/epochs/N/questions: the texts of the calibration's questions."""
        _, calibration = await self._epoch(request)
        scored = calibration.cutoff + calibration.extra
        return as_json([each.asked.question for each in scored])

    async def cases(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/epochs/N/cases: the labelled cases, with the ids that remove them."""
        work = partial(self._cases, request)
        return await self._slow.run(caller.name, request.head.path, work, request.caller.has_left)

    async def _cases(self, request: ReceivedRequest) -> Response:
        record, calibration = epoch = await self._epoch(request)
        cases = await self._hub.epochs.tables.study_for_a_reader(stored_cases.listed, *epoch)
        made_in = await self._hub.epochs.first_to_use(record)
        if gone := removals.brought_back(
            calibration, made_in, self._hub.links.pins.removed_cases, record.service
        ):
            cases = [replace(each, is_removed=each.id in gone) for each in cases]
        return as_json(cases)

    async def audit_entry(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/answers/ID. The hub that gave the answer has it, and one other."""
        entry = await self._hub.required_audit().entries.find(request.path_params["id"])
        if entry is None:
            raise HubRefusal("not_found", "this hub has the replies of no such answer")
        return as_json(entry)

    async def audit(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/audit: a page of the summaries that this replica holds."""
        try:
            query = msgspec.convert(request.query_params, api.AuditQuery, strict=False)
        except msgspec.ValidationError as error:
            raise HubRefusal("invalid_request", str(error)) from None
        hub, audit = self._hub, self._hub.required_audit()
        ahead, has_diagnoses = await asyncio.gather(
            audit.catch_up(), hub.confirmations.try_to_catch_up()
        )
        urls = [hub.addresses.hubs[name].url for name in ahead]
        page = await audit.search(query.since_ms, query.until_ms, query.caller)
        page.unread_hubs = dict.fromkeys(urls, f"{hub.config.name} is behind it")
        if lack := audit.exchange.lack(query.since_ms // 1000 // DAY_S - 1):
            page.unread_hubs[hub.addresses.hubs[hub.config.name].url] = lack
        page.stale_diagnoses = not has_diagnoses
        for each in page.answers:
            each.sampled = hub.confirmations.sample.has(each.answer_id)
            if confirmation := hub.confirmations.sample.confirmation(each.answer_id):
                each.diagnosis = confirmation.diagnosis
        return as_json(page)

    async def explain(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/explanations: computes an audit entry's set again, on any hub."""
        entry = await read_body(request, api.AuditEntry, _MAX_ENTRY_BYTES)
        epochs, subject = self._hub.epochs, (entry.epoch, entry.service)
        is_in_use = epochs.active and epochs.active.record.number == entry.epoch
        line, work = self._quick if is_in_use else self._slow, partial(explain, epochs, entry)
        return as_json(await line.run(caller.name, subject, work, request.caller.has_left))

    async def quarantine(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT or DELETE /v1/quarantines/NAME. Going past the budget needs `force`."""
        name, status, attempt = name_in(request), status_of(self._hub), attempt_of(request)
        # `force` cuts a node off even past the budget; the gain was not measured. Off because every
        # question is then refused. Turn it on when no answers are better than answers that count
        # this node. No journal entry discusses it; journal/standing-orders.md covers quarantines.
        force = request.query_params.get("force", "false")
        if force not in ("true", "false"):
            raise HubRefusal("invalid_request", "`force` is true or false")
        node = next((node for node in status.nodes if node.name == name), None)
        if node is None and name not in self._hub.links.quarantined:
            raise HubRefusal("not_found", f"no node is named {name}")
        key = key_of("quarantine", name)
        if request.method == "DELETE":
            remark = await self._giving.give(lambda: {key: None}, caller, attempt)
            return done(caller, f"{name} is no longer quarantined", remark)
        if node and not node.quarantined and force == "false":
            await self._require_room_for(node, status)
        if self._hub.orders.of("quarantine").get(name, "") is None:
            attempt = self._giving.placed(attempt)
        try:
            remark = await self._giving.restrict({key: caller.name}, attempt)
        except NoMajority as unsaved:
            remark = str(unsaved)
        return done(caller, f"{name} is quarantined, and counts as missing", remark)

    async def _require_room_for(self, node: api.NodeStatus, status: api.Status) -> None:
        """One hub's yes binds all, so one that lacks the node counts what the others lack too."""
        hub = self._hub
        epoch = hub.epochs.active or await hub.epochs.newest()
        if not epoch or node.name not in (record := epoch.record).serving:
            return
        missing = {each.name for each in status.nodes if each.missing}
        if node.missing or not status.epoch:
            missing = {*hub.links.quarantined, *hub.suspending.outages.agreed(record)}
        if (after := len({node.name, *missing}.intersection(record.serving))) > record.budget:
            raise HubRefusal(
                "conflict",
                f"this would leave {after} nodes missing, over the budget of {record.budget}, so "
                "every question would be refused",
            )

    async def mute(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT or DELETE /v1/mutes/NAME, which makes a new epoch."""
        name, epochs = name_in(request), self._hub.epochs
        # The epoch says who is muted. This order only puts the operators' requests in order.
        wish = {key_of("muting", name): None if request.method == "DELETE" else "muted"}
        check = partial(self._giving.note, wish, attempt_of(request))
        if request.method == "DELETE":
            return done(caller, *await by_operator.lift(epochs, name, check))
        return done(caller, *await by_operator.mute(epochs, name, caller.name, check))

    async def automatic_muting(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT or DELETE /v1/automatic-muting, to switch it on or off on every hub."""
        state = "on" if request.method == "PUT" else "off"
        remark = await self._giving.give(
            lambda: {key_of("switch", AUTOMATIC_MUTING): state}, caller, attempt_of(request)
        )
        stay = "; nodes that are muted stay so until you lift it" if state == "off" else ""
        return done(caller, f"automatic muting is {state}{stay}", remark)

    async def suspension(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT or DELETE /v1/automatic-suspension, to set its time or switch it off on every hub."""
        after_s, allowed = 0, api.SUSPEND_AFTER_S
        message = "no more members will be suspended; any that are stay so until they are back"
        if request.method == "PUT":
            given = request.query_params.get("after_s", "")
            after_s = int(given) if re.fullmatch("[0-9]{1,9}", given) else 0
            if after_s not in allowed:
                detail = f"`after_s` is a number of seconds from {allowed[0]} to {allowed[-1]}"
                raise HubRefusal("invalid_request", detail)
            self._hub.epochs.require_format(OF_0_7_0)
            message = f"members that stay dark for {after_s} s may be suspended"
        order = {key_of("switch", SUSPEND_AFTER): str(after_s)}
        remark = await self._giving.give(lambda: order, caller, attempt_of(request))
        return done(caller, message, remark)

    async def member(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT or DELETE /v1/members/NAME, and any names in `also`, for the next calibration."""
        joins, orders = request.method == "PUT", self._hub.orders
        also = [] if joins else request.query_params.get("also", "").split(",")
        names = [name_in(request), *filter(None, also)]
        if len(names) > api.MAX_REMOVED_MEMBERS:
            raise HubRefusal("invalid_request", f"name at most {api.MAX_REMOVED_MEMBERS} at once")
        for name in names:
            _checked_name(name)

        def unknown() -> list[str]:
            known = {*self._hub.config.members, *orders.of("member")}
            return [] if joins else [name for name in names if name not in known]

        def change() -> Values:
            for name in unknown():
                raise HubRefusal("not_found", f"{name} is not a member of the next calibration")
            return {key_of("member", name): caller.name if joins else None for name in names}

        attempt = attempt_of(request)
        if missed := unknown():
            await self._giving.look_for(*(key_of("member", name) for name in missed))
        remark = await self._giving.give(change, caller, attempt)
        standing = "a member" if joins else "no member"
        who = f"each of {', '.join(names)}" if names[1:] else names[0]
        return done(caller, f"{who} is {standing} from the next calibration", remark)

    async def revoke_certificate(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """PUT /v1/revocations/SERIAL. It acts at once, even with no majority."""
        serial = request.path_params["serial"]
        if not re.fullmatch(r"[0-9a-fA-F]{1,40}", serial):
            raise HubRefusal("invalid_request", "a serial number is up to 40 hexadecimal digits")
        before_s = request.query_params.get("before_s")
        if before_s is not None and not re.fullmatch(r"[0-9]{1,11}", before_s):
            raise HubRefusal("invalid_request", "`before_s` is a Unix time in seconds")
        keys = [key_of("revocation", f"{int(serial, 16):x}")]
        if (member := request.query_params.get("member")) is not None:
            _checked_name(member)
            if before_s is not None:
                keys.append(key_of("revoked-before", f"{member}/{int(before_s)}"))
        remark = await self._giving.restrict(dict.fromkeys(keys, caller.name), attempt_of(request))
        outcome = f"certificate {serial} is revoked"
        return done(caller, outcome, remark)

    async def move_hubs(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """Pass on the authority's word of where the hubs are, and name the nodes that miss it."""
        addresses = await read_body(request, Addresses)

        def change() -> Values:
            values = moving(self._hub.addresses, self._hub.orders, addresses)
            self._check_replicas(addresses)
            return values

        remark = await self._giving.give(change, caller, attempt_of(request, addresses))
        await self._hub.viewing.has_wanted_setup(MAJORITY_S)
        outcome = "the hubs have saved the new addresses, and told the nodes"
        nodes = status_of(self._hub).nodes
        if away := [node.name for node in nodes if not node.connected]:
            outcome += f"; not connected, and told when they next reach a hub: {', '.join(away)}"
        return done(caller, outcome, remark)

    async def hear_of_theft(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/thefts: follows a statement at once, since a stolen hub could stop any vote."""
        hub, addresses = self._hub, await read_body(request, Addresses)
        if not hub.tokens.is_authority(caller):
            raise HubRefusal("forbidden", "this needs a token from `concordance token sign`")
        moving(hub.addresses, hub.orders, addresses)  # for its refusals
        hub.following.take(stored_as(addresses))
        await disk.write(hub.addresses.store)
        return done(caller, f"{hub.config.name} follows the new list of hubs", None)

    def _check_replicas(self, addresses: Addresses) -> None:
        """Refuses a change of replicas that would stop writes, or that some process would miss."""
        hub, book = self._hub, self._hub.addresses
        keys = addresses.replicas or book.consortium.keys
        if book.statement and book.statement.replicas and not addresses.replicas:
            raise HubRefusal("conflict", "the replicas have changed, and this command is too old")
        if ({*keys}, addresses.former) == ({*book.consortium.keys}, book.former):
            return
        channels = *hub.peers.channels.values(), *(e.channel for e in hub.links.by_name.values())
        if older := ", ".join(sorted(each.peer.name for each in channels if each.runs_0_6)):
            raise HubRefusal("conflict", f"upgrade {older} first; {api.UNCHANGED}")
        if obstacle := hub.viewing.obstacle_to({each.name for each in keys}):
            raise HubRefusal("not_saved", f"{obstacle}; {api.UNCHANGED}")

    async def tokens(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/tokens lists the tokens, and POST issues one."""
        tokens = self._hub.tokens
        if request.method != "POST":
            return as_json(tokens.listed())
        entry, issued = draw_token(await read_body(request, api.TokenRequest))
        issuing = partial(tokens.issuing, entry, issued.expires_s)
        issued.remark = await self._giving.give(issuing, caller, attempt_of(request, entry.name))
        if not tokens.holds(entry):
            raise HubRefusal("conflict", f"another order for the token {entry.name} came first")
        log.info("%s: the token %s is issued", caller.name, issued.name)
        return as_json(issued)

    async def revoke_token(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """DELETE /v1/tokens/NAME. It acts at once, even with no majority."""
        name, attempt = name_in(request), attempt_of(request)
        if self._hub.tokens.is_reissued(name):
            attempt = self._giving.placed(attempt)
        if not self._hub.peers.is_replica:
            await self._giving.revoke_token_alone(name, attempt)
        remark = await self._giving.revoke_token(name, attempt)
        return done(caller, f"the token {name} is revoked", remark)

    async def _epoch(self, request: ReceivedRequest) -> tuple[EpochRecord, Calibration]:
        number = request.path_params["number"]
        if not re.fullmatch(r"[0-9]{1,18}", number):
            raise HubRefusal("not_found", "no epoch has that number")
        return await self._hub.epochs.load(int(number), service_in(request))


def _of_all(reports: dict[str, api.CalibrationReport]) -> api.CalibrationReport:
    """The first service's report, with the last epoch saved, and a note on each of the others."""
    (_, report), *others = reports.items()
    for name, each in others:
        size = f", with sets of {each.expected_set_size:.1f}" if each.expected_set_size else ""
        outcome = "needs no more" if each.outcome == "unchanged" else f"is calibrated{size}"
        report.notes += [f"The service {name} {outcome}", *(f"{name}: {e}" for e in each.notes)]
        if each.outcome != "unchanged":  # or else its epoch may be another calibration's
            report.epoch = each.epoch
        if each.outcome == "saved":
            report.notes.append(f"{name}: too few nodes have pinned epoch {each.epoch} yet")
    return report


def name_in(request: ReceivedRequest) -> str:
    """The name in the path, or a refusal."""
    return _checked_name(request.path_params["name"])


def _checked_name(name: str) -> str:
    if not re.fullmatch(api.NAME_PATTERN, name):
        raise HubRefusal("invalid_request", "a name is 1 to 63 letters, digits, dots, - and _")
    return name


def done(caller: TokenEntry, outcome: str, remark: str | None) -> Response:
    """Logs an action's outcome, and replies with it."""
    reply = api.Done.of(outcome, remark)
    log.info("%s: %s", caller.name, reply.message)
    return as_json(reply)
