"""The file that marks a snapshot as finished, and says what it holds."""

from pathlib import Path

import msgspec

from concordance.errors import ConcordanceError

FORMAT = 2
FILE_NAME = "snapshot.json"


class _Versioned(msgspec.Struct, frozen=True):
    format: int


class Manifest(_Versioned, frozen=True):
    documents: int
    without_patient: int
    digest: str
    file_bytes: dict[str, int]


def write_manifest(snapshot: Path, documents: int, without_patient: int, digest: str) -> None:
    file_bytes = {path.name: path.stat().st_size for path in sorted(snapshot.iterdir())}
    manifest = Manifest(FORMAT, documents, without_patient, digest, file_bytes)
    (snapshot / FILE_NAME).write_bytes(msgspec.json.encode(manifest))


def read_manifest(snapshot: Path) -> Manifest:
    """Refuses a snapshot with a file cut short, whose silence would pass for an opinion."""
    try:
        content = (snapshot / FILE_NAME).read_bytes()
        found = msgspec.json.decode(content, type=_Versioned).format
        if found != FORMAT:
            raise _unusable(snapshot, f"it has format {found}, and this version reads {FORMAT}")
        manifest = msgspec.json.decode(content, type=Manifest)
        for name, size in manifest.file_bytes.items():
            if (snapshot / name).stat().st_size != size:
                raise _unusable(snapshot, f"{name} has the wrong size")
    except (OSError, msgspec.DecodeError) as error:
        raise _unusable(snapshot, str(error)) from None
    return manifest


def _unusable(snapshot: Path, cause: str) -> ConcordanceError:
    return ConcordanceError(f"{snapshot} is unusable ({cause}); delete it and index again")
