"""The one file of the ids that a node excludes.

A node that has lost everything looks like a new one. So only the operator makes the file, with
`node init`, and nothing is indexed or drawn without it. Nobody is excluded unless it is written.

A file can also come back from a backup. `data_dir` holds the number of ids that it last had, so one
with fewer is refused. If `data_dir` is lost too, a file beside the key is refused, since it came
with the kit. One that `exclusions` names is believed, since the operator keeps it apart.
"""

import logging
from dataclasses import dataclass
from pathlib import Path

from concordance.durable import make_folder, write_durably
from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions, read_copy, write_exclusions
from concordance.files.streams import UnreadableFile
from concordance.node.config import NodeConfig
from concordance.node.search.manifest import FILE_NAME, is_older

log = logging.getLogger(__name__)

_REMEDY = "run `concordance node init` with every list of ids that it should exclude, if any"


@dataclass(frozen=True)
class ExclusionsFile:
    """Whoever writes it holds the lock on the node's snapshots."""

    path: Path
    data_dir: Path
    is_in_kit: bool = False

    @classmethod
    def of(cls, config: NodeConfig) -> "ExclusionsFile":
        """By default it is named for its node, since several nodes' keys may share a folder."""
        path = config.exclusions or config.tls.key.with_name(f"{config.name}.exclusions.json")
        return cls(path, config.data_dir, is_in_kit=not config.exclusions)

    @property
    def files(self) -> tuple[Path, ...]:
        """All that `read` depends on."""
        return self.path, self._count_file, *self._former_copies

    def read(self) -> Exclusions:
        """Refuses unless these are surely all the ids."""
        count, is_upgrading = self._count(), self.is_upgrading()
        found = self.found()
        if is_upgrading:
            return found
        if not self.path.exists():
            doubt = f"{self.path} is missing. If the node is not new, put it back. Otherwise"
        elif count is None and self.is_in_kit:
            doubt = (
                f"`data_dir` is lost, and {self.path} may have come from a backup with the key. "
                "A file that `exclusions` names in node.toml would not be doubted. Now"
            )
        elif len(found.ids) < (count or 0):
            doubt = f"{self.path} has lost some of its {count:,} ids. Put the newest back, or"
        else:
            return found
        raise ConcordanceError(f"cannot tell whom this node excludes: {doubt} {_REMEDY}")

    def found(self) -> Exclusions:
        """The ids that are there, which may not be all."""
        found = Exclusions()
        for path in filter(Path.exists, (self.path, *self._former_copies)):
            found = found.plus(_read(path))
        return found

    def require_as_many(self, found: Exclusions) -> None:
        """Refuses to make the file from fewer ids than it last had."""
        if len(found.ids) < (count := self._count() or 0):
            raise ConcordanceError(
                f"this node excluded {count:,} ids, and only {len(found.ids):,} are left. Give its "
                "last file of exclusions, or every list, to --exclude. An empty list drops the rest"
            )

    def write(self, listed: Exclusions, learnt: Exclusions | None = None) -> None:
        """Replaces the ids. A file that no node wrote is refused, so it is never written over."""
        exclusions = listed.plus(learnt or Exclusions())
        make_folder(self.data_dir, 0o700)
        try:
            if not self.path.exists() or _read(self.path) != exclusions:
                write_exclusions(self.path, exclusions)
        except OSError as error:
            problem = (
                f"nobody can be excluded, as {self.path} can't be written ({error.strerror}); set "
                "`exclusions` in node.toml to a file that can be, and run `concordance node init`"
            )
            if not self.is_upgrading() or self.found() != listed:
                raise ConcordanceError(problem) from None
            log.warning("%s", problem)
            write_exclusions(self._former_copies[0], exclusions)  # so the next run tries again
            return
        if self._count() != len(exclusions.ids):
            write_durably(self._count_file, b"%d\n" % len(exclusions.ids))
        for path in self._former_copies:
            path.unlink(missing_ok=True)

    def is_upgrading(self) -> bool:
        """Whether `data_dir` is as version 0.4.0 left it: with copies of the ids, if it had any."""
        manifests = self.data_dir.glob(f"snapshots/[0-9]*/{FILE_NAME}")
        has_past = any(map(Path.exists, self._former_copies)) or any(map(is_older, manifests))
        return has_past and not self._count_file.exists()

    @property
    def _former_copies(self) -> tuple[Path, Path]:
        return self.data_dir / "exclusions.json", self.data_dir / "snapshots" / "exclusions.json"

    @property
    def _count_file(self) -> Path:
        return self.data_dir / "exclusions.count"

    def _count(self) -> int | None:
        """One that is damaged is as good as lost."""
        try:
            return int(self._count_file.read_bytes())
        except (FileNotFoundError, ValueError):
            return None


def _read(path: Path) -> Exclusions:
    try:
        return read_copy(path)
    except UnreadableFile as error:
        raise UnreadableFile(
            f"cannot tell whom this node excludes: {error}. Move that file away, and {_REMEDY}"
        ) from None
