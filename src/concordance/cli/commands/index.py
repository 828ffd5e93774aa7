"""`concordance node index`."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import node_app
from concordance.cli.terminal import say


@node_app.command()
def index(
    config: Annotated[Path, typer.Argument(help="The node's configuration file.")],
    sources: Annotated[
        list[Path], typer.Argument(help="JSON Lines or CSV files, or folders of .txt files.")
    ],
    exclude: Annotated[
        Path | None,
        typer.Option(help="A file of document or patient ids to leave out, one on each line."),
    ] = None,
) -> None:
    """Index all of the hospital's documents as a new snapshot. The node may keep running."""
    from rich.console import Console

    from concordance.files.documents import read_ids
    from concordance.files.settings import read_settings
    from concordance.node import snapshots
    from concordance.node.config import NodeConfig
    from concordance.node.search.manifest import read_manifest

    data_dir = read_settings(config, NodeConfig).data_dir
    unwanted = read_ids(exclude) if exclude else frozenset[str]()
    unmatched = set(unwanted)
    with Console(stderr=True).status("Reading") as status:
        snapshot = snapshots.build(
            data_dir,
            sources,
            unwanted,
            lambda count: status.update(f"{count:,} documents read"),
            matched=unmatched.difference_update,
        )
    manifest = read_manifest(snapshot)
    say(
        f"Snapshot {snapshot.name} holds {manifest.documents:,} documents. "
        "It serves from the next calibration."
    )
    if manifest.without_patient:
        say(f"{manifest.without_patient:,} name no patient, so each counts as its own.")
    if unmatched:
        say(f"{len(unmatched):,} ids to exclude matched nothing, such as {min(unmatched)!r}.")
