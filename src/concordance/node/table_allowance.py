"""Limits how many snapshots' tables of counts leave a hospital.

Each snapshot's table has lots of its own, so a hub that took one every night could average the
noise away. Lots that stayed the same would show just what had changed. More tables of one snapshot
have the same lots, whatever the catalogue, and so cost nothing. journal/tables.md has the attacks.
"""

import threading
import time
from pathlib import Path
from typing import Literal

import msgspec

from concordance.durable import write_durably
from concordance.errors import ConcordanceError

FILE = "tables-given.json"
IN_A_YEAR = 4
_YEAR_S = 365 * 86_400


class _Stored(msgspec.Struct):
    format: Literal[1]
    given_s: dict[str, int]  # by snapshot's digest, the Unix time at which its first table left


class TableAllowance:
    """Threads may share one."""

    def __init__(self, data_dir: Path) -> None:
        self._path, self._spending = data_dir / FILE, threading.Lock()

    def spend(self, digest: str, now_s: float) -> None:
        """Call it before a table of that snapshot leaves. It blocks, and raises if none may."""
        with self._spending:
            if digest in (given_s := self._read()):
                return
            recent = sorted(each for each in given_s.values() if each > now_s - _YEAR_S)
            if len(recent) >= IN_A_YEAR:
                day = time.strftime("%Y-%m-%d", time.gmtime(recent[-IN_A_YEAR] + _YEAR_S))
                raise ConcordanceError(
                    f"tables of {IN_A_YEAR} other snapshots have left within a year, and more "
                    f"would show too much of patients. The next may leave on {day}"
                )
            stored = _Stored(1, given_s | {digest: int(now_s)})
            write_durably(self._path, msgspec.json.encode(stored), private=True)

    def _read(self) -> dict[str, int]:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_Stored).given_s
        except FileNotFoundError:
            return {}
        except msgspec.DecodeError as error:
            raise ConcordanceError(f"{self._path} is damaged: {error}") from None
