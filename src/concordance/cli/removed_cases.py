"""The ids of removed cases, kept beside the operator's profile, where no loss of disks reaches.

A restore brings back any case that was removed after the backup, and the hubs can't know that.
"""

from pathlib import Path

import msgspec

from concordance.cli.terminal import warn
from concordance.client.blocking import Client
from concordance.client.errors import NotFound
from concordance.client.profile import profile_path
from concordance.durable import write_durably
from concordance.errors import ConcordanceError


def remember(profile: Path | None, ids: list[str], epoch: int) -> None:
    """Notes that this epoch was the first without these cases."""
    path = _path(profile)
    try:
        write_durably(path, msgspec.json.encode(_read(path) | dict.fromkeys(ids, epoch)))
    except OSError as error:
        warn(
            f"warning: {path} can't be written ({error.strerror}), so a restore "
            "of an earlier backup would bring these cases back: back up now"
        )


def brought_back(client: Client, profile: Path | None) -> list[str]:
    """The removed cases that are stored again because the epoch that removed them was lost."""
    if not (removed := _read(_path(profile))) or not (newest := client.status().stored_epoch):
        return []
    stored = {each.id for each in client.cases(newest) if each.kind != "confirmed"}
    back = {id: epoch for id, epoch in removed.items() if id in stored}
    lost = {epoch for epoch in set(back.values()) if _is_lost(client, epoch)}
    return [id for id, epoch in back.items() if epoch in lost]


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
