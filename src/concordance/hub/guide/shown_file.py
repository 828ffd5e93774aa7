"""The stored form of the record of shown cases: see shown.py."""

import logging
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from concordance.durable import write_durably
from concordance.epoch.guide import Guide

log = logging.getLogger(__name__)

FILE = "shown-cases"
SHOWING = np.dtype([("hash", "<u8"), ("time_ms", "<i8")])
UNKNOWN = 1  # the hash that stands for cases whose record is lost, and their time
RESTORED = 0  # the hash that stands for whatever was shown between a backup and its restore

Showings = NDArray[np.void]  # in order of hash, with each hash once


class Unsaved(msgspec.Struct, frozen=True):
    """Each service's last guide, until a calibration is saved. The later of two wins."""

    time_ms: int = 0
    guide: Guide | None = None
    others: tuple[Guide, ...] = ()

    @property
    def by_service(self) -> dict[str, Guide]:
        """All its guides."""
        return {each.service: each for each in (self.guide, *self.others) if each}


class _Stored(msgspec.Struct):
    format_version: Literal[1]
    showings: bytes
    unsaved: Unsaved


def joined(first: Showings, second: Showings) -> Showings:
    """With the earlier time for any hash that both have."""
    both = np.concatenate([first, second])
    both = both[np.argsort(both["hash"], kind="stable")]
    firsts = np.flatnonzero(np.diff(both["hash"], prepend=~both["hash"][:1]))
    each = both[firsts]
    each["time_ms"] = np.minimum.reduceat(both["time_ms"], firsts)
    return each


def read(data_dir: Path) -> tuple[Showings, Unsaved]:
    """A damaged file is as good as none, since the other hubs send what they hold."""
    try:
        stored = msgspec.msgpack.decode((data_dir / FILE).read_bytes(), type=_Stored)
        return np.frombuffer(stored.showings, SHOWING), stored.unsaved
    except FileNotFoundError:
        pass
    except (OSError, ValueError, msgspec.DecodeError) as error:
        log.warning("going on without %s: %s", data_dir / FILE, error)
    return np.zeros(0, SHOWING), Unsaved()


def write(data_dir: Path, showings: Showings, unsaved: Unsaved) -> None:
    """Replaces the file. It blocks."""
    stored = _Stored(1, showings.tobytes(), unsaved)
    write_durably(data_dir / FILE, msgspec.msgpack.encode(stored), private=True)


def restore(data_dir: Path, backed_up: bytes) -> None:
    """Adds a backup's showings to the file of a hub that is stopped, and marks it as restored."""
    showings, unsaved = read(data_dir)
    showings = joined(showings, np.array([(RESTORED, 0)], SHOWING))
    write(data_dir, joined(showings, np.frombuffer(backed_up, SHOWING)), unsaved)
