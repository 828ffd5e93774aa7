"""The operator's standing orders: quarantines, members, revocations, tokens and switches.

An order takes effect on the hub that gets it, with no majority, and spreads from hub to hub. For
each key the highest version wins, so replicas converge in whatever order they hear things.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.hub.refusal import HubRefusal
from concordance.wire.messages import Order

log = logging.getLogger(__name__)

Kind = Literal["quarantine", "member", "revocation", "token", "switch"]


class _Stored(msgspec.Struct):
    format_version: Literal[1]
    entries: dict[str, Order]


class StandingOrders:
    def __init__(self, data_dir: Path) -> None:
        self._path = data_dir / "directives.json"
        self._writing = asyncio.Lock()
        self._unsaved = False
        self.entries: dict[str, Order] = {}
        self.listeners: list[Callable[[], None]] = []
        if self._path.exists():
            try:
                self.entries = msgspec.json.decode(self._path.read_bytes(), type=_Stored).entries
            except msgspec.DecodeError as error:
                raise ConcordanceError(
                    f"{self._path} is damaged ({error}); move it away, and the other replicas "
                    "will supply it again"
                ) from error

    def of(self, kind: Kind) -> dict[str, str | None]:
        """Each name that an order of this kind mentions, with its value, or None if withdrawn."""
        prefix = f"{kind}/"
        return {
            key.removeprefix(prefix): entry.value
            for key, entry in self.entries.items()
            if key.startswith(prefix)
        }

    def in_force(self, kind: Kind) -> frozenset[str]:
        return frozenset(name for name, value in self.of(kind).items() if value is not None)

    def roster(self, configured: tuple[str, ...]) -> list[str]:
        """The members of the next calibration."""
        return sorted((set(configured) - self.of("member").keys()) | self.in_force("member"))

    async def give(self, kind: Kind, name: str, value: str | None) -> None:
        """Give or withdraw an order. It is on this hub's disk when this returns."""
        key = f"{kind}/{name}"
        # The clock only orders what two cut-off hubs were told. It never undoes a known order.
        known = self.entries[key].version if key in self.entries else 0
        self.merge({key: Order(max(time.time_ns() // 1000, known + 1), value)})
        try:
            await self.save()
        except OSError as error:
            raise HubRefusal(
                "not_saved", f"in force, but not on this hub's disk: {error}"
            ) from error

    def merge(self, entries: Mapping[str, Order]) -> None:
        newer = {
            key: entry
            for key, entry in entries.items()
            if key not in self.entries or _precedence(entry) > _precedence(self.entries[key])
        }
        if newer:
            self.entries = self.entries | newer
            self._unsaved = True
            for listener in self.listeners:
                listener()

    async def save(self) -> None:
        async with self._writing:
            if self._unsaved:
                entries = self.entries
                content = msgspec.json.encode(_Stored(1, entries))
                await asyncio.to_thread(write_durably, self._path, content)
                self._unsaved = self.entries is not entries

    async def keep_saved(self) -> None:
        """Write down what other replicas have passed on, until cancelled."""
        while True:
            await asyncio.sleep(0.1)
            try:
                await self.save()
            except OSError as error:
                log.error("cannot write %s: %s", self._path, error)
                await asyncio.sleep(5)


def _precedence(entry: Order) -> tuple[int, bool, str]:
    return entry.version, entry.value is not None, entry.value or ""
