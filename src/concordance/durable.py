"""Writing a file so that a power loss leaves the old content or the new, whole.

It is written beside its place, fsynced and renamed, and then its folder is fsynced. A write that
failed leaves nothing to reuse: after a failed fsync, a second one of the same file proves nothing.
"""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

DRAFT_SUFFIX = ".unfinished"


@contextmanager
def replacing(path: Path, *, private: bool = True) -> Iterator[IO[bytes]]:
    """Give a file that takes the place of `path`, if the block ends without an error."""
    with tempfile.NamedTemporaryFile(dir=path.parent, suffix=DRAFT_SUFFIX, delete=False) as file:
        try:
            if not private:
                os.fchmod(file.fileno(), 0o644)
            yield file
            file.flush()
            os.fsync(file.fileno())
            Path(file.name).replace(path)
        finally:
            Path(file.name).unlink(missing_ok=True)
    sync_path(path.parent)


def write_durably(path: Path, content: bytes, *, private: bool = False) -> None:
    """Replaces the file with these bytes. With `private`, only its owner may read it."""
    with replacing(path, private=private) as file:
        file.write(content)


def make_folder(path: Path, mode: int = 0o777) -> None:
    """Make a folder and its parents. A file's fsync does not save the names that lead to it."""
    created = [each for each in (path, *path.parents) if not each.exists()]
    path.mkdir(mode, parents=True, exist_ok=True)
    for each in created:
        sync_path(each.parent)


def sync_path(path: Path) -> None:
    """Flush a file's content, or a folder's names, to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
