"""`concordance compare`."""

import tempfile
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import HeaderOption, JsonOption, app
from concordance.cli.terminal import progress, say_json
from concordance.errors import ConcordanceError

_PICTURES = (".png", ".svg", ".pdf")


@app.command()
def compare(
    workload: Annotated[
        Path | None, typer.Argument(help="A workload folder. Default: synthetic data.")
    ] = None,
    scores: Annotated[
        Path | None, typer.Option(help="A folder of `node score` files, in place of a workload.")
    ] = None,
    catalogue: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Score the workload as in an open epoch.")
    ] = None,
    min_patients: Annotated[
        int | None, typer.Option(min=1, help="The privacy floor to score it at. Default: 1.")
    ] = None,
    budget: Annotated[
        int | None, typer.Option(help="How many nodes lie. Default: a fifth.")
    ] = None,
    draws: Annotated[
        int, typer.Option(min=1, max=10_000, help="Draws for each rule's worst attacks.")
    ] = 40,
    survey_draws: Annotated[
        int, typer.Option(min=1, max=1_000, help="Draws on which every attack is tried.")
    ] = 2,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    plot: Annotated[Path | None, typer.Option(help="Draw to this .png, .svg or .pdf file.")] = None,
    as_json: JsonOption = False,
    header: HeaderOption = None,
) -> None:
    """Compare the rule with its rivals under every attack, with no cluster."""
    if workload and scores:
        raise ConcordanceError("give a workload or --scores, not both")
    if scores and (catalogue or min_patients):
        raise ConcordanceError("recorded scores already have their catalogue and privacy floor")
    if catalogue and not workload:
        raise ConcordanceError("--catalogue needs the workload whose answers it holds")
    if plot:
        _check_plot(plot)

    from concordance.lab.compare import study, tables
    from concordance.lab.compare.trial import TrialSetup
    from concordance.measure.score_files import load_scores
    from concordance.merge.limits import default_budget

    with tempfile.TemporaryDirectory(prefix="concordance-compare-") as scratch:
        if scores is None:
            workload, scores = _score(workload, catalogue, header, min_patients or 1, Path(scratch))
        loaded = load_scores(scores)
        budget = default_budget(len(loaded.nodes)) if budget is None else budget
        setup = TrialSetup(scores, budget, seed, workload)
        comparison = study.compare(loaded, setup, draws, survey_draws, progress)
    if as_json:
        say_json(comparison)
    else:
        typer.echo(tables.render(comparison))
    if plot:
        from concordance.lab.compare.plot import draw

        draw(comparison, plot)


def _check_plot(plot: Path) -> None:
    """Finds out before the minutes of work, not after them."""
    if find_spec("matplotlib") is None:
        raise ConcordanceError("--plot needs Matplotlib: pip install matplotlib")
    if plot.suffix.lower() not in _PICTURES:
        raise ConcordanceError(f"{plot}: expected one of {', '.join(_PICTURES)}")
    if not plot.parent.is_dir():
        raise ConcordanceError(f"{plot.parent}: no such folder")


def _score(
    workload: Path | None,
    catalogue: Path | None,
    header: bool | None,
    min_patients: int,
    scratch: Path,
) -> tuple[Path, Path]:
    from concordance.files.catalogue import read_catalogue
    from concordance.lab.scoring import score_workload
    from concordance.lab.synth.workload import write_workload
    from concordance.wire.catalogue import Catalogue

    conditions = Catalogue(read_catalogue(catalogue, header=header)) if catalogue else None
    if workload is None:
        write_workload(workload := scratch / "workload", plain=True)
    with progress("Scoring") as show:
        score_workload(
            workload, scratch / "scores", show, catalogue=conditions, min_patients=min_patients
        )
    return workload, scratch / "scores"
