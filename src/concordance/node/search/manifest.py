"""The file that marks a snapshot as finished, and says what it holds."""

from pathlib import Path

import msgspec

from concordance.errors import ConcordanceError

FORMAT = 1
FILE_NAME = "snapshot.json"


class Manifest(msgspec.Struct, frozen=True):
    format: int
    documents: int
    digest: str


def write_manifest(snapshot: Path, documents: int, digest: str) -> None:
    (snapshot / FILE_NAME).write_bytes(msgspec.json.encode(Manifest(FORMAT, documents, digest)))


def read_manifest(snapshot: Path) -> Manifest:
    try:
        manifest = msgspec.json.decode((snapshot / FILE_NAME).read_bytes(), type=Manifest)
    except (OSError, msgspec.DecodeError) as error:
        raise ConcordanceError(
            f"{snapshot} is not a readable snapshot ({error}); run `concordance node index`"
        ) from None
    if manifest.format != FORMAT:
        raise ConcordanceError(
            f"{snapshot} has format {manifest.format}, and this version reads format {FORMAT}; "
            "run `concordance node index`"
        )
    return manifest
