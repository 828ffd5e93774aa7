"""A copy of what a node excludes, outside `data_dir`, so that losing that folder loses nobody.

It lies beside the node's key, without which no node comes back, unless `exclusions` names a place.
Whatever indexes or serves first takes up the ids in it. A configured `corpus` is indexed with no
operator at hand to give the lists again, so such a node excludes nobody whom it can't keep there.
"""

import logging
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.files.exclusions import (
    Exclusions,
    memory_files,
    read_copy,
    remember,
    remembered,
    write_exclusions,
)
from concordance.files.streams import UnreadableFile
from concordance.node import kit_mark, snapshots
from concordance.node.config import NodeConfig

log = logging.getLogger(__name__)


def recall(config: NodeConfig) -> None:
    """Gives the node's memory and the copy all that either has. It refuses if both are lost."""
    is_empty = not (_has_memory(config) or snapshots.listed(config.data_dir))
    if is_empty and not config.exclusions:
        kit_mark.refuse_a_copy(config)
    if config.corpus or not is_empty:
        kit_mark.leave(config)
    try:
        known = remembered(config.data_dir)
    except UnreadableFile:
        return  # that already stops every index and calibration
    try:
        spare = _read(config)
    except UnreadableFile as error:
        if not _has_memory(config):
            raise
        log.warning("%s", error)
        return
    if spare is None and config.exclusions and not _has_memory(config):
        raise ConcordanceError(
            f"cannot tell whom this node excludes, as {config.exclusions} is missing. Put it back, "
            "or run `node index` with --forget-exclusions and every list of ids, if there are any"
        )
    spare = spare or Exclusions()
    if not known.covers(spare):
        with snapshots.locked(config.data_dir):
            remember(config.data_dir, spare.plus(remembered(config.data_dir)))
    if not spare.covers(known):
        try:
            with snapshots.locked(config.data_dir):
                keep(config, remembered(config.data_dir))
        except (ConcordanceError, OSError) as error:
            log.warning("%s", error)


def keep(config: NodeConfig, exclusions: Exclusions) -> None:
    """Replaces the copy. The caller holds the lock on the node's snapshots."""
    spare = _read(config)
    kit_mark.leave(config)
    kept = spare or Exclusions()
    is_same = kept.covers(exclusions) and exclusions.covers(kept)
    if is_same and (spare or not config.exclusions):
        return
    try:
        write_exclusions(_path(config), exclusions)
    except OSError as error:
        problem = (
            f"the exclusions can't be kept in {_path(config)} ({error.strerror}), and would be "
            "lost with `data_dir`; set `exclusions` in node.toml to a file that can be written"
        )
        is_needed = (config.corpus or config.exclusions) and not _is_known(config, exclusions)
        if is_needed or not exclusions.covers(kept):
            raise ConcordanceError(problem) from None
        log.warning("%s", problem)


def _is_known(config: NodeConfig, exclusions: Exclusions) -> bool:
    """Whether the node remembers them already, so that refusing would protect nobody."""
    try:
        return _has_memory(config) and remembered(config.data_dir).covers(exclusions)
    except UnreadableFile:
        return False


def _has_memory(config: NodeConfig) -> bool:
    return any(map(Path.exists, memory_files(config.data_dir)))


def _path(config: NodeConfig) -> Path:
    """Several nodes' keys may share a folder."""
    return config.exclusions or config.tls.key.with_name(f"{config.name}.exclusions.json")


def _read(config: NodeConfig) -> Exclusions | None:
    """A file that no node wrote is refused, so it is never written over."""
    try:
        return read_copy(path) if (path := _path(config)).exists() else None
    except (UnreadableFile, OSError) as error:
        raise UnreadableFile(
            f"the spare copy of the exclusions can't be read: {error}. Move it away, and if "
            "`data_dir` was lost too, run `node index` with every list of ids"
        ) from None
