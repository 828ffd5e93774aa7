"""Tells a live liar about the epoch. It has the admin token, as the worst attacker might."""

import asyncio
import urllib.request
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from http.client import HTTPException

import msgspec

from concordance.client.profile import Profile
from concordance.epoch.codec import decode_calibration, decode_records
from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.merge.levels import FULL_REACH, reply_of
from concordance.reading.findings import as_text
from concordance.wire.api import DEFAULT_SERVICE, Status, path_in
from concordance.wire.catalogue import Catalogue

_TIMEOUT_S = 3.0
_EPOCHS_KEPT = 3
_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

_Said = dict[tuple[str, tuple[str, ...]], bytes | None]  # by a question's text and list


@dataclass(frozen=True)
class SeenEpoch:
    """A service in an epoch, as a liar has read it from a hub."""

    record: EpochRecord
    calibration: Calibration
    said: _Said  # this node's replies at calibration
    others: tuple["SeenEpoch", ...] = ()  # the epoch's other services, if this is the first

    def said_to(
        self, question: str, listed: Sequence[str], catalogue: Catalogue | None
    ) -> bytes | None:
        """This node's reply at the calibration of whichever service has such a case."""
        alike = (each for each in (self, *self.others) if each.calibration.catalogue == catalogue)
        replies = (each.said.get((question, tuple(listed))) for each in alike)
        return next((each for each in replies if each is not None), None)


class EpochReader:
    """A hub may be down or paused. What was known then stays as it was."""

    def __init__(self, profile: Profile, name: str) -> None:
        self._profile = profile
        self._name = name
        self._fetching = [asyncio.Lock() for _ in profile.hubs]
        self._epochs: dict[int, SeenEpoch] = {}
        self.active: SeenEpoch | None = None
        self.missing: frozenset[str] = frozenset()
        self._first = DEFAULT_SERVICE

    @property
    def number(self) -> int:
        """The number of the active epoch as last seen, or 0."""
        return self.active.record.number if self.active else 0

    async def look(self, hub: int) -> None:
        """Learns from one hub which epoch is active, and which nodes are missing."""
        with suppress(OSError, HTTPException):
            body = await asyncio.to_thread(self._get, f"{self._profile.hubs[hub]}/v1/status")
            status = msgspec.json.decode(body, type=Status)
            self.missing = frozenset(node.name for node in status.nodes if node.missing)
            if status.epoch and status.epoch.number > self.number:
                self._first = status.epoch.service
                self.active = await self.epoch(hub, status.epoch.number) or self.active

    async def epoch(self, hub: int, number: int) -> SeenEpoch | None:
        """An epoch by its number, fetched from this hub the first time, or None."""
        if number not in self._epochs:
            async with self._fetching[hub]:
                if number not in self._epochs:
                    await self._learn(self._profile.hubs[hub], number)
        return self._epochs.get(number)

    async def _learn(self, hub: str, number: int) -> None:
        with suppress(OSError, HTTPException):
            epoch = await asyncio.to_thread(self._fetch, hub, number, list(self._epochs.values()))
            self._epochs[epoch.record.number] = epoch
            if len(self._epochs) > _EPOCHS_KEPT:
                del self._epochs[next(iter(self._epochs))]

    def _fetch(self, hub: str, number: int, known: list[SeenEpoch]) -> SeenEpoch:
        held = {e.record.calibration_digest: e for epoch in known for e in (epoch, *epoch.others)}
        first, *others = (
            self._service(hub, each, held.get(each.calibration_digest))
            for each in decode_records(self._get(f"{hub}{self._path(number)}/record")).values()
        )
        return replace(first, others=tuple(others))

    def _path(self, number: int, service: str = "") -> str:
        """With no service, that of the first. A hub of 0.6.0 knows no service's path."""
        service = service or self._first
        return path_in(None if service == DEFAULT_SERVICE else service, f"/v1/epochs/{number}")

    def _service(self, hub: str, record: EpochRecord, same: SeenEpoch | None) -> SeenEpoch:
        if same:
            return SeenEpoch(record, same.calibration, same.said)
        path = self._path(record.number, record.service)
        calibration = decode_calibration(self._get(f"{hub}{path}/calibration"))
        seats = [at for at, member in enumerate(record.members) if member.name == self._name]
        said = replies_of(seats[0], calibration) if seats else {}
        return SeenEpoch(record, calibration, said)

    def _get(self, url: str) -> bytes:
        headers = {"Authorization": f"Bearer {self._profile.admin_token}"}
        with _direct.open(urllib.request.Request(url, headers=headers), None, _TIMEOUT_S) as reply:
            body: bytes = reply.read()
            return body


def replies_of(seat: int, calibration: Calibration) -> _Said:
    """Several cases may have one text. A whole reply then stands for them all."""
    cases = sorted(calibration.cutoff + calibration.extra, key=lambda each: bool(each.replies))
    return {(as_text(e.asked.as_read), e.asked.candidates): _reply(e, seat) for e in cases}


def _reply(case: ScoredQuestion, seat: int) -> bytes | None:
    """Of a trimmed case, a hub keeps and compares only the answer's level."""
    if case.replies:
        return case.replies[seat]
    level = case.levels[seat]
    return reply_of([(case.asked.answer, level)]) if level < FULL_REACH else None
