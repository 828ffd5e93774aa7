"""The hubs' sealed list of removed cases, which a node keeps in case their disks go.

Only the hubs can read it: see hub/orders/removed_cases.py.
"""

import logging
import zlib
from pathlib import Path

from concordance.durable import write_durably

log = logging.getLogger(__name__)

FILE_NAME = "removed-cases"
_FORMAT = b"concordance removed cases 1\n"


class KeptRemovals:
    """The highest list that any replica has given. With no folder it is only in memory."""

    def __init__(self, folder: Path | None = None) -> None:
        self.sealed = b""
        self._path = folder and folder / FILE_NAME
        try:
            if self._path and self._path.exists():  # a damaged one could outrank every later list
                self.sealed = zlib.decompress(self._path.read_bytes().removeprefix(_FORMAT))
        except (OSError, zlib.error) as error:
            log.warning("%s is ignored until a hub sends it again: %s", self._path, error)
        self._on_disk = self.sealed

    def take(self, sealed: bytes) -> None:
        """Returns once it is on disk, since the node's next pin says so. A failure is logged."""
        self.sealed = max(self.sealed, sealed)
        if self._path and self._on_disk != self.sealed:
            try:
                write_durably(self._path, _FORMAT + zlib.compress(self.sealed), private=True)
                self._on_disk = self.sealed
            except OSError as error:
                log.warning("the hubs' list of removed cases was not stored: %s", error)
