"""The epoch record: everything that decides a set, fixed once and named by a digest.

The bulky part, the calibration, is named by its own digest. So an epoch that only mutes a node
is a few kilobytes, and shares its parent's calibration. An epoch has a record for each of its
services: see services.py.
"""

import hashlib
from collections.abc import Collection
from functools import cached_property
from itertools import pairwise
from typing import Final, Literal, NamedTuple

import msgspec

from concordance.epoch.guide import Guide
from concordance.merge.levels import SILENT, levels_at
from concordance.merge.ramps import Ramp, Steps, capped, whole_from
from concordance.reading.questions import BY_NODES, OF_REFERENCE
from concordance.wire.api import DEFAULT_SERVICE, Evidence, GuideUse
from concordance.wire.catalogue import Catalogue
from concordance.wire.cohorts import Cohort

FORMAT_VERSION = 7
OF_0_7_0 = 6  # a stored record keeps its format until the next calibration

# Version 0.6.0 encodes a record again to name it, so format 5 must be just as that wrote it.
_FORMAT_5 = """format_version number parent earlier members budget alpha rank deadline_ms power
strict muted released calibration_digest bands spare usual_size promised_size cap cap_is_fixed
risk_parts confirmed rule cases_are_checked slope guide rescored accepted kept""".split()  # noqa: SIM905
_FORMAT_5_IF_SET = "discounted", "tries_before", "steps", "unscored"
_FORMAT_5_UNUSED = {"power": 1, "strict": False, "spare": 0}

# What a missing node counts for. Hubs answer only by whole votes, and read the other rule's epochs.
RuleName = Literal["spare-places", "whole-votes"]
WHOLE_VOTES: Final = "whole-votes"

RampChoice = tuple[float, Ramp, int]  # a `cap`, a `slope` and `risk_parts`


class Member(msgspec.Struct, frozen=True, omit_defaults=True):
    """A node of the epoch, and the fingerprint of the scorer that was calibrated."""

    name: str
    fingerprint: str  # empty if the node was never reached during calibration
    sends_levels: bool = False  # or was calibrated on support, as a node of version 0.4.0
    reader: str = ""  # by which hubs read questions for it. With none, it reads the text itself.


class CalibrationQuestion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A labelled question, in the form in which it is asked and stored."""

    question: str
    # Sorted, so that a position says nothing about the answer. Empty in an open epoch.
    candidates: tuple[str, ...]
    answer: int  # an index into `candidates`, or into the catalogue
    # From version 0.5.0: see hub/cases/identity.py. No node is sent these.
    id: str = ""
    source: str = ""  # whoever gave it, if that is known
    intake: str = ""
    reworded: str = ""  # by its calibration's vocabulary, if that changes it

    @property
    def as_read(self) -> str:
        """What is scored, and decides its cohort. `question` only tells which case it is."""
        return self.reworded or self.question


class ScoredQuestion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A calibration question with each member's level for its answer, or each one's whole reply."""

    asked: CalibrationQuestion
    replies: tuple[bytes | None, ...]  # None where a member gave none. Empty once it is trimmed.
    levels: bytes = b""  # once it is trimmed, or if any are lowered for noise

    @property
    def answer_levels(self) -> bytes:
        """By member: a level, `UNNAMED` or `SILENT`."""
        return self.levels or levels_at(self.replies, self.asked.answer)

    def trimmed(self) -> "ScoredQuestion":
        """With only what the cutoffs need."""
        return ScoredQuestion(self.asked, (), self.answer_levels)

    def without(self, seats: Collection[int]) -> "ScoredQuestion":
        """As if these members had given no reply."""
        replies = (None if seat in seats else each for seat, each in enumerate(self.replies))
        levels = bytearray(self.levels)
        for seat in seats if levels else ():
            levels[seat] = SILENT
        return ScoredQuestion(self.asked, tuple(replies), bytes(levels)) if seats else self


Pool = Literal["confirmed", "file", "extra"]
Fate = Literal[
    "scored",
    # The catalogue lacks its answer, so no cutoff speaks for its patient. Its `candidates` are the
    # answer's text, and any id.
    "lacking",
    "broad",  # likewise, but its patient may have a narrower answer that the catalogue has
    "removed",  # by an operator, for identifying a patient, or for a row that reads like it
    "doubted",  # its whole pool may be unfair or outdated, so none of that is scored
]


