"""`concordance node score`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from concordance.cli.app import HeaderOption, node_app
from concordance.cli.terminal import progress, say
from concordance.errors import ConcordanceError


@node_app.command()
def score(
    file: Annotated[Path, typer.Argument(help="Labelled questions: JSON Lines or CSV.")],
    config: Annotated[Path, typer.Option(help="The node's configuration.")] = Path("node.toml"),
    out: Annotated[Path, typer.Option(help="The folder to write to.")] = Path("scores"),
    candidates: Annotated[
        Path | None, typer.Option(help="Candidates, one a line, for questions that list none.")
    ] = None,
    catalogue: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Score as in an open epoch, with no lists.")
    ] = None,
    evidence: Annotated[
        Literal["notes", "reference"],
        typer.Option(help="What to search: patients' notes, or reference documents."),
    ] = "notes",
    header: HeaderOption = None,
) -> None:
    """Score labelled questions with no hub, for `compare --scores`."""
    from concordance.files.catalogue import read_catalogue
    from concordance.files.questions import read_candidates
    from concordance.files.settings import read_settings
    from concordance.measure.node_scoring import newest_scorer, read_labelled, score_questions
    from concordance.measure.score_files import save_part
    from concordance.node.config import NodeConfig
    from concordance.wire.catalogue import Catalogue

    if candidates and catalogue:
        raise ConcordanceError("give --candidates or --catalogue, not both")
    settings = read_settings(config, NodeConfig)
    conditions = Catalogue(read_catalogue(catalogue, header=header)) if catalogue else None
    questions = read_labelled(
        file, read_candidates(candidates, header=header) if candidates else (), conditions
    )
    out.mkdir(parents=True, exist_ok=True)
    with progress("Scoring") as show:
        replies = score_questions(newest_scorer(settings, conditions, evidence), questions, show)
    (path,) = save_part(out, file.stem, questions, {settings.name: replies}, conditions)
    say(f"Wrote support for {len(questions):,} distinct questions to {path}")
