"""`concordance member` and `concordance token`: who takes part, and who may ask."""

import random
import re
import time
from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import ProfileOption, group
from concordance.cli.terminal import say, say_orders, say_table
from concordance.errors import ConcordanceError

member_app = group("member", "Change which hospitals the next calibration includes.")
token_app = group("token", "Issue, list and revoke the tokens that callers show.")

Hospitals = Annotated[list[str], typer.Argument(metavar="NAME...")]

_POLL_S = 0.5
_SECONDS_IN = {"s": 1, "m": 60, "h": 3_600, "d": 86_400}


@member_app.command()
def add(names: Hospitals, profile: ProfileOption = None) -> None:
    """Include hospitals from the next calibration on."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        say_orders(map(client.add_member, names))


@member_app.command()
def remove(names: Hospitals, profile: ProfileOption = None) -> None:
    """Leave hospitals out from the next calibration on. Keep them running until then."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        say_orders(map(client.remove_member, names))


@member_app.command()
def may_stop(
    names: Hospitals,
    wait: Annotated[float, typer.Option(min=0, metavar="SECONDS", help="Wait for a yes.")] = 0,
    spare: Annotated[
        int | None, typer.Option(min=0, help="Places kept for stalls. Default: 3/8 of the budget.")
    ] = None,
    profile: ProfileOption = None,
) -> None:
    """Succeed only if these nodes can stop, as for an upgrade, with no question refused."""
    from concordance.cli.stopping import obstacle, take_places
    from concordance.client.blocking import Client
    from concordance.client.hubs import successes

    until_s, listed = time.monotonic() + wait, ", ".join(names)
    with Client.from_profile(profile) as client:
        while True:
            views = successes(client.statuses()).values()
            if unknown := set(names) - {node.name for view in views for node in view.nodes}:
                raise ConcordanceError(f"the hubs know no node named {min(unknown)}")
            why = obstacle(views, set(names), spare) or take_places(client, set(names), spare)
            if not why:
                return say(f"{listed} may stop now")
            if not time.monotonic() < until_s:
                raise ConcordanceError(f"{listed} must not stop yet: {why}")
            time.sleep(random.uniform(0, 2 * _POLL_S))  # or two could keep each other out


@member_app.command()
def retire(
    names: Hospitals,
    budget: Annotated[int | None, typer.Option(help="For those that are left.")] = None,
    # Off by default: see `written_off` in wire/api.py.
    switched_off: Annotated[
        bool, typer.Option("--switched-off", help="State that these nodes will never run again.")
    ] = False,
    profile: ProfileOption = None,
) -> None:
    """Go on without hospitals that are gone for good, even if they are more than the budget."""
    from concordance.cli.commands.calibrate import run_calibration
    from concordance.cli.retiring import check_retirement
    from concordance.client.blocking import Client
    from concordance.wire.api import MAX_REMOVED_MEMBERS, CalibrationRequest

    with Client.from_profile(profile) as client:
        status = client.status()
    leaving = check_retirement(status, set(names), budget, switched_off=switched_off)
    service = status.epoch.service if status.epoch else None  # the others follow it
    with Client.from_profile(profile, service) as client:
        for first in range(0, len(leaving), MAX_REMOVED_MEMBERS):
            client.remove_member(*leaving[first : first + MAX_REMOVED_MEMBERS])
        request = CalibrationRequest(budget=budget, written_off=names if switched_off else [])
        run_calibration(client, request, profile)


