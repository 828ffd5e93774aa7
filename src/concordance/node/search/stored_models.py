"""Keeps each fitted model in its snapshot's folder, and fits large ones in a child process.

A file is named by a digest of all that its model depends on, and starts with a digest of its own
content. It is only a cache: a model that is missing or damaged is fitted again, to the same bits.
Whoever uses a model holds a shared lock on its file, which keeps any process from evicting it.
"""

import fcntl
import hashlib
import logging
import os
import sys
import threading
import time
import weakref
import zlib
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.node.search import tables
from concordance.node.search.fit_turns import run_watched, turn_for
from concordance.node.search.fitting import Fitter, fit_own, is_worth_fitting
from concordance.node.search.index import Index
from concordance.node.search.linking import OwnModel
from concordance.node.search.manifest import Manifest, read_manifest
from concordance.node.search.model import Model
from concordance.wire.catalogue import Condition

log = logging.getLogger(__name__)

_TERMS_WORTH_A_CHILD = 2_000_000
_MOST_STORED = 4
_NICENESS = 10
_DIGEST_BYTES = 32


class _Order(msgspec.Struct, omit_defaults=True):
    """What a model is fitted from."""

    fingerprint: str
    floor: int
    conditions: list[Condition] | None  # or the hospital's own
    table: str = ""  # the method, if it is for a table of counts and not a model

    def digest(self) -> bytes:
        return hashlib.sha256(msgspec.msgpack.encode(self)).digest()

    def path_in(self, snapshot: Path) -> Path:
        kind = "own" if self.conditions is None else "table" if self.table else "model"
        return snapshot / f"{kind}-{self.digest().hex()[:32]}.bin"

    def fit(self, index: Index) -> bytes:
        shuffle = zlib.crc32(self.fingerprint.partition(" ")[0].encode())
        encode = msgspec.msgpack.encode
        if self.conditions is None:
            content = encode(fit_own(index, self.floor, shuffle))
        elif self.table:
            content = tables.table_of(index, self.conditions, self.floor, shuffle).encode()
        else:
            content = encode(Fitter(index, self.floor, self.conditions, shuffle).fit())
        index.seal.check()
        return content


def model_of(
    snapshot: Path,
    manifest: Manifest,
    index: Index,
    fingerprint: str,
    floor: int,
    conditions: Sequence[Condition],
) -> Model:
    """The stored model, or else a new one. `fingerprint` covers the snapshot and the method."""
    index.seal.check()
    order = _Order(fingerprint, floor, list(conditions))
    if not is_worth_fitting(index):
        log.info("no model is fitted, as there are too few patients; profiles are used")
        return msgspec.msgpack.decode(order.fit(index), type=Model)
    model = msgspec.msgpack.decode(_content(snapshot, manifest, index, order), type=Model)
    if not model.fit:
        log.warning(
            "no model is fitted, as too few notes have a main diagnosis in this catalogue; "
            "profiles are used. `concordance node codes` shows how many codes match"
        )
    return model


def own_model_of(
    snapshot: Path, manifest: Manifest, index: Index, fingerprint: str, floor: int
) -> OwnModel | None:
    """The same for the hospital's own conditions, if it has enough patients with them."""
    if not is_worth_fitting(index):
        return None
    content = _content(snapshot, manifest, index, _Order(fingerprint, floor, None))
    model: OwnModel | None = msgspec.msgpack.decode(content, type=OwnModel | None)
    return model


def stored_table(
    snapshot: Path,
    manifest: Manifest,
    index: Index,
    fingerprint: str,
    floor: int,
    conditions: Sequence[Condition],
) -> bytes:
    """The same for a table of counts. Its lots are the model's, so the two can't be averaged."""
    order = _Order(fingerprint, floor, list(conditions), tables.METHOD)
    return _content(snapshot, manifest, index, order)


def keep_stored(
    snapshot: Path, fingerprint: str, floor: int, conditions: Sequence[Condition], user: object
) -> None:
    """The model's file, if it has one, is not evicted for as long as `user` exists."""
    with suppress(OSError):
        file = _Order(fingerprint, floor, list(conditions)).path_in(snapshot).open("rb")
        weakref.finalize(user, file.close)
        fcntl.flock(file, fcntl.LOCK_SH)


def _content(snapshot: Path, manifest: Manifest, index: Index, order: _Order) -> bytes:
    path = order.path_in(snapshot)
    if (content := _stored(path)) is None:
        with turn_for(path) as must_make_way:
            if (content := _stored(path)) is None:
                content = _store(path, _fitted(snapshot, manifest, index, order, must_make_way))
    return content


def _fitted(
    snapshot: Path,
    manifest: Manifest,
    index: Index,
    order: _Order,
    must_make_way: Callable[[], bool],
) -> bytes:
    if len(index.terms) >= _TERMS_WORTH_A_CHILD:
        content = _in_child(snapshot, order, must_make_way)
    else:
        content = order.fit(index)
    if read_manifest(snapshot) != manifest:  # a deleted snapshot's name can be given out again
        raise ConcordanceError(f"{snapshot} was replaced during the fit")
    return content


def _stored(path: Path) -> bytes | None:
    try:
        with path.open("rb") as file:
            digest, content = file.read(_DIGEST_BYTES), file.read()
    except FileNotFoundError:
        return None
    except OSError as error:
        log.warning("a stored model can't be read, and is fitted again: %s", error)
        return None
    with suppress(OSError):
        path.touch()
    return content if hashlib.sha256(content).digest() == digest else None


def _store(path: Path, content: bytes) -> bytes:
    """Only the latest models stay, and those in use. A node serves on even if its disk is full."""
    try:
        write_durably(path, hashlib.sha256(content).digest() + content, private=True)
        kind = path.name.partition("-")[0]
        stored = sorted(
            path.parent.glob(f"{kind}-*.bin"), key=lambda each: each.lstat().st_mtime_ns
        )
        for old in stored[:-_MOST_STORED]:
            if not _is_in_use(old):
                old.unlink()
    except OSError as error:
        log.warning("the fitted model was not stored, so a restart will fit it again: %s", error)
    return content


def _is_in_use(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def _in_child(snapshot: Path, order: _Order, must_make_way: Callable[[], bool]) -> bytes:
    """Its memory goes back to the system afterwards, and it never holds up an answer."""
    work = "making a table" if order.table else "fitting a model"
    log.info("%s of %s conditions", work, len(order.conditions or ()) or "the hospital's own")
    command = [sys.executable, "-P", "-m", __name__, str(snapshot), str(os.getpid())]
    child = run_watched(command, msgspec.msgpack.encode(order), must_make_way)
    if child.returncode:
        cause = child.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise ConcordanceError(f"fitting ended with status {child.returncode}: {cause}")
    return child.stdout


def _end_with(parent: int) -> None:
    while os.getppid() == parent:
        time.sleep(1)
    os._exit(1)


def _be_child(snapshot: Path, parent: int) -> None:
    os.nice(_NICENESS)
    threading.Thread(target=_end_with, args=[parent], daemon=True).start()
    order = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=_Order)
    sys.stdout.buffer.write(order.fit(Index(snapshot, read_manifest(snapshot))))


if __name__ == "__main__":
    _be_child(Path(sys.argv[1]), int(sys.argv[2]))
