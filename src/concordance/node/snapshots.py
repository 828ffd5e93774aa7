"""A node's snapshots: numbered, immutable indexes of its documents.

A snapshot is built under a hidden name and renamed once it is on disk, so it is either whole or
absent. One lock lets a single build run at a time, which may then sweep up interrupted ones.
"""

import fcntl
import hashlib
import logging
import os
import shutil
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory, TemporaryFile

import msgspec
import numpy as np
from msgspec.structs import replace

from concordance.durable import make_folder, sync_path, write_durably
from concordance.errors import ConcordanceError
from concordance.files.documents import (
    MAX_DOCUMENT_CHARACTERS,
    Document,
    ReadOptions,
    read_documents,
    source_files,
)
from concordance.files.exclusions import ExclusionFilter, Exclusions
from concordance.files.omissions import Omissions
from concordance.files.references import Reference, read_references
from concordance.node import stored_names
from concordance.node.exclusions_file import TOKEN, ExclusionsFile
from concordance.node.reference.apart import KeptApart
from concordance.node.reference.indexing import ReferenceWriter
from concordance.node.reference.layout import contents_of, copy_files
from concordance.node.running import NotOpened
from concordance.node.search import layout
from concordance.node.search.documents import stored_documents
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.manifest import (
    FILE_NAME,
    add_file,
    date_notes,
    digest_of,
    read_manifest,
    unusable,
)
from concordance.reading.vocabulary import Vocabulary
from concordance.wire.draw_marks import with_check

log = logging.getLogger(__name__)

_LEAST_SHARE = 0.5  # of the last snapshot's sizes, that the next has unless the operator agrees
_CLEARED = "cleared.sha256"  # in a snapshot: of exclusions that it is known to keep
_RETIRED = ".retired-"
_CODED, _REFERENCE = "documents with coded diagnoses", "reference documents"


class Collapse(ConcordanceError):
    """The new snapshot would hold far fewer documents, patients or codes than it should."""


def listed(data_dir: Path) -> list[Path]:
    """The finished snapshots, oldest first."""
    return sorted((data_dir / "snapshots").glob("[0-9]" * 6))  # not a copy such as 000001.bak


def _next(data_dir: Path) -> Path:
    newest = max((int(snapshot.name) for snapshot in listed(data_dir)), default=0)
    return data_dir / "snapshots" / f"{newest + 1:06}"


def half_deleted(data_dir: Path) -> list[Path]:
    """What is left of snapshots whose deletion failed, was interrupted or is under way."""
    return sorted((data_dir / "snapshots").glob(f"{_RETIRED}*"))


def retire(snapshot: Path) -> None:
    """Delete a snapshot. It leaves the list at once, even if the deletion is interrupted."""
    try:
        if not snapshot.name.startswith("."):
            for token in snapshot.glob(f"{TOKEN}*"):  # so that what its run forgot stays so
                token.rename(snapshot.with_name(token.name))
            snapshot = snapshot.rename(snapshot.with_name(_RETIRED + snapshot.name))
        shutil.rmtree(snapshot, ignore_errors=True)  # all that can go
        shutil.rmtree(snapshot)  # and why the rest can't
    except FileNotFoundError:
        return
    except OSError as error:
        cause = error.strerror or error
        raise OSError(f"{snapshot} holds notes, and could not be deleted: {cause}") from None


