"""Tells a live liar about the epoch. It is lent the admin token, as the worst attacker's eyes."""

import asyncio
import urllib.request
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPException

import msgspec

from concordance.client.profile import Profile
from concordance.epoch.record import Calibration, EpochRecord
from concordance.wire.api import Status

_TIMEOUT_S = 3.0
_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Epoch:
    record: EpochRecord
    calibration: Calibration
    said: dict[tuple[str, tuple[str, ...]], bytes | None]  # this node's replies at calibration


class Informant:
    def __init__(self, profile: Profile, name: str) -> None:
        self._profile = profile
        self._name = name
        self._looks: dict[int, asyncio.Task[None]] = {}
        self._fetching = asyncio.Lock()
        self.epoch: Epoch | None = None
        self.missing: frozenset[str] = frozenset()

    @property
    def number(self) -> int:
        return self.epoch.record.number if self.epoch else 0

    def look(self, hub: int) -> asyncio.Task[None]:
        """Catches up with one hub. If the hub doesn't answer, what was known stays."""
        if hub not in self._looks or self._looks[hub].done():
            self._looks[hub] = asyncio.create_task(self._look(self._profile.hubs[hub]))
        return self._looks[hub]

    async def _look(self, url: str) -> None:
        with suppress(OSError, HTTPException):
            body = await asyncio.to_thread(self._get, f"{url}/v1/status")
            status = msgspec.json.decode(body, type=Status)
            self.missing = frozenset(node.name for node in status.nodes if node.missing)
            if status.epoch and status.epoch.number > self.number:
                async with self._fetching:
                    if status.epoch.number > self.number:
                        address = f"{url}/v1/epochs/{status.epoch.number}"
                        self.epoch = await asyncio.to_thread(self._fetch, address)

    def _fetch(self, address: str) -> Epoch:
        record = msgspec.msgpack.decode(self._get(f"{address}/record"), type=EpochRecord)
        if self.epoch and self.epoch.record.calibration_digest == record.calibration_digest:
            return Epoch(record, self.epoch.calibration, self.epoch.said)
        calibration = msgspec.msgpack.decode(self._get(f"{address}/calibration"), type=Calibration)
        said = {
            (scored.asked.question, scored.asked.candidates): scored.replies[index]
            for index, member in enumerate(record.members)
            if member.name == self._name
            for scored in calibration.cutoff + calibration.set_aside
        }
        return Epoch(record, calibration, said)

    def _get(self, url: str) -> bytes:
        headers = {"Authorization": f"Bearer {self._profile.admin_token}"}
        with _direct.open(urllib.request.Request(url, headers=headers), None, _TIMEOUT_S) as reply:
            body: bytes = reply.read()
            return body
