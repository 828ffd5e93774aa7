"""The standing order that says where the hubs are. wire/addresses.py says what it holds.

Links know a hub by its name alone, so a removed hub's kit would work again if its name returned.
Each removal is therefore an order of its own, which no later statement replaces. Replicas may not
know of a removal, after a restore or an upgrade, so an addition also ends earlier certificates.
"""

from contextlib import suppress

import msgspec
from msgspec.structs import replace

from concordance.hub.ledger.standing import StandingOrders, Values, key_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.addresses import AddressBook, Addresses, BadAddresses
from concordance.wire.api import UNCHANGED
from concordance.wire.tls import Identity

_SWITCH = "addresses"


def ordered_addresses(orders: StandingOrders) -> str:
    """The signed statement, or nothing if no hub was ever moved or added."""
    return orders.of("switch").get(_SWITCH) or ""


def stored_as(addresses: Addresses) -> str:
    """A request's statement, without what only a request has."""
    return msgspec.json.encode(replace(addresses, replaces=None, added=None)).decode()


def moving(book: AddressBook, orders: StandingOrders, addresses: Addresses) -> Values:
    """The order for a statement, or a refusal if it is forged or out of date."""
    book.follow(ordered_addresses(orders))  # it may have only just arrived
    encoded = stored_as(addresses)
    try:
        book.verified(encoded)
    except BadAddresses as error:
        raise HubRefusal("invalid_request", str(error)) from error
    if addresses.number < book.number:
        raise HubRefusal(
            "conflict", "the hubs know of a later change; is the authority's clock slow?"
        )
    is_overtaken = addresses.replaces is not None and addresses.replaces < book.number
    if is_overtaken and encoded != book.encoded:
        raise HubRefusal("conflict", f"another change of hubs came first; {UNCHANGED}")
    names = {place.name for place in addresses.hubs}
    if back := ", ".join(sorted(filter(orders.of("removed-hub").get, names))):
        detail = f"{back} was removed for good, and its old kit would work again"
        raise HubRefusal("conflict", f"{detail}; choose another name")
    before = _ordered(book, orders)
    listed = {*book.hubs, *(place.name for place in (before.hubs if before else ()))}
    listed |= {each.name for each in book.former}
    removed = listed - names - {each.name for each in addresses.replicas or book.consortium.keys}
    values = {key_of("removed-hub", name): "removed" for name in sorted(removed)}
    if addresses.added and addresses.added[0] in names - book.hubs.keys():
        values[key_of("added-hub", addresses.added[0])] = str(addresses.added[1])
    return {key_of("switch", _SWITCH): encoded} | values


def is_of_former_hub(orders: StandingOrders, peer: Identity) -> bool:
    """Whether its certificate is from before the present hub of that name was added."""
    added_s = int(orders.of("added-hub").get(peer.name) or 0)
    return peer.role == "hub" and peer.valid_from_s < added_s


def _ordered(book: AddressBook, orders: StandingOrders) -> Addresses | None:
    with suppress(BadAddresses):
        return book.verified(ordered_addresses(orders))
    return None


def unordered(book: AddressBook, orders: StandingOrders) -> Values:
    """The order for the book's statement, if the orders have only an older one.

    So it is after a restore, or a theft. Only the orders reach a backup, or bar a removed name.
    """
    number = ordered.number if (ordered := _ordered(book, orders)) else 0
    return moving(book, orders, book.statement) if book.statement and number < book.number else {}
