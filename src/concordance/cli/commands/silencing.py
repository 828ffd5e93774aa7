"""`concordance quarantine`, `mute`, `automatic-muting` and `automatic-suspension`."""

from enum import StrEnum
from typing import Annotated

import typer

from concordance.cli.app import ProfileOption, app
from concordance.cli.terminal import say_orders, warn
from concordance.errors import ConcordanceError

LiftOption = Annotated[bool, typer.Option("--lift", help="Undo it.")]


class Switch(StrEnum):
    """The argument of `automatic-muting`."""

    on = "on"
    off = "off"


@app.command()
def quarantine(
    name: str,
    lift: LiftOption = False,
    # Off by default: see `quarantine` in hub/http/operating.py.
    force: Annotated[
        bool, typer.Option("--force", help="Go ahead even if questions would then be refused.")
    ] = False,
    profile: ProfileOption = None,
) -> None:
    """Cut a hacked node off at once, on every reachable hub. It then counts as missing."""
    from concordance.client.blocking import Client
    from concordance.client.errors import Conflict
    from concordance.client.hubs import successes
    from concordance.wire.api import Done

    with Client.from_profile(profile) as client:
        outcomes = client.quarantine(name, lift=lift, force=force)
    conflicts = [each for each in outcomes.values() if isinstance(each, Conflict)]
    try:
        done = successes(outcomes)
    except ConcordanceError:
        if not conflicts:
            raise
        detail = conflicts[0].problem.detail.rstrip(".")
        raise ConcordanceError(f"nothing was changed: {detail}; --force overrides") from None
    for url, outcome in outcomes.items():
        if url not in done:
            warn(f"warning: not done on {url} ({outcome})")
    succeeds = not all(each.remark for each in done.values())  # one hub's word is enough
    say_orders(
        Done(f"{url}: {each.message}", None if succeeds else each.remark)
        for url, each in done.items()
    )


@app.command()
def mute(name: str, lift: LiftOption = False, profile: ProfileOption = None) -> None:
    """Leave a node's scores out of the sets, in a new epoch. It can still be missing."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        say_orders([client.mute(name, lift=lift)])


@app.command()
def automatic_muting(switch: Switch, profile: ProfileOption = None) -> None:
    """Let the hubs mute nodes that swell sets by floods or silence, or stop them."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        say_orders([client.set_automatic_muting(switch is Switch.on)])


@app.command()
def automatic_suspension(
    after: Annotated[str, typer.Argument(metavar="SECONDS", help="Or `off`.")],
    profile: ProfileOption = None,
) -> None:
    """Let the hubs go on without members that stay dark for so long, or stop them."""
    from concordance.client.blocking import Client

    if after != "off" and not after.isdecimal():
        raise ConcordanceError(f"give a whole number of seconds or `off`, not {after!r}")
    with Client.from_profile(profile) as client:
        say_orders([client.set_automatic_suspension(None if after == "off" else int(after))])
