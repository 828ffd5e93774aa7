"""`concordance cds`: the CDS Hooks service, and cases in its wording."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import ProfileOption, SpansOption, group
from concordance.cli.terminal import say_json, warn
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.cds.trust import Ehr

cds_app = group("cds", "Show sets in an EHR, through CDS Hooks.")

DaysOption = Annotated[int, typer.Option(min=1, max=36_500, help="How old a finding may be.")]


@cds_app.command()
def serve(
    port: Annotated[int, typer.Argument(min=1, max=65_535)],
    ehr: Annotated[str, typer.Option(metavar="ISS", help="The `iss` of the EHR's tokens.")] = "",
    keys_url: Annotated[str, typer.Option(help="Where the EHR publishes its keys.")] = "",
    url: Annotated[str, typer.Option(help="This service's base URL, as the EHR calls it.")] = "",
    authority: Annotated[
        Path | None, typer.Option(metavar="PEM", help="Whom to trust for the EHR's servers.")
    ] = None,
    used_tokens: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Where --ehr's processes record the tokens used."),
    ] = None,
    # Checks no caller. Off because anyone who can reach the port then asks with the service's
    # token. Turn it on only where a gateway checks the EHR's. See journal/cds-command.md.
    behind_gateway: Annotated[
        bool, typer.Option("--behind-gateway", help="A gateway on this host checks callers.")
    ] = False,
    # The hubs then verify who asked, and don't take this service's word. Off because a hook's token
    # stands for the EHR. Turn it on behind a gateway that puts the clinician's there. See
    # journal/sign-on.md.
    sign_on: Annotated[
        bool, typer.Option("--sign-on", help="Ask with each caller's own token.")
    ] = False,
    # Lets a pilot show something before charts have proved the coverage. Off because leads claim
    # nothing: those from drawn cases held the answer 82% of the time. Turn it on while diagnoses
    # are being confirmed. See journal/proof-from-real-questions.md.
    accept_unproven: Annotated[
        bool, typer.Option("--accept-unproven", help="Show leads where no cases prove a set.")
    ] = False,
    origin: Annotated[
        list[str] | None, typer.Option(help="A web origin that may call. By default none may.")
    ] = None,
    host: Annotated[str, typer.Option(help="Any but loopback needs TLS.")] = "127.0.0.1",
    certificate: Annotated[Path | None, typer.Option(metavar="PEM", exists=True)] = None,
    key: Annotated[Path | None, typer.Option(metavar="PEM", exists=True)] = None,
    wait: Annotated[float, typer.Option(min=0.01, help="Seconds, for the EHR or the hubs.")] = 1.5,
    days: DaysOption = 30,
    service: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Ask this one. Default: the one that `cds cases` names."),
    ] = None,
    spans_to: SpansOption = None,
    profile: ProfileOption = None,
) -> None:
    """Serve the `patient-view` hook. Its service needs a catalogue or a default list."""
    import ssl

    from aiohttp import web

    from concordance.cds.service import make_app
    from concordance.client.asynchronous import AsyncClient
    from concordance.files.streams import read_text
    from concordance.wire.service import start_logging
    from concordance.wire.spans import start_tracing

    if (ehr != "") + behind_gateway + sign_on != 1:
        raise typer.BadParameter("say who checks callers: --ehr, --behind-gateway or --sign-on")
    if host not in ("127.0.0.1", "::1", "localhost") and (behind_gateway or not certificate):
        raise typer.BadParameter("another --host needs --certificate, and --ehr or --sign-on")
    tls = None
    if certificate:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            tls.load_cert_chain(certificate, key)
        except ssl.SSLError:
            raise ConcordanceError(f"{certificate} and its --key are no pair in PEM") from None
    pem = read_text(authority) if authority else None
    trusted = _trusted(ehr, keys_url, url, pem, used_tokens) if ehr else None
    client = AsyncClient.from_profile(profile, service)
    try:
        served = make_app(client, origin or (), wait, days, sign_on, trusted, pem, accept_unproven)
    except (ssl.SSLError, TypeError):
        raise ConcordanceError(f"{authority} is no certificate in PEM") from None
    start_logging()
    start_tracing("concordance-cds", spans_to)
    web.run_app(served, host=host, port=port, ssl_context=tls, print=None)


@cds_app.command()
def cases(charts: Path, days: DaysOption = 30) -> None:
    """Print labelled cases in the service's own wording, from past patients' charts."""
    from concordance.cds.cases import cases_in
    from concordance.files.streams import read_text
    from concordance.reading.findings import findings_given, text_beside

    lines = read_text(charts).split("\n")
    try:
        made, unasked, left_out, service = cases_in(lines, days)
    except ConcordanceError as error:
        raise ConcordanceError(f"{charts}: {error}") from None
    for case in made:
        question = {
            "findings": findings_given(case.question),
            "question": text_beside(case.question),
        }
        say_json({**question, "answer": case.answer, "occurrence": case.occurrence})
    warn(f"{len(made):,} cases; charts with no recent finding: {unasked:,}")
    if made:
        warn(f"calibrate on them with `--service {service}`")
    if left_out:
        warn(f"findings left out, as personal or unclear: {left_out:,}")


def _trusted(name: str, keys_url: str, url: str, pem: str | None, used: Path | None) -> "Ehr":
    import msgspec

    from concordance.cds.trust import Ehr
    from concordance.cds.used_tokens import UsedTokens, usual_path
    from concordance.wire.api import Issuer, SecureUrl

    try:
        msgspec.convert([keys_url, url], list[SecureUrl])
    except msgspec.ValidationError:
        raise typer.BadParameter("--ehr needs --keys-url and --url, each with https://") from None
    return Ehr(
        Issuer(
            name, url.rstrip("/").removesuffix("/cds-services"), keys_url=keys_url, authority=pem
        ),
        UsedTokens(used or usual_path()),
    )