def build(
    data_dir: Path,
    sources: Sequence[Path],
    exclusions: Exclusions | None = None,
    progress: Callable[[int], None] = lambda documents: None,
    *,
    reference: Sequence[Path] = (),  # sources of documents that are about no patient
    vocabulary: Vocabulary | None = None,  # whose names are added to the notes
    options: ReadOptions | None = None,
    omissions: Omissions | None = None,
    tell: Callable[[str], None] = log.info,
    kept: ExclusionsFile | None = None,
    notes_until_s: int = 0,
    await_opened: Callable[[Path], None] = lambda snapshot: None,
    # Accepts a snapshot that is empty or under half of the last; the gain was not measured. Off
    # because that usually means a broken export: an empty file once replaced 5,877 coded notes with
    # none. Turn it on for one run when the cut is meant. See journal/exports.md.
    allow_shrink: bool = False,
    # Lets ids that earlier lists gave back in; the gain was not measured. Off so that a run
    # without the lists can't index labelled cases again. Turn it on to undo a wrong list, with the
    # lists that still apply. See journal/export-identity.md.
    forget_exclusions: bool = False,
) -> Path:
    """Index the sources as the newest snapshot, less these exclusions and those that are `kept`.

    `omissions` hears of all that is left out, and `tell` of what else the operator should know.
    Only a folder that is no node's has no `kept`, and remembers nothing.
    If `await_opened` raises `NotOpened`, the run is undone.
    """
    options, omissions = options or ReadOptions(), omissions or Omissions()

    def confirm(snapshot: Path) -> None:
        try:
            await_opened(snapshot)
        except NotOpened as error:
            if kept:
                kept.write(before)
            retire(snapshot)
            raise NotOpened(f"{error}. The run is undone, with any change of exclusions") from None

    with _new_snapshot(data_dir, confirm) as directory:
        before = kept.read() if kept else Exclusions()
        earlier = before.only_drawn() if forget_exclusions else before
        given = exclusions or Exclusions()
        exclusions = earlier.plus(given)
        excluding = ExclusionFilter(exclusions, sources=True, vouched=options.lists_give_every_name)
        names = stored_names.StoredNames(excluding)
        with ReferenceWriter(directory) as writer:
            notes = _notes(sources, reference, options, omissions, directory, names, writer.add)
            notes = names.meeting(excluding.apply(notes, omissions))
            write_snapshot(directory, _with_names(notes, vocabulary), progress)
            writer.finish()
        names.write(directory)
        date_notes(directory, notes_until_s)
        sizes = _sizes(directory)
        tell(f"Documents with coded diagnoses: {sizes[_CODED]:,}.")
        if sizes[_REFERENCE]:
            tell(f"Reference documents, which no privacy floor guards: {sizes[_REFERENCE]:,}.")
        if not allow_shrink:
            if not (sizes["documents"] or sizes[_REFERENCE]) and omissions.counts:
                raise Collapse("no document is left to index; --allow-shrink accepts that")
            _check_sizes(data_dir, sizes, earlier)
        if exclusions.drawn_texts and not (excluding.has_excluded or options.lists_give_every_name):
            _require_same_names(data_dir, directory)
        learnt = excluding.learnt()
        if kept:
            forgets_for = directory if forget_exclusions else None
            kept.write(exclusions, learnt, forgets_for=forgets_for)
        exclusions = exclusions.plus(learnt)
        _mark_cleared(directory, exclusions)
    if kept and exclusions.ids:
        tell(f"The node remembers {exclusions.named:,} ids to exclude from every later index.")
    if kept and given.ids:
        mark = with_check(kept.node, kept.newest_mark())
        tell(f"Give these patients' labelled cases the draw_mark {mark}.")
    if forget_exclusions:
        tell(
            f"Ids forgotten: {Exclusions(either=before.ids - exclusions.ids).named:,}. "
            f"Ids kept, as `node cases` may have drawn them: {earlier.named:,}."
        )
    if unmatched := sorted(excluding.unmatched & given.ids):
        tell(
            f"{len(unmatched):,} ids to exclude matched nothing: {', '.join(map(repr, unmatched))}."
        )
    if old := excluding.unmatched - given.ids:
        tell(f"{len(old):,} ids from earlier runs matched nothing, such as {min(old)!r}.")
    return listed(data_dir)[-1]


def rehearse(
    data_dir: Path,
    sources: Sequence[Path],
    reference: Sequence[Path],
    exclusions: Exclusions,
    options: ReadOptions,
    omissions: Omissions,
) -> int:
    """Reads all that `build` would, and keeps nothing. Returns how many notes are coded."""
    excluding = ExclusionFilter(exclusions, sources=True, vouched=options.lists_give_every_name)
    names, found = stored_names.StoredNames(excluding), Counter[str]()

    def count(document: Reference) -> None:
        found[_REFERENCE] += 1

    with locked(data_dir) as scratch:
        notes = _notes(sources, reference, options, omissions, scratch, names, count)
        kept = excluding.apply(notes, omissions)
        found.update(_CODED if each.diagnoses else "documents" for each in kept)
    if not found:
        raise Collapse("the sources hold no document to index")
    return found[_CODED]


