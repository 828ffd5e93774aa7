"""The one file of the ids that a node excludes.

A node that has lost everything looks like a new one. So only the operator makes the file, with
`node init`, and nothing is indexed or drawn without it. Nobody is excluded unless it is written.

A file can also come back from a backup. So each change adds a *mark* to it, which is its time.
`data_dir` keeps the marks too, and so do the hubs, in case both come from one backup. A file that
lacks one of those is refused. If `data_dir` is lost, so is a file beside the key, since it came
with the kit. One that `exclusions` names is believed, since the operator keeps it apart.

The file's first mark is when the operator last stated that it names everyone, or else 0. That
stands for every earlier mark.

A run that forgets ids keeps them in the file under a token, which it also leaves in its snapshot.
They count again once that token is gone, as when the run has failed or been undone.
"""

import logging
import secrets
import time
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path

from msgspec.structs import replace

from concordance.durable import make_folder, write_durably
from concordance.errors import ConcordanceError
from concordance.files.exclusions import Exclusions, read_marked, write_exclusions
from concordance.files.streams import UnreadableFile
from concordance.node.config import NodeConfig
from concordance.node.search.manifest import FILE_NAME, is_older

log = logging.getLogger(__name__)

TOKEN = "forgets-"  # starts the name of that file
_REMEDY = "run `concordance node init` with every list of ids that it should exclude, if any"


