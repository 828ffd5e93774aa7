"""Moving, adding and removing hubs, as far as the operator's own files go.

Each change is checked, then told to the replicas, and only then written. A refused one leaves none,
and one that was cut short is finished by giving it again.
"""

import time
from collections.abc import Container
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.hubs import successes
from concordance.client.profile import Profile
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.hub.keys import public_half, read_secret
from concordance.node.config import NodeConfig
from concordance.provision.authority import KIT_FILES, Authority, Tell
from concordance.provision.founding import (
    AUDIT,
    DATA,
    HUB_CONFIG,
    MAX_HUBS,
    SECRET,
    SIGNING_KEY,
    write_hub_keys,
    write_tls_key,
)
from concordance.provision.joining import NODE_CONFIG
from concordance.provision.plan import HubPlan, check_name
from concordance.provision.storage import read_key, rewrite_settings, write_file, write_settings
from concordance.wire.addresses import FILE_NAME, Addresses, Place
from concordance.wire.api import UNCHANGED, Status
from concordance.wire.certificates import BACKDATING, key_pem, name_and_role
from concordance.wire.consortium import HubEntry, SigningKey

_CATCH_UP_S, _POLL_S = 15.0, 0.2


def move_hub(authority: Authority, plan: HubPlan, days: int, tell: Tell | None = None) -> Addresses:
    """Sign the move and a certificate for the new host, and bring every kit up to date.

    A folder that is older than the hub knows no key of it, and so makes it a new one.
    """
    hubs = authority.book.hubs
    if plan.name not in hubs:
        raise ConcordanceError(f"{plan.name} is not one of the hubs: {', '.join(hubs)}")
    _check_free(authority, plan)
    kits = _read_kits(authority)
    places = {each.name: each for each in (*_places_without(authority, plan.name), _place(plan))}
    addresses = authority.readdress([places[name] for name in hubs if name in places], tell)
    if authority.issued(plan.name):
        authority.renew(plan.name, days)
    else:
        write_tls_key(authority, plan.name, days)
    for path, config in kits.items():
        if isinstance(config, HubConfig) and config.name == plan.name:
            kits[path] = replace(config, link_listen=plan.link_listen, http_listen=plan.http_listen)
    _update_kits(authority, kits)
    return addresses


def add_hub(
    authority: Authority,
    plan: HubPlan,
    days: int,
    like: Path | None = None,
    tokens: Container[str] | None = None,
    tell: Tell | None = None,
    *,
    as_replica: bool = False,
) -> Addresses:
    """Sign a hub in, and write its kit. Doing it again changes nothing.

    It gets the secret, the tokens and the settings of the replica whose hub.toml is `like`. That
    file may be old, so of its tokens only those named in `tokens` are kept, if that is given.
    """
    name, book, kit = plan.name, authority.book, authority.kit(plan.name)
    is_replica = book.consortium.has_replica(name)
    if (is_replica and (kit / SIGNING_KEY).exists()) if as_replica else name in book.answering:
        if _place(book.hubs[name]) != _place(plan):
            raise ConcordanceError(f"{name} is at another address; use `concordance hub move`")
    elif name in book.hubs or authority.issued(name) or authority.revoked(name):
        # Links know a hub by its name alone, so an old certificate would work again.
        raise ConcordanceError(f"the name {name} is or was in use; choose another")
    _check_free(authority, plan)
    if as_replica and not is_replica and len(book.consortium.hubs) >= MAX_HUBS:
        raise ConcordanceError(f"a consortium has at most {MAX_HUBS} replicas")
    like = like or authority.kit(book.consortium.hubs[0].name) / HUB_CONFIG
    if not like.exists():
        raise ConcordanceError(f"there is no {like}; name a replica's {HUB_CONFIG} with --like")
    model = read_settings(like, HubConfig)
    if model.consortium.id != authority.consortium.id:
        raise ConcordanceError(f"{like} belongs to another consortium")
    secret = read_secret(model)
    has_kit = (kit / HUB_CONFIG).exists()
    added = None if has_kit else (name, int(time.time() - BACKDATING.total_seconds()))

    def tell_of_kit(addresses: Addresses) -> None:
        if tell:
            tell(replace(addresses, added=added))

    keys, kits = None, _read_kits(authority) if as_replica else {}
    if as_replica and not is_replica:
        keys = (*book.consortium.keys, _kept_key(name, kit / SIGNING_KEY)), book.former
    places = [*_places_without(authority, name), _place(plan)]
    if is_replica and book.statement:  # a repeat, and writes may be waiting for this very replica
        addresses = authority.record(book.statement)
    else:
        addresses = authority.readdress(places, tell_of_kit, keys)
    _update_kits(authority, kits)
    if not has_kit:
        write_hub_keys(authority, name, secret, days)
        config = replace(
            model,
            name=name,
            data_dir=DATA,
            link_listen=plan.link_listen,
            http_listen=plan.http_listen,
            http_certificate=None,
            http_key=None,
            signing_key=SIGNING_KEY if as_replica else None,
            secret=SECRET,
            tls=KIT_FILES,
            consortium=authority.consortium,
            tokens=tuple(each for each in model.tokens if tokens is None or each.name in tokens),
            audit=model.audit and replace(model.audit, folder=AUDIT),
            spot_checks=None,
        )
        write_file(kit / FILE_NAME, authority.book.encoded.encode())
        write_settings(kit / HUB_CONFIG, config)
    return addresses


