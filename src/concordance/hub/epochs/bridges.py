"""Finds the earlier epochs that a draft must bridge, and keeps at hand those that bridges serve.

epoch/bridge.py has the theory.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.bridge import Holds, Removals, standing_in
from concordance.epoch.record import OF_0_7_0, Bridged, EpochRecord, digest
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
        first_to_use: Callable[[EpochRecord], Awaitable[int]],
    ) -> None:
        self.hold_s = hold_s
        self.holds = defaultdict[str, Holds](lambda: Holds(hold_s))  # by service
        self.removals = Removals(hold_s)
        self.earlier: dict[tuple[str, Bridged], Epoch] = {}  # that the epochs in memory bridge
        self._links = links
        self._read = read
        self._caught_in = caught_in
        self._first_to_use = first_to_use
        self._calibrated_in: dict[tuple[str, int], int] = {}  # for each epoch of those bridges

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
        needed = (holds := self.holds[service]).needed(draft.record, earlier, now_s)
        if any(not (epoch or holds.is_over(each, now_s)) for each, epoch in epochs.items()):
            others = (each for each in needed if each.number != own.number)
            needed = *others, standing_in(parent.record)  # for one that is out of reach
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
        for own in [record, *(epoch.record for epoch in epochs)] if epochs else ():
            self._calibrated_in[own.service, own.number] = await self._first_to_use(own)
        return epochs

    def keep_only(self, records: Iterable[EpochRecord]) -> None:
        """Lets go of what none of these epochs bridges."""
        bridges = [each for each in records if each.bridged]
        numbers = {e.number for e in bridges} | {e.number for each in bridges for e in each.bridged}
        self._calibrated_in = {k: n for k, n in self._calibrated_in.items() if k[1] in numbers}
        wanted = {(record.service, each) for record in bridges for each in record.bridged}
        for each in self.earlier.keys() - wanted:
            if self.earlier.pop(each).calibration.catalogue:
                self._links.forget_catalogue(each)

    def scorers_to_keep(
        self, records: Sequence[EpochRecord]
    ) -> tuple[dict[str, str], dict[str, str]]:
        """By member, the fingerprint to announce as in use, and another one to keep.

        A node keeps the scorer in use and its newest ones, but drops any other that holds excluded
        patients. So in a bridge the oldest counts as in use. After a `revert`, it is its own.
        """
        own = {e.name: e.fingerprint for record in records for e in record.members if e.fingerprint}
        in_use, kept = dict(own), {e.name: e.fingerprint for record in records for e in record.kept}

        def age(record: EpochRecord) -> tuple[int, int]:
            return self._calibrated_in[record.service, record.number], record.number

        pairs = [(self.earlier[r.service, e].record, r) for r in records for e in r.bridged]
        for earlier, record in sorted(pairs, key=lambda pair: age(pair[0]), reverse=True):
            for each in earlier.members:
                if each.fingerprint and own.get(each.name, "") not in ("", each.fingerprint):
                    both = each.fingerprint, own[each.name]
                    is_older = age(earlier) < age(record)
                    in_use[each.name], kept[each.name] = both if is_older else both[::-1]
        return in_use, kept

    async def _load(self, service: str, bridged: Bridged) -> Epoch | None:
        entry = Entry(bridged.number, bridged.digest)
        return self.earlier.get((service, bridged)) or await self._read(entry, service)

    def _fitted(self, bridged: Bridged, earlier: Epoch, draft: Epoch) -> Bridged | None:
        """With the members that have changed. None if it promised nothing, or needs no bridge."""
        old = earlier.record
        if not old.is_answerable or why_unproven(*earlier):
            return None
        if stops(old, draft.record.suspended):
            return None
        now = {each.name: each.fingerprint for each in draft.record.members}
        changed = self._caught_in(earlier).union(bridged.changed)
        # The draft has no scores of these to replay, so nothing would show that they had changed.
        changed.update(e.name for e in old.members if e.fingerprint and now.get(e.name) == "")
        return replace(bridged, changed=tuple(sorted(changed)))
