"""A node's snapshots: numbered, immutable indexes of its documents.

A snapshot is built under a hidden name and renamed once it is on disk, so it is either whole or
absent. One lock lets a single build run at a time, which may then sweep up interrupted ones.
"""

import fcntl
import hashlib
import os
import shutil
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence, Set
from contextlib import contextmanager
from pathlib import Path

from concordance.durable import sync_path, write_durably
from concordance.errors import ConcordanceError
from concordance.files.documents import Document, read_documents, source_files
from concordance.node.search.manifest import (
    FILE_NAME,
    FORMAT,
    read_manifest,
    write_manifest,
)

_PROGRESS_STEP = 10_000


def listed(data_dir: Path) -> list[Path]:
    """The finished snapshots, oldest first."""
    return sorted((data_dir / "snapshots").glob("[0-9]*"))


def retire(snapshot: Path) -> None:
    """Delete a snapshot. It leaves the list at once, even if the deletion is interrupted."""
    hidden = snapshot.rename(snapshot.with_name(f".retired-{snapshot.name}"))
    shutil.rmtree(hidden, ignore_errors=True)


def build(
    data_dir: Path,
    sources: Sequence[Path],
    exclude: Collection[str] = (),
    progress: Callable[[int], None] = lambda documents: None,
    *,
    matched: Callable[[Set[str]], None] = lambda ids: None,
) -> Path:
    """Index the sources as the newest snapshot.

    `exclude` holds the ids of documents and patients to leave out. `matched` hears of those found.
    """
    unwanted = frozenset(exclude)

    def kept() -> Iterator[Document]:
        for document in read_documents(sources):
            if ids := unwanted & {document.id, document.patient}:
                matched(ids)
            else:
                yield document

    with _new_snapshot(data_dir) as directory:
        write_snapshot(directory, kept(), progress)
    return listed(data_dir)[-1]


def ensure(data_dir: Path, corpus: Path) -> None:
    """Serve this corpus alone, unless the snapshots here already descend from it.

    The corpus is a source of documents, or a snapshot that was built elsewhere.
    """
    marker, digest = data_dir / "snapshots" / "corpus.sha256", _corpus_digest(corpus)
    older = listed(data_dir)
    if older and marker.exists() and marker.read_text() == digest:
        return
    marker.unlink(missing_ok=True)
    if _is_snapshot(corpus):
        _adopt(data_dir, corpus)
    else:
        build(data_dir, [corpus])
    for snapshot in older:
        retire(snapshot)
    write_durably(marker, digest.encode())


def write_snapshot(
    directory: Path,
    documents: Iterable[Document],
    progress: Callable[[int], None] = lambda documents: None,
) -> None:
    """Index a stream of documents into an empty folder."""
    # A node that only serves never loads NumPy.
    from concordance.node.search.indexing import write_index

    count = without_patient = 0

    def counted() -> Iterator[Document]:
        nonlocal count, without_patient
        for count, document in enumerate(documents, 1):
            without_patient += not document.patient
            if count % _PROGRESS_STEP == 0:
                progress(count)
            yield document

    digest = write_index(directory, counted())
    write_manifest(directory, count, without_patient, digest)
    progress(count)


def _is_snapshot(corpus: Path) -> bool:
    return (corpus / FILE_NAME).is_file()


def _adopt(data_dir: Path, snapshot: Path) -> None:
    """Snapshots never change, so on one file system a copy can share the original's blocks."""
    with _new_snapshot(data_dir) as directory:
        same_disk = snapshot.stat().st_dev == directory.stat().st_dev
        for path in snapshot.iterdir():
            (os.link if same_disk else shutil.copyfile)(path, directory / path.name)


def _corpus_digest(corpus: Path) -> str:
    if _is_snapshot(corpus):
        return f"{FORMAT} {read_manifest(corpus).digest}"
    digest = hashlib.sha256(f"format {FORMAT}".encode())
    for path in source_files(corpus):
        with path.open("rb") as file:
            digest.update(os.fsencode(path.relative_to(corpus)))
            digest.update(hashlib.file_digest(file, "sha256").digest())
    return digest.hexdigest()


@contextmanager
def _new_snapshot(data_dir: Path) -> Iterator[Path]:
    """An empty folder, which becomes the newest snapshot if the block ends without an error."""
    folder = data_dir / "snapshots"
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (folder / "lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConcordanceError(f"another process is already indexing into {folder}") from None
        for leftover in folder.glob(".*"):
            shutil.rmtree(leftover, ignore_errors=True)
        building = folder / ".building"
        building.mkdir()
        try:
            yield building
            for path in [*building.iterdir(), building]:
                sync_path(path)
            newest = max((int(snapshot.name) for snapshot in listed(data_dir)), default=0)
            building.rename(folder / f"{newest + 1:06}")
            sync_path(folder)
        finally:
            shutil.rmtree(building, ignore_errors=True)
