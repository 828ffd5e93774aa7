"""An epoch made ready to answer: its record, its rule and whom it asks."""

from collections.abc import Sequence
from statistics import fmean

from concordance.epoch.record import Calibration, EpochRecord, digest
from concordance.hub.nodes.drift import replay_key
from concordance.hub.nodes.tally import Panel
from concordance.merge.rule import Rule
from concordance.merge.scaling import UNIT
from concordance.wire.api import EpochSummary, KeptCandidate


class PreparedEpoch:
    def __init__(self, record: EpochRecord, calibration: Calibration, rule: Rule) -> None:
        self.record = record
        self.calibration = calibration
        self.rule = rule
        self.summary = summarise(record, calibration)
        self.mean_list_length = fmean(len(each.asked.candidates) for each in calibration.cutoff)
        self.panel = Panel(
            record.number,
            self.summary.members,
            [member.fingerprint for member in record.members],
            record.budget,
            record.deadline_ms,
            frozenset(self.summary.muted),
            replay_key(record),
        )
        # The fewest honest nodes whose support can count, times the support that each has.
        self._assured_unit = UNIT * (len(record.members) - len(record.muted) - record.budget)

    def describe(
        self, kept: Sequence[tuple[int, int]], candidates: Sequence[str]
    ) -> list[KeptCandidate]:
        """Turn what the rule decided into what a caller sees."""
        unit = self._assured_unit
        return [
            KeptCandidate(candidates[at], assured * 10_000 // unit / 10_000) for at, assured in kept
        ]

    def missing(self, replies: Sequence[bytes | None]) -> list[str]:
        pairs = zip(self.panel.names, replies, strict=True)
        return [name for name, reply in pairs if reply is None and name not in self.panel.muted]


def summarise(record: EpochRecord, calibration: Calibration) -> EpochSummary:
    return EpochSummary(
        number=record.number,
        parent=record.parent,
        digest=digest(record).hex(),
        members=[member.name for member in record.members],
        muted=sorted(mute.name for mute in record.muted),
        budget=record.budget,
        alpha=record.alpha,
        rank=record.rank,
        deadline_ms=record.deadline_ms,
        power=record.power,
        strict=record.strict,
        questions=len(calibration.cutoff),
        longest_list=max(len(each.asked.candidates) for each in calibration.cutoff),
        default_candidates=list(calibration.default_candidates),
    )
