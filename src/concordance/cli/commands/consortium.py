"""`concordance consortium`, `node request` and `hub move`: all that the authority signs."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import ProfileOption, group, hub_app, node_app
from concordance.cli.terminal import say, say_orders

consortium_app = group("consortium", "Found a consortium, and sign and renew its certificates.")

Directory = Annotated[Path, typer.Argument(metavar="DIR", help="The operator's folder.")]
Days = Annotated[int, typer.Option(min=1, max=3650, help="How long a certificate lasts.")]


@consortium_app.command()
def init(
    directory: Directory,
    hub: Annotated[
        list[str],
        typer.Option(
            metavar="NAME=HOST",
            help="Once for each hub. To change an address, append ,KEY=VALUE with the key "
            "link_address or url (where others reach it), or link_listen or http_listen.",
        ),
    ],
    days: Days = 365,
) -> None:
    """Make the certificate authority, a kit for each hub, and a client profile."""
    from concordance.provision.founding import PROFILE, found
    from concordance.provision.plan import parse_hub

    authority = found(directory, [parse_hub(text) for text in hub], days)
    for entry in authority.consortium.hubs:
        say(f"{authority.kit(entry.name)}: the kit for {entry.link_address} and {entry.url}")
    say(f"{directory / PROFILE}: the only copy of the first tokens")
    say(f"{authority.certificate_path.parent}: keep it private, and back it up")


@node_app.command()
def request(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="The node's folder.")],
    name: Annotated[str, typer.Option(help="The name that the operator gave this hospital.")],
) -> None:
    """Make this hospital's key, and a request for the operator to sign."""
    from concordance.provision.certificates import key_digest
    from concordance.provision.joining import make_request
    from concordance.provision.storage import read_request

    path = make_request(directory, name)
    say(f"Send {path} to the operator. The key stays here.")
    say(f"Key digest: {key_digest(read_request(path).public_key())}")


@consortium_app.command()
def sign(
    directory: Directory,
    request: Annotated[Path, typer.Argument(help="The .csr file that a hospital sent.")],
    days: Days = 365,
    new_key: Annotated[
        bool, typer.Option("--new-key", help="Accept another key for a known hospital.")
    ] = False,
) -> None:
    """Sign a hospital's request, and write its kit."""
    from concordance.provision.authority import Authority
    from concordance.provision.certificates import key_digest, name_and_role
    from concordance.provision.joining import sign_request

    authority = Authority(directory)
    certificate = sign_request(authority, request, days, new_key=new_key)
    name, _ = name_and_role(certificate)
    say(f"Signed {name} until {certificate.not_valid_after_utc:%Y-%m-%d}.")
    say(f"Key digest: {key_digest(certificate.public_key())}")
    say(f"If the hospital confirms that digest, send it the files in {authority.kit(name)}")


@consortium_app.command()
def renew(
    directory: Directory,
    names: Annotated[list[str], typer.Argument(metavar="NAME...", help="Hubs or hospitals.")],
    days: Days = 365,
) -> None:
    """Sign new certificates for the same keys. A running process takes one up by itself."""
    from concordance.provision.authority import KIT_FILES, Authority

    authority = Authority(directory)
    for name in names:
        certificate = authority.renew(name, days)
        say(
            f"Renewed {name} until {certificate.not_valid_after_utc:%Y-%m-%d}. "
            f"Copy {authority.kit(name) / KIT_FILES.certificate} over the old one."
        )


@hub_app.command()
def move(
    directory: Directory,
    hub: Annotated[
        str, typer.Argument(metavar="NAME=HOST", help="As for `consortium init --hub`.")
    ],
    days: Days = 365,
    profile: ProfileOption = None,
) -> None:
    """Give a hub a new address. The other hubs and the nodes follow, with no edit or restart."""
    from concordance.client.blocking import Client
    from concordance.provision.authority import Authority
    from concordance.provision.founding import PROFILE
    from concordance.provision.moving import move_hub, update_profile
    from concordance.provision.plan import parse_hub

    authority, plan = Authority(directory), parse_hub(hub)
    own_profile = directory / PROFILE if (directory / PROFILE).exists() else None
    with Client.from_profile(profile or own_profile) as client:
        moved = client.move_hubs(move_hub(authority, plan, days))
    update_profile(authority)
    kit = authority.kit(plan.name)
    say(f"Start {plan.name} at {plan.link_address} with its own folder and {kit}/tls.crt.")
    say(f"If its ports have changed, copy `link_listen` and `http_listen` from {kit}/hub.toml.")
    say(f"Callers should now ask it at {plan.url}. Until they do, they use the other hubs.")
    say_orders([moved])
