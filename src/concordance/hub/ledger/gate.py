"""What the maps' keys hold, and the gate that every request's write passes first.

Whatever is saved is read by every hub, and copied to every new replica, for good. So a write is
refused unless each value decodes by its readers' own type, and all of it fits a frame between hubs.
Readers come here too, so that a value which was stored with no such check stops no other.
"""

import logging
from functools import lru_cache
from typing import Any

import msgspec

from concordance.hub.config import TokenEntry
from concordance.hub.ledger.chain import Values
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import MAX_CANDIDATE_CHARACTERS, UNCHANGED, Candidate, Issuer

log = logging.getLogger(__name__)

_MOST_KEY_CHARACTERS = 2_000
_MOST_BYTES = 1 << 20  # of one write, as the ledger's head has it


class Draw(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """How an answer came to be sampled."""

    chance: float
    cases: str  # names the labelled questions behind the answer's epoch
    fewest_words: int = 0  # before 0.7.0, no question under the epoch's limit could be drawn
    ticket: str = ""
    ahead_ms: int = 0  # of its hub's clock, against the nodes'


class Confirmation(msgspec.Struct, frozen=True, array_like=True):
    """An answer's diagnosis."""

    asker: str  # the name of the token that asked
    diagnosis: Candidate
    covered: bool  # whether the set that came back held it
    question: str | None  # kept only for a sampled answer
    is_repeat: bool  # the same token had asked the same question shortly before
    set_is_gone: bool = False  # it was corrected after its summary had gone, so counts as a miss


_TYPES: dict[str, Any] = {
    "sampled": Draw,
    "confirmed": Confirmation,
    "issuer": Issuer,
    "token": TokenEntry,
    **dict.fromkeys(
        ("expiring-token", "reading-token", "limited-token"), tuple[TokenEntry, int | None]
    ),
}
_DECODERS = {kind: msgspec.json.Decoder(each).decode for kind, each in _TYPES.items()}


def require_storable(values: Values) -> None:
    """Refuses a write that some hub could not read, or could not copy."""
    is_long = any(len(key) > _MOST_KEY_CHARACTERS for key in values)
    if is_long or len(msgspec.json.encode(values)) > _MOST_BYTES:
        raise HubRefusal("too_large", f"this is more than hubs save in one write; {UNCHANGED}")
    for key, value in values.items():
        if value and (decode := _DECODERS.get(key.partition("/")[0])):
            try:
                decode(value)
            except msgspec.DecodeError as error:
                detail = f"hubs could not read this back ({error}); {UNCHANGED}"
                raise HubRefusal("invalid_request", detail) from None


def read(key: str, value: str | None) -> Any:
    """The value as its key's type. None if there is none, or it can't be read."""
    try:
        return _DECODERS[key.partition("/")[0]](value) if value else None
    except msgspec.DecodeError:
        return _mended(key, value or "")


def _mended(key: str, value: str) -> Confirmation | None:
    """A diagnosis that was stored past its limit is cut to that. No set can have held it."""
    try:
        asker, named, *rest = msgspec.json.decode(value)
        cut = {"text": named["text"][:MAX_CANDIDATE_CHARACTERS]}
        return msgspec.convert([asker, cut, *rest], Confirmation)
    except (msgspec.DecodeError, ValueError, TypeError, KeyError):
        _say_unreadable(key[:100])
        return None


@lru_cache(1_024)
def _say_unreadable(key: str) -> None:
    log.error("the value of %r can't be read, so it counts for nothing", key)
