"""Writing a file so that a power loss leaves the old content or the new, whole.

It is written beside its place, fsynced and renamed, and then its folder is fsynced. A write that
failed leaves nothing to reuse: after a failed fsync, a second one of the same file proves nothing.
"""

import errno
import fcntl
import os
import secrets
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

DRAFT_SUFFIX = ".unfinished"
_LOCKED_DRAFT = f".concordance-{{}}{DRAFT_SUFFIX}"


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


@contextmanager
def creating(path: Path) -> Iterator[IO[bytes]]:
    """As `replacing`, in a folder that nothing else tidies. Raises `FileExistsError` if need be.

    A draft is locked while it is written, so any other was left by a crash, and is deleted.
    """
    for stray in path.parent.glob(_LOCKED_DRAFT.format("*")):
        with suppress(OSError), stray.open("r+b") as left:
            fcntl.flock(left, fcntl.LOCK_EX | fcntl.LOCK_NB)
            stray.unlink()
    with _locked_draft(path.parent) as (draft, file):
        yield file
        file.flush()
        os.fsync(file.fileno())
        if os.path.lexists(path):  # only a hard link could do both at once, and exFAT has none
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(path))
        draft.rename(path)
    sync_path(path.parent)


@contextmanager
def _locked_draft(folder: Path) -> Iterator[tuple[Path, IO[bytes]]]:
    while True:
        draft = folder / _LOCKED_DRAFT.format(secrets.token_hex(8))
        try:
            with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                if draft.exists():  # or another writer took it for a stray, before it was locked
                    yield draft, file
                    return
        finally:
            draft.unlink(missing_ok=True)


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
