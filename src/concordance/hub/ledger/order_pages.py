"""The standing orders as sealed pages, for the nodes to keep: see witnesses.py.

A page is encrypted with the hubs' secret, so no node can read it. It is also signed by one replica,
since an answering-only hub has that secret and must not be able to make up an order. The same
orders always give the same pages, so a replica knows its own after a restart.

Keys are spread over *buckets*, of a page or more each, so that a change costs a node only a few
kilobytes. One order writes several keys that end in the same name, and those share a bucket. Pages
merge into a map as any replica's orders do, in any order and however old they are.

So a page of orders shows nothing about those that it lacks: a restored replica may have just made
it. Only a page with no orders, the *proof*, says that nodes once kept all that they had seen.

A backup may be from before some replica was added. That one's pages wait until its key is known.
"""

import hmac
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from concordance.hub.ledger.chain import RECEIPT
from concordance.hub.ledger.standing import PRUNINGS, StandingOrders, key_of
from concordance.wire.consortium import Consortium, SigningKey, is_signed
from concordance.wire.messages import MAX_REMOVAL_PAGES, MAX_REMOVALS_BYTES, Order, name_of_page

# The ledger's own items mean nothing apart from their chain, and removals have smaller pages.
# A lost pruning stays lost, or it could delete the only calibrations that a backup brings back.
_LEFT_OUT = "ledger/", RECEIPT, key_of("removed-case", ""), PRUNINGS
_FORMAT = b"orders 1"
_SIGNATURE_BYTES = 64
_ROOM_BYTES = MAX_REMOVALS_BYTES - 512  # for the pieces of one page
_PIECE_BYTES = 16 << 10
_KEYS_IN_A_BUCKET, _MOST_BUCKETS = 64, 256


class _Piece(NamedTuple):
    """An encoded key and order, or part of one that is too long for a page."""

    data: bytes
    place: int = 0
    of: int = 1
    whole: bytes = b""  # names the whole, if there are several parts


_decode_page = msgspec.msgpack.Decoder(tuple[str, list[_Piece]]).decode
_decode_entry = msgspec.msgpack.Decoder(tuple[str, Order]).decode


