"""Reading a TOML configuration file into a typed structure."""

import re
from pathlib import Path
from typing import TypeVar

import msgspec

from concordance.errors import ConcordanceError

Settings = TypeVar("Settings")

_MAX_CHARACTERS = 8 << 20
# The parser's memory grows with the square of a dotted key's length.
_DEEP_KEY = re.compile(
    r"""(?m)^[ \t\[]*+(?:(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+\.[ \t]*+){32}"""
)


def read_settings(path: Path, kind: type[Settings], *, keeps_links: bool = False) -> Settings:
    """A relative path in the file is relative to the file, so that a kit can be moved.

    With `keeps_links`, it still leads through any link to the file's folder, which may be switched.
    """
    # Kubernetes links each mounted file into a folder named `..DATE`, which an update deletes.
    folder = Path(*(part for part in path.resolve().parent.parts if not part.startswith("..")))
    if keeps_links and path.parent.resolve() == folder:
        folder = path.parent.absolute()
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(_MAX_CHARACTERS + 1)
        if len(text) > _MAX_CHARACTERS:
            raise ConcordanceError(f"{path}: the file is over {_MAX_CHARACTERS >> 20} MiB")
        if _DEEP_KEY.search(text):
            raise ConcordanceError(f"{path}: a key is nested too deeply")
        return msgspec.toml.decode(text, type=kind, dec_hook=lambda _, value: folder / value)
    except (msgspec.DecodeError, ValueError) as error:
        raise ConcordanceError(f"{path}: {error}") from error
    except RecursionError:
        raise ConcordanceError(f"{path}: its arrays or tables are nested too deeply") from None
