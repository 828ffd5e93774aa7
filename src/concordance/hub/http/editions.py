"""Tells callers what the names of earlier editions mean in the catalogue that is served."""

import msgspec

from concordance.hub.config import TokenEntry
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.http.bodies import ReceivedRequest, Response, service_in
from concordance.hub.refusal import HubRefusal
from concordance.wire.catalogue import CatalogueEdition


class _Query(msgspec.Struct):
    min_epoch: int = 0


class Editions:
    """Keeps one encoded copy for each service, which all callers read."""

    def __init__(self, epochs: Epochs) -> None:
        self._epochs = epochs
        self._kept: dict[str, tuple[bytes, bytes]] = {}  # a calibration's digest, and the body

    async def current(self, request: ReceivedRequest, caller: TokenEntry) -> Response:
        """GET /v1/edition. As with a question, a hub refuses rather than go below `min_epoch`."""
        try:
            query = msgspec.convert(request.query_params, _Query, strict=False)
        except msgspec.ValidationError as error:
            raise HubRefusal("invalid_request", str(error)) from None
        epoch = await self._epochs.wait_for(query.min_epoch, service := service_in(request))
        digest, body = self._kept.get(service, (b"", b""))
        if digest != epoch.record.calibration_digest:
            catalogue, past = epoch.calibration.catalogue, epoch.calibration.history
            edition = CatalogueEdition(
                list(catalogue.conditions) if catalogue else [],
                dict(past.successors),
                dict(past.former),
                [text for text, _ in past.split_ms if text],
                sorted(epoch.must_not_miss),
            )
            body = msgspec.json.encode(edition)
            self._kept[service] = epoch.record.calibration_digest, body
        return Response(body, "application/json", is_shared=True)