def _with_names(notes: Iterator[Document], vocabulary: Vocabulary | None) -> Iterator[Document]:
    """A note that would then be too long stays as it is."""
    if not vocabulary:
        return notes
    pairs = ((each, vocabulary.in_both_wordings(each.text)) for each in notes)
    return (
        e if len(text) > MAX_DOCUMENT_CHARACTERS else replace(e, text=text) for e, text in pairs
    )


def _notes(
    sources: Sequence[Path],
    reference: Sequence[Path],
    options: ReadOptions,
    omissions: Omissions,
    scratch: Path,
    names: stored_names.StoredNames,
    take: Callable[[Reference], None],
) -> Iterator[Document]:
    """Those of the sources. Every reference document goes to `take`, any among the notes too."""
    files = [(source, path) for source in reference for path in source_files(source, omissions)]
    apart = KeptApart()

    def add(document: Reference) -> None:
        apart.reference(document)
        take(document)

    for document in read_references(
        files, omissions, options.columns, options.folders_are_patients
    ):
        add(document)
    hearers = names.known_as, None, names.named_as, add, apart.note
    yield from read_documents(sources, options, omissions, scratch, *hearers)
    apart.check()


def ensure(
    data_dir: Path,
    corpus: Path,
    options: ReadOptions | None = None,
    kept: ExclusionsFile | None = None,
) -> None:
    """Serve this corpus alone, unless the snapshots here already descend from it.

    The corpus is a source of documents, or a snapshot that was built elsewhere. If it has
    collapsed, the snapshots here stay.
    """
    marker, digest = data_dir / "snapshots" / "corpus.sha256", _corpus_digest(corpus)
    older = listed(data_dir)
    if older and _says(marker, digest.encode()):
        if kept:
            _drop_excluded(older[-1], kept)
        return
    omissions = Omissions()
    try:
        if _is_snapshot(corpus):
            if options and options.without_patient == "refuse":
                check_patients(corpus)
            _adopt(data_dir, corpus, kept)
        else:
            build(data_dir, [corpus], options=options, omissions=omissions, kept=kept)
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


def upgrade_exclusions(kept: ExclusionsFile) -> None:
    """Makes the file from the copies that version 0.4.0 kept. Any index or draw does so too."""
    try:
        if kept.is_upgrading():
            with locked(kept.data_dir):
                kept.write(kept.read())
    except (ConcordanceError, OSError) as error:
        log.warning("%s is not made yet: %s", kept.path, error)


def holds_excluded(snapshot: Path, exclusions: Exclusions) -> bool:
    """It reads every note, unless the snapshot is known to keep these very exclusions."""
    if _is_cleared(snapshot, exclusions):
        return False
    omissions = Omissions()
    excluding = stored_names.filter_for(snapshot, exclusions)
    for _ in excluding.apply(stored_documents(snapshot), omissions):
        if omissions.counts:
            break
    return bool(omissions.counts)


def check_exclusions(snapshot: Path, exclusions: Exclusions) -> None:
    """Refuses one of this node's snapshots if it holds what the node has since excluded."""
    if holds_excluded(snapshot, exclusions):
        raise ConcordanceError("it holds notes that this node excludes")
    if not _is_cleared(snapshot, exclusions):
        stored_names.require(snapshot)
    with suppress(OSError):  # it will only be read again
        _mark_cleared(snapshot, exclusions)


def check_patients(snapshot: Path) -> None:
    """Refuses a snapshot in which one person's notes could pass for several people's."""
    if count := read_manifest(snapshot).without_patient:
        raise ConcordanceError(
            f"{snapshot} has notes with no patient ({count:,}), and the privacy floor counts "
            "patients. Index again with their patients. Only if every such note is about a "
            "different person, set `each_note_is_a_patient = true` in the node's configuration"
        )


