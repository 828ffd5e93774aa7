"""Reading and writing the files of a kit. A running process never sees one half written."""

import os
import stat
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes

from concordance.durable import make_folder, replacing, sync_path, write_durably
from concordance.errors import ConcordanceError
from concordance.node.config import DEFAULT_SUPPORT_STEP

Loaded = TypeVar("Loaded")


def write_file(path: Path, content: bytes, *, private: bool = False) -> None:
    """Makes the folder if need be, and replaces the file in one synced step."""
    make_folder(path.parent)
    write_durably(path, content, private=private)


def write_settings(path: Path, settings: msgspec.Struct, *, private: bool = False) -> None:
    """Write TOML. A path inside the file's folder is made relative, so that a kit can be moved."""
    write_file(path, _as_toml(path, settings), private=private)


def rewrite_settings(path: Path, settings: msgspec.Struct) -> None:
    """As `write_settings`, for a file that others read. Its owner, mode and any link to it stay."""
    real, content = path.resolve(), _as_toml(path, settings)
    old = real.stat()
    try:
        with replacing(real) as file:
            os.fchown(file.fileno(), old.st_uid, old.st_gid)
            os.fchmod(file.fileno(), stat.S_IMODE(old.st_mode))
            file.write(content)
    except PermissionError:  # another user's file can only be written in place
        real.write_bytes(content)
        sync_path(real)


def _as_toml(path: Path, settings: msgspec.Struct) -> bytes:
    folder = path.resolve().parent

    def shortened(value: Path) -> str:
        return str(value.relative_to(folder) if value.is_relative_to(folder) else value)

    table = _without_none(msgspec.to_builtins(settings, enc_hook=shortened))
    if table.get("support_step") == DEFAULT_SUPPORT_STEP:  # it looks like a privacy setting
        del table["support_step"]
    return tomli_w.dumps(table).encode()


def read_key(path: Path) -> PrivateKeyTypes:
    """Reads an unencrypted private key from a PEM file."""
    return _read_pem(
        path,
        "an unencrypted private key",
        lambda pem: serialization.load_pem_private_key(pem, None),
    )


def read_certificate(path: Path) -> x509.Certificate:
    """Reads a certificate from a PEM file."""
    return _read_pem(path, "a certificate", x509.load_pem_x509_certificate)


def _read_pem(path: Path, kind: str, load: Callable[[bytes], Loaded]) -> Loaded:
    try:
        return load(path.read_bytes())
    except (ValueError, TypeError) as error:
        raise ConcordanceError(f"{path} is not {kind} in PEM form") from error


def _without_none(table: dict[str, Any]) -> dict[str, Any]:
    """TOML has no null: an unset value is left out."""
    return {
        key: _without_none(value) if isinstance(value, dict) else value
        for key, value in table.items()
        if value is not None
    }