class OrderPages:
    """Makes this replica's pages, and reads any replica's. A hub with no key only reads."""

    def __init__(
        self,
        orders: StandingOrders,
        secret: bytes,
        consortium: Consortium,
        name: str,
        key: Ed25519PrivateKey | None,
    ) -> None:
        self.known: set[bytes] = set()  # the names of the pages whose orders the map includes
        self.has_proof = False  # this replica's, or another's that a node has shown
        self.unverified: dict[bytes, bytes] = {}  # sealed with the secret, by an unknown key
        self._orders = orders
        self._cipher = AESSIV(hmac.digest(secret, b"pages of orders", "sha512"))
        self._context = _FORMAT + consortium.id.encode()
        self.follow(consortium, ())
        self._name, self._key = name, key
        self._read = 0  # a place in the map's log
        self._keys: set[str] = set()
        self._buckets: list[set[str]] = []
        self._pages: list[dict[bytes, bytes]] = []  # by bucket
        self._own: dict[bytes, bytes] = {}
        self._proof: dict[bytes, bytes] = {}
        self._ever_own: set[bytes] = set()
        self._parts = defaultdict[bytes, dict[int, bytes]](dict)

    @property
    def own(self) -> dict[bytes, bytes]:
        """By name, the pages that hold this replica's orders as they are now."""
        if self._key and (self._read < len(self._orders.log) or not self._buckets):
            self._follow()
        return self._own

    def add_proof(self) -> None:
        """Nodes keep all the orders that they have seen, and will keep every one from now on."""
        if self._key and not self._proof:
            self._proof = {name_of_page(page := self._seal([])): page}
            self._own, self.has_proof = self._own | self._proof, True

    def follow(self, consortium: Consortium, former: tuple[SigningKey, ...]) -> None:
        """Takes the replicas' keys. A former replica's pages are dropped by any other."""
        self._consortium, self._signers = consortium, (*consortium.keys, *former)
        waiting, self.unverified = self.unverified, {}
        for page in waiting.values():
            self.take(page)

    def outdated(self, names: Iterable[bytes]) -> set[bytes]:
        """Those that this replica once signed, and that `own` now makes needless."""
        return self._ever_own.intersection(names).difference(self.own)

    def take(self, page: bytes) -> bool:
        """Merges the orders of a page that a node has shown, if it is real. Says whether it is."""
        signature, sealed = page[:_SIGNATURE_BYTES], page[_SIGNATURE_BYTES:]
        try:
            signer, pieces = _decode_page(self._cipher.decrypt(sealed, [self._context]))
        except (InvalidTag, ValueError, msgspec.DecodeError):
            return False
        keys = (each for each in self._signers if each.name == signer)
        key = next((e for e in keys if is_signed(self._context + sealed, signature, [e])), None)
        if key is None:
            if len(self.unverified) < MAX_REMOVAL_PAGES:
                self.unverified[name_of_page(page)] = page
            return False
        if not key.is_ended:
            self._orders.merge(dict(map(_decode_entry, self._joined(pieces))))
            self.has_proof |= not pieces
        self.known.add(name := name_of_page(page))
        is_lasting = not pieces and key in self._consortium.keys
        if not is_lasting and (signer == self._name or not self._consortium.has_replica(signer)):
            self._ever_own.add(name)
        return True

    def _joined(self, pieces: list[_Piece]) -> Iterator[bytes]:
        for piece in pieces:
            parts = self._parts[piece.whole] if piece.whole else {}
            parts[piece.place] = piece.data
            if len(parts) == piece.of:
                yield b"".join(data for _, data in sorted(parts.items()))

    def _follow(self) -> None:
        log = self._orders.log
        changed = {key for key in log[self._read :] if not key.startswith(_LEFT_OUT)}
        self._read = len(log)
        self._keys |= changed
        count = min(1 << (len(self._keys) // _KEYS_IN_A_BUCKET).bit_length(), _MOST_BUCKETS)
        stale = set[int]()
        if count != len(self._buckets):
            self._buckets, self._pages = [set() for _ in range(count)], [{}] * count
            changed, stale = self._keys, set(range(count))
        for key in changed:
            self._buckets[at := zlib.crc32(key.rpartition("/")[2].encode()) % count].add(key)
            stale.add(at)
        for at in stale:
            pages = map(self._seal, _in_pages(self._pieces(self._buckets[at])))
            self._pages[at] = made = {name_of_page(page): page for page in pages}
            self._ever_own.update(made)
            self.known.update(made)
        if stale:
            parts = *self._pages, self._proof
            self._own = {name: page for each in parts for name, page in each.items()}

    def _pieces(self, keys: set[str]) -> Iterator[_Piece]:
        for key in sorted(keys):
            data = msgspec.msgpack.encode((key, self._orders.entries[key]))
            starts = range(0, len(data), _PIECE_BYTES)
            whole = name_of_page(data) if len(starts) > 1 else b""
            for place, start in enumerate(starts):
                yield _Piece(data[start : start + _PIECE_BYTES], place, len(starts), whole)

    def _seal(self, pieces: list[_Piece]) -> bytes:
        assert self._key
        sealed = self._cipher.encrypt(msgspec.msgpack.encode((self._name, pieces)), [self._context])
        return self._key.sign(self._context + sealed) + sealed


def _in_pages(pieces: Iterable[_Piece]) -> Iterator[list[_Piece]]:
    page, size_bytes = list[_Piece](), 0
    for piece in pieces:
        needed_bytes = len(msgspec.msgpack.encode(piece))
        if size_bytes + needed_bytes > _ROOM_BYTES:
            yield page
            page, size_bytes = [], 0
        page.append(piece)
        size_bytes += needed_bytes
    if page:
        yield page
