"""The files through which a run tells each running node how to misbehave."""

from pathlib import Path

import msgspec

from concordance.lab.chaos.history import Script


class ScriptFile:
    """One node's script. It has none until the file is first written."""

    def __init__(self, cluster_dir: Path, name: str) -> None:
        self._path = cluster_dir / "scripts" / f"{name}.json"
        self._stamp: tuple[int, int] | None = None
        self._script = Script()

    def write(self, script: Script) -> None:
        """Replaces the script in one step, so that the node never reads half of it."""
        self._path.parent.mkdir(exist_ok=True)
        draft = self._path.with_suffix(".draft")
        draft.write_bytes(msgspec.json.encode(script))
        draft.replace(self._path)

    def read(self) -> Script:
        """Cheap enough to call for each question, so that a change holds at once."""
        if self._path.exists():
            status = self._path.stat()
            if (stamp := (status.st_ino, status.st_mtime_ns)) != self._stamp:
                self._stamp = stamp
                self._script = msgspec.json.decode(self._path.read_bytes(), type=Script)
        return self._script
