"""`concordance confirm`."""

from typing import Annotated

import typer

from concordance.cli.app import (
    FindingsOption,
    JsonOption,
    PhenopacketOption,
    ProfileOption,
    app,
    with_findings,
)
from concordance.cli.terminal import say, say_json, say_orders


@app.command()
def confirm(
    answer_id: str,
    diagnosis: Annotated[str | None, typer.Argument(help="A condition's id or text.")] = None,
    question: Annotated[
        str | None, typer.Option(metavar="TEXT", help="The question, exactly as it was asked.")
    ] = None,
    finding: FindingsOption = None,
    phenopacket: PhenopacketOption = None,
    erase: Annotated[
        bool, typer.Option("--erase", help="Erase the answer's confirmation, for good.")
    ] = False,
    as_json: JsonOption = False,
    profile: ProfileOption = None,
) -> None:
    """Tell the hubs what an answer's diagnosis turned out to be. Run it again to correct that."""
    from concordance.client.blocking import Client

    question = with_findings(question, finding, phenopacket)
    if (diagnosis is None, question is None) != (erase, erase):
        raise typer.BadParameter("give a DIAGNOSIS and --question, or else only --erase")
    with Client.from_profile(profile) as client:
        if diagnosis is None or question is None:
            return say_orders([client.erase_confirmation(answer_id)], as_json=as_json)
        confirmed = client.confirm(answer_id, question, diagnosis)
    if as_json:
        return say_json(confirmed)
    verdict = "held" if confirmed.covered else "missed"
    outcome = "is no longer on record" if confirmed.set_is_gone else f"{verdict} it"
    say(f"Confirmed: {confirmed.answer.text}. The set {outcome}.")
    if not confirmed.sampled:
        say("The answer was not sampled, so it counts toward no figure and no calibration.")
    return None
