"""The scorer settings that the active epoch uses, kept on disk so that they outlast a change.

Settings change only at a restart, and give the node a new fingerprint. With this file the node can
go on serving the old ones until a calibration has taken up the new.
"""

import logging
from pathlib import Path
from typing import Literal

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


def record(config: NodeConfig, snapshot: Path | None, fingerprint: str) -> None:
    """Saves these settings and this snapshot's name as the ones in use."""
    name = snapshot.name if snapshot else ""
    in_use = _InUse(1, name, config.min_patients, config.support_step, config.scorer, fingerprint)
    make_folder(config.data_dir)
    # Private, since a plug-in's options may hold a password.
    write_durably(config.data_dir / _FILE_NAME, msgspec.toml.encode(in_use), private=True)


def recorded(config: NodeConfig) -> tuple[NodeConfig, str | None]:
    """The settings and the snapshot in use. Unless others may still serve, it gives `config`."""
    if (in_use := _read(config)) is None:
        return config, None
    former = replace(
        config,
        min_patients=in_use.min_patients,
        support_step=in_use.support_step,
        scorer=in_use.scorer,
    )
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


def fingerprint(config: NodeConfig) -> str:
    """That which the recorded settings and snapshot gave, if it is known."""
    return in_use.fingerprint if (in_use := _read(config)) else ""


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
