"""The endpoint for what to check next."""

import asyncio

from msgspec.structs import replace

from concordance.hub.checks.case_counts import CaseCounts, counts_in
from concordance.hub.checks.choosing import checks_for
from concordance.hub.config import TokenEntry
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.http.bodies import ReceivedRequest, Response, as_json, read_body, service_in
from concordance.hub.http.inquiries import until_gone
from concordance.reading.findings import as_question, findings_given
from concordance.wire.api import ChecksRequest


class Checking:
    """Counts a calibration's cases when that is first wanted. It asks no node."""

    def __init__(self, epochs: Epochs) -> None:
        self._epochs = epochs
        # By service, with the calibration's digest.
        self._counting: dict[str, tuple[bytes, asyncio.Task[CaseCounts]]] = {}

    async def checks(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """POST /v1/checks."""
        asked = await read_body(request, ChecksRequest)
        epoch, counts = await until_gone(request.caller.has_left, self._counts(service_in(request)))
        number = epoch.record.number
        named = set(counts.wordings.values())  # as checks have them, so they need no rewording
        own = [replace(e, verbatim=True) if e.text in named else e for e in asked.learned]
        given = as_question(own) if own else ""
        learned = findings_given(epoch.vocabulary.reworded(given))
        return as_json(checks_for(counts, number, asked.conditions, asked.reading, learned))

    async def _counts(self, service: str) -> tuple[PreparedEpoch, CaseCounts]:
        """A service has one counting. It may take longer than any caller waits, so it goes on."""
        while True:
            record = (epoch := await self._epochs.wait_for(service=service)).record
            digest, task = self._counting.get(service, (b"", None))
            has_failed = task and task.done() and (task.cancelled() or task.exception())
            if not task or digest != record.calibration_digest or has_failed:
                if task:
                    task.cancel()
                study = self._epochs.tables.study_for_a_reader(counts_in, record, epoch.calibration)
                task = asyncio.create_task(study)
                self._counting[service] = record.calibration_digest, task
            await asyncio.wait([task])
            if not task.cancelled():
                return epoch, task.result()
