"""How a test cluster brings nodes back as liars, and the folder through which they collude."""

import sys
from contextlib import suppress
from pathlib import Path

from concordance.lab.liars.lies import parse
from concordance.wire.catalogue import Catalogue


class LiarsFolder:
    """Holds the list of a cluster's liars, and every node's true scores once a lie needs them."""

    def __init__(self, cluster_dir: Path) -> None:
        self._folder = cluster_dir / "liars"
        self._roster = self._folder / "roster"

    def scores(self, part: str, catalogue: Catalogue | None) -> Path:
        """Where the true scores for one file of questions are recorded."""
        kind = catalogue.digest.hex()[:16] if catalogue else "lists"
        return self._folder / f"{part}-{kind}-scores"

    def recorded(self, part: str) -> list[Path]:
        """The finished recordings of one file: with its lists, and with each catalogue."""
        return sorted(self._folder.glob(f"{part}-*-scores"))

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


def command(cluster_dir: Path, workload: Path, config_path: Path, strategy: str) -> list[str]:
    """What to run in place of `concordance node run`."""
    program = [sys.executable, "-P", "-m", "concordance.lab.liars"]
    return [*program, str(cluster_dir), str(workload), str(config_path), strategy]
