"""The hubs' sealed pages of removed cases, which a node keeps in case their disks go.

Only the hubs can read them: see hub/ledger/removed_cases.py.
"""

import logging
import zlib
from collections.abc import Iterable
from pathlib import Path

from concordance.durable import write_durably
from concordance.wire.messages import MAX_REMOVAL_PAGES, name_of_page

log = logging.getLogger(__name__)

FILE_NAME = "removed-cases"  # of the newest page. A full one adds a dash and its name.
_FORMAT = b"concordance removed cases 1\n"


class KeptRemovals:
    """The highest newest page that any replica has given, and every full one.

    With no folder they are only in memory.
    """

    def __init__(self, folder: Path | None = None) -> None:
        self._folder = folder
        self._unwritten: dict[str, bytes] = {}  # by file name
        self.sealed = _read(folder / FILE_NAME) if folder else b""
        paths = sorted(folder.glob(f"{FILE_NAME}-*")) if folder else []
        self.full_pages = {name_of_page(page): page for page in map(_read, paths) if page}

    @property
    def names(self) -> tuple[bytes, ...]:
        """Those of the full pages, as a pin shows them."""
        return tuple(self.full_pages)[-MAX_REMOVAL_PAGES:]

    def take(self, sealed: bytes, full_pages: Iterable[bytes] = ()) -> None:
        """Returns once they are on disk, since the node's next pin says so. A failure is logged."""
        for page in full_pages:
            if (name := name_of_page(page)) not in self.full_pages:
                self.full_pages[name] = self._unwritten[f"{FILE_NAME}-{name.hex()}"] = page
        if sealed > self.sealed:
            self.sealed = self._unwritten[FILE_NAME] = sealed
        try:
            # The newest goes last, since the one on disk may hold what only a full page now does.
            for file_name in sorted(self._unwritten, reverse=True):
                if self._folder:
                    content = _FORMAT + zlib.compress(self._unwritten[file_name])
                    write_durably(self._folder / file_name, content, private=True)
                del self._unwritten[file_name]
        except OSError as error:
            log.warning("the hubs' list of removed cases was not stored: %s", error)


def _read(path: Path) -> bytes:
    """Empty if it is damaged, since it could then outrank every later page."""
    try:
        return zlib.decompress(path.read_bytes().removeprefix(_FORMAT)) if path.exists() else b""
    except (OSError, zlib.error) as error:
        log.warning("%s is ignored until a hub sends it again: %s", path, error)
        return b""
