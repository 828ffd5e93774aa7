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

State = tuple[list[tuple[int, int]], int]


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
        self._cleared: dict[Snapshot, State | None] = {}  # the state in which each passed, if any
        self.with_excluded: set[Snapshot] = set()  # barred for their own content
        self.mark = 0  # the newest, for the hubs to keep
        self._heard: set[int] = set()  # the marks that hubs have shown
        self._losses = 0

    def is_barred(self, snapshot: Snapshot | None) -> bool:
        """So is one that has not been checked against the exclusions as they are now."""
        return snapshot is not None and self._cleared.get(snapshot) != self.state()

    def state(self) -> State:
        """It changes whenever the exclusions may have, or a hub shows that some are lost."""
        return [_identity(path) for path in self._excluded.files], self._losses

    def hear_marks(self, marks: tuple[int, ...]) -> None:
        """If the exclusions lack one, no calibration is scored from this moment."""
        if self._heard.issuperset(marks):
            return
        try:
            self._losses += not self._excluded.hear(marks)
        except OSError as error:
            raise Violation(f"knows of exclusions that this node has lost ({error})") from error
        self._heard.update(marks)

    def check(self, newest_first: Iterable[Snapshot | None]) -> None:
        """A snapshot that can't be shown to keep them is barred too. This may read every note."""
        with suppress(ConcordanceError, OSError):
            self._excluded.hear({self.mark, *self._heard})  # if restored while it runs
            self.mark = self._excluded.newest_mark()
        for snapshot in filter(None, newest_first):
            exclusions, state = None, self.state()
            try:
                exclusions = self._excluded.read()
                snapshots.check_exclusions(snapshot.path, exclusions)
            except (ConcordanceError, OSError) as error:
                if self._cleared.get(snapshot, state) is not None:
                    log.warning(
                        "snapshot %s takes no part in calibrations, which need a newer one from "
                        "`node index`: %s",
                        snapshot.path.name,
                        error,
                    )
                self._cleared[snapshot] = None
                if exclusions is not None and not isinstance(error, OSError):
                    self.with_excluded.add(snapshot)
            else:
                self._cleared[snapshot] = state
                self.with_excluded.discard(snapshot)


def _identity(path: Path) -> tuple[int, int]:
    try:
        status = path.stat()
    except OSError:
        return 0, 0  # reading it will say what is wrong
    return status.st_ino, status.st_mtime_ns