@dataclass(frozen=True)
class ExclusionsFile:
    """Whoever writes it holds the lock on the node's snapshots."""

    path: Path
    data_dir: Path
    node: str
    is_in_kit: bool = False

    @classmethod
    def of(cls, config: NodeConfig) -> "ExclusionsFile":
        """By default it is named for its node, since several nodes' keys may share a folder."""
        path = config.exclusions or config.kit / f"{config.name}.exclusions.json"
        return cls(path, config.data_dir, config.name, is_in_kit=not config.exclusions)

    @cached_property
    def files(self) -> tuple[Path, ...]:
        """All that `read` depends on."""
        return self.path, self._marks_folder, *self._former_copies

    def read(self) -> Exclusions:
        """Refuses unless these are surely all the ids."""
        witnessed, is_upgrading = self._witnessed(), self.is_upgrading()
        loss, found = self._loss(witnessed), self.found()
        if is_upgrading:
            return found
        if not self.path.exists():
            doubt = f"{self.path} is missing. If the node is not new, put it back. Otherwise"
        elif self.is_in_kit and not self._marks_folder.exists():
            doubt = (
                f"`data_dir` is lost, and {self.path} may have come from a backup with the key. "
                "A file that `exclusions` names in node.toml would not be doubted. Now"
            )
        elif loss:
            doubt = f"{loss}, as one from a backup would. Put the newest back, or"
        else:
            return found
        raise ConcordanceError(f"cannot tell whom this node excludes: {doubt} {_REMEDY}")

    def found(self) -> Exclusions:
        """The ids that are there, which may not be all."""
        found = Exclusions()
        for path in filter(Path.exists, (self.path, *self._former_copies)):
            found = found.plus(read := _read(path)[0])
            for token, earlier in read.forgotten:
                if not (self._is_undoable(token) or (self.data_dir / "snapshots" / token).exists()):
                    found = found.plus(earlier)
        return found

    def require_current(self) -> None:
        """Refuses to make the file from one that is known to lack ids."""
        if loss := self._loss(self._witnessed()):
            raise ConcordanceError(
                f"{loss}. Give the node's last file of exclusions, or every list, to --exclude. "
                "An empty list drops the rest"
            )

    def take_over(self, former: "ExclusionsFile") -> None:
        """Starts as a copy of the file in its former place, if there is one."""
        if former.path.exists() and not self.path.exists():
            write_exclusions(self.path, *_read(former.path))

    def newest_mark(self) -> int:
        """For the hubs to keep. It is 0 if nobody was ever excluded."""
        return self._marks()[-1]

    def mark_to_show(self) -> int:
        """The newest, or 0 if the file is damaged, which whoever reads it will report."""
        try:
            return self.newest_mark()
        except UnreadableFile:
            return 0

    def hear(self, marks: Iterable[int]) -> bool:
        """Whether the file has these marks from a hub. If not, it is refused from now on."""
        try:
            lacking = self._lacking(marks)
        except (ConcordanceError, OSError):
            lacking = list(marks)
        for mark in lacking:
            self._witness(mark)
        return not lacking

    def write(
        self,
        listed: Exclusions,
        learnt: Exclusions | None = None,
        *,
        is_everyone: bool = False,
        forgets_for: Path | None = None,
    ) -> None:
        """Replaces the ids. A file that no node wrote is refused, so it is never written over.

        `is_everyone` is the operator's statement, which makes up for any lost change.
        `forgets_for` is a snapshot being built, without which the ids that this drops still count.
        """
        exclusions = listed.plus(learnt or Exclusions())
        make_folder(self.data_dir, 0o700)
        try:
            before = _read(self.path) if self.path.exists() else (Exclusions(), ())
            marks = before[1] or (0,)
            forgotten = [each for each in before[0].forgotten if self._is_undoable(each[0])]
            if forgets_for:
                forgotten.append((token := TOKEN + secrets.token_hex(8), self.found()))
                (forgets_for / token).touch()
            exclusions = replace(exclusions, forgotten=tuple(forgotten))
            if is_everyone:
                marks = (_mark_after(max([*marks, *self._witnessed()])),)
            elif exclusions != before[0] or (exclusions.ids and not marks[-1]):
                marks = (*marks, _mark_after(marks[-1]))
            if (exclusions, marks) != before:
                write_exclusions(self.path, exclusions, marks)
        except OSError as error:
            problem = (
                f"nobody can be excluded, as {self.path} can't be written ({error.strerror}); set "
                "`exclusions` in node.toml to a file that can be, and run `concordance node init`"
            )
            if not self.is_upgrading() or replace(self.found(), unsure=listed.unsure) != listed:
                raise ConcordanceError(problem) from None
            log.warning("%s", problem)
            write_exclusions(self._former_copies[0], exclusions)  # so the next run tries again
            return
        self._witness(marks[-1])
        for path in self._former_copies:
            path.unlink(missing_ok=True)

    def is_upgrading(self) -> bool:
        """Whether `data_dir` is as version 0.4.0 left it: with copies of the ids, if it had any."""
        manifests = self.data_dir.glob(f"snapshots/[0-9]*/{FILE_NAME}")
        has_past = any(map(Path.exists, self._former_copies)) or any(map(is_older, manifests))
        return has_past and not self._marks_folder.exists()

    def _is_undoable(self, token: str) -> bool:
        return any(self.data_dir.glob(f"snapshots/{'[0-9]' * 6}/{token}"))

    @property
    def _former_copies(self) -> tuple[Path, Path]:
        return self.data_dir / "exclusions.json", self.data_dir / "snapshots" / "exclusions.json"

    @property
    def _marks_folder(self) -> Path:
        """It has an empty file for each, so that a running node can add one without the lock."""
        return self.data_dir / "exclusion-marks"

    def _witnessed(self) -> list[int]:
        return [int(each.name) for each in self._marks_folder.glob("*") if each.name.isdecimal()]

    def _witness(self, mark: int) -> None:
        if not (path := self._marks_folder / str(mark)).exists():
            make_folder(self._marks_folder)
            write_durably(path, b"")

    def _marks(self) -> tuple[int, ...]:
        return _read(self.path)[1] if self.path.exists() else (0,)

    def _lacking(self, marks: Iterable[int]) -> list[int]:
        own = self._marks()
        return [mark for mark in set(marks).difference(own) if mark > own[0]]

    def _loss(self, witnessed: list[int]) -> str | None:
        if not (lacking := self._lacking(witnessed)):
            return None
        when = datetime.fromtimestamp(max(lacking) / 1000, UTC)
        return f"{self.path} lacks what this node excluded on {when:%Y-%m-%d at %H:%M} UTC"


def _mark_after(last: int) -> int:
    """Unix time in ms. If the clock is behind, chance tells it from one that a restore lost."""
    now_ms = time.time_ns() // 10**6
    return now_ms if now_ms > last else last + 1 + secrets.randbelow(1000)


def _read(path: Path) -> tuple[Exclusions, tuple[int, ...]]:
    try:
        exclusions, marks = read_marked(path)
        return exclusions, marks or (0,)
    except UnreadableFile as error:
        path.read_bytes()  # raises if the system won't give it, which is no sign of damage
        raise UnreadableFile(
            f"cannot tell whom this node excludes: {error}. Move that file away, and {_REMEDY}"
        ) from None
