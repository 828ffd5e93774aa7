"""What a test cluster calls to bring nodes back as liars."""

import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

from concordance.lab.liars.catalogue import parse
from concordance.lab.liars.hideout import Hideout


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
    hideout = Hideout(cluster_dir)
    for part in parse(strategy).recorded_parts if strategy else ():
        from concordance.lab.liars.recording import record_honest  # loads NumPy

        record_honest(hideout, workload / f"{part}.jsonl", configs)
    for name in names:
        hideout.enlist(name, strategy)


def command(cluster_dir: Path, workload: Path, config_path: Path, strategy: str) -> list[str]:
    """What to run in place of `concordance node run`."""
    program = [sys.executable, "-P", "-m", "concordance.lab.liars"]
    return [*program, str(cluster_dir), str(workload), str(config_path), strategy]
