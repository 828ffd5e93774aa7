"""Finds the earlier epochs that a draft must bridge, and keeps at hand those that bridges serve.

epoch/bridge.py has the theory.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.bridge import Holds
from concordance.epoch.record import OF_0_7_0, Bridged, EpochRecord, digest
from concordance.epoch.reserve import differ_in_reserve
from concordance.epoch.state import Entry
from concordance.epoch.suspension import stops
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.nodes.links import NodeLinks


class Bridges:
    """Each service has its own. `read` gives one from memory or any replica's disk, or None."""

    def __init__(
        self,
        hold_s: float,
        links: NodeLinks,
        read: Callable[[Entry, str], Awaitable[Epoch | None]],
        caught_in: Callable[[Epoch], set[str]],
    ) -> None:
        self.hold_s = hold_s
        self.holds = defaultdict[str, Holds](lambda: Holds(hold_s))  # by service
        self.earlier: dict[tuple[str, Bridged], Epoch] = {}  # that the epochs in memory bridge
        self._links = links
        self._read = read
        self._caught_in = caught_in

    async def from_parent(self, parent: Epoch | None, draft: Epoch) -> EpochRecord:
        """The draft's record, with all that it must bridge."""
        if parent is None or not self.hold_s:
            return replace(draft.record, bridged=())
        own, service = Bridged(parent.record.number, digest(parent.record)), parent.record.service
        epochs = {each: await self._load(service, each) for each in parent.record.bridged}
        epochs[own] = parent
        earlier = [
            (bridged, epoch.record)
            for each, epoch in epochs.items()
            if epoch and (bridged := self._fitted(each, epoch, draft))
        ]
        now_s = asyncio.get_running_loop().time()
        needed = self.holds[service].needed(draft.record, earlier, now_s)
        version = max(draft.record.format_version, OF_0_7_0 if needed else 0)
        return replace(draft.record, bridged=needed, format_version=version)

    def has_one_to_end(self, record: EpochRecord) -> bool:
        """Whether a copy of this epoch could bridge fewer."""
        now_s = asyncio.get_running_loop().time()
        return any(self.holds[record.service].is_over(each, now_s) for each in record.bridged)

    async def load(self, record: EpochRecord) -> list[Epoch]:
        """Those that it bridges. Their members stay ready for its catalogue until `keep_only`."""
        epochs = []
        for each in record.bridged:
            if (epoch := await self._load(record.service, each)) is None:
                raise LookupError(f"it bridges epoch {each.number}, which no replica in reach has")
            self.earlier[record.service, each] = epoch
            epochs.append(epoch)
            if catalogue := epoch.calibration.catalogue:
                scorers = {e.name: e.fingerprint for e in epoch.record.members if e.fingerprint}
                self._links.want_catalogue((record.service, each), catalogue, scorers)
        return epochs

    def keep_only(self, records: Iterable[EpochRecord]) -> None:
        """Lets go of what none of these epochs bridges."""
        wanted = {(record.service, each) for record in records for each in record.bridged}
        for each in self.earlier.keys() - wanted:
            if self.earlier.pop(each).calibration.catalogue:
                self._links.forget_catalogue(each)

    def scorers_to_keep(
        self, records: Sequence[EpochRecord]
    ) -> tuple[dict[str, str], dict[str, str]]:
        """By member, the fingerprint to announce as in use, and another one to keep.

        A node lets the scorer in use go last of all, so an earlier rule's still counts as that.
        """
        own = {e.name: e.fingerprint for record in records for e in record.members if e.fingerprint}
        in_use, kept = dict(own), {e.name: e.fingerprint for record in records for e in record.kept}
        bridged = [(record.service, each) for record in records for each in record.bridged]
        for key in sorted(bridged, key=lambda key: -key[1].number):
            for each in self.earlier[key].record.members:
                if each.fingerprint and own.get(each.name, "") not in ("", each.fingerprint):
                    in_use[each.name], kept[each.name] = each.fingerprint, own[each.name]
        return in_use, kept

    async def _load(self, service: str, bridged: Bridged) -> Epoch | None:
        entry = Entry(bridged.number, bridged.digest)
        return self.earlier.get((service, bridged)) or await self._read(entry, service)

    def _fitted(self, bridged: Bridged, earlier: Epoch, draft: Epoch) -> Bridged | None:
        """With the members that have changed. None if it promised nothing, or needs no bridge."""
        old = earlier.record
        if not old.is_answerable or why_unproven(*earlier):
            return None
        if stops(old, draft.record.suspended) or differ_in_reserve(old, draft.record):
            return None
        now = {each.name: each.fingerprint for each in draft.record.members}
        changed = self._caught_in(earlier).union(bridged.changed)
        # The draft has no scores of these to replay, so nothing would show that they had changed.
        changed.update(e.name for e in old.members if e.fingerprint and now.get(e.name) == "")
        return replace(bridged, changed=tuple(sorted(changed)))
