"""The endpoint for a set's reasons."""

from collections import Counter

from concordance.hub.answering.question import Question
from concordance.hub.answering.reasons import reasons_for
from concordance.hub.config import TokenEntry
from concordance.hub.http.asking import asker_of
from concordance.hub.http.bodies import ReceivedRequest, Response, as_json, read_body, service_in
from concordance.hub.http.parts import Parts
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Answer, AskRequest

_AT_ONCE = 4  # for one caller, since each is many questions


class Reasoning:
    """Every question that it asks goes on record as its caller's, and counts against that rate."""

    def __init__(self, hub: Parts) -> None:
        self._hub = hub
        self._running = Counter[str]()

    async def reasons(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/reasons. None of its questions is sampled."""
        hub, asked = self._hub, await read_body(request, AskRequest)
        asker, service = asker_of(caller, asked.on_behalf_of), service_in(request)
        epoch = await hub.epochs.wait_to_answer(asked.min_epoch or 0, service)
        if self._running[caller.name] >= _AT_ONCE:
            raise HubRefusal("rate_limited", f"ask for at most {_AT_ONCE} sets' reasons at once")

        async def ask(question: AskRequest) -> Answer:
            if question.question != asked.question:  # the request has paid for the whole one
                hub.tokens.charge(caller)
            taken = Question(question, asker, caller.sha256, service)
            try:
                return await hub.answerer.answer(taken)
            finally:
                if hub.audit and taken.answer_id:
                    await hub.audit.written()
                    hub.tokens.charge(caller, taken.surcharge)

        self._running[caller.name] += 1
        try:
            found = await reasons_for(asked, ask, epoch.rule.reach)
        finally:
            self._running -= Counter([caller.name])
        hub.tokens.check_again(caller)
        return as_json(found)
