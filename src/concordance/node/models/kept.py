"""Working files in a snapshot, which are deleted with it. Each opens with a digest of the rest.

One that is damaged, or can't be written, only costs making it again.
"""

import hashlib
import logging
from pathlib import Path

from concordance.durable import write_durably

log = logging.getLogger(__name__)

_DIGEST_BYTES = 32


def read(path: Path) -> memoryview | None:
    """The content, if the file is there and whole."""
    try:
        whole = memoryview(path.read_bytes())
    except OSError:
        return None
    digest, content = whole[:_DIGEST_BYTES], whole[_DIGEST_BYTES:]
    return content if hashlib.sha256(content).digest() == digest else None


def write(path: Path, content: bytes) -> None:
    """A node can serve from a disk that takes no writes, so a failure is only logged."""
    try:
        write_durably(path, hashlib.sha256(content).digest() + content, private=True)
    except OSError as error:
        log.warning("a restart will have to make %s again: %s", path.name, error)
