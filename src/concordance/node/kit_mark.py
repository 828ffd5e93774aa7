"""Tells a node whose kit was put back from a backup from one that is new, or lost only `data_dir`.

The spare in such a kit may lack later exclusions. So a node that indexes leaves a mark beside its
key, with the time at which that file last changed. No copy of a file keeps that time.
"""

from contextlib import suppress
from pathlib import Path

from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.node.config import NodeConfig


def refuse_a_copy(config: NodeConfig) -> None:
    """For a node with nothing in `data_dir`."""
    if (path := _path(config)).exists() and not _is_current(config):
        raise ConcordanceError(
            "cannot tell whom this node excludes, as `data_dir` is empty and its key may be from a "
            f"backup. Gather every list of ids since then, delete {path}, and run `node index` "
            "with those lists, if there are any"
        )


def leave(config: NodeConfig) -> None:
    """A kit that can't be written holds no spare either, which is reported where that matters."""
    if not _is_current(config):
        with suppress(OSError):
            write_durably(_path(config), _mark(config))


def _is_current(config: NodeConfig) -> bool:
    try:
        return _path(config).read_bytes() == _mark(config)
    except OSError:
        return False


def _mark(config: NodeConfig) -> bytes:
    return b"%d\n" % config.tls.key.stat().st_ctime_ns


def _path(config: NodeConfig) -> Path:
    return config.tls.key.with_name(f"{config.name}.indexed")
