"""How a test cluster brings nodes back as liars, and the folder through which they collude."""

import sys
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from concordance.lab.liars.lies import parse


class LiarsFolder:
    """Holds the list of a cluster's liars, and every node's true scores once a lie needs them."""

    def __init__(self, cluster_dir: Path) -> None:
        self._folder = cluster_dir / "liars"
        self._roster = self._folder / "roster"

    def scores(self, part: str) -> Path:
        """Where the true scores for one file of questions are recorded."""
        return self._folder / f"{part}-scores"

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


def prepare(
    cluster_dir: Path,
    workload: Path,
    configs: Mapping[str, Path],
    strategy: str | None,
    names: Sequence[str],
) -> None:
    """Call before `names` restart, with no strategy if they come back honest.

    `configs` has every node's configuration file. Some lies need all the nodes' true scores, which
    the first of them records.
    """
    shared = LiarsFolder(cluster_dir)
    for part in parse(strategy).recorded_parts if strategy else ():
        from concordance.lab.liars.recording import record_honest  # loads NumPy

        record_honest(cluster_dir, shared.scores(part), workload / f"{part}.jsonl", configs)
    for name in names:
        shared.enlist(name, strategy)


def command(cluster_dir: Path, workload: Path, config_path: Path, strategy: str) -> list[str]:
    """What to run in place of `concordance node run`."""
    program = [sys.executable, "-P", "-m", "concordance.lab.liars"]
    return [*program, str(cluster_dir), str(workload), str(config_path), strategy]
