"""`concordance synth`."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import app
from concordance.cli.terminal import progress, say
from concordance.lab.synth.sizes import DEFAULT_DOCUMENTS, DEFAULT_HELDOUT


@app.command()
def synth(
    directory: Annotated[Path, typer.Argument(help="A new or empty folder.")],
    hospitals: int = 40,
    documents: Annotated[int, typer.Option(help="The mean for one hospital.")] = DEFAULT_DOCUMENTS,
    seed: int = 0,
    heldout: Annotated[int, typer.Option(help="Distinct held-out questions.")] = DEFAULT_HELDOUT,
    # These three are off by default: see `write_workload` in lab/synth/workload.py.
    plain: Annotated[
        bool, typer.Option("--plain", help="Bare notes, with no negations, histories or codes.")
    ] = False,
    uneven: Annotated[
        bool, typer.Option("--uneven", help="Hospitals of very different sizes, mixes and habits.")
    ] = False,
    indexed: Annotated[
        bool, typer.Option("--indexed", help="Write finished snapshots in place of the notes.")
    ] = False,
    jobs: Annotated[int, typer.Option(help="Hospitals to write at once.")] = 1,
) -> None:
    """Write a seeded workload of made-up hospitals' notes and labelled questions."""

    from concordance.lab.synth.workload import write_workload

    with progress("Writing hospitals") as show:
        write_workload(
            directory,
            hospitals,
            documents,
            seed,
            heldout=heldout,
            plain=plain,
            uneven=uneven,
            indexed=indexed,
            jobs=jobs,
            progress=show,
        )
    say(f"Wrote {hospitals} hospitals of about {documents:,} documents to {directory}")
