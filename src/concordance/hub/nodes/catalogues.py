"""The catalogues that a hub wants its nodes to be ready for, and the pieces that they pull."""

from collections import defaultdict
from collections.abc import Mapping

from concordance.wire.bucket import Bucket
from concordance.wire.catalogue import MAX_CATALOGUE_BYTES, Catalogue
from concordance.wire.frames import Violation
from concordance.wire.messages import CataloguePiece, CataloguePull, Preparation

# A node pulls each catalogue once after each start. The limit is by name, so it outlasts a link.
_BYTES_PER_S = 1 << 20
_BYTES_AT_ONCE = 4 * MAX_CATALOGUE_BYTES


class CatalogueSupply:
    """Holds each wish under a key, so that epochs and a calibration can each have one."""

    def __init__(self) -> None:
        self._wishes: dict[object, tuple[Catalogue, Mapping[str, str]]] = {}
        self._allowances: dict[str, Bucket] = defaultdict(
            lambda: Bucket(_BYTES_PER_S, _BYTES_AT_ONCE)
        )

    def want(self, key: object, catalogue: Catalogue, fingerprints: Mapping[str, str]) -> None:
        """Want each named node to prepare the catalogue for the scorer with its fingerprint.

        An empty fingerprint stands for the node's newest scorer, as it does in a question.
        """
        self._wishes[key] = catalogue, fingerprints

    def forget(self, key: object) -> None:
        """Withdraws the wish that was made under this key."""
        self._wishes.pop(key, None)

    def wanted_of(self, name: str, newest: str) -> tuple[Preparation, ...]:
        """The catalogues that this node should prepare, each with the scorer to use."""
        wanted = (
            Preparation(fingerprint, catalogue.digest)
            for catalogue, fingerprints in self._wishes.values()
            if name in fingerprints and (fingerprint := fingerprints[name] or newest)
        )
        return tuple(dict.fromkeys(wanted))

    def piece(self, name: str, pull: CataloguePull, now_s: float) -> CataloguePiece:
        """Only a node that should prepare a catalogue gets any of it."""
        encoded = b""
        for catalogue, fingerprints in self._wishes.values():
            if catalogue.digest == pull.catalogue and name in fingerprints:
                encoded = catalogue.encoded
        data = encoded[pull.offset : pull.offset + pull.size]
        if not self._allowances[name].take(now_s, len(data)):
            raise Violation("pulled the catalogue far too often")
        return CataloguePiece(pull.catalogue, pull.offset, len(encoded), data)
