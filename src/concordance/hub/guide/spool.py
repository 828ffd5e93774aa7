"""Keeps the tables that a hub has pulled on its disk, until a guide has been taught from them.

Those of 250 large hospitals come to gigabytes. So the hub holds a piece of each at most, and its
worker is given the files' names.
"""

import mmap
import shutil
from collections.abc import Sequence
from itertools import count
from pathlib import Path
from typing import cast

from concordance.epoch.guide import Guide
from concordance.hub.guide.planning import Cases, Lesson, taught
from concordance.hub.refusal import HubRefusal

FOLDER = "pulled-tables"


class Spool:
    """Nothing in it outlasts a restart, so nothing is fsynced."""

    def __init__(self, data_dir: Path) -> None:
        self._folder, self._numbers = data_dir / FOLDER, count()
        self.clear()

    def new_file(self) -> Path:
        """A name that no other table has had."""
        return self._folder / str(next(self._numbers))

    def append(self, file: Path, piece: bytes) -> None:
        """It blocks."""
        try:
            self._folder.mkdir(0o700, exist_ok=True)
            with file.open("ab") as opened:
                opened.write(piece)
        except OSError as error:
            detail = f"this hub cannot keep the tables of counts ({error}); nothing was changed"
            raise HubRefusal("not_saved", detail) from None

    def clear(self) -> None:
        """It blocks."""
        shutil.rmtree(self._folder, ignore_errors=True)


def taught_from(cases: Cases, lesson: Lesson, files: Sequence[Path | None]) -> Guide | None:
    """As `taught`, for the worker."""
    return taught(cases, lesson, [_mapped(each) if each else None for each in files])


def _mapped(file: Path) -> bytes:
    with file.open("rb") as opened:
        return cast(bytes, memoryview(mmap.mmap(opened.fileno(), 0, access=mmap.ACCESS_READ)))
