"""`concordance audit`."""

from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import JsonOption, ProfileOption, app
from concordance.cli.terminal import say, warn

if TYPE_CHECKING:
    from concordance.client.blocking import Client
    from concordance.wire.api import AuditPage, AuditSummary

_CONDITIONS_SHOWN = 10
_WHEN = "such as 2027-01-31 or 2027-01-31T14:30; in UTC, unless it has an offset"


@app.command()
def audit(
    caller: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="A token, an issuer, or ISSUER/PERSON."),
    ] = None,
    since: Annotated[str | None, typer.Option(metavar="DATE", help=f"The start, {_WHEN}.")] = None,
    until: Annotated[
        str | None, typer.Option(metavar="DATE", help="The end. A whole day is included.")
    ] = None,
    as_json: JsonOption = False,
    profile: ProfileOption = None,
) -> None:
    """List who asked and when, and which conditions came back, oldest first."""
    import msgspec

    from concordance.client.blocking import Client
    from concordance.wire.api import LAST_MS, AuditPage

    since_ms = moment_ms(since, "--since", day_ends=False) if since else 0
    until_ms = moment_ms(until, "--until", day_ends=True) if until else LAST_MS
    if since_ms >= until_ms:
        raise typer.BadParameter("it must be after --since", param_hint="--until")
    doubts = AuditPage([], None)
    with Client.from_profile(profile) as client:
        summaries = _summaries(client, caller, since_ms, until_ms, doubts)
        if as_json:
            # One object, printed as it arrives, since a busy day's would not fit in memory.
            first = next(summaries, None)
            typer.echo(b'{"answers":[' + (msgspec.json.encode(first) if first else b""), nl=False)
            for summary in summaries:
                typer.echo(b"," + msgspec.json.encode(summary), nl=False)
            rest = {"unread_hubs": doubts.unread_hubs, "stale_diagnoses": doubts.stale_diagnoses}
            typer.echo(b"]," + msgspec.json.encode(rest).removeprefix(b"{"))
        else:
            count = 0
            for summary in summaries:
                say(_line(summary))
                count += 1
            say(f"{count:,} answer{'' if count == 1 else 's'}")
    for url, cause in doubts.unread_hubs.items():
        warn(f"warning: any answers that only {url} holds are left out: {cause}")
    if doubts.stale_diagnoses:
        warn(
            "warning: some answers come only from a hub that reaches no majority, so their "
            "diagnoses may be outdated, erased or left out"
        )


def _summaries(
    client: "Client", caller: str | None, since_ms: int, until_ms: int, doubts: "AuditPage"
) -> "Iterator[AuditSummary]":
    next_ms: int | None = since_ms
    while next_ms is not None:
        page = client.audit(caller=caller, since_ms=next_ms, until_ms=until_ms)
        yield from page.answers
        doubts.unread_hubs |= page.unread_hubs
        doubts.stale_diagnoses |= page.stale_diagnoses
        next_ms = page.next_ms


def _line(summary: "AuditSummary") -> str:
    time = datetime.fromtimestamp(summary.time_ms / 1000, UTC)
    shown = "; ".join(each.text for each in summary.answers[:_CONDITIONS_SHOWN])
    if summary.unproven:
        shown = f"(only leads) {shown}" if shown else "(not proven, and no leads)"
    shown = shown or "(empty set)"
    if (rest := len(summary.answers) - _CONDITIONS_SHOWN) > 0:
        shown += f"; and {rest:,} more"
    if summary.diagnosis:
        shown += f"  [confirmed: {summary.diagnosis.text}]"
    elif summary.sampled:
        shown += "  [sampled, and not confirmed]"
    return f"{time:%Y-%m-%d %H:%M:%S} UTC  {summary.caller}  {summary.answer_id}  {shown}"


def moment_ms(text: str, option: str, *, day_ends: bool) -> int:
    """An option's date as Unix time. With `day_ends`, a date with no time is that day's end."""
    from concordance.wire.api import LAST_MS

    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        raise typer.BadParameter(f"{text!r} is not a date {_WHEN}", param_hint=option) from None
    since_1970 = moment.replace(tzinfo=moment.tzinfo or UTC) - datetime.fromtimestamp(0, UTC)
    if day_ends and len(text) <= len(date.max.isoformat()):
        since_1970 += timedelta(days=1)
    return min(max(since_1970 // timedelta(milliseconds=1), 0), LAST_MS)
