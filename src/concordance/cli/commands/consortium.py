"""`concordance consortium`, `node request`, and `hub move`, `add` and `remove`."""

from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import ProfileOption, group, hub_app, node_app
from concordance.cli.terminal import say, say_orders, warn

if TYPE_CHECKING:
    from concordance.client.blocking import Client
    from concordance.client.profile import Profile
    from concordance.provision.authority import Authority, Tell
    from concordance.wire.addresses import Addresses
    from concordance.wire.api import Done

consortium_app = group("consortium", "Found a consortium, and sign and renew its certificates.")

Directory = Annotated[Path, typer.Argument(metavar="DIR", help="The operator's folder.")]
Days = Annotated[int, typer.Option(min=1, max=3650, help="How long a certificate lasts.")]
Hub = Annotated[str, typer.Argument(metavar="NAME=HOST", help="As for `consortium init --hub`.")]
Callers = Annotated[
    list[Path] | None,
    typer.Option(metavar="FILE", help="A caller's profile, to list every hub. May be repeated."),
]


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
    from concordance.provision.joining import make_request
    from concordance.wire.certificates import key_digest, requested

    path = make_request(directory, name)
    say(f"Send {path} to the operator. The key stays here.")
    say(f"Key digest: {key_digest(requested(path.read_bytes())[1])}")


@consortium_app.command()
def sign(
    directory: Directory,
    request: Annotated[Path, typer.Argument(help="The .csr file that a hospital sent.")],
    days: Days = 365,
    # Off by default: see `sign_request` in provision/joining.py.
    new_key: Annotated[
        bool, typer.Option("--new-key", help="Accept another key for a known hospital.")
    ] = False,
) -> None:
    """Sign a hospital's request, and write its kit."""
    from concordance.provision.authority import Authority
    from concordance.provision.joining import sign_request
    from concordance.wire.certificates import key_digest, name_and_role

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
    profile: ProfileOption = None,
) -> None:
    """Sign new certificates for the same keys. A running process takes one up by itself."""
    from concordance.client.blocking import Client
    from concordance.provision.authority import KIT_FILES, Authority
    from concordance.provision.founding import PROFILE
    from concordance.provision.moving import follow_hubs
    from concordance.wire.api import Status

    authority, is_sure = Authority(directory), False
    hubs, profile = authority.book.hubs.keys() & names, profile or directory / PROFILE
    if hubs and profile.exists():  # a hub's certificate names its host, and it may have moved
        with Client.from_profile(profile) as client:
            is_sure = Status in follow_hubs(authority, client)
    for name in names:
        certificate = authority.renew(name, days)
        say(
            f"Renewed {name} until {certificate.not_valid_after_utc:%Y-%m-%d}. "
            f"Copy {authority.kit(name) / KIT_FILES.certificate} over the old one."
        )
        if name in hubs and not is_sure:
            warn(
                f"warning: no hub is in reach to confirm that {name} is still at "
                f"{authority.book.hubs[name].url}, and this certificate is only for that host"
            )


@hub_app.command()
def move(
    directory: Directory,
    hub: Hub,
    days: Days = 365,
    caller: Callers = None,
    profile: ProfileOption = None,
) -> None:
    """Give a hub a new address. The other hubs and the nodes follow, with no edit or restart."""
    from concordance.provision.authority import Authority
    from concordance.provision.moving import move_hub
    from concordance.provision.plan import parse_hub

    authority, plan = Authority(directory), parse_hub(hub)
    files = "tls.crt" if authority.issued(plan.name) else "tls.crt, and the new tls.key beside it"
    moved = _change(
        authority, lambda _, tell: move_hub(authority, plan, days, tell), caller, profile
    )
    kit = authority.kit(plan.name)
    say(f"Start {plan.name} at {plan.link_address} with its own folder and {kit}/{files}.")
    say(
        f"If its ports have changed, set `link_listen` to {plan.link_listen} and `http_listen` to "
        f"{plan.http_listen} in its hub.toml."
    )
    say(f"Callers should now ask it at {plan.url}. Until they do, they use the other hubs.")
    say_orders(moved)


@hub_app.command()
def add(
    directory: Directory,
    hub: Hub,
    like: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="The hub.toml to take settings from. [default: the first kit's]"
        ),
    ] = None,
    replica: Annotated[
        bool, typer.Option("--replica", help="It also stores and votes, and doesn't only answer.")
    ] = False,
    days: Days = 365,
    caller: Callers = None,
    profile: ProfileOption = None,
) -> None:
    """Add a hub. The replicas and nodes link to it by themselves."""
    from concordance.provision.authority import Authority
    from concordance.provision.moving import add_hub
    from concordance.provision.plan import parse_hub
    from concordance.wire.addresses import FILE_NAME

    authority, plan = Authority(directory), parse_hub(hub)

    def sign_in(client: "Client", tell: "Tell") -> None:
        tokens = {each.name for each in client.tokens()}
        add_hub(authority, plan, days, like, tokens, tell, as_replica=replica)

    added = _change(authority, sign_in, caller, profile)
    say(f"Copy {authority.kit(plan.name)} to its host, and run `concordance hub run hub.toml`.")
    if replica and len(replicas := authority.consortium.hubs) == 2:
        first = authority.kit(replicas[0].name)
        say(f"Also copy {first / FILE_NAME} into the kit on the host of {first.name}.")
    say(f"Hospitals must be able to dial {plan.link_address}. Callers can ask at {plan.url}.")
    say_orders(added)


