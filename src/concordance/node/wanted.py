"""Which of its snapshots a node wants. It opens those, and deletes the rest.

Snapshots go by their folders' names, which sort by age. Nothing here knows disks or clocks.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

# The next calibration takes the newest. One that has just begun may have taken the one before.
_NEWEST_KEPT = 2


@dataclass
class Use:
    """What a node knows of how the hubs use its snapshots."""

    name: str | None  # of the one in use
    unsure: set[str]  # those that an epoch may have taken before this start, until the hubs say
    fingerprint: str = ""  # that the pinned epoch names
    fallback: str = ""  # the fingerprint that the hubs may go back to
    epoch: int = 0
    scored: set[str] = field(default_factory=set)  # for a calibration
    calibrated: set[str] = field(default_factory=set)  # scored before the last change of epoch

    def hear(self, fingerprint: str, fallback: str, epoch: int, is_confirmed: bool) -> None:
        """An epoch with no fingerprint for this node leaves the last ones as they were."""
        if fingerprint:
            self.fingerprint, self.fallback = fingerprint, fallback
        if epoch != self.epoch:
            self.epoch, self.calibrated = epoch, self.scored.copy()
        if is_confirmed:
            self.unsure.clear()

    def settle(self, twins: Collection[str], with_excluded: Collection[str]) -> None:
        """Chooses among those that have the epoch's fingerprint, as the same notes give.

        A later one takes over at a calibration, so that until then its run can be undone.
        """
        self.name = max(
            [each for each in twins if each not in with_excluded] or twins,
            key=lambda each: (each in self.calibrated or each == self.name, each),
        )

    def wanted(self, known: Mapping[str, set[str]], with_excluded: Collection[str]) -> list[str]:
        """The most urgent first. `known` has every snapshot, with the fingerprints found so far."""
        names, found = sorted(known, reverse=True), set[str]().union(*known.values())
        used, is_settled = self.name or "", self.fingerprint in found
        later = [each for each in names if each > used or not is_settled]
        earlier = [each for each in names if each < used and each not in with_excluded]
        wanted = [each for each in names if each == self.name] + later[:_NEWEST_KEPT]
        wanted += [each for each in later if each in self.scored][:_NEWEST_KEPT]
        spares = [e for e in names if self.fallback in known[e] and e not in with_excluded]
        wanted += spares[-1:]
        if not is_settled:
            wanted += [each for each in names if self.fingerprint and not known[each]] + earlier
        elif self.fallback and self.fallback not in found:
            wanted += [each for each in earlier if not known[each]]
        return list(dict.fromkeys(wanted + [each for each in later if each in self.unsure]))
