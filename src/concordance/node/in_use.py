"""The scorer settings that the active epoch uses, kept on disk so that they outlast a change.

Settings change only at a restart, and give the node a new fingerprint. With this file the node can
go on serving the old ones until a calibration has taken up the new. It also has those of any other
version that the hubs name, as they do during a bridge.
"""

import logging
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from concordance.durable import make_folder, write_durably
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.node.config import BUILT_IN_SCORER, NodeConfig, ScorerConfig

log = logging.getLogger(__name__)

_FILE_NAME = "in-use.toml"


class _InUse(msgspec.Struct, frozen=True):
    format: Literal[1]
    snapshot: str  # its folder's name; empty for a plug-in that has none
    min_patients: int
    support_step: int
    scorer: ScorerConfig
    fingerprint: str = ""  # from version 0.6.0
    kept: tuple["_InUse", ...] = ()  # from version 0.7.0


class Named(NamedTuple):
    """A version of the scorer that the hubs name."""

    config: NodeConfig
    snapshot: Path | None
    fingerprint: str


def record(used: Named, kept: Sequence[Named] = ()) -> None:
    """Saves the settings and the snapshots' names of the version in use, and of any other."""
    config, in_use = used.config, replace(_stored(used), kept=tuple(map(_stored, kept)))
    make_folder(config.data_dir)
    # Private, since a plug-in's options may hold a password.
    write_durably(config.data_dir / _FILE_NAME, msgspec.toml.encode(in_use), private=True)


def recorded(config: NodeConfig) -> tuple[NodeConfig, str | None]:
    """The settings and the snapshot in use. Unless others may still serve, it gives `config`."""
    if (in_use := _read(config)) is None:
        return config, None
    former = _settings(config, in_use)
    if former.scoring == config.scoring:
        return config, in_use.snapshot
    if _is_stricter(config, former):
        log.warning("privacy is now stricter, so this node is missing until the next calibration")
        return config, in_use.snapshot
    if config.support_step > former.support_step:
        log.warning(
            "`support_step` was raised, so this node is missing until the next calibration, or "
            "until it is set back. That changes no reply, since all are rounded more coarsely "
            "already. For more privacy, raise `min_patients`"
        )
        return config, in_use.snapshot
    log.info(
        "the settings have changed, and the old ones serve until the next calibration; "
        "to stop them sooner, delete %s and restart",
        config.data_dir / _FILE_NAME,
    )
    return former, in_use.snapshot


def kept(config: NodeConfig) -> list[tuple[NodeConfig, str]]:
    """The other earlier settings that may still serve, each with its snapshot's name."""
    in_use = _read(config)
    others = ((_settings(config, each), each.snapshot) for each in (in_use.kept if in_use else ()))
    return [
        (former, name)
        for former, name in others
        if former.scoring != config.scoring and not _is_stricter(config, former)
        if config.support_step <= former.support_step
    ]


def fingerprint(config: NodeConfig) -> str:
    """That which the recorded settings and snapshot gave, if it is known."""
    return in_use.fingerprint if (in_use := _read(config)) else ""


def _stored(named: Named) -> _InUse:
    config, name = named.config, named.snapshot.name if named.snapshot else ""
    settings = config.min_patients, config.support_step, config.scorer
    return _InUse(1, name, *settings, named.fingerprint)


def _settings(config: NodeConfig, in_use: _InUse) -> NodeConfig:
    floor, step = in_use.min_patients, in_use.support_step
    return replace(config, min_patients=floor, support_step=step, scorer=in_use.scorer)


def _read(config: NodeConfig) -> _InUse | None:
    path = config.data_dir / _FILE_NAME
    try:
        return read_settings(path, _InUse) if path.exists() else None
    except (ConcordanceError, OSError) as error:
        log.warning("the settings of the last epoch are lost: %s", error)
        return None


def _is_stricter(new: NodeConfig, old: NodeConfig) -> bool:
    # The built-in scorer keeps the floor for certain, and a plug-in may not have.
    gains_floor = old.scorer.factory != new.scorer.factory == BUILT_IN_SCORER and new.floor > 1
    return new.floor > old.floor or gains_floor