@member_app.command("revoke")
def revoke_member(
    name: str,
    consortium: Annotated[Path, typer.Option(metavar="DIR", help="The operator's folder.")],
    # Turns away keys that a restore brought back, and spares their replacement; the gain was not
    # measured. Off because a revocation must normally cover every key. Turn it on when `status`
    # names such a key. See journal/bugs/restores-that-did-not-restore.md.
    again: Annotated[
        bool, typer.Option("--again", help="After a restore: only what was revoked before.")
    ] = False,
    profile: ProfileOption = None,
) -> None:
    """Turn away all of a hospital's certificates now, and leave it out of the next calibration."""
    from contextlib import suppress

    from concordance.client.blocking import Client
    from concordance.client.errors import NotFound
    from concordance.client.hubs import successes
    from concordance.provision import revoking
    from concordance.provision.authority import Authority
    from concordance.provision.plan import check_name
    from concordance.wire.api import Done

    authority = Authority(consortium)
    earlier = authority.revoked(check_name(name))
    if again and not earlier:
        raise ConcordanceError(f"{consortium} has revoked no certificate of {name}")
    with Client.from_profile(profile) as client:
        # This folder may not know of the hospital's new key, so `again` names only the old ones.
        has_new_key = bool(earlier and authority.issued(name))
        views = successes(client.statuses()).values() if has_new_key and not again else ()
        if again or name in revoking.forgotten(authority, views):
            remark = revoking.give(client, earlier, None)
            say_orders([Done(f"Revoked the earlier keys of {name} again.", remark)])
            if not again:
                raise ConcordanceError(
                    f"the hubs had lost that order, so the newer key of {name} was left alone; "
                    "if it is stolen too, run this again"
                )
            if not has_new_key:
                say(f"Unless {name} has a new key, also run `concordance member remove {name}`.")
            return
        certificates = authority.revoke(name)
        remark = revoking.give(client, certificates, name)
        with suppress(NotFound):  # it may have been signed and never added
            remark = client.remove_member(name).remark  # the last order's mark covers them all
        if not remark and revoking.stays_linked(client, name):
            raise ConcordanceError(
                f"{name} is still linked, with a certificate that {consortium} does not know of; "
                f"run `concordance quarantine {name}`, and find the newest copy of that folder"
            )
    revoked = f"Revoked every certificate of {name} ({len(certificates)})."
    missing = (
        "If it is a member of the epoch in use, it is missing, and uses budget, until you run "
        "`concordance calibrate`."
    )
    say_orders([Done(revoked, remark), Done(missing)])


@token_app.command()
def issue(
    name: Annotated[str, typer.Argument(help="Who will use it. The audit log records this.")],
    role: Annotated[str, typer.Option(metavar="ask|read|admin")] = "ask",
    rate_per_s: Annotated[float, typer.Option(help="Requests a second, at each hub.")] = 1000,
    expires_in: Annotated[
        str | None, typer.Option(metavar="TIME", help="Such as 90d, 12h or 30m. Default: never.")
    ] = None,
    service: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="It may ask only this. Repeat it. Default: every one."),
    ] = None,
    profile: ProfileOption = None,
) -> None:
    """Print a new token. The hubs keep only its hash, so it is never shown again."""
    import msgspec

    from concordance.client.blocking import Client
    from concordance.wire.api import Done, TokenRequest

    fields = {"name": name, "role": role, "rate_per_s": rate_per_s, "services": service or None}
    if expires_in is not None:
        fields["expires_in_s"] = _seconds(expires_in)
    try:
        request = msgspec.convert(fields, TokenRequest)
    except msgspec.ValidationError as error:
        raise ConcordanceError(str(error)) from None
    with Client.from_profile(profile) as client:
        issued = client.issue_token(request)
    say_orders([Done(str(issued.token), issued.remark)])


@token_app.command("list")
def list_tokens(profile: ProfileOption = None) -> None:
    """Show each token's name, role, rate and end."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        tokens = client.tokens()
    rows = [(t.name, t.role, f"{t.rate_per_s:,.10g}", _end(t.expires_s)) for t in tokens]
    table = [("name", "role", "requests a second", "expires"), *rows]
    limits = ["services", *(", ".join(each.services or ["all"]) for each in tokens)]
    is_limited = any(each.services for each in tokens)
    say_table([(*row, e) for row, e in zip(table, limits, strict=True)] if is_limited else table)


@token_app.command("revoke")
def revoke_token(name: str, profile: ProfileOption = None) -> None:
    """Stop accepting a token."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        say_orders([client.revoke_token(name)])


def _seconds(duration: str) -> int:
    if not (match := re.fullmatch(r"([0-9]{1,12})([smhd])", duration)):
        raise ConcordanceError("--expires-in takes a whole number and s, m, h or d, such as 90d")
    return int(match[1]) * _SECONDS_IN[match[2]]


def _end(expires_s: int | None) -> str:
    if expires_s is None:
        return ""
    moment = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(expires_s))
    return f"{moment} (expired)" if expires_s <= time.time() else moment
