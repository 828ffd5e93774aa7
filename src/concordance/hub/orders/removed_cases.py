"""The cases that an operator has removed, which the nodes remember in case the hubs' disks go.

A restore brings back any case that was removed after the backup. So each removal is also an order,
whose version is the removal's *stamp*. Hubs pass a sealed list of them to the nodes, and a node
stores the highest list that it is given, and shows it whenever it links.

A calibration records the stamps that it *heeded*. If it has such a case all the same, that was
given again on purpose. Any other removal is carried out, however late it comes to light.

A stamp is a time in microseconds, since epochs' numbers start again after a loss of every disk. An
older one is the number of the first epoch without the case, and every later epoch has heeded it.

The list holds keyed hashes of cases' names, which no node can test. See hub/cases/removals.py.
"""

import hmac
import struct
from collections.abc import Collection, Iterable

from concordance.hub.orders.standing import StandingOrders, key_of
from concordance.wire.catalogue import fold
from concordance.wire.messages import MAX_REMOVALS_BYTES, Order

_REMOVAL = struct.Struct(">Q8s")  # a stamp and a case
_END = bytes(_REMOVAL.size)  # so that a list compares as higher than any part of it
_SEAL_BYTES = 16
_MOST = (MAX_REMOVALS_BYTES - len(_END) - _SEAL_BYTES) // _REMOVAL.size
_PREFIX = key_of("removed-case", "")


class RemovedCases:
    """Reads and writes those orders. They only ever rise, so they need no ballots."""

    def __init__(self, orders: StandingOrders, secret: bytes) -> None:
        self._orders = orders
        self._key = hmac.digest(secret, b"removed cases", "sha256")
        self._orders_read = 0  # a place in `orders.log`
        self._sealed = b""

    @property
    def sealed(self) -> bytes:
        """The newest removals, for nodes to keep. Empty if there are none."""
        log = self._orders.log
        if any(key.startswith(_PREFIX) for key in log[self._orders_read :]):
            newest = sorted(self._since(0), reverse=True)[:_MOST]
            self._sealed = self._seal(b"".join(_REMOVAL.pack(*each) for each in newest) + _END)
        self._orders_read = len(log)
        return self._sealed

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

    def take(self, sealed: bytes) -> None:
        """Takes the list that a node has shown, if it has the hubs' seal."""
        body = sealed[:-_SEAL_BYTES]
        if sealed != self.sealed and hmac.compare_digest(sealed, self._seal(body)):
            self._merge(_REMOVAL.iter_unpack(body.removesuffix(_END)))

    def has_any_after(self, made_in: int, heeded: Collection[int] = ()) -> bool:
        """Whether the calibration that was made in this epoch can hold a removed case."""
        return bool(self._unheeded(made_in, heeded))

    def among(self, names: Iterable[str], made_in: int, heeded: Collection[int] = ()) -> set[str]:
        """Those of that calibration's cases that were removed without its knowledge."""
        hashes = self._unheeded(made_in, heeded)
        return {each for each in names if self._hash(each) in hashes} if hashes else set()

    def _unheeded(self, made_in: int, heeded: Collection[int]) -> set[bytes]:
        known = set(heeded)
        return {name for stamp, name in self._since(made_in) if stamp not in known}

    def _since(self, epoch: int) -> list[tuple[int, bytes]]:
        entries, names = self._orders.entries, self._orders.of("removed-case")
        removals = ((entries[_PREFIX + name].version, bytes.fromhex(name)) for name in names)
        return [each for each in removals if each[0] > epoch]

    def _merge(self, removals: Iterable[tuple[int, bytes]]) -> None:
        self._orders.merge({_PREFIX + name.hex(): Order(stamp, None) for stamp, name in removals})

    def _hash(self, name: str) -> bytes:
        return hmac.digest(self._key, b"case " + fold(name).encode(), "sha256")[:8]

    def _seal(self, body: bytes) -> bytes:
        return body + hmac.digest(self._key, b"list " + body, "sha256")[:_SEAL_BYTES]
