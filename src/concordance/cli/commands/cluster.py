"""`concordance cluster`: a test consortium on this machine."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import group
from concordance.cli.signals import interrupt_on_signals
from concordance.cli.terminal import say
from concordance.lab.liars.lies import CALIBRATIONS, POISONS, STRATEGIES
from concordance.reading.conventions import BareDenies, Dashes

cluster_app = group("cluster", "Run a test consortium as processes on this machine.")

Directory = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster's folder.")]


def _listing(title: str, entries: dict[str, str]) -> str:
    """A paragraph that starts with a backspace keeps its lines in the help."""
    return "\n".join(["\b", title, *(f"  {name:9}{text}" for name, text in entries.items())])


_LIES = "\n\n".join(
    [
        _listing("Lies, for `cluster restart --lie`:", STRATEGIES),
        _listing("A suffix, as in flood:sly, sets what a liar sends at calibration:", CALIBRATIONS),
        _listing("Another, as in flood+widen, poisons its table of counts:", POISONS),
    ]
)
_AS_IN_NODES = "Every node's setting of this name, if the notes need it."
cluster_app.info.epilog = _LIES


@cluster_app.command(epilog=_LIES)
def up(
    directory: Directory,
    workload: Annotated[Path, typer.Option(help="A folder of hospital-*.jsonl files.")],
    hubs: Annotated[int, typer.Option(min=1, max=9, help="Replicas.")] = 3,
    answering_hubs: Annotated[int, typer.Option(min=0, max=32, help="Answering-only hubs.")] = 0,
    budget: Annotated[int | None, typer.Option(help="[default: a fifth of the hospitals]")] = None,
    deadline_ms: Annotated[int, typer.Option(min=5, max=60_000)] = 400,
    scorer: Annotated[
        str | None,
        typer.Option(metavar="MODULE:FACTORY", help="From this folder, or from PYTHONPATH."),
    ] = None,
    min_patients: Annotated[
        int, typer.Option(min=1, help="Every node's privacy floor. A real node's is 5.")
    ] = 1,
    dashes: Annotated[Dashes | None, typer.Option(help=_AS_IN_NODES)] = None,
    bare_denies: Annotated[BareDenies | None, typer.Option(help=_AS_IN_NODES)] = None,
    time_zone: Annotated[str | None, typer.Option(help=_AS_IN_NODES)] = None,
) -> None:
    """Start the hubs and a node for each hospital, and leave them running, uncalibrated."""
    from concordance.lab.cluster.cluster import bring_up
    from concordance.lab.cluster.layout import Recipe
    from concordance.wire.api import BRIDGE_S

    interrupt_on_signals()
    settings = hubs, budget, deadline_ms, scorer, min_patients, answering_hubs, dashes, bare_denies
    cluster = bring_up(directory, Recipe(workload, *settings, time_zone, BRIDGE_S))
    say(f"Hubs ready: {len(cluster.hubs)}. Nodes ready: {len(cluster.nodes)}.")
    say(f"Client commands take --profile {cluster.profile}")


@cluster_app.command(epilog=_LIES)
def restart(
    directory: Directory,
    names: Annotated[list[str], typer.Argument(metavar="NAME...", help="Hubs or nodes.")],
    lie: Annotated[
        str | None, typer.Option(metavar="STRATEGY", help="Without it, nodes come back honest.")
    ] = None,
) -> None:
    """Restart processes, running or not. Fails if they are not ready within 30 s."""
    from concordance.lab.cluster.cluster import Cluster

    Cluster(directory).restart(*names, lie=lie)
    say(f"Restarted {', '.join(names)}")


@cluster_app.command()
def down(directory: Directory) -> None:
    """Stop every process. The folder keeps their data and logs."""
    from concordance.lab.cluster.cluster import Cluster

    Cluster(directory).down()
    say(f"Stopped the cluster in {directory}")
