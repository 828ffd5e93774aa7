"""Reading a TOML configuration file into a typed structure."""

from pathlib import Path
from typing import TypeVar

import msgspec

from concordance.errors import ConcordanceError

Settings = TypeVar("Settings")


def read_settings(path: Path, kind: type[Settings]) -> Settings:
    """A relative path in the file is relative to the file, so that a kit can be moved."""
    folder = path.resolve().parent
    try:
        text = path.read_text(encoding="utf-8-sig")
        return msgspec.toml.decode(text, type=kind, dec_hook=lambda _, value: folder / value)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConcordanceError(f"{path}: {error}") from error
