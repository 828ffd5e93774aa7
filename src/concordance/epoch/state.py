"""What a replica keeps on disk, and how two such states merge.

Every field only rises, and merging takes the higher of each. So a late, repeated or restored state
does no harm, and one operation serves for voting, catching up, recovery and restoring a backup.
"""

import msgspec

from concordance.wire.activation import Activation

CONTESTED = ""


class Entry(msgspec.Struct, frozen=True, order=True, array_like=True):
    """An epoch's number and the digest of its record."""

    number: int = 0
    digest: bytes = b""


class Promise(msgspec.Struct, frozen=True, array_like=True):
    """The highest number reserved, and the one run of one hub that may write under it."""

    number: int = 0
    holder: str = CONTESTED


class State(msgspec.Struct, frozen=True):
    """All that a replica has promised and learned. It is the content of the file `state`."""

    promise: Promise = Promise()
    written: Entry = Entry()  # the highest record proposed, whether or not it was saved
    stored: Activation | None = None  # the highest activation, perhaps on this replica alone
    settled: Activation | None = None  # the highest known to be on a majority: nodes may see it
    fenced: int = 0  # the highest epoch known to have closed the memberships before it


def entry_of(activation: Activation | None) -> Entry:
    """The number and digest that an activation names, or the lowest entry for none."""
    return Entry(activation.number, activation.digest) if activation else Entry()


def named_in(state: State) -> list[Entry]:
    """The epochs that a state depends on, oldest first."""
    return sorted({entry_of(state.settled), entry_of(state.stored), state.written} - {Entry()})


def activated(activation: Activation) -> State:
    """All that follows from an activation's existence."""
    return State(Promise(activation.number), entry_of(activation), activation)


def merge(ours: State, theirs: State) -> State:
    """The higher of the two states, field by field."""
    return State(
        _merge_promises(ours.promise, theirs.promise),
        max(ours.written, theirs.written),
        max(ours.stored, theirs.stored, key=entry_of),
        max(ours.settled, theirs.settled, key=entry_of),
        max(ours.fenced, theirs.fenced),
    )


def _merge_promises(ours: Promise, theirs: Promise) -> Promise:
    if ours.number == theirs.number and ours != theirs:
        return Promise(ours.number, CONTESTED)
    return ours if ours.number >= theirs.number else theirs
