"""Removed cases, noted beside the operator's profile, where no loss of disks reaches.

A restore brings back any case that was removed after the backup. Nodes tell the hubs of those
(hub/ledger/witnesses.py), and this is for when they have lost their disks too.

The file maps a case's id to the first epoch without it. If no other patient of that wording stays,
a hash of the wording is a key too. Version 0.4.0 wrote that hash, followed by an id or by a hash of
the answer.
"""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from concordance.cli.terminal import warn
from concordance.client.blocking import Client
from concordance.client.errors import NotFound, NotSent, Refusal, Unreachable
from concordance.client.hubs import successes
from concordance.client.profile import profile_path
from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.wire.api import DEFAULT_SERVICE, CalibrationRequest
from concordance.wire.catalogue import fold


@contextmanager
def noting(
    client: Client, profile: Path | None, request: CalibrationRequest
) -> Iterator[list[str]]:
    """Gives what to `remember` once the request is saved. Notes that if its outcome is unknown."""
    newest, stored, ids = None, {}, set(request.remove)
    if ids and not request.trial:
        with _of_voters(client) as replicas:
            newest = replicas.status().stored_epoch
            stored = _stored(replicas, newest) if newest else {}
    staying = {key for id, keys in stored.items() if id not in ids for key in keys}
    gone = [key for id in ids & stored.keys() for key in stored[id][:2] if key not in staying]
    try:
        yield gone
    except (Refusal, Unreachable) as failure:
        if newest and _may_take_effect(failure):
            remember(profile, gone, newest + 1, client.profile.service)
        raise


def remember(profile: Path | None, gone: list[str], epoch: int, service: str | None = None) -> None:
    """Notes the first epoch without these cases."""
    if gone:
        _write(path := _path(profile, service), _read(path) | dict.fromkeys(gone, epoch))


def forget_given(client: Client, profile: Path | None, epoch: int) -> None:
    """Drops the notes of cases that this profile's own calibration has, and so gave again."""
    if before := _read(path := _path(profile, client.profile.service)):
        held = {key for keys in _stored(client, epoch).values() for key in keys}
        if held & before.keys():
            _write(path, {key: at for key, at in before.items() if key not in held})


def brought_back(client: Client, profile: Path | None) -> list[str]:
    """The ids of removed cases that are stored again because the removing epoch was lost."""
    if not (removed := _read(_path(profile, client.profile.service))):
        return []
    with _of_voters(client) as replicas:
        return _brought_back(replicas, removed)


def _of_voters(client: Client) -> Client:
    """Only they know what is stored. After a restore, an answering-only hub has what they lost."""
    views = successes(client.statuses())
    voters = [url for url, view in views.items() if view.voting]
    return Client(replace(client.profile, hubs=voters or list(views)))


def _brought_back(client: Client, removed: dict[str, int]) -> list[str]:
    if not (newest := client.status().stored_epoch):
        return []
    keys = {id: removed.keys() & names for id, names in _stored(client, newest).items()}
    noted = {id: max(removed[key] for key in found) for id, found in keys.items() if found}
    lost = {epoch for epoch in set(noted.values()) if _is_lost(client, epoch)}
    back = {id: epoch for id, epoch in noted.items() if epoch in lost}
    with suppress(NotFound):  # one that an epoch since then was without has been added on purpose
        while any(epoch < newest for epoch in back.values()):
            newest = client.epoch(newest).summary.parent
            held = {key for names in _stored(client, newest).values() for key in names}
            back = {id: at for id, at in back.items() if at > newest or keys[id] & held}
    return list(back)


def _may_take_effect(failure: Refusal | Unreachable) -> bool:
    if isinstance(failure, Refusal):
        return failure.problem.cause == "undecided"
    return not isinstance(failure, NotSent)


def _stored(client: Client, epoch: int) -> dict[str, tuple[str, ...]]:
    """The keys that each case may be noted under, by its id. Only the first two are written."""
    keys: dict[str, tuple[str, ...]] = {}
    for each in client.cases(epoch):
        if each.kind != "confirmed":
            wording, answer = _hash(each.case.question), _hash(each.case.answer)
            keys[each.id] = each.id, wording, f"{wording}-{each.id}", f"{wording}-{answer}"
    return keys


def _hash(text: str) -> str:
    return hashlib.sha256(fold(text).encode()).hexdigest()[:16]


def _is_lost(client: Client, epoch: int) -> bool:
    """If it is not, somebody has added the case again on purpose."""
    try:
        client.epoch(epoch)
    except NotFound as refusal:
        return refusal.problem.cause != "pruned"
    return False


def _path(profile: Path | None, service: str | None) -> Path:
    own = "" if service in (None, DEFAULT_SERVICE) else f".{service}"
    return profile_path(profile).resolve().with_suffix(f"{own}.removed-cases.json")


def _read(path: Path) -> dict[str, int]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, int])
    except FileNotFoundError:
        return {}
    except msgspec.DecodeError as error:
        raise ConcordanceError(f"{path} is damaged: {error}") from error


def _write(path: Path, noted: dict[str, int]) -> None:
    try:
        write_durably(path, msgspec.json.encode(noted))
    except OSError as error:
        warn(
            f"warning: {path} can't be written ({error.strerror}), so a restore "
            "of an earlier backup could bring removed cases back: back up now"
        )
