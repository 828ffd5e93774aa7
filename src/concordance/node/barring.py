"""Which of a node's snapshots are barred from calibrations.

One that holds excluded notes may hold the calibration's own cases. It serves the active epoch to
the end, but takes no part in a calibration.
"""

import logging
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from concordance.errors import ConcordanceError
from concordance.node import snapshots
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.search.manifest import FILE_NAME
from concordance.wire.frames import Violation

log = logging.getLogger(__name__)


class Snapshot(NamedTuple):
    """A deleted snapshot's name can be given out again, so its manifest's file tells them apart."""

    path: Path
    inode: int
    written_ns: int

    @staticmethod
    def at(path: Path) -> "Snapshot":
        """The one that is there now."""
        return Snapshot(path, *_identity(path / FILE_NAME))


class Bars:
    """What the checks of snapshots against the exclusions have found."""

    def __init__(self, excluded: ExclusionsFile) -> None:
        self._excluded = excluded
        self._barred: dict[Snapshot, bool] = {}
        self.with_excluded: set[Snapshot] = set()  # barred for their own content
        self.mark = 0  # the newest, for the hubs to keep
        self._heard: set[int] = set()  # the marks that hubs have shown
        self.losses_heard = self.losses_checked = 0

    def is_barred(self, snapshot: Snapshot | None) -> bool:
        """So is one that has not been checked yet."""
        is_barred = snapshot is not None and self._barred.get(snapshot, True)
        return is_barred or self.losses_checked < self.losses_heard

    def files(self) -> list[tuple[int, int]]:
        """It changes whenever the exclusions may have."""
        return [_identity(path) for path in self._excluded.files]

    def hear_marks(self, marks: tuple[int, ...]) -> None:
        """If the exclusions lack one, no calibration is scored from this moment."""
        if self._heard.issuperset(marks):
            return
        try:
            self.losses_heard += not self._excluded.hear(marks)
        except OSError as error:
            raise Violation(f"knows of exclusions that this node has lost ({error})") from error
        self._heard.update(marks)

    def check(self, newest_first: Iterable[Snapshot | None]) -> None:
        """A snapshot that can't be shown to keep them is barred too. This may read every note."""
        with suppress(ConcordanceError, OSError):
            self._excluded.hear({self.mark, *self._heard})  # if restored while it runs
            self.mark = self._excluded.newest_mark()
        for snapshot in filter(None, newest_first):
            exclusions = None
            try:
                exclusions = self._excluded.read()
                snapshots.check_exclusions(snapshot.path, exclusions)
            except (ConcordanceError, OSError) as error:
                if not self._barred.get(snapshot):
                    log.warning(
                        "snapshot %s takes no part in calibrations, which need a newer one from "
                        "`node index`: %s",
                        snapshot.path.name,
                        error,
                    )
                self._barred[snapshot] = True
                if exclusions is not None and not isinstance(error, OSError):
                    self.with_excluded.add(snapshot)
            else:
                self._barred[snapshot] = False
                self.with_excluded.discard(snapshot)


def _identity(path: Path) -> tuple[int, int]:
    try:
        status = path.stat()
    except OSError:
        return 0, 0  # reading it will say what is wrong
    return status.st_ino, status.st_mtime_ns
