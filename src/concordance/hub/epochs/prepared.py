"""An epoch made ready to answer: its record, its rule and whom it asks."""

import math
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from statistics import fmean
from typing import NamedTuple

from msgspec import json
from msgspec.structs import replace

from concordance.epoch.cohorts import cohorts_of, within
from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import Calibration, EpochRecord, digest
from concordance.epoch.rule import EpochRule, terms_of_cohort, terms_of_floors
from concordance.hub.epochs.familiar_words import FamiliarWords
from concordance.hub.epochs.groups import groups_in
from concordance.hub.epochs.heirs import Heirs
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.epochs.watch_names import watch_name
from concordance.hub.nodes.drift import replay_key
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.patience import Patience
from concordance.merge.limits import slack_of
from concordance.merge.votes import CERTAIN, support_of
from concordance.reading.identifiers import identifiers_in
from concordance.reading.vocabulary import digest_of, vocabulary_in
from concordance.wire.api import (
    MAX_CANDIDATES,
    EpochDetail,
    EpochSummary,
    LengthFloors,
    NotExcluded,
)
from concordance.wire.cohorts import Cohort
from concordance.wire.numbering import Numbering, together

_CASES_LOOKED_AT = 500


class PreparedEpoch:
    """Holds an epoch's record, calibration, rule and panel."""

    def __init__(
        self,
        record: EpochRecord,
        calibration: Calibration,
        rule: EpochRule,
        familiar: FamiliarWords | None = None,
        numbering: Numbering | None = None,
        earlier: Sequence["PreparedEpoch"] = (),  # those that it bridges
    ) -> None:
        self.record = record
        self.calibration = calibration
        self._conditions = calibration.catalogue.as_given if calibration.catalogue else ()
        self.rule = rule
        self.vocabulary = vocabulary_in(calibration.vocabulary)
        self.earlier = _earlier_rules(record, calibration, earlier)
        self.familiar = familiar  # only an epoch that serves needs one
        self.summary = summarise(record, calibration, rule.cohorts)
        self.summary.size_bound = rule.size_bound
        self.mean_list_length = fmean(len(each.asked.candidates) for each in calibration.cutoff)
        self.panel = Panel(
            record.number,
            self.summary.members,
            [member.fingerprint for member in record.members],
            record.budget,
            record.deadline_ms,
            # A node is awaited while any rule counts it.
            frozenset(self.summary.muted)
            .intersection(*(each.summary.muted for each in earlier))
            .union(record.suspended),
            replay_key(record),
            calibration.catalogue,
            slack_of(record.budget),
            numbering,
            math.isfinite(rule.useful_bound),
            Patience(lambda *question: len(rule.decide(*question)), rule.useful_bound),
            reach=max(each.rule.reach for each in (self, *earlier)),
            readers=record.readers,
            votes_that_fill=rule.table.votes_that_fill,
            suspended=frozenset(record.suspended),
            service=record.service,
        )
        # The fewest honest nodes whose support can count, times the support that each has.
        self.assured_unit = CERTAIN * (len(record.members) - len(record.left_out) - record.budget)

    @cached_property
    def as_not_excluded(self) -> list[dict[int, bytes]]:
        """Each condition of a stratum in JSON, by whether it is backed, and then by place."""
        in_strata = [(at, each) for at, each in enumerate(self._conditions) if each.stratum]
        return [
            {
                at: json.encode(NotExcluded(e.text, e.id, backed, e.must_not_miss))
                for at, e in in_strata
            }
            for backed in (False, True)
        ]

    @cached_property
    def must_not_miss(self) -> frozenset[str]:
        """The texts of the conditions that are so marked."""
        return frozenset(each.text for each in self._conditions if each.must_not_miss)

    @cached_property
    def texts_and_ids(self) -> tuple[Sequence[str], Sequence[str | None]]:
        """Those of the conditions, by place."""
        return [each.text for each in self._conditions], [each.id for each in self._conditions]

    @cached_property
    def groups(self) -> dict[str, str | None]:
        """Those of the conditions, by text."""
        catalogue = self.calibration.catalogue
        return dict(zip(catalogue.texts, groups_in(catalogue), strict=True)) if catalogue else {}

    @cached_property
    def watch(self) -> str:
        """Names the sampled answers that show how its cases do on live questions."""
        return watch_name(self.calibration)

    @cached_property
    def unaskable_share(self) -> float:
        """About how many of the cases have text that an earlier release took, and hubs refuse."""
        cases = self.calibration.cutoff + self.calibration.extra
        looked_at = cases[:: math.ceil(len(cases) / _CASES_LOOKED_AT)]
        return fmean(bool(identifiers_in(each.asked.question)) for each in looked_at)

    def missing(self, replies: Sequence[bytes | None]) -> list[str]:
        """The members that gave no reply, and are neither muted nor suspended."""
        excused = self.panel.suspended.union(self.summary.muted)
        return [name for name in self.panel.silent_in(replies) if name not in excused]


def share_links(services: Iterable[PreparedEpoch]) -> None:
    """Has one epoch's services number their candidates so that their questions can come mixed."""
    numbered = [(each.panel, own) for each in services if (own := each.panel.numbering)]
    for (panel, _), joined in zip(numbered, together([own for _, own in numbered]), strict=True):
        panel.numbering = joined


