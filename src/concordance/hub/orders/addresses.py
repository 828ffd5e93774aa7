"""The standing order that says where the hubs are. wire/addresses.py says what it holds."""

import msgspec

from concordance.hub.orders.standing import StandingOrders, Values, key_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.addresses import AddressBook, Addresses, BadAddresses

_SWITCH = "addresses"


def ordered_addresses(orders: StandingOrders) -> str:
    """The signed statement, or nothing if no hub has ever moved."""
    return orders.of("switch").get(_SWITCH) or ""


def moving(book: AddressBook, addresses: Addresses) -> Values:
    """The order for a statement, or a refusal if it is forged or out of date."""
    encoded = msgspec.json.encode(addresses).decode()
    try:
        book.verified(encoded)
    except BadAddresses as error:
        raise HubRefusal("invalid_request", str(error)) from error
    if addresses.number < book.number:
        raise HubRefusal(
            "conflict", "the hubs know of a later move; is the authority's clock slow?"
        )
    return {key_of("switch", _SWITCH): encoded}


async def follow_moves(orders: StandingOrders, book: AddressBook) -> None:
    """Keep the book in step with the orders, until cancelled."""
    taken = ""
    while True:
        if (ordered := ordered_addresses(orders)) != taken:
            book.take(taken := ordered)
        await orders.changes.next()
