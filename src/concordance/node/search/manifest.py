"""The file that marks a snapshot as finished, and says what it holds."""

import hashlib
from errno import EISDIR, ENOENT, ENOTDIR
from pathlib import Path

import msgspec

from concordance.errors import ConcordanceError
from concordance.node.troubles import Quotable
from concordance.reading.rules import EDITION, OLDEST_EDITION

FORMAT = 4
INDEX_FORMAT = 3  # of the arrays, which format 4 left as they were, and so the fingerprints too
FILE_NAME = "snapshot.json"

_READABLE = (2, 3, FORMAT)


class Inaccessible(Quotable, OSError):
    """The system won't give a snapshot's file, which may well be sound."""


class _Versioned(msgspec.Struct, frozen=True):
    format: int


class Manifest(_Versioned, frozen=True):
    """`digest` covers all that can affect a built-in score. Format 2 has nothing after its sizes.

    `documents_digest` covers the stored documents, before they are compressed.
    """

    documents: int
    without_patient: int
    digest: str
    file_bytes: dict[str, int]
    documents_digest: str = ""
    notes_until_s: int = 0  # Unix time, after which no note was written. 0: when it was made.
    reading: int = OLDEST_EDITION  # of the cues that read its notes
    tests_cells: bool = False  # against coincidences, and is fitted with ages and sexes
    has_values: bool = False  # some were read in its notes: see reading/values
    caps_patients: bool = False  # in judging which diagnoses are main: see `Index.are_heard`
    sets_recipe: bool = False  # its fits set their constants by its notes: see recipes.py


def digest_of(files: list[Path], without_patient: int) -> str:
    """The digest of an index. It reads the files, and takes a second for 1.5 GB."""
    digest = hashlib.sha256(f"{INDEX_FORMAT} {without_patient}".encode())
    for path in files:
        with path.open("rb") as file:
            digest.update(hashlib.file_digest(file, "sha256").digest())
    return digest.hexdigest()


def read_manifest(snapshot: Path) -> Manifest:
    """It checks the files' sizes, which is quick. A scorer checks their contents when it opens."""
    try:
        content = (snapshot / FILE_NAME).read_bytes()
        found = msgspec.json.decode(content, type=_Versioned).format
        if found not in _READABLE:
            raise unusable(snapshot, f"it has format {found}, and this version reads 2 to 4")
        manifest = msgspec.json.decode(content, type=Manifest)
        if not OLDEST_EDITION <= manifest.reading <= EDITION:
            raise unusable(snapshot, f"this version lacks its reading rules, {manifest.reading}")
        for name, size in manifest.file_bytes.items():
            if (snapshot / name).stat().st_size != size:
                raise unusable(snapshot, f"{name} has the wrong size")
    except (OSError, ValueError) as error:
        raise unusable(snapshot, error) from None
    return manifest


def is_older(manifest_file: Path) -> bool:
    """Whether it is surely of an earlier format."""
    try:
        return msgspec.json.decode(manifest_file.read_bytes(), type=_Versioned).format < FORMAT
    except (OSError, ValueError):
        return False


def add_file(snapshot: Path, name: str) -> None:
    """Lists another file of a snapshot that is being built, which then can't open without it."""
    manifest = read_manifest(snapshot)
    manifest.file_bytes[name] = (snapshot / name).stat().st_size
    (snapshot / FILE_NAME).write_bytes(msgspec.json.encode(manifest))


def date_notes(snapshot: Path, until_s: int) -> None:
    """Says of a snapshot that is being built that none of its notes is newer than this."""
    manifest = msgspec.structs.replace(read_manifest(snapshot), notes_until_s=until_s)
    (snapshot / FILE_NAME).write_bytes(msgspec.json.encode(manifest))


def notes_until_s(snapshot: Path) -> int:
    """As in its manifest, or 0 if it is gone."""
    try:
        return read_manifest(snapshot).notes_until_s
    except ConcordanceError:
        return 0


def unusable(snapshot: Path, cause: str | Exception) -> ConcordanceError:
    """The error for a snapshot that can't be opened, with the remedy."""
    if isinstance(cause, OSError) and cause.errno not in (None, ENOENT, ENOTDIR, EISDIR):
        return Inaccessible(f"cannot read {cause.filename or snapshot}: {cause.strerror}")
    return Quotable(f"{snapshot} is unusable ({cause}); delete it and index again")
