"""`concordance catalogue` and `concordance node codes`."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from concordance.cli.app import HeaderOption, app, node_app
from concordance.cli.terminal import say
from concordance.errors import ConcordanceError


@app.command()
def catalogue(
    source: Annotated[Path, Argument(help="A table of codes, an order file or a FHIR resource.")],
    out: Annotated[Path, Option(metavar="FILE", help="The new file, in JSON Lines.")],
    level: Annotated[
        int | None, Option(min=1, help="The characters in a code: 3 for I50, 4 for I50.2.")
    ] = None,
    system: Annotated[
        str, Option(help="The codes' system, such as ICD9CM. Rows of any other are left out.")
    ] = "",
    header: HeaderOption = None,
) -> None:
    """Make a catalogue from a published list of codes."""
    import msgspec

    from concordance.files.catalogue import read_catalogue

    conditions = read_catalogue(source, level, system, header=header)
    with out.open("xb") as file:
        file.write(msgspec.json.Encoder().encode_lines(conditions))
    say(f"Wrote {len(conditions):,} conditions to {out}")


@node_app.command()
def codes(
    config: Annotated[Path, Argument(help="The node's configuration file.")],
    catalogue: Annotated[Path, Argument(help="The consortium's catalogue.")],
    header: HeaderOption = None,
) -> None:
    """Show how many of the newest snapshot's codes match a catalogue, and which don't."""
    from concordance.files.catalogue import read_catalogue
    from concordance.files.settings import read_settings
    from concordance.node import snapshots
    from concordance.node.config import NodeConfig
    from concordance.node.matching import describe_matches
    from concordance.node.search.documents import stored_documents
    from concordance.wire.catalogue import Catalogue

    found = snapshots.listed(read_settings(config, NodeConfig).data_dir)
    if not found:
        raise ConcordanceError("there is no snapshot; run `concordance node index`")
    say(
        describe_matches(
            stored_documents(found[-1]), Catalogue(read_catalogue(catalogue, header=header))
        )
    )
