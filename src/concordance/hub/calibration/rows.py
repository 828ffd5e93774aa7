"""Scores only the members that have changed, and keeps the others' rows of the calibration.

An honest row depends only on that node's scorer and the cases, so the result is what scoring them
all would give. But each new row takes the risk of a poor calibration again. tries.py counts them,
and merge/rank.py pays for the count. There is no I/O and no clock here.
"""

from collections.abc import Collection, Container, Iterator, Sequence

from msgspec.structs import replace

from concordance.epoch.record import CalibrationQuestion, Member, ScoredQuestion
from concordance.hub.cases.identity import with_ids
from concordance.hub.consensus.archive import Epoch


class Rows:
    """Which rows of an epoch stay when its members become `wanted`, and which are scored."""

    def __init__(self, stored: Epoch, wanted: Sequence[Member]) -> None:
        """A member with no fingerprint keeps its row."""
        self._record, self._calibration = record, _ = stored
        self._wanted = wanted
        before = {each.name: each for each in record.members}
        was_down = record.down
        self.members = tuple(e if e.fingerprint else before.get(e.name, e) for e in wanted)
        self.names = [
            each.name
            for each in wanted
            if each.fingerprint and (each != before.get(each.name) or each.name in was_down)
        ]
        staying = {each.name for each in wanted}
        self.still_down = was_down & staying - set(self.names)
        kept = staying - set(self.names)
        self.noises = [(name, each) for name, each in self._calibration.noises if name in kept]
        self.changes = len(self.names) + len(before.keys() - staying)
        self.is_possible = staying <= {*before, *self.names}

    def keeping(self, names: Collection[str]) -> "Rows":
        """With these members' rows left as they are."""
        wanted = [replace(e, fingerprint="") if e.name in names else e for e in self._wanted]
        return Rows(Epoch(self._record, self._calibration), wanted)

    @property
    def is_worthwhile(self) -> bool:
        """Whether most rows stay."""
        return 0 < 2 * self.changes <= len(self.members) and self.is_possible

    @property
    def note(self) -> str:
        """For the report."""
        return f"Only the members that have changed were scored: {', '.join(self.names) or 'none'}"

    def stored(self, cases: Sequence[CalibrationQuestion]) -> list[ScoredQuestion]:
        """The stored replies to the same cases, in this order."""
        calibration = with_ids(self._calibration)
        by_case = {each.asked: each for each in calibration.cutoff + calibration.extra}
        return [by_case[each] for each in cases]

    def sampled(self, stored: Sequence[ScoredQuestion]) -> Container[int]:
        """The cases whose whole replies stay."""
        return {at for at, each in enumerate(stored) if each.replies}

    def joined(
        self, stored: Sequence[ScoredQuestion], fresh: Sequence[ScoredQuestion]
    ) -> Iterator[ScoredQuestion]:
        """Each case with a row for every member. `fresh` has those of `names`, if there are any."""
        names = [*(each.name for each in self._record.members), *self.names]
        last = {name: at for at, name in enumerate(names)}
        sources, sampled = [last[each.name] for each in self.members], self.sampled(stored)
        for at, (old, new) in enumerate(zip(stored, fresh or stored, strict=True)):
            replies, levels = old.replies + new.replies, old.answer_levels + new.answer_levels
            whole = tuple(map(replies.__getitem__, sources)) if at in sampled else ()
            has_levels = not whole or old.levels or new.levels
            yield ScoredQuestion(
                old.asked, whole, bytes(map(levels.__getitem__, sources)) if has_levels else b""
            )
