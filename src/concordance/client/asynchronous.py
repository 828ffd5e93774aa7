"""The client: a typed method for each endpoint, and the promise never to go back an epoch."""

import asyncio
import os
import re
import secrets
import threading
import time
from collections.abc import (
    AsyncGenerator,
    Awaitable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from contextlib import aclosing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, Self, TypedDict, TypeVar, Unpack, cast, overload
from urllib.parse import urlencode

import msgspec

from concordance.client.bulk import Result, in_order, result_of
from concordance.client.errors import (
    Conflict,
    ConnectionBroke,
    EpochNotReady,
    Forbidden,
    NotFound,
    NotSaved,
    NotSent,
    Overloaded,
    RateLimited,
    Refusal,
    Unreachable,
    own_refusal,
)
from concordance.client.hubs import Amend, Hubs, Send, successes
from concordance.client.in_flight import InFlightLimit
from concordance.client.lanes import Lane, Lanes
from concordance.client.liveness import WatchedHub
from concordance.client.profile import (
    Profile,
    ProfileError,
    check_service,
    check_token,
    read_profile,
)
from concordance.client.progress import tell
from concordance.client.racing import Failure, in_doubt, most_telling
from concordance.client.transport import Request, decode
from concordance.errors import ConcordanceError
from concordance.reading.findings import as_question, findings_given, text_beside
from concordance.reading.phenopackets import Phenopacket, with_packet
from concordance.wire import api
from concordance.wire.calls import new_question_id
from concordance.wire.catalogue import CatalogueEdition, Condition

if TYPE_CHECKING:  # it loads the certificate library
    from concordance.wire.addresses import Addresses

Body = TypeVar("Body")
InEpoch = TypeVar("InEpoch", bound=api.AnswerOrLeads | api.Reasons)
Candidates = Iterable[str | api.Candidate | Mapping[str, str]]
Question = str | tuple[str, Candidates | None]

_EPOCH_WAIT_S = 10.0  # for some hub to build the table of an epoch that the nodes have pinned
_UNREADY_PAUSE_S = 0.25
_PROGRESS_EVERY_S = 0.5
_URGENT_REVISION_S = 1.0  # an order that takes trust away then names its hub's own
_CALIBRATION_LIMIT_S = 7 * 86_400.0

Packet = Mapping[str, object]


class AskTerms(TypedDict, total=False):
    """Those of `ask` that don't decide the kind of its reply."""

    findings: Sequence[api.Finding]
    phenopacket: Packet | None
    min_epoch: int
    trace: bool
    token: str | None
    on_behalf_of: str | None
    brief: bool
    details: bool
    question_id: str | None
    service: str | None


class AsyncClient:
    """Spreads calls over the hubs and fails over. Several event loops may share it."""

    def __init__(self, profile: Profile, *, queues: bool = True) -> None:
        """Unless it `queues`, every question is sent at once, however many are out."""
        self.profile = profile
        self._queues = queues
        self.highest_epoch = 0  # that `ask`, `reasons`, `calibrate` or `status` has returned
        self._seeing = threading.Lock()  # an epoch
        self._lanes = Lanes(profile)
        self._slowest_answer_s = 2.0

    @property
    def _hubs(self) -> Hubs:
        return self._lanes.current().hubs

    @property
    def _overdue_s(self) -> float:
        return 1 + 2 * self._slowest_answer_s

    def _saw(self, epoch: int) -> bool:
        """Notes the epoch, and says whether none higher has been returned."""
        with self._seeing:
            self.highest_epoch = max(self.highest_epoch, epoch)
            return self.highest_epoch == epoch

    @classmethod
    def from_profile(
        cls, path: str | os.PathLike[str] | None = None, service: str | None = None
    ) -> Self:
        """With no path, reads the file that CONCORDANCE_PROFILE names.

        Calls that name no `service` go to this one, or else to the profile's, or else to `default`.
        """
        return cls(read_profile(path, service))

    async def close(self) -> None:
        """Closes the connections to the hubs, and stops watching them."""
        await self._lanes.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @overload
    async def ask(
        self,
        question: str = ...,
        candidates: Candidates | None = ...,
        *,
        accept_unproven: Literal[False] = ...,
        **terms: Unpack[AskTerms],
    ) -> api.Answer: ...

    @overload
    async def ask(
        self,
        question: str = ...,
        candidates: Candidates | None = ...,
        *,
        accept_unproven: bool,
        **terms: Unpack[AskTerms],
    ) -> api.AnswerOrLeads: ...

    async def ask(
        self,
        question: str = "",
        candidates: Candidates | None = None,
        *,
        findings: Sequence[api.Finding] = (),
        phenopacket: Packet | None = None,
        min_epoch: int = 0,
        trace: bool = False,
        token: str | None = None,
        on_behalf_of: str | None = None,
        brief: bool = False,
        details: bool = False,
        question_id: str | None = None,
        accept_unproven: bool = False,
        service: str | None = None,
    ) -> api.AnswerOrLeads:
        """The set for one question.

        With `findings`, the hub reads no text, and only plug-ins read the `question`.
        Of a `phenopacket`, which is its parsed JSON, only the findings are sent.
        In an open epoch, `candidates` only filters the set. Otherwise it is the list to choose
        from, and the epoch's default list stands in for it.
        `trace` adds every node's reply, and needs the admin token.
        For the audit record to name a clinician, give their own `token`, or else `on_behalf_of`.
        A `brief` answer may name `whole_strata` or the `whole_catalogue`, and not list them.
        `details` marks those that are `shortlisted`, and gives each its `group`.
        Calls with one `question_id` count as one question in the sample, and "test" as none.
        `accept_unproven` gives `Leads`, which claim nothing, in place of raising `NotProven`.
        """
        if isinstance(candidates, str):
            raise TypeError("candidates must be a list, not one string")
        listed = None if candidates is None else list(candidates)
        if token is None:
            token = self._admin_token if trace else self._any_token
        check_token(token or "")
        findings = _with_packet(findings, phenopacket)
        body = _asking(question, findings) | {"candidates": listed, "trace": trace}
        body |= {} if on_behalf_of is None else {"on_behalf_of": on_behalf_of}
        body |= {"brief": True} if brief else {}
        body |= {"details": True} if details else {}
        body |= {"accept_unproven": True} if accept_unproven else {}
        id = new_question_id() if question_id is None else _segment(question_id)
        kind = cast(type, api.AnswerOrLeads) if accept_unproven else api.Answer
        request = Request(
            "POST", self._in(service, "/v1/answers"), token, reply=kind, question_id=id
        )
        lane, answer = self._lanes.current(), None

        def ask() -> Awaitable[api.AnswerOrLeads]:
            return self._in_newest_epoch(lane, self._answer, request, body, min_epoch)

        if not self._queues:
            return await ask()
        place = await (backlog := lane.backlog).enter()
        try:
            while True:
                try:
                    return (answer := await ask())
                except (Overloaded, RateLimited) as refusal:
                    if not await backlog.may_ask_again(place, refusal.problem.retry_after_s):
                        raise
        finally:
            backlog.leave(place, is_answered=answer is not None)

    async def reasons(
        self,
        question: str = "",
        candidates: Candidates | None = None,
        *,
        findings: Sequence[api.Finding] = (),
        phenopacket: Packet | None = None,
        token: str | None = None,
        on_behalf_of: str | None = None,
        service: str | None = None,
    ) -> api.Reasons:
        """Which of the question's findings speak for and against each condition of its set."""
        listed = reusable(candidates)
        findings = _with_packet(findings, phenopacket)
        body = _asking(question, findings) | {"candidates": listed, "on_behalf_of": on_behalf_of}
        path = self._in(service, "/v1/reasons")
        request = Request("POST", path, self._token_or(token), reply=api.Reasons)
        return await self._in_newest_epoch(self._lanes.current(), self._reasons, request, body)

    async def _reasons(self, lane: Lane, request: Request) -> api.Reasons:
        return await lane.hubs.ask(request, api.Reasons, 1 + 10 * self._slowest_answer_s)

    async def checks(
        self, answer: api.Answer, learned: Sequence[api.Finding] = (), *, token: str | None = None
    ) -> api.Checks:
        """What to check next. Give the first answer each time, with all that was learnt since.

        The result's `reordered(answer)` is the same set, in the light of that.
        """
        conditions = [each.text for each in answer.answers[: api.MAX_CANDIDATES]]
        learned = _checked(learned)
        body = _encode({"conditions": conditions, "reading": answer.reading, "learned": learned})
        path = self._in(answer.service, "/v1/checks")
        request = Request("POST", path, self._token_or(token), body, reply=api.Checks)
        return decode(await self._hubs.any(request), api.Checks)

    async def ask_all(
        self,
        questions: Iterable[Question],
        *,
        brief: bool = False,
        accept_unproven: bool = False,
        service: str | None = None,
    ) -> AsyncGenerator[Result]:
        """Each question's answer, or else its refusal, in order. It leaves room for other callers.

        A question is a text, or a text and its candidates.
        """

        def prepared(question: Question) -> tuple[str, Candidates | None, str]:
            text, listed = question if isinstance(question, tuple | list) else (question, None)
            return text, reusable(listed), new_question_id()

        def ask(question: tuple[str, Candidates | None, str]) -> Awaitable[api.AnswerOrLeads]:
            text, listed, id = question
            return self.ask(
                text,
                listed,
                brief=brief,
                question_id=id,
                accept_unproven=accept_unproven,
                service=service,
            )

        if isinstance(questions, str):
            raise TypeError("questions must be a list, not one string")
        try:
            epoch = await self.summary(service=service)
        except (Overloaded, RateLimited):  # it only sets the pace, and the questions wait these out
            epoch = None
        deadline_ms = epoch.deadline_ms if epoch else api.DEFAULT_DEADLINE_MS
        window = InFlightLimit(deadline_ms, is_modest=True)
        async with aclosing(in_order(ask, map(prepared, questions), window)) as results:
            async for question, result in results:
                while isinstance(result, api.AnswerOrLeads) and result.epoch < self.highest_epoch:
                    result = await result_of(ask, question, window)
                yield result

    async def _in_newest_epoch(
        self,
        lane: Lane,
        send: Callable[[Lane, Request], Awaitable[InEpoch]],
        request: Request,
        body: Mapping[str, object],
        min_epoch: int = 0,
    ) -> InEpoch:
        give_up_s = time.monotonic() + _EPOCH_WAIT_S
        may_drop = True
        await lane.epoch_queue.wait_behind_others(max(min_epoch, self.highest_epoch), give_up_s)
        while True:
            wanted = max(min_epoch, self.highest_epoch)
            request.body = _encode({**body, "min_epoch": wanted})
            try:
                if (answer := await send(lane, request)).epoch < wanted:
                    break
                lane.epoch_queue.release(answer.epoch)
                if self._saw(answer.epoch):  # or a newer epoch has overtaken it: ask again
                    return answer
            except EpochNotReady as refusal:
                await lane.epoch_queue.wait(wanted, give_up_s, refusal.problem)
                continue
            except ConnectionBroke:
                if not may_drop:
                    raise
                may_drop = False  # once, since a pooled connection may just have been closed
                continue
            except (Refusal, Unreachable):
                lane.epoch_queue.release(wanted)  # so that each gets a failure of its own
                raise
        raise Unreachable(f"a hub answered in epoch {answer.epoch}, below {wanted}")

    async def _answer(self, lane: Lane, request: Request) -> api.AnswerOrLeads:
        started_s, kind = time.monotonic(), cast(type[api.AnswerOrLeads], request.reply)
        answer = await lane.hubs.ask(request, kind, self._overdue_s)
        self._slowest_answer_s = max(time.monotonic() - started_s, 0.98 * self._slowest_answer_s)
        return answer

    async def confirm(
        self,
        answer_id: str,
        question: str,
        answer: str,
        *,
        findings: Sequence[api.Finding] = (),
        phenopacket: Packet | None = None,
        token: str | None = None,
    ) -> api.Confirmed:
        """Says what the diagnosis turned out to be, or corrects that. It needs the exact question.

        It returns once a majority of hubs have saved it. Give any `findings`, `phenopacket` and
        `token` that `ask` was given.
        """
        token = self._token_or(token)
        findings = _with_packet(findings, phenopacket)
        with _as_bad_input():
            question, answer = _text(question), _text(answer)
            question = as_question(findings, question) if findings else question
            given = api.ConfirmationRequest(answer_id, question, answer)
        try:
            return await self._confirm(given, token)
        except Refusal as refusal:
            if api.OTHER_QUESTION not in refusal.problem.detail or api.tidied(question) == question:
                raise
        as_from_a_file = api.ConfirmationRequest(answer_id, api.tidied(question), answer)
        return await self._confirm(as_from_a_file, token)

    async def _confirm(self, given: api.ConfirmationRequest, token: str | None) -> api.Confirmed:
        body = _encode(given)
        request = _with_id(Request("POST", "/v1/confirmations", token, body))
        revising = Request("POST", "/v1/confirmation-revisions", token, reply=api.Revision)
        request = await _with_revision(request, _patiently(lambda: self._hubs.any(revising)))
        with _telling_doubts() as doubts:
            return await _patiently(lambda: self._as_asker(request, api.Confirmed, doubts))

    async def confirmation(self, answer_id: str, *, token: str | None = None) -> api.Held:
        """The diagnosis that the hubs hold for the answer, if any."""
        request = Request("GET", f"/v1/confirmations/{_segment(answer_id)}", self._token_or(token))
        return await self._as_asker(request, api.Held, [])

    async def erase_confirmation(self, answer_id: str, *, token: str | None = None) -> api.Done:
        """Erases the question and its diagnosis from every hub. It can't be confirmed again."""
        request = Request(
            "DELETE", f"/v1/confirmations/{_segment(answer_id)}", self._token_or(token)
        )
        with _telling_doubts() as doubts:
            return await self._as_asker(request, api.Done, doubts)

    async def _as_asker(self, request: Request, kind: type[Body], doubts: list[str]) -> Body:
        """If the profile's token is not the one that asked, its admin token stands in."""
        request = replace(request, reply=kind)
        try:
            return decode(await self._hubs.any(request, doubts=doubts), kind)
        except (Forbidden, NotFound, NotSaved) as refusal:
            # Only an admin can erase what is not on record.
            is_final = not isinstance(refusal, Forbidden) and request.method != "DELETE"
            if isinstance(refusal, NotSaved):
                is_final |= not refusal.problem.detail.startswith(api.LACKS_RECORD)
            is_final |= request.token != self._any_token  # a clinician can't borrow the admin's
            if is_final or self.profile.admin_token in (None, request.token):
                raise
        request = replace(request, token=self._admin_token)
        return decode(await self._hubs.any(request, doubts=doubts), kind)

    async def services(self) -> list[api.EpochSummary]:
        """Those of the current epoch that the token may use."""
        return await self._read("/v1/services", self._any_token, list[api.EpochSummary])

    async def remove_service(self, name: str) -> api.Done:
        """Ends a service in a new epoch. Hubs keep its calibrations until `prune`."""
        check_service(name)
        call = Request("DELETE", f"/v1/services/{name}", self._admin_token)

        async def remove_at(hub: WatchedHub) -> bytes:
            return await self._hubs.once(hub, await self._with_seen_epoch(call, hub))

        return decode(await self._saved(remove_at), api.Done)

    async def summary(self, *, service: str | None = None) -> api.EpochSummary | None:
        """The service's members and settings in the active epoch, if that has it."""
        epoch = (await _patiently(partial(self._status, service, "?current=true"))).epoch
        wanted = service or self.profile.service or api.DEFAULT_SERVICE
        return epoch if epoch and epoch.service == wanted else None

    async def status(self, *, service: str | None = None) -> api.Status:
        """One hub's view. A hub whose epoch is below `highest_epoch` is passed over."""
        return await _patiently(partial(self._status, service))

    async def _status(self, service: str | None, query: str = "") -> api.Status:
        path = self._in(service, f"/v1/status{query}")
        status = await self._read(path, self._any_token, api.Status)
        if not self._saw(own := status.epoch.number if status.epoch else status.active_epoch):
            where = f"epoch {own}" if own else "no epoch"
            detail = f"{status.hub} is in {where}, but {self.highest_epoch} has been served"
            raise own_refusal("epoch_not_ready", detail)
        return status

    async def statuses(self, *, service: str | None = None) -> dict[str, api.Status | Failure]:
        """Every hub's view, or why it gave none, by URL. It is of all services, or of this one."""
        check_service(service)
        path = api.path_in(service, "/v1/status")
        return await self._every(Request("GET", path, self._any_token), api.Status)

    async def announce_stops(self, id: str, nodes: list[str]) -> dict[str, api.Status | Failure]:
        """As `statuses`, once hubs keep places for just these nodes under this id."""
        token, body = self.profile.admin_token or self._any_token, api.StopRequest(id, nodes)
        return await self._every(Request("POST", "/v1/stops", token, _encode(body)), api.Status)

    async def resume(self, token: str, clearance: str | None) -> dict[str, api.Done | Failure]:
        """Has each replica go on without the nodes. The authority signs both arguments."""
        body = _encode(api.Resumption(clearance))
        return await self._every(Request("POST", "/v1/resumptions", token, body), api.Done)

    async def report_theft(
        self, token: str, addresses: "Addresses"
    ) -> dict[str, api.Done | Failure]:
        """Has each hub follow the addresses, saved or not. The authority signs both arguments."""
        return await self._every(Request("POST", "/v1/thefts", token, _encode(addresses)), api.Done)

    async def default_candidates(self, *, service: str | None = None) -> list[str]:
        """The list that the active epoch uses when a question comes with none."""
        epoch = await self.summary(service=service)
        return epoch.default_candidates if epoch else []

    async def catalogue(self, *, service: str | None = None) -> list[Condition]:
        """The current epoch's conditions, in the order of their texts. Empty unless it is open."""
        path = self._in(service, "/v1/catalogue")
        return await self._read(path, self._any_token, list[Condition])

    async def edition(self, min_epoch: int = 0, *, service: str | None = None) -> CatalogueEdition:
        """The catalogue of this epoch or a later one, with what earlier names mean in it."""
        path = self._in(service, f"/v1/edition?min_epoch={min_epoch}")
        return await self._read(path, self._any_token, CatalogueEdition)

    async def epoch(self, number: int, *, service: str | None = None) -> api.EpochDetail:
        """A past or present epoch's settings, and the support that set its cutoffs."""
        path = self._in(service, f"/v1/epochs/{number}")
        return await self._read(path, self._admin_token, api.EpochDetail)

    async def calibration_questions(self, epoch: int, *, service: str | None = None) -> list[str]:
        """The text of every question that the epoch was calibrated on."""
        path = self._in(service, f"/v1/epochs/{epoch}/questions")
        return await self._read(path, self._admin_token, list[str])

    async def cases(self, epoch: int, *, service: str | None = None) -> list[api.StoredCase]:
        """The labelled cases that the epoch was calibrated on."""
        path = self._in(service, f"/v1/epochs/{epoch}/cases")
        return await self._read(path, self._admin_token, list[api.StoredCase])

    async def calibrate(
        self,
        request: api.CalibrationRequest,
        on_progress: Callable[[api.Progress], None] | None = None,
        *,
        service: str | None = None,
    ) -> api.CalibrationReport:
        """Runs on one hub, and goes to a second only if the first could not write to its disk."""
        path = self._in(service, "/v1/calibrations")
        call = Request("POST", path, self._admin_token, _encode(request))

        async def run_on(hub: WatchedHub) -> bytes:
            placed = await self._with_seen_epoch(call, hub)
            follower = asyncio.create_task(self._follow(hub, on_progress)) if on_progress else None
            try:
                return await self._hubs.once(hub, placed, _CALIBRATION_LIMIT_S)
            finally:
                if follower:
                    follower.cancel()

        report = decode(await self._saved(run_on), api.CalibrationReport)
        if report.outcome == "acknowledged" and report.epoch:
            self._saw(report.epoch)
        return report

    async def _follow(self, hub: WatchedHub, on_progress: Callable[[api.Progress], None]) -> None:
        request = Request("GET", "/v1/status", self._admin_token)
        while True:
            await asyncio.sleep(_PROGRESS_EVERY_S)
            with suppress(Refusal, Unreachable):
                if progress := decode(await self._hubs.once(hub, request), api.Status).calibrating:
                    tell(on_progress, progress)

    async def quarantine(
        self, name: str, *, lift: bool = False, force: bool = False
    ) -> dict[str, api.Done | Failure]:
        """Cuts a node off on every reachable hub at once. Returns each hub's outcome, by URL.

        Without `force`, a hub refuses if more nodes than the budget would then be missing.
        """
        path = f"/v1/quarantines/{_segment(name)}" + ("?force=true" if force and not lift else "")
        request = Request("DELETE" if lift else "PUT", path, self._admin_token)
        if not lift:
            return await self._restrict_at_every(request)
        try:  # it gives trust, so no copy of it may go without a revision
            request = await _with_revision(_with_id(request), self._hubs.any(self._revising()))
        except (Refusal, Unreachable) as failure:
            return dict.fromkeys(self.profile.hubs, failure)
        return await self._every(request, api.Done)

    async def _restrict_at_every(
        self, request: Request, *, may_repeat: bool = True
    ) -> dict[str, api.Done | Failure]:
        if placed := await self._with_urgent_revision(_with_id(request), self._hubs.any):
            return await self._every(placed, api.Done)
        outcomes = await self._every(_with_id(request), api.Done, self._with_own_revision)
        if may_repeat and any(isinstance(each, Conflict) for each in outcomes.values()):
            return await self._restrict_at_every(request, may_repeat=False)
        return outcomes

    async def mute(self, name: str, *, lift: bool = False) -> api.Done:
        """Leaves a node's scores out in a new epoch or, with `lift`, lets them back in."""
        return await self._act("DELETE" if lift else "PUT", f"/v1/mutes/{_segment(name)}")

    async def set_automatic_muting(self, on: bool) -> api.Done:
        """Says whether the hubs may mute and release nodes on live traffic."""
        return await self._act("PUT" if on else "DELETE", "/v1/automatic-muting")

    async def set_automatic_suspension(self, after_s: int | None) -> api.Done:
        """Says after how long the hubs may suspend a dark member, or with None that they mayn't."""
        if after_s is None:
            return await self._act("DELETE", "/v1/automatic-suspension")
        return await self._act("PUT", f"/v1/automatic-suspension?after_s={after_s}")

    async def note_shown(self, questions: list[str]) -> None:
        """Call it before asking labelled cases, so that no later guide relies on them."""
        pages, size_bytes = dict[int, list[str]](), 0
        for each in questions:
            size_bytes += len(_encode(each)) + 1
            pages.setdefault(2 * size_bytes // api.MAX_REQUEST_BYTES, []).append(each)
        for body in map(_encode, map(api.ShownRequest, pages.values())):
            token = self.profile.admin_token or self._any_token
            await self._hubs.any(Request("POST", "/v1/shown-cases", token, body))

    async def prune(self, keep: int, *, service: str | None = None) -> api.Done:
        """Deletes for good all but the last `keep` calibrations of one service, or else of each."""
        path = self._in(service, "/v1/prunings")
        call = Request("POST", path, self._admin_token, _encode(api.PruningRequest(keep)))
        call = await self._with_seen_epoch(call, await self._choose())
        return decode(await self._order(call), api.Done)

    async def move_hubs(self, addresses: "Addresses") -> api.Done:
        """Passes on the addresses that `concordance hub move` had the authority sign."""
        return await self._act("PUT", "/v1/addresses", _encode(addresses))

    async def add_member(self, name: str) -> api.Done:
        """Makes the node a member from the next calibration."""
        return await self._act("PUT", f"/v1/members/{_segment(name)}")

    async def remove_member(self, name: str, *also: str) -> api.Done:
        """Drops these nodes from the next calibration, in one order. They stay until then."""
        query = f"?also={','.join(map(_segment, also))}" if also else ""
        return await self._act("DELETE", f"/v1/members/{_segment(name)}{query}")

    async def revoke_certificate(
        self, serial: str, member: str | None = None, before_s: int | None = None
    ) -> api.Done:
        """`serial` is a serial number, or a key's digest without its dashes, in hexadecimal.

        A hub with such a certificate is shut out too.

        A `member` that is named stays revoked until it is added again. With `before_s`,
        every certificate of that member is revoked too if it was valid before that Unix time.
        """
        query = f"?member={_segment(member)}" if member else ""
        query += f"&before_s={before_s}" if member and before_s else ""
        request = Request("PUT", f"/v1/revocations/{_segment(serial)}{query}", self._admin_token)
        return decode(await self._order(request, is_urgent=True, may_shut_out=True), api.Done)

    async def issue_token(self, request: api.TokenRequest) -> api.TokenInfo:
        """Makes a token. The reply is the only place where its text is ever shown."""
        call = Request("POST", "/v1/tokens", self._admin_token, _encode(request))
        return decode(await self._order(call), api.TokenInfo)

    async def revoke_token(self, name: str) -> api.Done:
        """Ends the named token. Raises `NotSaved` if no majority of hubs holds that yet."""
        return await self._act("DELETE", f"/v1/tokens/{_segment(name)}", is_urgent=True)

    async def tokens(self) -> list[api.TokenInfo]:
        """The tokens' names, roles, rates and ends, but not their text."""
        return await self._read("/v1/tokens", self._admin_token, list[api.TokenInfo])

    async def add_issuer(self, name: str, issuer: api.Issuer) -> api.Done:
        """Lets a hospital's sign-on tokens ask, or changes the terms on which they do."""
        return await self._act("PUT", f"/v1/issuers/{_segment(name)}", _encode(issuer))

    async def remove_issuer(self, name: str) -> api.Done:
        """Ends all its tokens. Raises `NotSaved` if no majority of hubs holds that yet."""
        return await self._act("DELETE", f"/v1/issuers/{_segment(name)}", is_urgent=True)

    async def bar(self, clinician: str, *, lift: bool = False) -> api.Done:
        """Refuses every token of ISSUER/PERSON or, with `lift`, accepts them again."""
        name, _, person = clinician.partition("/")
        path = f"/v1/issuers/{_segment(name)}/bars?{urlencode({'person': person})}"
        return await self._act("DELETE" if lift else "PUT", path, is_urgent=not lift)

    async def issuers(self) -> list[api.IssuerInfo]:
        """The issuers and their bars, as one hub holds them."""
        return await self._read("/v1/issuers", self._admin_token, list[api.IssuerInfo])

    async def audit(
        self, *, caller: str | None = None, since_ms: int = 0, until_ms: int = api.LAST_MS
    ) -> api.AuditPage:
        """The oldest summaries in that time. Call again from `next_ms`, until that is None.

        Every hub is asked, since one that is cut off holds summaries that the others lack.
        """
        query = {"since_ms": since_ms, "until_ms": until_ms} | (
            {"caller": caller} if caller else {}
        )
        request = Request("GET", f"/v1/audit?{urlencode(query)}", self._reading_token)
        outcomes = await self._every(request, api.AuditPage)
        # The last copy of a summary is kept, so the hubs that know the most go last.
        pages = sorted(
            successes(outcomes).values(),
            key=lambda page: (not page.stale_diagnoses, -len(page.unread_hubs)),
        )
        next_ms = min((page.next_ms for page in pages if page.next_ms), default=None)
        once = {(each.time_ms, each.answer_id): each for page in pages for each in page.answers}
        answers = [once[key] for key in sorted(once) if key[0] < (next_ms or until_ms)]
        named = (each for page in pages for each in page.unread_hubs.items())
        unread = {url: cause for url, cause in named if url not in outcomes}  # not in the profile
        own = ((url, page.unread_hubs.get(url)) for url, page in successes(outcomes).items())
        unread |= {url: cause for url, cause in own if cause}  # it lacks some of its own
        unread |= {url: str(each) for url, each in outcomes.items() if isinstance(each, Failure)}
        sure = {each.answer_id for p in pages if not p.stale_diagnoses for each in p.answers}
        is_stale = any(each.answer_id not in sure for each in answers)
        return api.AuditPage(answers, next_ms, unread, is_stale)

    async def audit_summary(self, answer_id: str) -> api.AuditSummary | None:
        """Who asked and what came back, which outlives the replies."""
        time_ms = api.time_of_answer(answer_id)
        page = await self.audit(since_ms=time_ms, until_ms=time_ms + 1)
        return next((each for each in page.answers if each.answer_id == answer_id), None)

    async def audit_entry(self, answer_id: str) -> api.AuditEntry:
        """From either of the hubs that hold its replies."""
        request = Request("GET", f"/v1/answers/{_segment(answer_id)}", self._reading_token)
        outcomes = await self._every(request, api.AuditEntry)
        try:
            return next(iter(successes(outcomes).values()))
        except NotFound:
            if away := [str(each) for each in outcomes.values() if isinstance(each, Unreachable)]:
                raise Unreachable(f"no hub that replied has it; {'; '.join(away)}") from None
            raise

    async def recompute(self, entry: api.AuditEntry) -> api.Explanation:
        """Has any replica work out the entry's set again."""
        body, token = _encode(entry), self._reading_token
        request = Request("POST", "/v1/explanations", token, body, reply=api.Explanation)
        # Building an old epoch's table takes seconds, which is no reason to ask a second replica.
        return decode(await self._hubs.any(request, hedge_after_s=60), api.Explanation)

    async def explain(self, answer_id: str) -> api.Explanation:
        """Finds a past answer in the audit record, and has a hub compute it again."""
        return await self.recompute(await self.audit_entry(answer_id))

    def _in(self, service: str | None, path: str) -> str:
        check_service(service)
        return api.path_in(service or self.profile.service, path)

    def _token_or(self, given: str | None) -> str | None:
        check_token(given or "")
        return self._any_token if given is None else given

    @property
    def _any_token(self) -> str | None:
        return self.profile.token or self.profile.admin_token

    @property
    def _reading_token(self) -> str | None:
        return self.profile.admin_token or self.profile.token

    @property
    def _admin_token(self) -> str:
        if not self.profile.admin_token:
            raise ProfileError("this needs the admin role, and the profile has no `admin_token`")
        return self.profile.admin_token

    def _revising(self, purpose: str = "") -> Request:
        path = "/v1/order-revisions" + (purpose and f"?for={purpose}")
        return Request("POST", path, self._admin_token, reply=api.Revision)

    async def _read(self, path: str, token: str | None, kind: type[Body]) -> Body:
        return decode(await self._hubs.any(Request("GET", path, token, reply=kind)), kind)

    async def _choose(self, *tried: WatchedHub) -> WatchedHub:
        """The hub for an action that goes to only one."""
        request = Request("GET", "/v1/status", self._admin_token, reply=api.Status)
        return await self._hubs.choose(
            request, lambda body: _lack_of(decode(body, api.Status)), tried
        )

    async def _with_seen_epoch(self, request: Request, hub: WatchedHub) -> Request:
        """The request with the newest epoch, so that it undoes no later one if it is held up."""
        reading = Request("GET", "/v1/status", self._admin_token, reply=api.Status)
        stored = decode(await self._hubs.at(hub, reading), api.Status).stored_epoch
        return _with_query(request, f"seen_epoch={max(stored or 0, self.highest_epoch)}")

    async def _act(
        self, method: str, path: str, body: bytes | None = None, *, is_urgent: bool = False
    ) -> api.Done:
        request = Request(method, path, self._admin_token, body)
        return decode(await self._order(request, is_urgent=is_urgent), api.Done)

    async def _order(
        self, request: Request, *, is_urgent: bool = False, may_shut_out: bool = False
    ) -> bytes:
        """An urgent order only takes trust away, and so it acts even with no majority."""
        named = _with_id(request)

        async def give_at(hub: WatchedHub) -> bytes:
            send, once = partial(self._hubs.at, hub), partial(self._hubs.once, hub)
            if not is_urgent:
                return await once(await _with_revision(named, send(self._revising())))
            if placed := await self._with_urgent_revision(named, send):
                return await once(placed)
            with suppress(Conflict):
                return await once(await self._with_own_revision(named, send))
            return await once(await self._with_own_revision(_with_id(request), send))

        return await self._saved(give_at, may_shut_out=may_shut_out)

    async def _with_urgent_revision(self, restriction: Request, send: Send) -> Request | None:
        """None unless a majority gives one at once."""
        with suppress(Refusal, Unreachable, TimeoutError):
            async with asyncio.timeout(_URGENT_REVISION_S):
                return await _with_revision(restriction, send(self._revising("restriction")))
        return None

    async def _with_own_revision(self, restriction: Request, send: Send) -> Request:
        """With what one hub holds. That may lack an earlier order, so a conflict gets a repeat."""
        try:
            return await _with_revision(restriction, send(self._revising("emergency")))
        except Refusal:  # it will say again what is amiss
            return restriction

    async def _saved(
        self, act: Callable[[WatchedHub], Awaitable[bytes]], *, may_shut_out: bool = False
    ) -> bytes:
        """Acts on one hub. If that hub's own disk turns out to fail, it acts on a sound one.

        An act that `may_shut_out` the very hub that takes it goes on to the others in any case.
        """
        hub, status = await self._choose(), Request("GET", "/v1/status", self._admin_token)
        tried, refusals = [], []
        while hub not in tried:
            try:
                return await act(hub)
            except NotSaved as unsaved:
                tried.append(hub)
                refusals.append(unsaved)
            with suppress(Refusal, Unreachable):
                if may_shut_out:
                    hub = await self._choose(*tried)
                elif not decode(await self._hubs.once(hub, status), api.Status).voting:
                    hub = await self._choose()
        raise most_telling(refusals)

    async def _every(
        self, request: Request, kind: type[Body], amend: Amend | None = None
    ) -> dict[str, Body | Failure]:
        outcomes: dict[str, Body | Failure] = {}
        for url, each in (await self._hubs.every(request, amend)).items():
            try:
                outcomes[url] = decode(each, kind) if isinstance(each, bytes) else each
            except Unreachable as failure:
                outcomes[url] = failure
        return outcomes


@contextmanager
def _telling_doubts() -> Iterator[list[str]]:
    """For a write that goes to several hubs. The list is for those that may have acted."""
    doubts: list[str] = []
    try:
        yield doubts
    except (Refusal, Unreachable) as failure:
        raise in_doubt(failure, doubts) from None


async def _patiently(call: Callable[[], Awaitable[Body]]) -> Body:
    """For a call that is safe to repeat. Behind a load balancer, that is how it finds another hub.

    As a question does, it waits for an epoch, and gets past one broken connection.
    """
    give_up_s, broken = time.monotonic() + _EPOCH_WAIT_S, None
    while True:
        try:
            return await call()
        except ConnectionBroke as error:
            if broken:
                raise
            broken = error
        except EpochNotReady as refusal:
            if time.monotonic() > give_up_s:
                raise broken or refusal from None
            await asyncio.sleep(_UNREADY_PAUSE_S)
        except (NotSaved, NotSent) as failure:  # but the copy that broke may have acted
            raise broken or failure from None


def _with_id(request: Request) -> Request:
    """The write with a name, so that its copies take effect only once."""
    return _with_query(request, f"request={secrets.token_hex(16)}")


async def _with_revision(request: Request, revising: Awaitable[bytes]) -> Request:
    """The write with what it has seen, so that no late copy of it can undo a later write."""
    return _with_query(request, f"revision={decode(await revising, api.Revision).revision}")


def _with_query(request: Request, query: str) -> Request:
    return replace(request, path=f"{request.path}{'&' if '?' in request.path else '?'}{query}")


def _lack_of(status: api.Status) -> int:
    """Zero if the hub votes, and reaches a majority and enough nodes. A slow disk matters least."""
    has_majority = 2 * sum(replica.connected for replica in status.replicas) > len(status.replicas)
    has_nodes = status.epoch is None or status.budget_in_use <= status.epoch.budget
    is_slow = any(each.startswith("disk_slow:") for each in status.alerts)
    return 4 * (not (status.voting and has_majority)) + 2 * (not has_nodes) + is_slow


def _segment(name: str) -> str:
    if not re.fullmatch(r"\w[\w.~-]*", name, re.ASCII):
        raise ConcordanceError(f"{name!r} is no name or id: those are letters, digits, . - and _")
    return name


def reusable(candidates: Candidates | None) -> Candidates | None:
    """An iterator would be empty when a question is asked again."""
    return candidates if candidates is None or isinstance(candidates, str) else list(candidates)


@contextmanager
def _as_bad_input() -> Iterator[None]:
    try:
        yield
    except UnicodeEncodeError:
        fault = "the request holds text that is not valid Unicode"
    except RecursionError:
        fault = "the request is nested too deeply"
    except (ValueError, TypeError) as error:
        fault = str(error)
    else:
        return
    raise own_refusal("invalid_request", fault)


def _plain(value: Any) -> object:
    """NumPy's numbers and strings as Python's."""
    if not hasattr(value, "item"):
        raise TypeError(f"a request can't hold a {type(value).__name__}")
    return value.item()


def _encode(body: object) -> bytes:
    with _as_bad_input():
        return msgspec.json.encode(body, enc_hook=_plain)


def _text(given: object) -> str:
    if not isinstance(given, str):
        raise own_refusal("invalid_request", f"text is needed in place of a {type(given).__name__}")
    return given


def _checked(findings: Iterable[api.Finding]) -> list[api.Finding]:
    """JSON would turn a missing number, NaN, into no value, and so into a present finding."""
    with _as_bad_input():
        plain = msgspec.to_builtins(list(findings), enc_hook=_plain)
        if checked := msgspec.convert(plain, list[api.Finding]):
            as_question(checked)
        return checked


def _with_packet(findings: Sequence[api.Finding], packet: Packet | None) -> Sequence[api.Finding]:
    with _as_bad_input():
        whole = with_packet(findings, msgspec.convert(packet, Phenopacket | None))
    return _checked(whole) if whole else ()


def _asking(question: str, findings: Sequence[api.Finding]) -> dict[str, object]:
    question = _text(question)
    if not (findings := findings or findings_given(question)):
        return {"question": question}
    beside = text_beside(question)
    return {"findings": list(findings)} | ({"question": beside} if beside else {})
