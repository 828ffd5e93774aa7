"""Finds the earlier epochs that a draft must bridge, and keeps at hand those that bridges serve.

epoch/bridge.py has the theory.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable

from msgspec.structs import replace

from concordance.epoch.bridge import Holds
from concordance.epoch.record import FORMAT_VERSION, Bridged, EpochRecord, digest
from concordance.epoch.state import Entry
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.nodes.links import NodeLinks


class Bridges:
    """`read` gives an epoch from memory or any replica's disk, or None."""

    def __init__(
        self,
        hold_s: float,
        links: NodeLinks,
        read: Callable[[Entry], Awaitable[Epoch | None]],
        caught_in: Callable[[Epoch], set[str]],
    ) -> None:
        self.holds = Holds(hold_s)
        self.earlier: dict[Bridged, Epoch] = {}  # those that the epochs in memory bridge
        self._links = links
        self._read = read
        self._caught_in = caught_in

    async def from_parent(self, parent: Epoch | None, draft: Epoch) -> EpochRecord:
        """The draft's record, with all that it must bridge."""
        if parent is None or not self.holds.hold_s:
            return replace(draft.record, bridged=())
        own = Bridged(parent.record.number, digest(parent.record))
        epochs = {each: await self._load(each) for each in parent.record.bridged} | {own: parent}
        earlier = [
            (bridged, epoch.record)
            for each, epoch in epochs.items()
            if epoch and (bridged := self._fitted(each, epoch, draft))
        ]
        needed = self.holds.needed(draft.record, earlier, asyncio.get_running_loop().time())
        version = FORMAT_VERSION if needed else draft.record.format_version
        return replace(draft.record, bridged=needed, format_version=version)

    def has_one_to_end(self, record: EpochRecord) -> bool:
        """Whether a copy of this epoch could bridge fewer."""
        now_s = asyncio.get_running_loop().time()
        return any(self.holds.is_over(each, now_s) for each in record.bridged)

    async def load(self, record: EpochRecord) -> list[Epoch]:
        """Those that it bridges. Their members stay ready for its catalogue until `keep_only`."""
        epochs = []
        for each in record.bridged:
            if (epoch := await self._load(each)) is None:
                raise LookupError(f"it bridges epoch {each.number}, which no replica in reach has")
            self.earlier[each] = epoch
            epochs.append(epoch)
            if catalogue := epoch.calibration.catalogue:
                scorers = {e.name: e.fingerprint for e in epoch.record.members if e.fingerprint}
                self._links.want_catalogue(each, catalogue, scorers)
        return epochs

    def keep_only(self, records: Iterable[EpochRecord]) -> None:
        """Lets go of what none of these epochs bridges."""
        for each in self.earlier.keys() - {each for record in records for each in record.bridged}:
            if self.earlier.pop(each).calibration.catalogue:
                self._links.forget_catalogue(each)

    def scorers_to_keep(self, record: EpochRecord) -> tuple[dict[str, str], dict[str, str]]:
        """By member, the fingerprint to announce as in use, and another one to keep.

        A node lets the scorer in use go last of all, so an earlier rule's still counts as that.
        """
        own = {each.name: each.fingerprint for each in record.members}
        in_use, kept = dict(own), {each.name: each.fingerprint for each in record.kept}
        for bridged in reversed(record.bridged):
            for each in self.earlier[bridged].record.members:
                if each.fingerprint and own.get(each.name, "") not in ("", each.fingerprint):
                    in_use[each.name], kept[each.name] = each.fingerprint, own[each.name]
        return in_use, kept

    async def _load(self, bridged: Bridged) -> Epoch | None:
        return self.earlier.get(bridged) or await self._read(Entry(bridged.number, bridged.digest))

    def _fitted(self, bridged: Bridged, earlier: Epoch, draft: Epoch) -> Bridged | None:
        """With the members that have changed. None if it has promised nothing."""
        old = earlier.record
        if not old.is_answerable or why_unproven(*earlier):
            return None
        now = {each.name: each.fingerprint for each in draft.record.members}
        changed = self._caught_in(earlier).union(bridged.changed)
        # The draft has no scores of these to replay, so nothing would show that they had changed.
        changed.update(e.name for e in old.members if e.fingerprint and now.get(e.name) == "")
        return replace(bridged, changed=tuple(sorted(changed)))
