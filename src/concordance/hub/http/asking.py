"""The endpoints that any token may use, and the health checks."""

import asyncio
import time

from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from concordance.hub.answering.deciding import answer_in, as_sampled
from concordance.hub.answering.proof import NotProven, as_leads
from concordance.hub.answering.question import Question
from concordance.hub.config import TokenEntry
from concordance.hub.http.bodies import (
    ORDINARY_BODY_BYTES,
    ReceivedRequest,
    Response,
    as_json,
    read_body,
    service_in,
)
from concordance.hub.http.metrics import Metrics
from concordance.hub.http.parsing import Head
from concordance.hub.http.parts import Parts
from concordance.hub.http.status import status_of
from concordance.hub.ledger.callers.tokens import require_admin
from concordance.hub.nodes.callers import holder_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import (
    DEFAULT_SERVICE,
    AskRequest,
    Done,
    StopRequest,
    account_of,
    is_person,
)
from concordance.wire.calls import MOST_UNSENT, NO_PATIENT, QUESTION_HEADER, UNSENT_HEADER


class Asking:
    """Questions, status, metrics and health."""

    def __init__(self, hub: Parts, metrics: Metrics) -> None:
        self._hub = hub
        self._metrics = metrics

    async def answer(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/answers. An overloaded hub refuses before it reads the body."""
        started_s = time.monotonic()
        answerer, service = self._hub.answerer, service_in(request)
        is_short = (request.head.length or 0) <= ORDINARY_BODY_BYTES
        self.note_unsent(request.head, caller, service)
        try:
            holder = holder_of(account_of(caller.name), service)
            answerer.admission.check(holder, started_s, may_be_cheap=is_short)
        except HubRefusal:
            self.note_unread(request.head, caller, service)
            raise
        asked = await read_body(request, AskRequest)
        if asked.trace:
            require_admin(caller)
        # A trace is an operator's measurement, for which no diagnosis will come.
        id = NO_PATIENT if asked.trace else request.head.headers.get(QUESTION_HEADER)
        ticket = self._ticket(id, caller, service)
        question = Question(asked, asker_of(caller, asked.on_behalf_of), caller.sha256, service)
        question.is_small = is_short and request.head.length is not None
        try:
            response = await self._answer(question, caller, ticket, started_s)
        except HubRefusal:
            raise
        except Exception:
            if question.answer_id:
                self._hub.services[service].readiness.note_end(has_failed=True)
            raise
        self._hub.services[service].readiness.note_end(has_failed=False)
        return response

    async def _answer(
        self, question: Question, caller: TokenEntry, ticket: str | None, started_s: float
    ) -> Response:
        answerer, service = self._hub.answerer, question.service
        try:
            answer = await answerer.answer_in_json(question)
        except NotProven as refusal:
            refusal.problem.sampled = await self._release(question, caller, ticket)
            raise
        except BaseException:  # liars and load choose what is refused, so it stays in the sample
            if question.epoch and ticket is not None:
                self._hub.services[service].live_watch.observe_refusal(
                    answerer.new_id(service), ticket
                )
            raise
        if await self._release(question, caller, ticket):
            answer = as_sampled(answer)
        metrics = self._metrics.served[service]
        metrics.wait.observe(time.monotonic() - started_s)
        if question.lack_of_proof:
            return as_json(as_leads(answer_in(answer), question.lack_of_proof))
        metrics.set_size.observe(question.listed)
        return Response(answer, "application/json")

    async def _release(self, question: Question, caller: TokenEntry, ticket: str | None) -> bool:
        """Waits until its reply may leave, and says whether the question is sampled."""
        try:
            self._hub.tokens.check_again(caller)
            if question.surcharge:
                self._hub.tokens.charge(caller, question.surcharge)
        except HubRefusal:
            if self._hub.audit:
                self._hub.audit.disks.withdraw_last()
            raise
        live_watch = self._hub.services[question.service].live_watch
        is_sampled = ticket is not None and live_watch.observe(question, ticket)
        if self._hub.audit:
            await self._hub.audit.written()
        return is_sampled

    def note_unread(self, head: Head, caller: TokenEntry, service: str) -> None:
        """A question was refused for load before it was read. It stays in the sample."""
        self._note_refused(head.headers.get(QUESTION_HEADER), caller, service)

    def note_unsent(self, head: Head, caller: TokenEntry, service: str) -> None:
        """So do any that its caller has refused in the hubs' place. Each counts as a request."""
        if unsent := head.headers.get(UNSENT_HEADER):
            for id in unsent.split(",", MOST_UNSENT)[:MOST_UNSENT]:
                self._hub.tokens.charge(caller)
                self._note_refused(id.strip(), caller, service)

    def _note_refused(self, id: str | None, caller: TokenEntry, service: str) -> None:
        hub, may_be_trace = self._hub, caller.role == "admin"
        if may_be_trace or not (service in hub.services.names and caller.may_use(service)):
            return
        if (ticket := self._ticket(id, caller, service)) is not None:
            hub.services[service].live_watch.observe_refusal(hub.answerer.new_id(service), ticket)

    def _ticket(self, id: str | None, caller: TokenEntry, service: str) -> str | None:
        """What the question's copies share: empty if it has no id, and None if it is a test."""
        if id == NO_PATIENT:
            return None
        audit, where = self._hub.audit, "" if service == DEFAULT_SERVICE else f"\0{service}"
        return audit.hash_question(f"\0{caller.name}\0{id}{where}")[:32] if id and audit else ""

    async def status(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/status: this hub's view of the consortium."""
        epochs, wants_current = self._hub.epochs, request.query_params.get("current") == "true"
        if wants_current and epochs.active and epochs.active.record.number < epochs.newest_known:
            await epochs.wait_for()
        status = status_of(self._hub, request.path_params.get("service", ""))
        status.caller, status.services = caller.name, list(filter(caller.may_use, status.services))
        if status.epoch and not caller.may_use(status.epoch.service):
            status.epoch = replace(status.epoch, default_candidates=[])
        return as_json(status)

    async def services(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/services: those of the current epoch that the token may use."""
        await self._hub.epochs.wait_for()
        served = self._hub.epochs.served
        return as_json([each.summary for name, each in served.items() if caller.may_use(name)])

    async def announce_stops(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/stops: keeps places for these nodes, and gives the status after a fresh look."""
        hub, asked = self._hub, await read_body(request, StopRequest)
        if asked.nodes:
            services = (hub.services[name] for name in hub.services.names)
            await asyncio.gather(*(each.readiness.try_plug_ins() for each in services))
        hub.links.stops.claim(f"{caller.name} {asked.id}", asked.nodes, time.monotonic())
        await hub.links.stops.written()
        return await self.status(request, caller)

    async def catalogue(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/catalogue: the epoch's conditions, or none if it is not open."""
        epoch = await self._hub.epochs.wait_for(service=service_in(request))
        catalogue = epoch.calibration.catalogue
        body = catalogue.as_json if catalogue else b"[]"
        return Response(body, "application/json", is_shared=True)

    async def metrics(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /metrics, in Prometheus's text format."""
        return Response(generate_latest(self._metrics.registry), media_type=CONTENT_TYPE_LATEST)

    async def live(self, request: ReceivedRequest) -> Response:
        """GET /health/live: succeeds whenever the event loop runs."""
        return as_json(Done("alive"))

    async def ready(self, request: ReceivedRequest) -> Response:
        """Whether a question would be answered now. No token is needed, so it names no node."""
        await self._hub.epochs.wait_to_answer()  # as a question would, during a change
        await self._hub.links.wait_for_orders()
        self._hub.readiness.check()
        return as_json(Done("ready"))


def asker_of(caller: TokenEntry, person: str | None) -> str:
    """The name for the audit record. A token's word for a person stands under its own name."""
    if person is None:
        return caller.name
    if account_of(caller.name) != caller.name:
        raise HubRefusal("invalid_request", "a clinician's own token takes no `on_behalf_of`")
    if not is_person(person):
        raise HubRefusal("invalid_request", "`on_behalf_of` is 1 to 255 printable characters")
    return f"{caller.name}:{person}"