def _is_cleared(snapshot: Path, exclusions: Exclusions) -> bool:
    return not exclusions.ids or _says(snapshot / _CLEARED, _digest_of(exclusions))


def _says(marker: Path, digest: bytes) -> bool:
    """A marker only saves work, so one that is damaged is as good as none."""
    try:
        return marker.read_bytes() == digest
    except OSError:
        return False


def _digest_of(exclusions: Exclusions) -> bytes:
    """It is the same in every version, or an upgrade would have each snapshot read again."""
    kinds = {kind: sorted(getattr(exclusions, kind)) for kind in ("patients", "notes", "either")}
    encoded = msgspec.json.encode({"format": 1, **kinds})
    return hashlib.sha256(encoded).hexdigest().encode()


def _mark_cleared(snapshot: Path, exclusions: Exclusions) -> None:
    if exclusions.ids:
        write_durably(snapshot / _CLEARED, _digest_of(exclusions))


def _drop_excluded(snapshot: Path, kept: ExclusionsFile) -> None:
    """Indexes its notes again if some have since been excluded. It serves on if that fails."""
    try:
        if holds_excluded(snapshot, kept.read()):
            stored_names.require(snapshot)
            with _new_snapshot(kept.data_dir) as directory:
                kept.write(exclusions := kept.read())
                excluding = stored_names.filter_for(snapshot, exclusions)
                write_snapshot(directory, excluding.apply(stored_documents(snapshot), Omissions()))
                if (names := snapshot / stored_names.FILE_NAME).exists():
                    shutil.copyfile(names, directory / names.name)
                    add_file(directory, names.name)
                copy_files(snapshot, directory)
                _mark_cleared(directory, exclusions)
    except (ConcordanceError, OSError) as error:
        log.error("the excluded notes could not be taken out of %s: %s", snapshot, error)


def _is_snapshot(corpus: Path) -> bool:
    return (corpus / FILE_NAME).is_file()


def _sizes(snapshot: Path) -> dict[str, int]:
    """How much it holds, of each thing that a failed export loses."""
    manifest = read_manifest(snapshot)
    if not manifest.documents_digest:  # format 2, which has no codes
        return {"documents": manifest.documents}
    ends, sources, patients = (
        np.fromfile(snapshot / column.name, column.dtype)
        for column in (layout.ENDS, layout.SOURCES, layout.PATIENTS)
    )
    return {
        "documents": int(sources.max()) + 1 if len(sources) else 0,
        "patients": int(patients[-1]) + 1 if len(patients) else 0,
        _REFERENCE: contents.documents if (contents := contents_of(snapshot)) else 0,
        _CODED: int(np.count_nonzero(np.bincount(sources[ends[1::2] > ends[::2]]))),
    }


def _check_intact(snapshot: Path) -> None:
    manifest = read_manifest(snapshot)
    files = [snapshot / column.name for column in layout.COLUMNS]
    if manifest.documents_digest and digest_of(files, manifest.without_patient) != manifest.digest:
        raise unusable(snapshot, "its files are damaged")


def _check_sizes(data_dir: Path, sizes: dict[str, int], excluded: Exclusions) -> None:
    """A failed export looks like a small one, and the next epoch would delete the good snapshot.

    What the node had `excluded` before this run, as `node cases` does, is no sign of a failure.
    """
    for snapshot in reversed(listed(data_dir)):
        try:
            _check_intact(snapshot)
            before = _sizes(snapshot)
        except (ConcordanceError, OSError) as error:
            log.warning("the new snapshot's size is not compared with a damaged one's: %s", error)
            continue
        if _shrunk(sizes, before):
            with suppress(ConcordanceError):  # format 2 keeps no notes
                before = _sizes_without(snapshot, excluded) if excluded.ids else before
        for things in _shrunk(sizes, before):
            raise Collapse(
                f"there are only {sizes[things]:,} {things}, where snapshot {snapshot.name} has "
                f"{before[things]:,}; if that is right, run `node index` with --allow-shrink"
            )
        return


