"""A restored backup's epochs, which wait beside the replica's own until they are known to belong.

If every disk was lost and the operator calibrated afresh, numbers began again at 1. The backup's
epochs are then older, whatever their numbers, and merging them would undo that calibration at every
hub. A replica that is empty, or missed it, can't tell. So it shows the backup's epochs to nobody
until it has copied one of them from another replica, or all that the others hold. One node's word
is not enough, since it may have been away since before the loss. In place of a replica that is out
of reach, that of K - A will do, if they prove the backup's last epoch current and a majority of
replicas hold no other.

The backup's pruning names one of its epochs, so that order waits too. Without it the orders would
seem to have lost something, and so the replica exchanges none meanwhile.
"""

import shutil
from collections.abc import Iterable

from concordance.durable import sync_path
from concordance.epoch import fence
from concordance.epoch.codec import decode_record
from concordance.epoch.state import Entry, State, entry_of, named_in
from concordance.epoch.store import STATE_FILE, DiskError, Store, record_name, records_among
from concordance.hub.ledger.standing import StandingOrders

FOLDER = "restored"
OTHER_HISTORY = (
    "this replica's epochs are of another history, as after calibrating on empty disks, so they "
    "stay, and none of the backup's is restored"
)


def waiting_place(store: Store) -> Store:
    """Where the epochs wait. Its state file is written last, and deleted first."""
    return Store(store.folder.parent / FOLDER, store.consortium_id)


def epochs_of(names: Iterable[str], state: State) -> set[Entry]:
    """The epochs that a disk or a backup has records of, or depends on."""
    return {*records_among(names), *named_in(state)}


def is_other_history(ours: State, on_disk: Iterable[Entry], backed_up: set[Entry]) -> bool:
    """Whether the backup knows nothing of the disk's epoch, though it would if they were kin."""
    settled, held = entry_of(ours.settled), set(on_disk)
    if settled not in held:  # a node may have shown it, from either history
        settled = max((each for each in held if each < settled), default=Entry())
    if not settled.number or settled in backed_up:
        return False
    shared = held & backed_up
    in_both = {each.number for each in held} & {each.number for each in backed_up}
    is_passed = any(each > settled for each in backed_up)
    return bool(in_both - {each.number for each in shared}) or (is_passed and not shared)


class RestoredEpochs:
    """Those that wait on one disk. Every method blocks."""

    def __init__(self, place: Store) -> None:
        self.place = place
        self.state = place.read_state()
        self.names = place.names()
        self.entries = epochs_of(self.names, self.state)
        self.orders = StandingOrders(place.folder.parent).entries
        self.settled = entry_of(self.state.settled)
        stored = place.read(record_name(self.settled))
        self.members = fence.membership(decode_record(stored)) if stored else None

    @classmethod
    def beside(cls, store: Store) -> "RestoredEpochs | None":
        """None if no restore has left any."""
        place = waiting_place(store)
        return cls(place) if (place.folder / STATE_FILE).exists() else None

    def delete(self) -> None:
        """Call once they are merged and on disk, or are known to be of another history."""
        try:
            (self.place.folder / STATE_FILE).unlink(missing_ok=True)
            sync_path(self.place.folder)
        except OSError as error:
            raise DiskError(f"cannot delete {self.place.folder}: {error.strerror}") from error
        shutil.rmtree(self.place.folder.parent, ignore_errors=True)
