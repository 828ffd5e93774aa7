"""The endpoint for what to check next."""

import asyncio

from msgspec.structs import replace

from concordance.hub.checks.case_counts import CaseCounts, counts_in
from concordance.hub.checks.choosing import checks_for
from concordance.hub.config import TokenEntry
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.http.bodies import ReceivedRequest, Response, as_json, read_body, service_in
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
        epoch = await self._epochs.wait_for(service=service_in(request))
        counts, number = await self._counts(epoch), epoch.record.number
        named = set(counts.wordings.values())  # as checks have them, so they need no rewording
        own = [replace(e, verbatim=True) if e.text in named else e for e in asked.learned]
        given = as_question(own) if own else ""
        learned = findings_given(epoch.vocabulary.reworded(given))
        return as_json(checks_for(counts, number, asked.conditions, asked.reading, learned))

    async def _counts(self, epoch: PreparedEpoch) -> CaseCounts:
        """The counting outlasts a caller who gives up, and starts again if it failed."""
        record = epoch.record
        digest, task = self._counting.get(record.service, (b"", None))
        if not task or digest != record.calibration_digest or (task.done() and task.exception()):
            study = self._epochs.tables.study(counts_in, record, epoch.calibration)
            task = asyncio.create_task(study)
            self._counting[record.service] = record.calibration_digest, task
        return await asyncio.shield(task)