def follow_hubs(authority: Authority, client: Client) -> set[type]:
    """Takes the hubs' own list, which may be newer. Returns the kinds of reply that they gave."""
    for view in (outcomes := client.statuses().values()):
        if isinstance(view, Status):
            authority.book.follow(view.signed_addresses)
    return set(map(type, outcomes))


def may_hold_summaries(client: Client, name: str) -> bool:
    """Whether replicas know this answering-only hub, and none is known to have its summaries."""
    views = successes(client.statuses()).values()
    links = [
        each.connected and not any(alert.startswith("audit:") for alert in view.alerts)
        for view in views
        for each in view.answering_hubs
        if each.name == name
    ]
    return bool(links) and not any(links)


def require_summaries(authority: Authority, client: Client, name: str) -> None:
    """Refuses unless a replica soon has all of that hub's. Repeating a removal needs none."""
    until_s = time.monotonic() + _CATCH_UP_S
    while not authority.revoked(check_name(name)) and may_hold_summaries(client, name):
        if time.monotonic() >= until_s:
            raise ConcordanceError(
                f"no replica is level with {name}, so the summaries of its last answers may be "
                "only on its disk. Start it and let it link first. If it is lost or hacked, add "
                "--force. Nothing was changed"
            )
        time.sleep(_POLL_S)


def remove_hub(
    authority: Authority, name: str, tell: Tell | None = None, *, is_stolen: bool = False
) -> Addresses:
    """Sign a hub out for good, and if it is stolen, end its keys. A repeat changes nothing."""
    book, keys = authority.book, None
    own = [each for each in (*book.former, *book.consortium.keys) if each.name == check_name(name)]
    if own:
        if not (others := tuple(each for each in book.consortium.keys if each not in own)):
            raise ConcordanceError(f"{name} is the only replica; add another first")
        ended = (replace(each, is_ended=each.is_ended or is_stolen) for each in own)
        keys = others, (*(each for each in book.former if each not in own), *ended)
    kits = _read_kits(authority) if own else {}
    signed = authority.issued(name) + authority.revoked(name)
    if not (own or name in book.hubs or (name, "hub") in map(name_and_role, signed)):
        raise ConcordanceError(f"{name} is not one of the hubs: {', '.join(authority.book.hubs)}")
    addresses = authority.readdress(_places_without(authority, name), tell, keys)
    _update_kits(authority, {path: each for path, each in kits.items() if each.name != name})
    if signed:
        authority.revoke(name)
    return addresses


