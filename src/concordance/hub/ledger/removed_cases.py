"""Tombstones on the cases that an operator has removed, sealed for the nodes to keep.

A restore brings back any case that was removed after the backup. So each tombstone is an order,
whose version is the removal's *stamp*, and the nodes keep them all: see witnesses.py.

A calibration records the stamps that it *heeded*. If it has such a case all the same, that was
given again on purpose. Any other removal is carried out, however late it comes to light.

A stamp is a time in microseconds, since epochs' numbers start again after a loss of every disk. An
older one is the number of the first epoch without the case, and every later epoch has heeded it.

A *page* holds stamps with keyed hashes of cases' names, which no node can test. The newest
tombstones make one page, which compares as higher after each removal. From the oldest on, they also
fill *full* pages, which later removals leave as they are.

The pages also carry *endings*: tombstones on revoked tokens and erased diagnoses, which nothing
gives again. Their hashes start alike, so that no calibration need heed them. That leaves few bits,
so each ending has two.
"""

import hmac
import re
import struct
import time
from collections.abc import Collection, Iterable, Sequence, Set

from concordance.epoch.record import CalibrationQuestion
from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.wire.api import DEFAULT_SERVICE
from concordance.wire.catalogue import fold
from concordance.wire.messages import MAX_REMOVALS_BYTES, Order, name_of_page

_REMOVAL = struct.Struct(">Q8s")  # a stamp and a case
_END = bytes(_REMOVAL.size)  # so that a page compares as higher than any part of it
_SEAL_BYTES = 16
_IN_A_PAGE = (MAX_REMOVALS_BYTES - len(_END) - _SEAL_BYTES) // _REMOVAL.size
_PREFIX = key_of("removed-case", "")
ENDING = _PREFIX + b"end".hex()
LONE_STAMP = 1  # of an ending that an answering-only hub has given


def is_lone_ending(key: str, order: Order) -> bool:
    """Whether it is such an ending, and can do nothing but take trust away."""
    return order == Order(LONE_STAMP, None) and bool(re.fullmatch(ENDING + "[0-9a-f]{10}", key))


def clock_us() -> int:
    """The time, as stamps have it."""
    return time.time_ns() // 1000


def names_of(case: CalibrationQuestion, service: str = DEFAULT_SERVICE) -> tuple[str, str, str]:
    """What a tombstone on this case may bear: its id, or its wording in any service or in this."""
    return name_of_id(case.id), (wording := fold(case.question)), f"{wording} \0\0 {service}"


def name_of_id(id: str) -> str:
    """No wording can be taken for it."""
    return f"\0 {id}"


class RemovedCases:
    """Reads and writes those orders. They only ever rise, so they need no majority."""

    def __init__(self, orders: StandingOrders, secret: bytes) -> None:
        self._orders = orders
        self._key = hmac.digest(secret, b"removed cases", "sha256")
        self._orders_read = 0  # a place in `orders.log`
        self._cases: dict[str, tuple[int, bytes]] = {}  # each stamp and hash, by key
        self._endings: dict[str, tuple[int, bytes]] = {}
        self._newest = b""
        self._full: dict[bytes, bytes] = {}

    @property
    def sealed(self) -> bytes:
        """The page of the newest removals. Empty if there are none."""
        self._follow()
        return self._newest

    @property
    def full_pages(self) -> dict[bytes, bytes]:
        """By name, oldest first. With `sealed`, they hold every removal."""
        self._follow()
        return self._full

    @property
    def stamps(self) -> set[int]:
        """Those of all the removals that this hub knows of."""
        return {stamp for stamp, _ in self._since(0)}

    def new_stamp(self, now_us: int) -> int:
        """For a removal that is about to be made."""
        return max(now_us, max(self.stamps, default=0) + 1)

    def note(self, names: Iterable[str], stamp: int) -> None:
        """The cases of these names are removed, in an epoch that has heeded this stamp."""
        self._merge((stamp, self._hash(name)) for name in names)

    @property
    def endings(self) -> Set[str]:
        """The keys of all that this hub knows of."""
        self._follow()
        return self._endings.keys()

    def keys_of_ending(self, name: str) -> tuple[str, str]:
        """The orders, of no value, that end for good whatever has this name."""
        digits = hmac.digest(self._key, b"ending " + name.encode(), "sha256").hex()
        return ENDING + digits[:10], ENDING + digits[10:20]

    def end(self, names: Iterable[str], stamp: int) -> None:
        """Gives those orders, with no wait for a majority."""
        keys = (key for name in names for key in self.keys_of_ending(name))
        self._orders.merge(dict.fromkeys(keys, Order(stamp, None)))

    def has_ended(self, name: str) -> bool:
        """Whether this hub has those orders, from the replicas or from a node."""
        return all(key in self._orders.entries for key in self.keys_of_ending(name))

    def take(self, page: bytes) -> bool:
        """Takes a page that a node has shown, if it has the hubs' seal. Says whether it has."""
        body = page[:-_SEAL_BYTES]
        is_sealed = hmac.compare_digest(page, self._seal(body))
        if is_sealed and page != self.sealed:
            self._merge(_REMOVAL.iter_unpack(body.removesuffix(_END)))
        return is_sealed

    def has_any_after(self, made_in: int, heeded: Collection[int] = ()) -> bool:
        """Whether the calibration that was made in this epoch can hold a removed case."""
        return bool(self._unheeded(made_in, heeded))

    def among(self, names: Iterable[str], made_in: int, heeded: Collection[int] = ()) -> set[str]:
        """Those of that calibration's cases that were removed without its knowledge."""
        hashes = self._unheeded(made_in, heeded)
        return {each for each in names if self._hash(each) in hashes} if hashes else set()

    def _follow(self) -> None:
        log = self._orders.log
        if changed := {key for key in log[self._orders_read :] if key.startswith(_PREFIX)}:
            for key in changed:
                kind = self._endings if key.startswith(ENDING) else self._cases
                name = bytes.fromhex(key.removeprefix(_PREFIX))
                kind[key] = self._orders.entries[key].version, name
            every = sorted([*self._cases.values(), *self._endings.values()])
            ends = range(_IN_A_PAGE, len(every), _IN_A_PAGE)
            full = (self._page_of(every[end - _IN_A_PAGE : end]) for end in ends)
            self._full = {name_of_page(each): each for each in full}
            self._newest = self._page_of(every[-_IN_A_PAGE:])
        self._orders_read = len(log)

    def _page_of(self, oldest_first: Sequence[tuple[int, bytes]]) -> bytes:
        return self._seal(b"".join(_REMOVAL.pack(*each) for each in reversed(oldest_first)) + _END)

    def _unheeded(self, made_in: int, heeded: Collection[int]) -> set[bytes]:
        known = set(heeded)
        return {name for stamp, name in self._since(made_in) if stamp not in known}

    def _since(self, epoch: int) -> list[tuple[int, bytes]]:
        self._follow()
        return [each for each in self._cases.values() if each[0] > epoch]

    def _merge(self, removals: Iterable[tuple[int, bytes]]) -> None:
        self._orders.merge({_PREFIX + name.hex(): Order(stamp, None) for stamp, name in removals})

    def _hash(self, name: str) -> bytes:
        return hmac.digest(self._key, b"case " + fold(name).encode(), "sha256")[:8]

    def _seal(self, body: bytes) -> bytes:
        return body + hmac.digest(self._key, b"list " + body, "sha256")[:_SEAL_BYTES]