class EarlierRule(NamedTuple):
    """An epoch that a bridge also serves, and where its members' replies come from."""

    epoch: PreparedEpoch
    seats: list[int | None]  # by its own seat: the bridge's, if it scores that just as it did
    rescored: Panel | None  # the members that must be asked again, on their earlier scorers
    heirs: Heirs

    @property
    def counts_anyone(self) -> bool:
        """If not, it keeps every candidate."""
        return self.rescored is not None or any(seat is not None for seat in self.seats)

    def replies(
        self, own: Sequence[bytes | None], again: Mapping[str, bytes]
    ) -> list[bytes | None]:
        """By its own seat, from the replies to the bridge and to `rescored`."""
        seated = zip(self.epoch.panel.names, self.seats, strict=True)
        return [again.get(name) if seat is None else own[seat] for name, seat in seated]


def _earlier_rules(
    record: EpochRecord, calibration: Calibration, earlier: Sequence[PreparedEpoch]
) -> list[EarlierRule]:
    staying, rules = set(record.serving), []
    panels: dict[object, Panel] = {}
    reach = max((each.rule.reach for each in earlier), default=0)
    for bridged, epoch in zip(record.bridged, earlier, strict=False):
        heirs = Heirs(epoch.calibration, calibration)
        asks_alike = heirs.are_the_same and epoch.calibration.vocabulary == calibration.vocabulary
        seats = {e: seat for seat, e in enumerate(record.members)} if asks_alike else {}
        members, sound = epoch.record.members, staying.difference(bridged.changed)
        rescored = tuple(e for e in members if e.fingerprint and e.name in sound and e not in seats)
        key = rescored, epoch.panel.catalogue, epoch.vocabulary.digest
        if rescored and key not in panels:  # as a replay, which needs no fence and no quorum
            scorers = [e.name for e in rescored], [e.fingerprint for e in rescored]
            terms = -bridged.number, *scorers, len(rescored), record.deadline_ms
            panels[key] = Panel(
                *terms, catalogue=epoch.panel.catalogue, reach=reach, readers=epoch.panel.readers
            )
        same = [seats.get(each) if each.name in sound else None for each in members]
        rules.append(EarlierRule(epoch, same, panels.get(key), heirs))
    return rules


def detail_of(record: EpochRecord, calibration: Calibration) -> EpochDetail:
    """The epoch with the levels that set each cohort's cutoffs. It takes too long for the loop."""
    cohorts = cohorts_of(record, calibration)

    def of_cohort(at: int) -> EpochDetail:
        terms = terms_of_cohort(record, at)
        cases = within(cohorts[at], calibration) if record.cohorts else calibration
        levels = levels_for_answers(cases.cutoff)
        summary = summarise(terms.record, calibration, cohorts)
        summary.digest = digest(record).hex()
        bands = _bands_of(record, calibration)
        return EpochDetail(
            summary, support_of(levels).tolist(), bands, levels.tolist(), terms.has_table
        )

    return replace(of_cohort(0), others=list(map(of_cohort, range(1, len(record.cohorts)))))


def _bands_of(record: EpochRecord, calibration: Calibration) -> list[LengthFloors]:
    """The floors for long lists, as the API shows them."""
    lengths, bands = [len(each.asked.candidates) for each in calibration.cutoff], []
    for band in record.bands:
        own = [at for at, each in enumerate(lengths) if band.own_floors and each >= band.shortest]
        terms, rank = terms_of_floors(record, len(own))
        bands.append(LengthFloors(band.longest, own, rank, terms.whole_from, terms.ramp))
    return bands


def summarise(
    record: EpochRecord, calibration: Calibration, cohorts: tuple[Cohort, ...] = ()
) -> EpochSummary:
    """The epoch as the API shows it. Its `cohorts` are worked out unless they are given."""
    catalogue, cohorts = calibration.catalogue, cohorts or cohorts_of(record, calibration)
    longest_list = max(each.longest_list for each in cohorts)
    fewest_words = min((each.shortest for each in cohorts if each.form == "text"), default=0)
    return EpochSummary(
        number=record.number,
        parent=record.parent,
        digest=digest(record).hex(),
        members=[member.name for member in record.members],
        muted=sorted(mute.name for mute in record.muted),
        discounted=record.discounted,
        budget=record.budget,
        alpha=record.alpha,
        rank=record.rank,
        deadline_ms=record.deadline_ms,
        cap=record.whole_from,
        ramp=record.ramp,
        steps=record.steps,
        power=1,
        rule=record.rule,
        questions=len(calibration.cutoff),
        longest_list=MAX_CANDIDATES if catalogue else longest_list,
        default_candidates=list(calibration.default_candidates),
        conditions=len(catalogue or ()),
        catalogue_digest=catalogue.digest.hex() if catalogue else None,
        vocabulary_digest=digest_of(calibration.vocabulary),
        cohorts=cohorts,
        fewest_words=fewest_words if fewest_words > 1 else 0,
        unproven=why_unproven(record, calibration),
        evidence=record.evidence,
        guide=record.guide,
        floor=record.floor,
        bridges=tuple(each.number for each in record.bridged),
        suspended=record.suspended,
        reserve=record.reserve,
        service=record.service,
        last_change=record.last_change,
    )
