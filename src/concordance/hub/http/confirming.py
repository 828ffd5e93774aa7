"""The endpoints with which a caller confirms an answer's diagnosis, or erases that."""

import asyncio
import hmac
import logging
from functools import cache

from msgspec.structs import replace

from concordance.hub.answering.ids import was_asked_with
from concordance.hub.audit.record import Audit
from concordance.hub.config import TokenEntry
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.http.actions import attempt_of
from concordance.hub.http.bodies import ReceivedRequest, Response, as_json, read_body
from concordance.hub.http.diagnoses import Outside, ServedDiagnoses
from concordance.hub.http.parts import Parts
from concordance.hub.http.places import Places
from concordance.hub.ledger.confirmations import Confirmation
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.wire.api import (
    LACKS_RECORD,
    OTHER_QUESTION,
    UNCHANGED,
    AuditSummary,
    ConfirmationRequest,
    Confirmed,
    Done,
    Held,
    Revision,
    account_of,
    service_of,
    time_of_answer,
)

log = logging.getLogger(__name__)

_KEPT = "the erasure is kept in case it comes, but repeat it to be sure"
_REPEAT_WITHIN_MS = 600_000
_FIRST_PAUSES_S = (0, 0.03, 0.04, 0.05, 0.1)
_LATER_PAUSES_S = (0.3, 0.5, 1)  # a summary may come by way of another replica