@hub_app.command()
def remove(
    directory: Directory,
    name: str,
    caller: Callers = None,
    # Removes a hub at once. Off because its last audit summaries may be on no other disk. Turn it
    # on if the hub is lost or hacked. See journal/bugs/removed-hub-took-its-summaries.md.
    force: Annotated[
        bool, typer.Option("--force", help="Even if no replica has its last audit summaries.")
    ] = False,
    stolen: Annotated[
        bool, typer.Option("--stolen", help="Also trust its signing key no more. Implies --force.")
    ] = False,
    profile: ProfileOption = None,
) -> None:
    """Remove a hub for good. No replica or node links to it again."""
    from msgspec.structs import replace

    from concordance.client.errors import NotSaved
    from concordance.errors import ConcordanceError
    from concordance.provision.authority import Authority
    from concordance.provision.moving import may_hold_summaries, remove_hub, require_summaries
    from concordance.provision.revoking import give

    authority = Authority(directory)

    def change(client: "Client", tell: "Tell") -> None:
        def shut_out(addresses: "Addresses") -> None:
            with _as_authority(authority, client.profile, name) as others:
                named = replace(addresses, replaces=authority.book.number)
                others.report_theft(authority.admin_token(), named)
            try:
                give(client, authority.issued(name), None)
                tell(addresses)
            except NotSaved as unsaved:
                raise ConcordanceError(
                    f"the hubs in reach have shut {name} out, but that is not saved. Start every "
                    f"other replica, and run this again. {unsaved}"
                ) from None

        if not (force or stolen):
            require_summaries(authority, client, name)
        may_hold = (force or stolen) and may_hold_summaries(client, name)
        remove_hub(authority, name, shut_out if stolen else tell, is_stolen=stolen)
        if may_hold:
            warn(
                f"warning: no replica is level with {name}, so the summaries of its last answers "
                "may be only on its disk. Before you delete that, run `concordance hub backup` "
                "there, and `concordance hub restore` of that file on one stopped replica."
            )

    is_shunned = stolen or authority.book.consortium.has_replica(name)
    removed = _change(authority, change, caller, profile, name if is_shunned else "")
    say(f"Stop {name}, and delete {authority.kit(name)} and its copy, which hold the hubs' secret.")
    say_orders(removed)


@hub_app.command()
def rekey(
    directory: Directory,
    name: str,
    end_old: Annotated[
        bool, typer.Option("--end-old", help="Once it runs with the new key, end its earlier ones.")
    ] = False,
    profile: ProfileOption = None,
) -> None:
    """Give a replica a new signing key. Hospitals keep the certificates that the old one signed."""
    from concordance.provision.authority import Authority
    from concordance.provision.founding import SIGNING_KEY
    from concordance.provision.moving import begin_key, end_keys
    from concordance.wire.addresses import FILE_NAME

    authority = Authority(directory)
    if end_old:
        done = _change(authority, lambda c, tell: end_keys(authority, c, name, tell), None, profile)
        say(f"The earlier signing keys of {name} have ended.")
    else:
        done = _change(authority, lambda _, tell: begin_key(authority, name, tell), None, profile)
        say(f"Copy {SIGNING_KEY} and {FILE_NAME} from {authority.kit(name)} into its host's kit.")
        say(f"Restart {name}, and wait until it votes.")
        say("Then run this again with --end-old.")
    say_orders(done)


def _change(
    authority: "Authority",
    change: Callable[["Client", "Tell"], object],
    callers: list[Path] | None,
    profile: Path | None,
    without: str = "",
) -> list["Done"]:
    """Makes a change to the hubs through the replicas, and then updates the profiles.

    The hub that is named by `without` is sent nothing, and so sees no token.
    """
    from msgspec.structs import replace

    from concordance.client.blocking import Client
    from concordance.client.errors import EpochNotReady
    from concordance.client.profile import read_profile
    from concordance.provision.founding import PROFILE
    from concordance.provision.moving import follow_hubs, update_profile
    from concordance.wire.api import Status

    own = [path for path in [authority.directory / PROFILE] if path.exists()]
    paths = [*own, *(callers or ())]
    for path in paths:
        read_profile(path)  # a wrong one must stop this before anything is signed
    replies: list[Done] = []
    with authority.changing_hubs():
        given = read_profile(profile or next(iter(own), None))
        shunned = [hub.url for hub in authority.book.hubs.values() if hub.name == without]
        urls = [url for url in given.hubs if url not in shunned] or given.hubs
        with ExitStack() as clients:
            client = clients.enter_context(Client(replace(given, hubs=urls)))
            outcomes = follow_hubs(authority, client)
            if EpochNotReady in outcomes and Status not in outcomes:  # they trust no token yet
                client = clients.enter_context(_as_authority(authority, given, without))
                follow_hubs(authority, client)
            known = authority.book.number

            def tell(addresses: "Addresses") -> None:
                replies.append(client.move_hubs(replace(addresses, replaces=known)))

            change(client, tell)
        for path in paths:
            update_profile(authority, path)
    return replies


def _as_authority(authority: "Authority", profile: "Profile", without: str) -> "Client":
    """Nothing can revoke its token, so that goes only to the hubs that the authority lists."""
    from msgspec.structs import replace

    from concordance.client.blocking import Client

    urls = [hub.url for hub in authority.book.hubs.values() if hub.name != without]
    token = authority.admin_token()
    return Client(replace(profile, hubs=urls, token=token, admin_token=token))
