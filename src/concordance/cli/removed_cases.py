"""Removed cases, noted beside the operator's profile, where no loss of disks reaches.

A restore brings back any case that was removed after the backup. Running nodes tell the hubs of
those (hub/orders/removed_cases.py), and this is for when they have all restarted too.

The file maps the hash of a case's wording to the first epoch without it. An id would not do, as it
changes when an edition rewords the answer. Older files have ids all the same.
"""

import hashlib
from contextlib import suppress
from pathlib import Path

import msgspec

from concordance.cli.terminal import warn
from concordance.client.blocking import Client
from concordance.client.errors import NotFound
from concordance.client.profile import profile_path
from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import fold


def wordings(client: Client, ids: list[str]) -> list[str]:
    """What to `remember` of these cases. Call it while they are stored."""
    if not ids or not (newest := client.status().stored_epoch):
        return []
    return [wording for id, wording in _stored(client, newest).items() if id in ids]


def remember(
    profile: Path | None, request: CalibrationRequest, gone: list[str], epoch: int
) -> None:
    """Notes the first epoch without these wordings, and forgets any that the request gave again."""
    path = _path(profile)
    before, given = _read(path), [*(request.questions or ()), *(request.extra_questions or ())]
    again = {_hash(each.question) for each in given}
    after = {k: v for k, v in (before | dict.fromkeys(gone, epoch)).items() if k not in again}
    try:
        if after != before:
            write_durably(path, msgspec.json.encode(after))
    except OSError as error:
        warn(
            f"warning: {path} can't be written ({error.strerror}), so a restore "
            "of an earlier backup could bring removed cases back: back up now"
        )


def brought_back(client: Client, profile: Path | None) -> list[str]:
    """The ids of removed cases that are stored again because the removing epoch was lost."""
    if not (removed := _read(_path(profile))) or not (newest := client.status().stored_epoch):
        return []
    stored = _stored(client, newest)
    noted = {id: max(removed.get(id, 0), removed.get(each, 0)) for id, each in stored.items()}
    lost = {epoch for epoch in set(noted.values()) if epoch and _is_lost(client, epoch)}
    back = {id: epoch for id, epoch in noted.items() if epoch in lost}
    with suppress(NotFound):  # one that an epoch since then was without has been added on purpose
        while any(epoch < newest for epoch in back.values()):
            newest = client.epoch(newest).summary.parent
            held = set(_stored(client, newest).values())
            back = {id: at for id, at in back.items() if at > newest or stored[id] in held}
    return list(back)


def _stored(client: Client, epoch: int) -> dict[str, str]:
    """The hash of each case's wording, by its id."""
    cases = client.cases(epoch)
    return {each.id: _hash(each.case.question) for each in cases if each.kind != "confirmed"}


def _hash(question: str) -> str:
    return hashlib.sha256(fold(question).encode()).hexdigest()[:16]


def _is_lost(client: Client, epoch: int) -> bool:
    """If it is not, somebody has added the case again on purpose."""
    try:
        client.epoch(epoch)
    except NotFound as refusal:
        return "pruned" not in refusal.problem.detail
    return False


def _path(profile: Path | None) -> Path:
    return profile_path(profile).resolve().with_suffix(".removed-cases.json")


def _read(path: Path) -> dict[str, int]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, int])
    except FileNotFoundError:
        return {}
    except msgspec.DecodeError as error:
        raise ConcordanceError(f"{path} is damaged: {error}") from error
