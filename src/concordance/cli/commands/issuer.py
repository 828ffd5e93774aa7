"""`concordance issuer`: which hospitals' sign-on tokens may ask."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import ProfileOption, group
from concordance.cli.terminal import say, say_orders, say_table
from concordance.errors import ConcordanceError

issuer_app = group("issuer", "Let clinicians ask with their hospital's own sign-on.")


@issuer_app.command()
def add(
    name: Annotated[str, typer.Argument(help="The audit record names its people NAME/PERSON.")],
    url: Annotated[str, typer.Argument(help="Exactly as in its tokens' `iss`.")],
    audience: Annotated[str, typer.Option(help="What its tokens' `aud` must hold.")],
    name_claim: Annotated[str, typer.Option(help="The claim that gives PERSON.")] = "sub",
    # Admits only people with these claims; the gain was not measured. Off because each provider
    # names its claims differently. Give it if the provider also knows patients or other staff. No
    # journal entry weighs it; journal/sign-on.md covers issuers.
    require: Annotated[
        list[str] | None, typer.Option(metavar="CLAIM=VALUE", help="Once for each claim.")
    ] = None,
    # Lets clinicians sign in on the page; the gain was not measured. Off because the provider must
    # first register a public client. Give it once it has. See journal/sign-on.md.
    page_client_id: Annotated[str | None, typer.Option(help="Offer it on the page.")] = None,
    keys_url: Annotated[str | None, typer.Option(help="If its keys are on another host.")] = None,
    ca_file: Annotated[Path | None, typer.Option(help="Its own authority, as PEM.")] = None,
    rate_per_s: Annotated[float, typer.Option(help="For all its people, at each hub.")] = 1000,
    clinician_rate_per_s: Annotated[float, typer.Option(help="For each of them.")] = 10,
    profile: ProfileOption = None,
) -> None:
    """Accept an OpenID Connect provider's tokens for asking, or replace its settings."""
    from concordance.client.blocking import Client
    from concordance.wire.api import Issuer

    required = dict(each.partition("=")[::2] for each in require or ())
    if len(required) < len(require or ()) or not all(required.values()):
        raise ConcordanceError("--require takes CLAIM=VALUE, once for each claim")
    if not url.startswith(("https://", "http://localhost", "http://127.0.0.1")):
        raise ConcordanceError("an issuer's URL starts with https://, unless it is on loopback")
    authority = ca_file.read_text("ascii", "ignore") if ca_file else None
    settings = page_client_id, keys_url, authority, rate_per_s, clinician_rate_per_s
    with Client.from_profile(profile) as client:
        say_orders(
            [client.add_issuer(name, Issuer(url, audience, name_claim, required, *settings))]
        )


@issuer_app.command("list")
def list_issuers(profile: ProfileOption = None) -> None:
    """Show the issuers, who is barred, and whose keys one hub can't fetch."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        listed = client.issuers()
    rows = [
        (each.name, each.issuer.url, each.issuer.audience, each.problem or "") for each in listed
    ]
    say_table([("name", "URL", "audience", "problem"), *rows])
    for clinician in (barred for each in listed for barred in each.barred):
        say(f"barred: {clinician}")


@issuer_app.command()
def remove(name: str, profile: ProfileOption = None) -> None:
    """Stop accepting an issuer's tokens, including those already in use."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        say_orders([client.remove_issuer(name)])


@issuer_app.command()
def bar(
    clinician: Annotated[str, typer.Argument(metavar="ISSUER/PERSON", help="As `audit` shows it.")],
    lift: Annotated[bool, typer.Option("--lift", help="Accept their tokens again.")] = False,
    profile: ProfileOption = None,
) -> None:
    """Refuse all of one clinician's tokens, present and future."""
    from concordance.client.blocking import Client

    if "/" not in clinician:
        raise ConcordanceError("name the clinician as `audit` does, such as north/ann")
    with Client.from_profile(profile) as client:
        say_orders([client.bar(clinician, lift=lift)])
