"""Removed cases, noted beside the operator's profile, where no loss of disks reaches.

A restore brings back any case that was removed after the backup. Running nodes tell the hubs of
those (hub/orders/removed_cases.py), and this is for when they have all restarted too.

The file maps the hash of a case's wording to the first epoch without it. An id would not do, as it
changes when an edition rewords the answer. If other patients of that wording stay, the hash is
followed by the id in one key, and by a hash of the listed answer in another. Older files have ids.
"""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from concordance.cli.terminal import warn
from concordance.client.blocking import Client
from concordance.client.errors import NotFound, NotSaved, NotSent, Unreachable
from concordance.client.profile import profile_path
from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import fold

_UNDECIDED = "may still take effect"


@contextmanager
def noting(
    client: Client, profile: Path | None, request: CalibrationRequest
) -> Iterator[list[str]]:
    """Gives what to `remember` once the request is saved. Notes that if its outcome is unknown."""
    newest = client.status().stored_epoch if request.remove and not request.trial else None
    stored, ids = _stored(client, newest) if newest else {}, set(request.remove)
    staying = {names[0] for id, names in stored.items() if id not in ids}
    removed = (stored[id] for id in ids & stored.keys())
    gone = [key for names in removed for key in (names[1:] if names[0] in staying else names[:1])]
    try:
        yield gone
    except (NotSaved, Unreachable) as failure:
        is_sent = isinstance(failure, Unreachable) and not isinstance(failure, NotSent)
        if newest and (is_sent or _UNDECIDED in str(failure)):
            remember(profile, CalibrationRequest(), gone, newest + 1)
        raise


def remember(
    profile: Path | None, request: CalibrationRequest, gone: list[str], epoch: int
) -> None:
    """Notes the first epoch without these cases, and forgets the wordings that were given again."""
    path = _path(profile)
    before, given = _read(path), [*(request.questions or ()), *(request.extra_questions or ())]
    again = {_hash(each.question) for each in given}
    noted = before | dict.fromkeys(gone, epoch)
    after = {key: at for key, at in noted.items() if key.partition("-")[0] not in again}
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
    noted = {id: max(removed.get(key, 0) for key in (id, *names)) for id, names in stored.items()}
    keys = {id: removed.keys() & names or {names[0]} for id, names in stored.items()}
    lost = {epoch for epoch in set(noted.values()) if epoch and _is_lost(client, epoch)}
    back = {id: epoch for id, epoch in noted.items() if epoch in lost}
    with suppress(NotFound):  # one that an epoch since then was without has been added on purpose
        while any(epoch < newest for epoch in back.values()):
            newest = client.epoch(newest).summary.parent
            held = {key for names in _stored(client, newest).values() for key in names}
            back = {id: at for id, at in back.items() if at > newest or keys[id] & held}
    return list(back)


def _stored(client: Client, epoch: int) -> dict[str, tuple[str, ...]]:
    """The keys that each case may be noted under, by its id. The wording alone comes first."""
    keys: dict[str, tuple[str, ...]] = {}
    for each in client.cases(epoch):
        if each.kind != "confirmed":
            wording, answer = _hash(each.case.question), _hash(each.case.answer)
            keys[each.id] = wording, f"{wording}-{each.id}", f"{wording}-{answer}"
    return keys


def _hash(text: str) -> str:
    return hashlib.sha256(fold(text).encode()).hexdigest()[:16]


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