def _require_same_names(data_dir: Path, snapshot: Path) -> None:
    """Its sources had no excluded patient, so they may have the drawn ones under other names."""
    people = {each.patient or each.id for each in stored_documents(snapshot)}
    if not people:
        return
    for last in listed(data_dir)[-1:]:
        if any((each.patient or each.id) in people for each in stored_documents(last)):
            return
    raise ConcordanceError(
        "these sources have none of the patients that `node cases` drew, or have them under other "
        "names. Give --exclude-patients a list with every drawn patient as these sources name "
        "them. If they have none, index them once together with the sources of the draw, or set "
        "`lists_give_every_name = true` in the node's configuration"
    )


def _shrunk(sizes: dict[str, int], before: dict[str, int]) -> list[str]:
    return [each for each, was in before.items() if sizes.get(each, was) < _LEAST_SHARE * was]


def _sizes_without(snapshot: Path, excluded: Exclusions) -> dict[str, int]:
    with TemporaryDirectory(prefix=".", dir=snapshot.parent) as folder:
        excluding = stored_names.filter_for(snapshot, excluded)
        write_snapshot(Path(folder), excluding.apply(stored_documents(snapshot), Omissions()))
        return _sizes(Path(folder)) | {_REFERENCE: _sizes(snapshot)[_REFERENCE]}


def _adopt(data_dir: Path, snapshot: Path, kept: ExclusionsFile | None) -> None:
    """It is copied, since a link would let a write to the original reach the mapped files."""
    with _new_snapshot(data_dir) as directory:
        exclusions = kept.read() if kept else Exclusions()
        _check_intact(snapshot)
        _check_sizes(data_dir, _sizes(snapshot), exclusions)
        if holds_excluded(snapshot, exclusions):
            raise ConcordanceError(
                f"{snapshot} holds notes that this node excludes; build it again without them"
            )
        for path in filter(Path.is_file, snapshot.iterdir()):
            shutil.copyfile(path, directory / path.name)
        read_manifest(directory)  # the original may have been changing
        _mark_cleared(directory, exclusions)
        if kept:
            kept.write(exclusions)


def _corpus_digest(corpus: Path) -> str:
    """It is the same in every version, or an upgrade would replace the snapshot in use."""
    if _is_snapshot(corpus):
        manifest = read_manifest(corpus)
        reference = f" {contents.digest}" if (contents := contents_of(corpus)) else ""
        return f"{manifest.format} {manifest.digest}{reference}"
    digest = hashlib.sha256(b"format 2")
    for path in source_files(corpus):
        with path.open("rb") as file:
            digest.update(os.fsencode(path.relative_to(corpus)))
            digest.update(hashlib.file_digest(file, "sha256").digest())
    return digest.hexdigest()


@contextmanager
def locked(data_dir: Path) -> Iterator[Path]:
    """The folder of snapshots, while no other process indexes or changes the exclusions."""
    folder = data_dir / "snapshots"
    make_folder(folder, 0o700)
    with TemporaryFile(dir=folder) as trial:  # some mounts give every file one owner
        if (owner := folder.stat().st_uid) not in (0, os.fstat(trial.fileno()).st_uid):
            raise ConcordanceError(
                f"run this as user {owner}, who owns {folder}. The node could not delete or "
                "change what another user writes there"
            )
    with (folder / "lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConcordanceError(f"another process is already indexing into {folder}") from None
        yield folder


@contextmanager
def _new_snapshot(
    data_dir: Path, confirm: Callable[[Path], None] = lambda snapshot: None
) -> Iterator[Path]:
    """An empty folder, which becomes the newest snapshot if the block ends without an error."""
    with locked(data_dir) as folder:
        for leftover in filter(Path.is_dir, folder.glob(".*")):
            try:
                retire(leftover)
            except OSError as error:
                log.warning("%s", error)
        building = folder / ".building"
        building.mkdir()
        try:
            yield building
            for path in [*building.iterdir(), building]:
                sync_path(path)
            snapshot = building.rename(_next(data_dir))
            sync_path(folder)
        finally:
            retire(building)
        confirm(snapshot)
