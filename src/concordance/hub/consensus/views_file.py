"""The file `views`, in which a replica keeps its part of epoch/views.py."""

import logging
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from concordance.epoch.store import writing
from concordance.epoch.views import Kept, Setup, Terms

log = logging.getLogger(__name__)

FILE = "views"
_HEADER = b"concordance views 1\n"


def read(path: Path, first_replicas: Sequence[str]) -> Kept:
    """A damaged file counts as a lost disk, which the next view makes good."""
    try:
        packed = zlib.decompress(path.read_bytes().removeprefix(_HEADER))
        return msgspec.msgpack.decode(packed, type=Kept)
    except (OSError, zlib.error) as error:
        if not isinstance(error, FileNotFoundError):
            log.warning("starting without %s: %s", path, error)
    return Kept(Terms(0, True, (Setup(tuple(first_replicas)),)))


def write(path: Path, kept: Kept) -> None:
    """Returns once it is synced."""
    with writing(path) as file:
        file.write(_HEADER + zlib.compress(msgspec.msgpack.encode(kept)))