class Case(NamedTuple):
    """One patient's case, and what became of it."""

    asked: CalibrationQuestion
    pool: Pool
    fate: Fate = "scored"
    is_drawn: bool = False  # from a note, or else by a release before 0.6.0. It proves nothing.
    may_be_copy: bool = False

    @property
    def is_held(self) -> bool:
        """Whether hubs have its words. The others are only counted."""
        return self.fate != "removed"

    @staticmethod
    def removed_from(pool: Pool) -> "Case":
        """What is left of one that is taken out."""
        return Case(CalibrationQuestion("", (), 0), pool, "removed")


ANY_CONDITION = ""  # among those that were split, for an edition that may have split any


class History(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the next calibration must know, beyond the scores."""

    # The cases: see hub/cases/case_list.py.
    unscored: tuple[Case, ...] = ()
    drawn: tuple[str, ...] = ()  # the ids of the scored ones that are
    copies: tuple[str, ...] = ()  # and of those that may be copies of others
    is_whole: bool = False  # no other case was left out for its answer
    heeded: tuple[int, ...] = ()  # the stamps of the removals that it was made in knowledge of
    beside_extra: tuple[tuple[str, int], ...] = ()  # see hub/cases/extras.py
    most_confirmed: int = 0  # cases since an operator last calibrated, if there are fewer now
    fewest_words: int = 0  # under which no question could be sampled for its confirmed cases
    watch: str = ""  # see hub/epochs/watch_names.py
    # The catalogue's editions.
    successors: tuple[tuple[str, str], ...] = ()  # from every map so far, by folded id or text
    # Each folded id or text that an edition gave up, with the text that its condition has now.
    former: tuple[tuple[str, str], ...] = ()
    dropped: tuple[tuple[str, str], ...] = ()  # each folded synonym that left, and its condition
    parts: tuple[tuple[str, str], ...] = ()  # each split's part and origin, both folded
    widened_ms: int = 0  # Unix time of the last edition that added conditions
    split_ms: tuple[tuple[str, int], ...] = ()  # by its text, when a condition was last split
    # The members.
    marks: tuple[tuple[str, int], ...] = ()  # see hub/nodes/exclusion_marks.py
    # By member: when a scorer that may hold any earlier patient was new, or the service made again.
    changed_ms: tuple[tuple[str, int], ...] = ()

    def lacking(self, *pools: Pool) -> list[CalibrationQuestion]:
        """These pools' cases whose answers the catalogue lacks."""
        waiting = (each for each in self.unscored if each.fate in ("lacking", "broad"))
        return [each.asked for each in waiting if each.pool in pools]


class Calibration(msgspec.Struct, frozen=True, dict=True):
    """What the members said about the labelled questions. A new field needs only a default."""

    cutoff: tuple[ScoredQuestion, ...]  # the questions that set the cutoffs
    default_candidates: tuple[str, ...] = ()
    catalogue: Catalogue | None = None  # with one, the epoch is open
    extra: tuple[ScoredQuestion, ...] = ()  # further cases for the floors of the catalogue's strata
    history: History = History()
    guide: Guide | None = None  # whether or not an epoch uses it
    successor: Guide | None = None  # a later one, which waits for secret cases
    # By which members' `levels` are lowered: see noise.py. Each is listed once for each scoring.
    noises: tuple[tuple[str, int], ...] = ()
    is_older: bool = False  # a release before 0.6.0 chose its cases: see hub/epochs/unproven.py
    vocabulary: bytes = b""  # by which its cases and questions are read: see reading/vocabulary.py

    @property
    def scored_twice(self) -> set[str]:
        """The noisy members whose whole replies are known to be no lucky outliers."""
        return {one[0] for one, other in pairwise(self.noises) if one == other}

    def sample(self, most: int) -> list[ScoredQuestion]:
        """Evenly spread cutoff questions that still have their whole replies."""
        whole = [each for each in self.cutoff if each.replies]
        return whole[:: -(-len(whole) // most)]

    def choices(self, asked: CalibrationQuestion) -> int:
        """How many candidates the question has."""
        return len(self.catalogue or asked.candidates)

    def answer_text(self, asked: CalibrationQuestion) -> str:
        """The text of the question's right answer, from the catalogue or its own list."""
        return (asked.candidates or (self.catalogue.texts if self.catalogue else ()))[asked.answer]


class LengthBand(msgspec.Struct, frozen=True):
    """Lists of about one length, as format 5 has them in place of cohorts."""

    shortest: int
    longest: int
    questions: int  # the cutoff questions whose lists have at least `shortest` candidates
    own_floors: bool  # whether those set floors of their own, beside the epoch's table


class Mute(msgspec.Struct, frozen=True):
    """A node's muting. It stays in the record after its release, so that the next term doubles."""

    name: str
    cause: Literal["down", "useless", "swelling", "stalling", "operator"]  # "useless": format 1
    detail: str  # the evidence, in plain words
    since_s: int  # Unix time
    term_s: int | None  # None: until a calibration or an operator ends it
    strikes: int = 1


class Membership(msgspec.Struct, frozen=True):
    """The nodes and the budget that epochs up to `last_epoch` were served with."""

    names: tuple[str, ...]
    budget: int
    last_epoch: int


class Bridged(msgspec.Struct, frozen=True):
    """An earlier epoch whose sets a bridge also serves. See epoch/bridge.py."""

    number: int
    digest: bytes
    changed: tuple[str, ...] = ()  # members that may not repeat its scores, and so are missing


class ConfirmedCases(msgspec.Struct, frozen=True):
    """The period whose sampled answers a calibration took, and what became of them.

    One that no operator gave ends at 0. Hubs chose its cases, or it has only removals to pay for.
    """

    since_ms: int  # Unix time
    until_ms: int  # itself left out
    arrive_regardless: bool  # the operator stated that diagnoses do, whatever the set said
    cases: int = 0  # the first of the cutoff questions
    unconfirmed: int = 0  # and refused, and removed. Each lowers every rank by one.


class EpochRecord(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """The members and settings of one service in one epoch.

    A new field goes last, with a default that means what older records do. While all such fields
    have their defaults, a change to a record of format 5 is stored in that format too.
    """

    format_version: int = FORMAT_VERSION  # the oldest in which it may be stored
    number: int  # 0 in a draft: the majority protocol gives the number
    parent: int  # 0 for the first epoch
    # Other memberships that must pin this epoch before it serves. The majority protocol adds them.
    earlier: tuple[Membership, ...] = ()
    members: tuple[Member, ...]
    budget: int
    alpha: float
    rank: int
    deadline_ms: int
    muted: tuple[Mute, ...]
    released: tuple[Mute, ...] = ()
    calibration_digest: bytes
    # From format 2.
    bands: tuple[LengthBand, ...] = ()  # shortest first; none in an open epoch, or with `cohorts`
    usual_size: float = 0.0  # of the calibration's own sets. Only an alert reads it.
    promised_size: float = 0.0  # what hubs expected of this muting. Only their policy reads it.
    # From format 3.
    cap: float = 1.0  # it gives the ramp, unless there is a `slope`
    cap_is_fixed: bool = False  # by the operator, and not chosen from the scores
    risk_parts: int = 1  # a chosen ramp has only one of so many parts of the risk
    # From format 4.
    confirmed: ConfirmedCases | None = None
    # From format 5.
    rule: RuleName = WHOLE_VOTES
    cases_are_checked: bool = True  # not if they came with an epoch of format 1 or 2
    slope: Ramp = ()  # a ramp that no cap gives
    guide: GuideUse = "off"
    rescored: int = 0  # the changes that were tried since an operator last calibrated
    # If nobody watched its calibration: the mean size and the bound of the last that somebody did.
    accepted: tuple[float, float] | None = None
    kept: tuple[Member, ...] = ()  # earlier scorers that nodes keep, so that hubs can go back
    # Members whose votes held the table's cutoffs down, and are left out of it.
    discounted: tuple[str, ...] = ()
    tries_before: int = 0  # the ledger's count when an operator last calibrated
    steps: Steps = ()  # each member's own, which the table uses in place of the ramp
    unscored: tuple[str, ...] = ()  # down, but counted, as the cases can't pay for their muting
    # From format 6. From 7, cohorts name a reader.
    cohorts: tuple[Cohort, ...] = ()  # `rank`, the ramp and the discount are the first one's
    ramps: tuple[RampChoice, ...] = ()  # of the other cohorts, if ramps were chosen
    # Its confirmed cases were chosen among others, and have one of so many parts of the risk.
    window_parts: int = 1
    bridged: tuple[Bridged, ...] = ()  # oldest first. Saving an epoch sets it anew.
    # If it uses a guide: the coverage that its table is built for. See epoch/guided_rule.py.
    floor: float = 0.0
    waives_floor: bool = False  # an operator has, so a guide may be used with none
    # Members that keep their rows, but are neither asked nor missing. See epoch/suspension.py.
    suspended: tuple[str, ...] = ()
    # A share of the miss rate that the rank leaves unused. Only release 0.7.0 made such epochs.
    reserve: float = 0.0
    service: str = DEFAULT_SERVICE
    changed_in: int = 0  # the last epoch that changed this service, unless this one does
    has_table: bool = True  # for its first cohort, if one fits. Otherwise that has planes too.
    # From format 7. What mutings and suspensions have added to the `accepted` sizes since.
    excused: tuple[float, float] | None = None

    @property
    def last_change(self) -> int:
        """The number of the last epoch that changed this service."""
        return self.changed_in or self.number

    @property
    def table_alpha(self) -> float:
        """The miss rate that `rank` is for."""
        alpha = round(1 - self.floor, 12) if self.floor else self.alpha
        return round(alpha - self.reserve, 12) if self.reserve else alpha

    @property
    def serving(self) -> list[str]:
        """The members that are not suspended. The budget and every quorum are of these."""
        suspended = set(self.suspended)
        return [each.name for each in self.members if each.name not in suspended]

    @property
    def ramp(self) -> Ramp:
        """The vote for each level."""
        return self.slope or capped(self.cap)

    @property
    def readers(self) -> dict[str, str]:
        """By member, for those that are given findings."""
        return {each.name: each.reader for each in self.members if each.reader}

    @property
    def reader(self) -> str:
        """By which hubs read its questions. All the members that are given findings share one."""
        return next((each.reader for each in self.members if each.reader), BY_NODES)

    @property
    def evidence(self) -> Evidence:
        """What its members search."""
        return "reference" if self.reader.endswith(OF_REFERENCE) else "notes"

    @property
    def is_answerable(self) -> bool:
        """False if it has the rule of release 0.4.0, or scores that a node of that release gave."""
        scored = (each for each in self.members if each.fingerprint)
        return self.rule == WHOLE_VOTES and all(each.sends_levels for each in scored)

    @property
    def left_out(self) -> frozenset[str]:
        """The members whose votes don't count toward a set."""
        return frozenset(mute.name for mute in self.muted).union(self.discounted, self.suspended)

    @property
    def down(self) -> frozenset[str]:
        """The members that answered under half of the cases, and so wait to be scored."""
        return frozenset(e.name for e in self.muted if e.cause == "down").union(self.unscored)

    @property
    def left_behind(self) -> frozenset[str]:
        """Those muted as down that were reached. Liars' speed sets how long hubs wait for them."""
        down = self.down.difference(self.unscored)
        return frozenset(e.name for e in self.members if e.fingerprint and e.name in down)

    @property
    def whole_from(self) -> float:
        """The least chance that gets a whole vote."""
        return whole_from(self.slope) if self.slope else self.cap

    @property
    def format_needed(self) -> int:
        """The oldest format that can hold it. A hub that reads only older ones can't serve it."""
        is_set = (getattr(self, each.name) != each.default for each in _NEW_FIELDS)
        return max(self.format_version, OF_0_7_0 if any(is_set) else 5)

    @cached_property
    def stored(self) -> bytes:
        """The bytes that its digest names, which hold the epoch's other services too.

        Only `decode_records` sets those, and no copy inherits them.
        """
        fields = msgspec.structs.asdict(self)
        if not self.excused:
            del fields["excused"]
        if (version := self.format_needed) > 5:
            return msgspec.msgpack.encode(fields | {"format_version": version})
        fields |= _FORMAT_5_UNUSED
        names = *_FORMAT_5, *filter(fields.get, _FORMAT_5_IF_SET)
        return msgspec.msgpack.encode({name: fields[name] for name in names})


_NEW_FIELDS = [
    each
    for each in msgspec.structs.fields(EpochRecord)
    if each.name not in (*_FORMAT_5, *_FORMAT_5_IF_SET)
]


def digest(record: EpochRecord) -> bytes:
    """The SHA-256 of the stored record, which names it on disk and in activations."""
    return hashlib.sha256(record.stored).digest()
