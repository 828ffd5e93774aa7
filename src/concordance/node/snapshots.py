"""A node's snapshots: numbered, immutable indexes of its documents.

A snapshot is built under a hidden name and renamed once it is on disk, so it is either whole or
absent. One lock lets a single build run at a time, which may then sweep up interrupted ones.
"""

import fcntl
import hashlib
import logging
import os
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from concordance.durable import make_folder, sync_path, write_durably
from concordance.errors import ConcordanceError
from concordance.files.documents import Document, ReadOptions, read_documents, source_files
from concordance.files.exclusions import Exclusions
from concordance.files.omissions import Omissions
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.manifest import FILE_NAME, read_manifest

log = logging.getLogger(__name__)

_LEAST_SHARE = 0.5  # of the last snapshot's documents, that the next has unless the operator agrees


class Collapse(ConcordanceError):
    """The new snapshot would hold far fewer documents than it should."""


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
    exclusions: Exclusions | None = None,
    progress: Callable[[int], None] = lambda documents: None,
    *,
    options: ReadOptions | None = None,
    omissions: Omissions | None = None,
    labelled: Callable[[int], None] = lambda documents: None,
    allow_shrink: bool = False,
) -> Path:
    """Index the sources as the newest snapshot.

    `omissions` hears of all that is left out, and `labelled` of how many documents have diagnoses.
    """
    exclusions, omissions = exclusions or Exclusions(), omissions or Omissions()

    def kept(scratch: Path) -> Iterator[Document]:
        count = with_diagnoses = 0
        documents = read_documents(sources, options, omissions, scratch)
        for document in exclusions.apply(documents, omissions):
            count += 1
            with_diagnoses += bool(document.diagnoses)
            yield document
        labelled(with_diagnoses)
        if not allow_shrink:
            if not count and omissions.counts:
                raise Collapse("no document is left to index; --allow-shrink accepts that")
            _check_size(data_dir, count)

    with _new_snapshot(data_dir) as directory:
        write_snapshot(directory, kept(directory), progress)
    return listed(data_dir)[-1]


def ensure(data_dir: Path, corpus: Path, *, needs_patients: bool = False) -> None:
    """Serve this corpus alone, unless the snapshots here already descend from it.

    The corpus is a source of documents, or a snapshot that was built elsewhere. If it has
    collapsed, the snapshots here stay.
    """
    marker, digest = data_dir / "snapshots" / "corpus.sha256", _corpus_digest(corpus)
    older = listed(data_dir)
    if older and marker.exists() and marker.read_text() == digest:
        return
    omissions = Omissions()
    try:
        if _is_snapshot(corpus):
            _adopt(data_dir, corpus, needs_patients)
        else:
            options = ReadOptions(without_patient="refuse" if needs_patients else "keep")
            build(data_dir, [corpus], options=options, omissions=omissions)
    except Collapse as error:
        if not older:
            raise
        log.error("%s is not taken up, and the old snapshot goes on serving: %s", corpus, error)
        return
    finally:
        for line in omissions.lines():
            log.warning("%s: %s", corpus, line)
    marker.unlink(missing_ok=True)
    for snapshot in older:
        retire(snapshot)
    write_durably(marker, digest.encode())


def check_patients(snapshot: Path) -> None:
    """Refuses a snapshot in which one person's notes could pass for several people's."""
    if count := read_manifest(snapshot).without_patient:
        raise ConcordanceError(
            f"{snapshot} has notes with no patient ({count:,}), and the privacy floor counts "
            "patients. Index again with their patients. Only if every such note is about a "
            "different person, set `each_note_is_a_patient = true` in the node's configuration"
        )


def _is_snapshot(corpus: Path) -> bool:
    return (corpus / FILE_NAME).is_file()


def _check_size(data_dir: Path, documents: int) -> None:
    """A failed export looks like a small one, and the next epoch would delete the good snapshot."""
    for snapshot in reversed(listed(data_dir)):
        try:
            before = read_manifest(snapshot).documents
        except ConcordanceError:
            continue
        if documents < _LEAST_SHARE * before:
            raise Collapse(
                f"there are only {documents:,} documents, where snapshot {snapshot.name} has "
                f"{before:,}; if that is right, run `node index` with --allow-shrink"
            )
        return


def _adopt(data_dir: Path, snapshot: Path, needs_patients: bool) -> None:
    """It is copied, since a link would let a write to the original reach the mapped files."""
    if needs_patients:
        check_patients(snapshot)
    with _new_snapshot(data_dir) as directory:
        _check_size(data_dir, read_manifest(snapshot).documents)
        for path in snapshot.iterdir():
            shutil.copyfile(path, directory / path.name)
        read_manifest(directory)  # the original may have been changing


def _corpus_digest(corpus: Path) -> str:
    """It is the same in every version, or an upgrade would replace the snapshot in use."""
    if _is_snapshot(corpus):
        manifest = read_manifest(corpus)
        return f"{manifest.format} {manifest.digest}"
    digest = hashlib.sha256(b"format 2")
    for path in source_files(corpus):
        with path.open("rb") as file:
            digest.update(os.fsencode(path.relative_to(corpus)))
            digest.update(hashlib.file_digest(file, "sha256").digest())
    return digest.hexdigest()


@contextmanager
def _new_snapshot(data_dir: Path) -> Iterator[Path]:
    """An empty folder, which becomes the newest snapshot if the block ends without an error."""
    folder = data_dir / "snapshots"
    make_folder(folder, 0o700)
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