def begin_key(authority: Authority, name: str, tell: Tell | None = None) -> Addresses:
    """Puts a new signing key in a replica's kit. Its old one counts until `end_keys`."""
    book, path = authority.book, authority.kit(name) / SIGNING_KEY
    if not book.consortium.has_replica(name):
        raise ConcordanceError(f"{name} is no replica, and so has no signing key")
    kits, new = _read_kits(authority), _kept_key(name, draft := path.with_suffix(".next"))
    replicas = tuple(new if each.name == name else each for each in book.consortium.keys)
    former = *book.former, *(each for each in book.consortium.keys if each not in replicas)
    addresses = authority.readdress(_places_without(authority, ""), tell, (replicas, former))
    _update_kits(authority, kits)
    write_file(path, draft.read_bytes(), private=True)
    draft.unlink()
    return addresses


def end_keys(authority: Authority, client: Client, name: str, tell: Tell) -> Addresses:
    """Ends a replica's former signing keys, once it runs with its present one."""
    book = authority.book
    if not (book.consortium.has_replica(name) and any(e.name == name for e in book.former)):
        raise ConcordanceError(f"{name} is no replica that has had another key")
    in_use = {
        view.signing_key for view in successes(client.statuses()).values() if view.hub == name
    }
    if in_use != {book.hubs[name].signing_key}:
        raise ConcordanceError(f"restart {name} with its new {SIGNING_KEY} first; {UNCHANGED}")
    former = tuple(replace(e, is_ended=True) if e.name == name else e for e in book.former)
    return authority.readdress(_places_without(authority, ""), tell, (book.consortium.keys, former))


def update_profile(authority: Authority, path: Path) -> None:
    """Have a profile name every hub's present URL."""
    profile, urls = read_settings(path, Profile), [hub.url for hub in authority.book.hubs.values()]
    if all(url.startswith("http:") for url in profile.hubs):  # it needed no authority so far
        needs_one = any(url.startswith("https:") for url in urls)
        ca_file = authority.certificate_path.resolve() if needs_one else profile.ca_file
        profile = replace(profile, ca_file=ca_file)
    rewrite_settings(path, replace(profile, hubs=urls))


def _kept_key(name: str, path: Path) -> SigningKey:
    """It is on disk before any hub hears of it, so a command that was cut short can be repeated."""
    if not path.exists():
        write_file(path, key_pem(Ed25519PrivateKey.generate()), private=True)
    if not isinstance(key := read_key(path), Ed25519PrivateKey):
        raise ConcordanceError(f"{path} is not a signing key")
    return SigningKey(name, public_half(key))


def _read_kits(authority: Authority) -> dict[Path, HubConfig | NodeConfig]:
    """Before anything is signed, since one may be damaged."""
    kits = authority.directory / "kits"
    nodes = {path: read_settings(path, NodeConfig) for path in kits.glob(f"*/{NODE_CONFIG}")}
    hubs = {path: read_settings(path, HubConfig) for path in kits.glob(f"*/{HUB_CONFIG}")}
    return {**nodes, **hubs}


def _update_kits(authority: Authority, kits: dict[Path, HubConfig | NodeConfig]) -> None:
    for path, config in kits.items():
        write_settings(path, replace(config, consortium=authority.consortium))


def _check_free(authority: Authority, plan: HubPlan) -> None:
    for hub in authority.book.hubs.values():
        if hub.name != plan.name and (hub.link_address == plan.link_address or hub.url == plan.url):
            raise ConcordanceError(
                f"{hub.name} has that address; to share its machine, append other ports, as in "
                "NAME=HOST,link_listen=0.0.0.0:7401,http_listen=0.0.0.0:7444"
            )


def _place(hub: HubEntry | HubPlan) -> Place:
    return Place(hub.name, hub.link_address, hub.url)


def _places_without(authority: Authority, name: str) -> list[Place]:
    """A replica that never moved is left out, so a site's own address for it stands."""
    statement = authority.book.statement
    return [place for place in statement.hubs if place.name != name] if statement else []