class Confirming:
    """Only the token that asked, or an admin token, may act on an answer."""

    def __init__(self, hub: Parts) -> None:
        self._hub = hub
        self._store = hub.confirmations
        self._places = Places()
        self._diagnoses = cache(lambda name: ServedDiagnoses(ServiceEpochs(hub.epochs, name)))
        self._searching = asyncio.Lock()  # so that threads are left for the disk's writes

    async def revision(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/confirmation-revisions: the revision for the next confirmation to name."""
        self._hub.required_audit()
        async with self._places.of(caller.name):
            await self._store.read_majority()
            return as_json(Revision(await self._store.keeper.revision()))

    async def confirm(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/confirmations. A second one for the same answer corrects the first."""
        async with self._places.of(caller.name):
            return await self._confirm(request, caller)

    async def read_or_erase(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET or DELETE /v1/confirmations/ID. They work after the summary has expired too."""
        answer_id, audit = request.path_params["id"], self._hub.required_audit()
        async with self._places.of(caller.name):
            await self._catch_up(caller)
            if not self._store.is_erased(answer_id):
                _require_asker(caller, await self._asker(audit, answer_id, request.method, caller))
                self._refuse_namesake(caller, answer_id)
            elif self._store.was_erased_early(answer_id):
                await self._summary(audit, answer_id)
            if request.method == "DELETE":
                return await self._erase(answer_id, caller)
            if held := self._store.sample.confirmation(answer_id):
                return as_json(
                    Held(answer_id, held.diagnosis, held.covered, False, held.set_is_gone)
                )
            return as_json(Held(answer_id, None, False, self._store.is_erased(answer_id)))

    def _is_namesake(self, caller: TokenEntry, answer_id: str) -> bool:
        """Only an id's mark shows that an issued token asked, since its name may have passed on."""
        is_own = was_asked_with(answer_id, caller.sha256)
        return not is_own and self._hub.tokens.is_issued(caller.name)

    def _refuse_namesake(self, caller: TokenEntry, answer_id: str) -> None:
        """A token that took a revoked one's name may still confirm, as that needs the question."""
        if self._is_namesake(caller, answer_id) and caller.role != "admin":
            detail = "an earlier token of this name may have asked, so this needs an admin token"
            raise HubRefusal("forbidden", detail)

    async def _asker(self, audit: Audit, answer_id: str, method: str, caller: TokenEntry) -> str:
        """Nobody, so that an admin may erase it, if a hub may hold what the replicas have lost."""
        sample, peers = self._store.sample, self._hub.peers
        if known := sample.confirmation(answer_id):
            return known.asker
        is_apart = not all(map(peers.is_connected, peers.answering))
        try:
            return (await self._summary(audit, answer_id)).caller
        except HubRefusal as refusal:
            may_be_held = sample.has(answer_id) or (is_apart and time_of_answer(answer_id))
            if method == "DELETE" and may_be_held and caller.role == "admin":
                if not sample.has(answer_id):  # so that no retry takes a mistyped id for erased
                    await self._store.erase_if_asked_by(answer_id, caller.name, is_admin=True)
                return ""
            code, detail = refusal.problem.code, refusal.problem.detail
            is_unknown = code == "not_found" or detail.startswith(LACKS_RECORD)
            if not (method == "DELETE" and is_unknown and time_of_answer(answer_id)):
                raise
            if await self._erase_early(answer_id, caller):
                raise HubRefusal(code, detail.replace(UNCHANGED, _KEPT)) from refusal
            detail += ". Erasing it from a later backup needs an admin token"
            raise HubRefusal(code, detail) from refusal

    async def _erase_early(self, answer_id: str, caller: TokenEntry) -> bool:
        """In case a later backup brings the answer. Says whether the erasure is kept."""
        if caller.role == "admin":
            await self._store.erase_if_asked_by(answer_id, caller.name, is_admin=True)
            await self._store.erase(answer_id)
            return True
        if self._is_namesake(caller, answer_id):
            return False
        return await self._store.erase_if_asked_by(answer_id, caller.name)

    async def _confirm(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        given, audit = await read_body(request, ConfirmationRequest), self._hub.required_audit()
        place = "the question or its diagnosis"
        refuse_identifiers(place, given.question, [given.answer])
        await self._catch_up(caller)
        try:
            summary = await self._summary(audit, given.answer_id)
        except HubRefusal as refusal:
            known = self._store.sample.confirmation(given.answer_id)
            if refusal.problem.code != "not_found" or known is None:
                raise
            return await self._correct_without_summary(request, caller, given, known)
        _require_asker(caller, summary.caller)
        if not hmac.compare_digest(audit.hash_question(given.question), summary.question_hash):
            raise HubRefusal("invalid_request", f"{OTHER_QUESTION}; send its exact text")
        try:
            diagnosis, covered = await self._diagnoses(summary.service).read(
                given.answer, summary.answers, summary.epoch, ids_unknown=summary.ids_unknown
            )
        except HubRefusal as refusal:
            if refusal.problem.code == "invalid_request" and not isinstance(refusal, Outside):
                await self._store.turn_away(summary.answer_id)
            raise
        await audit.copied(summary)  # without which nobody could list or correct it
        is_sampled = self._store.sample.has(summary.answer_id)
        is_repeat = is_sampled and await self._is_repeat(audit, summary)
        kept = given.question if is_sampled else None
        confirmation = Confirmation(summary.caller, diagnosis, covered, kept, is_repeat)
        attempt = attempt_of(request, summary.answer_id)
        await self._store.confirm(summary.answer_id, confirmation, attempt)
        log.info("%s: answer %s is confirmed", caller.name, summary.answer_id)
        return as_json(Confirmed(summary.answer_id, diagnosis, covered, is_sampled))

    async def _correct_without_summary(
        self,
        request: ReceivedRequest,
        caller: TokenEntry,
        given: ConfirmationRequest,
        known: Confirmation,
    ) -> Response:
        """The set has gone with the summary, so another diagnosis must count as a miss."""
        answer_id, hash_of = given.answer_id, self._hub.required_audit().hash_question
        _require_asker(caller, known.asker)
        self._refuse_namesake(caller, answer_id)
        if known.question is None:
            detail = "this answer was not sampled and is no longer on record, so its question "
            raise HubRefusal("not_found", f"{detail}can't be checked. Erase a wrong diagnosis")
        if hash_of(known.question) != hash_of(given.question):
            raise HubRefusal("invalid_request", f"{OTHER_QUESTION}; send its exact text")
        diagnoses = self._diagnoses(service_of(answer_id))
        diagnosis, is_same = await diagnoses.read(given.answer, [known.diagnosis])
        if not is_same:
            known = replace(known, diagnosis=diagnosis, covered=False, set_is_gone=True)
        await self._store.confirm(answer_id, known, attempt_of(request, answer_id))
        log.info("%s: answer %s is confirmed", caller.name, answer_id)
        facts = known.covered, self._store.sample.has(answer_id), known.set_is_gone
        return as_json(Confirmed(answer_id, known.diagnosis, *facts))

    async def _erase(self, answer_id: str, caller: TokenEntry) -> Response:
        behind = await self._store.erase(answer_id)
        log.info("%s: the confirmation of %s is erased", caller.name, answer_id)
        outcome = "the confirmation is erased, though older backups keep it"
        if self._store.sample.has(answer_id):
            outcome += ", as does any calibration that used it, until that is replaced and pruned"
        remark = f"it stays on the disk of {', '.join(behind)} until that hub is back"
        return as_json(Done.of(outcome, remark if behind else None))

    async def _catch_up(self, caller: TokenEntry) -> None:
        """The token may be revoked while its request waits for a place, or for the others."""
        await self._store.read_majority()
        self._hub.tokens.check_again(caller)

    async def _is_repeat(self, audit: Audit, summary: AuditSummary) -> bool:
        if known := self._store.sample.confirmation(summary.answer_id):
            return known.is_repeat
        if copies := self._store.sample.copies_of(summary.answer_id):  # which are no repeats
            summary = replace(summary, time_ms=copies[0].time_ms, answer_id=copies[0].answer_id)
        async with self._searching:
            return await asyncio.to_thread(audit.summaries.has_earlier, summary, _REPEAT_WITHIN_MS)

    async def _summary(self, audit: Audit, answer_id: str) -> AuditSummary:
        """It waits a moment for one that is on its way from the hub that answered."""
        if time_ms := time_of_answer(answer_id):
            if summary := await _find(audit, answer_id, _FIRST_PAUSES_S):
                return summary
            number = audit.exchange.start_round()
            if summary := await _find(audit, answer_id, _LATER_PAUSES_S):
                return summary
            doubt = self._doubt(audit, audit.exchange.unread(number))
            if summary := await _find(audit, answer_id, (0,)):  # it may have come since the last
                return summary
            if doubt and not audit.exchange.retention.has_expired(time_ms):
                detail = f"{LACKS_RECORD} ({doubt}); {UNCHANGED}"
                raise HubRefusal("not_saved", detail)
        detail = "no such answer is on record: the id is wrong, or older than `audit.keep_days`"
        raise HubRefusal("not_found", detail)

    def _doubt(self, audit: Audit, unread: list[str]) -> str | None:
        """Why this hub may lack a summary that another has.

        Any hub may be alone in holding one: it was the second disk, and the first has been lost.
        """
        behind = list(filter(self._hub.peers.is_connected, unread))
        if silent := [e for e in unread if e not in behind]:
            return f"{', '.join(silent)} is out of reach"
        copying = f"it has yet to catch up with {', '.join(behind)}" if behind else None
        return audit.lag or audit.exchange.cannot_copy or copying


async def _find(audit: Audit, answer_id: str, pauses_s: tuple[float, ...]) -> AuditSummary | None:
    time_ms = time_of_answer(answer_id)
    for pause_s in pauses_s:
        await asyncio.sleep(pause_s)
        try:
            page = await audit.search(time_ms, time_ms + 1)
        except HubRefusal as failure:  # of this hub's disk
            raise HubRefusal("not_saved", f"{failure}; {UNCHANGED}") from failure
        for each in page.answers:
            if each.answer_id == answer_id:
                return each
    return None


def _require_asker(caller: TokenEntry, asker: str) -> None:
    if caller.name not in (asker, account_of(asker)) and caller.role != "admin":
        raise HubRefusal("forbidden", "this needs the token that asked, or an admin token")
