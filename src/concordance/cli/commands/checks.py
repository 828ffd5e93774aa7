"""`concordance checks`."""

from typing import Annotated

import typer

from concordance.cli.app import FindingsOption, JsonOption, ProfileOption, app, with_findings
from concordance.cli.terminal import say, say_json
from concordance.errors import ConcordanceError


@app.command()
def checks(
    saved: Annotated[
        typer.FileBinaryRead,
        typer.Argument(metavar="ANSWER", help="A file with what `ask --json` printed, or -."),
    ],
    finding: FindingsOption = None,
    as_json: JsonOption = False,
    profile: ProfileOption = None,
) -> None:
    """Say what to check next for a set, and reorder it by each --finding that was learnt since."""
    import msgspec

    from concordance.cli.showing_a_set import say_checks, say_reordered
    from concordance.client.blocking import Client
    from concordance.reading.findings import findings_given
    from concordance.wire.api import Answer

    learned = findings_given(with_findings(None, finding) or "")
    try:
        answer = msgspec.json.decode(saved.read(), type=Answer)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConcordanceError(f"{saved.name} is not one set from `ask --json`: {error}") from None
    with Client.from_profile(profile) as client:
        found = client.checks(answer, learned)
    if as_json:
        return say_json(found)
    if learned:
        say_reordered(found.reordered(answer))
        if found.unweighed:
            say(f"Not weighed: {'; '.join(found.unweighed)}")
        say()
    return say_checks(found)
