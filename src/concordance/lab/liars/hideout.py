"""The folder in a test cluster through which its liars collude."""

from contextlib import suppress
from pathlib import Path

from concordance.lab.liars.catalogue import parse


class Hideout:
    def __init__(self, cluster_dir: Path) -> None:
        self.folder = cluster_dir / "liars"
        self._roster = self.folder / "roster"

    def scores(self, part: str) -> Path:
        """Every node's true scores for one file of questions, once they are recorded."""
        return self.folder / f"{part}-scores"

    def enlist(self, name: str, lie: str | None) -> None:
        """Each node has a file of its own, so restarts that run side by side need no lock."""
        if lie is None:
            (self._roster / name).unlink(missing_ok=True)
        else:
            self._roster.mkdir(parents=True, exist_ok=True)
            (self._roster / name).write_text(parse(lie).strategy)

    def fellows(self, strategy: str) -> set[str]:
        """The nodes that now follow this strategy, whichever command started them."""
        found = set()
        for path in self._roster.glob("*"):
            with suppress(FileNotFoundError):
                if path.read_text() == strategy:
                    found.add(path.name)
        return found
