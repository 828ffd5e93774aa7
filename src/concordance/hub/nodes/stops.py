"""The nodes that were told that they may stop, and have yet to.

A caller claims its places at every hub in reach, and only then looks at what is left. So of two
that share a hub, at least one sees the other, and no majority is needed. Each hub keeps its claims
in a file too, since all may restart before the node stops.
"""

import logging
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from concordance.durable import write_durably
from concordance.hub import disk
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes

log = logging.getLogger(__name__)

FILE = "stops.json"
_LASTS_S = 600.0
_SAVING_S = 2.0  # a hub whose disk hangs or is full still keeps the places in memory
_MOST_CLAIMS = 1_000


class _Claim(NamedTuple):
    until_s: float
    processes: dict[str, bytes]  # by node


class _File(msgspec.Struct):
    format_version: Literal[1]
    claims: dict[str, _Claim]  # in Unix time


class Stops:
    """A claim ends for a node once another process of it links."""

    def __init__(self) -> None:
        self.processes: dict[str, bytes] = {}  # each node's last, which outlasts its link
        self._claims: dict[str, _Claim] = {}  # on the monotonic clock
        self._changes = Changes()
        self._made = self._tried = 0  # claims, and those of them that the disk was given

    def read(self, data_dir: Path) -> None:
        """Takes the claims of this hub's earlier processes."""
        try:
            claims = msgspec.json.decode((data_dir / FILE).read_bytes(), type=_File).claims
        except FileNotFoundError:
            return
        except (OSError, UnicodeError, msgspec.DecodeError) as error:
            log.warning("%s can't be read, so earlier stops keep no places here: %s", FILE, error)
            return
        for id, each in claims.items():
            left_s = min(each.until_s - time.time(), _LASTS_S)
            self._claims[id] = _Claim(time.monotonic() + left_s, each.processes)

    async def keep_written(self, data_dir: Path) -> None:
        """Writes the claims after each change, until it is cancelled."""
        while await self._changes.until(lambda: self._tried < self._made):
            made, ahead_s = self._made, time.time() - time.monotonic()
            claims = {k: _Claim(e.until_s + ahead_s, e.processes) for k, e in self._claims.items()}
            data = msgspec.json.encode(_File(1, claims))
            try:
                await disk.write(write_durably, data_dir / FILE, data)
            except OSError as error:
                log.warning("%s can't be written, so a restart frees its places: %s", FILE, error)
            self._tried = made
            self._changes.notify()

    async def written(self) -> None:
        """Waits a moment for the claims so far to reach the disk."""
        made = self._made
        await self._changes.until(lambda: self._tried >= made, _SAVING_S)

    def claim(self, id: str, names: Iterable[str], now_s: float) -> None:
        """Replaces the claim with this id. With no names, it only withdraws that."""
        self._claims = {k: e for k, e in self._claims.items() if now_s < e.until_s and k != id}
        if processes := {name: self.processes[name] for name in names if name in self.processes}:
            if len(self._claims) >= _MOST_CLAIMS:
                raise HubRefusal("overloaded", "too many stops have been announced")
            self._claims[id] = _Claim(now_s + _LASTS_S, processes)
        self._made += 1
        self._changes.notify()

    def is_stopping(self, name: str, now_s: float) -> bool:
        """Whether any claim is for the process that the node last ran."""
        running = name, self.processes.get(name)
        claims = self._claims.values()
        return any(now_s < each.until_s and running in each.processes.items() for each in claims)
