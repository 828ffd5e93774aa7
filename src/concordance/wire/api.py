"""The HTTP API's bodies and limits, shared by the hub and the client."""

import re
from collections.abc import Sequence
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr, replace

from concordance.reading.findings import Finding as Finding
from concordance.reading.findings import as_question, findings_given
from concordance.reading.phenopackets import Phenopacket, with_packet
from concordance.reading.vocabulary_terms import MOST_TERMS
from concordance.reading.vocabulary_terms import Term as Term
from concordance.wire.catalogue import MAX_CONDITIONS, Condition
from concordance.wire.cohorts import Cohort

MAX_QUESTION_CHARACTERS = 20_000
MAX_CANDIDATES = 1_000
MAX_CANDIDATE_CHARACTERS = 1_000
MAX_CODE_CHARACTERS = 255  # and of a unit, as in a `Finding`
MAX_LEARNED = 100
MAX_MEMBERS = 1_024
MAX_REQUEST_BYTES = 1 << 20
MAX_CALIBRATION_QUESTIONS = 50_000
MAX_CALIBRATION_BYTES = 256 << 20
DEFAULT_DEADLINE_MS = 400
BRIDGE_S = 60.0  # tries of one question that span no longer keep their coverage
ANY_ORIGIN = "*"
DEFAULT_SERVICE = "default"  # that of a path or command that names none
MAX_SERVICES = 4
LAST_MS = 1 << 48  # a Unix time after every answer's
# In a Prefer header, it asks for a `102 Processing` each second until the reply.
PREFER_PROCESSING = "processing"

# Python's `$` also matches before a final newline, and JSON Schema has no `\Z`.
MAX_REMOVED_MEMBERS = 200  # in one order
NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}(?!\n)$"
# A node, any check from draw_marks.py, and a mark of the node's exclusions.
DRAW_PATTERN = r"^[^@\s]{1,64}@([0-9a-f]{8}-)?[0-9]{1,13}$"
CASE_ID_PATTERN = r"^[0-9a-f]{12}(?!\n)$"
SERVICE_PATTERN = r"^[a-z][a-z0-9-]{0,31}(?!\n)$"
SERVICE_NAMES = "a service's name is 1 to 32 small letters, digits and -, and begins with a letter"

Name = Annotated[str, Meta(pattern=NAME_PATTERN)]
ServiceName = Annotated[str, Meta(pattern=SERVICE_PATTERN)]
QuestionText = Annotated[str, Meta(min_length=1, max_length=MAX_QUESTION_CHARACTERS)]
CandidateText = Annotated[str, Meta(min_length=1, max_length=MAX_CANDIDATE_CHARACTERS)]
CandidateTexts = Annotated[list[CandidateText], Meta(min_length=1, max_length=MAX_CANDIDATES)]
Findings = Annotated[list[Finding], Meta(min_length=1)]
DeadlineMs = Annotated[int, Meta(ge=5, le=60_000)]
Role = Literal["ask", "read", "admin"]
Need = Role | Literal["any"]  # of a call. An admin token meets every one.
Rate = Annotated[float, Meta(gt=0, le=1_000_000)]  # requests a second, at each hub
ShortText = Annotated[str, Meta(min_length=1, max_length=255)]
_SECURE_ORIGIN = r"(https://[A-Za-z0-9.-]+|http://(localhost|127\.0\.0\.1))(:[0-9]{1,5})?"
SecureUrl = Annotated[str, Meta(pattern=rf"^{_SECURE_ORIGIN}(/[!-~]*)?(?!\n)$", max_length=1_000)]
ResponseStatus = Literal["replied", "absent", "quarantined"]

UNCHANGED = "nothing was changed"  # in the detail of a `not_saved` that can take no effect
OTHER_QUESTION = "this is not the question that the answer was given to"
TURNED_AWAY = "this hub had no time for the connection"  # an `overloaded` that read no request
LACKS_RECORD = "this hub may lack the answer's record"  # starts that of one which another may take
# Each problem code, with its HTTP status.
STATUSES = {
    "not_a_replica": 307,
    "bad_request": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "not_found": 404,
    "method_not_allowed": 405,
    "request_timeout": 408,
    "conflict": 409,
    "too_large": 413,
    "target_too_long": 414,
    "invalid_request": 422,
    "calibration_failed": 422,
    "not_proven": 422,
    "rate_limited": 429,
    "headers_too_large": 431,
    "internal_error": 500,
    "too_many_missing": 503,
    "epoch_not_ready": 503,
    "not_calibrated": 503,
    "overloaded": 503,
    "not_saved": 503,
    "provider_unavailable": 503,
}


class Problem(Struct, omit_defaults=True):
    """An RFC 9457 problem document."""

    type: str
    title: str
    status: int
    code: str
    detail: str
    epoch: int | None = None
    missing: list[str] | None = None
    identifiers: list[str] | None = None  # the kinds that the request held, such as "a name"
    replica: str | None = None  # with `not_a_replica`: the URL of the hub to ask instead
    # "undecided": the calibration may still take effect. "pruned": the epoch did exist.
    cause: str | None = None
    retry_after_s: int = 0  # as in the header Retry-After
    # With `not_proven`, as in an answer: confirmed diagnoses are what proves such questions.
    answer_id: str | None = None
    sampled: bool | None = None


class Candidate(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """A possible answer, with an id of the caller's that comes back with it."""

    text: CandidateText
    id: Annotated[str, Meta(max_length=MAX_CANDIDATE_CHARACTERS)] | None = None


class _Asks(Struct, omit_defaults=True):
    """Once it is made, `question` stands for its `findings` and its `phenopacket` too."""

    def __post_init__(self: Any) -> None:
        self.question = whole_question(self.question, with_packet(self.findings, self.phenopacket))
        force_setattr(self, "findings", None)
        force_setattr(self, "phenopacket", None)


class _Answers(_Asks):
    """It has that question's `answer` too, or a Phenopacket that names it."""

    def __post_init__(self: Any) -> None:
        if self.phenopacket and not self.answer:
            self.answer = self.phenopacket.answer()
            if len(self.answer) > MAX_CANDIDATE_CHARACTERS:
                raise ValueError(f"the diagnosis has over {MAX_CANDIDATE_CHARACTERS:,} characters")
        super().__post_init__()
        if not self.answer:
            raise ValueError("Object missing required field `answer`")


def whole_question(question: str, findings: Sequence[Finding] | None) -> str:
    """The one string for both: see reading/findings.py. Raises `ValueError`."""
    if findings is None:
        if not question:
            raise ValueError("give a `question`, or else `findings`")
        return question
    if len(whole := as_question(findings, question)) > MAX_QUESTION_CHARACTERS:
        raise ValueError(f"the findings take over {MAX_QUESTION_CHARACTERS:,} characters")
    return whole


class AskRequest(_Asks, forbid_unknown_fields=True, omit_defaults=True):
    """POST /v1/answers.

    In an open epoch, `candidates` only filters the set. Otherwise it is the list to choose from,
    and the epoch's default list stands in for it.
    """

    question: QuestionText = ""
    candidates: (
        Annotated[list[CandidateText | Candidate], Meta(min_length=1, max_length=MAX_CANDIDATES)]
        | None
    ) = None
    # The hub refuses rather than answer in an older epoch; the gain was not measured. Unset because
    # only the caller knows what it has seen. The client library sends it, and so should a plain
    # HTTP caller that must never go back an epoch. See journal/page-failover.md.
    min_epoch: Annotated[int, Meta(ge=0)] | None = None
    # Adds each node's status, support and wait, so that a set can be checked. Off because it needs
    # the admin role, and a traced answer is never sampled for confirmation. Turn it on to test or
    # diagnose. The gain was not measured. See journal/load-method.md.
    trace: bool = False
    on_behalf_of: ShortText | None = None  # the audit record then names TOKEN:PERSON
    # Lets the answer name a whole stratum or catalogue, where listing 20,000 conditions takes over
    # 1 MB. Off because a caller that doesn't read those two fields would take them as ruled out.
    # Turn it on with thousands of conditions. See journal/brief-answers.md.
    brief: bool = False
    # Marks the shorter list, which is about half of a set, and names groups of related conditions.
    # It puts first what must not be missed.
    # Off because it costs the hub time. Turn it on for people. See journal/shorter-list.md.
    details: bool = False
    # Asks for `Leads` in place of the refusal `not_proven`. Off because they claim nothing: those
    # from drawn cases held the answer 82% of the time. Turn it on in a pilot, if people will see
    # that they are no set. See journal/proof-from-real-questions.md.
    accept_unproven: bool = False
    # In place of `question`, or beside it. Only plug-ins then read the question.
    findings: Findings | None = None
    phenopacket: Phenopacket | None = None  # it stands for its findings

    def __post_init__(self) -> None:
        """Its findings come back in the answer, however they were given."""
        super().__post_init__()
        if max(map(len, self.question.split("\n"))) > MAX_CODE_CHARACTERS:
            for each in findings_given(self.question):
                if max(len(each.code or ""), len(each.unit or "")) > MAX_CODE_CHARACTERS:
                    raise ValueError(f"a code or a unit has over {MAX_CODE_CHARACTERS} characters")


def _always_sent_false() -> bool:
    """False as a default that `omit_defaults` doesn't leave out."""
    return False


class KeptCandidate(Struct, omit_defaults=True, gc=False):
    """A candidate that is in the set."""

    text: str
    assured_support: float  # the floor on the honest nodes' mean support, from 0 to 1
    id: str | None = None
    # Kept only by the guide, by a bridge, for missing nodes, or unweighed. These come last.
    precaution: bool = field(default_factory=_always_sent_false)
    shortlisted: bool = False  # only with `details`
    group: str | None = None  # likewise: what it and others of the catalogue are kinds of
    must_not_miss: bool = False  # likewise: the catalogue says so, and these then come first


class NotExcluded(Struct, frozen=True, omit_defaults=True, gc=False):
    """A condition of a stratum that is not in the set, and can't be ruled out either."""

    text: str
    id: str | None
    backed: bool  # whether it has real support. This carries no guarantee.
    must_not_miss: bool = False  # the catalogue says so


def _always_sent_default() -> str:
    """Likewise. A hub of 0.6.0 sends no service, and has only that one."""
    return DEFAULT_SERVICE


def _always_sent() -> list[Any]:
    """An empty list as a default that `omit_defaults` doesn't leave out."""
    return []


class Trace(Struct):
    """What the members replied. Only replies that were used are shown."""

    # Sorted, as the nodes saw them. In an open epoch, only those that some member named.
    candidates: list[str]
    support: dict[str, list[int]]  # each level's chance, in 1,024ths and rounded down
    waits_ms: dict[str, float]
    statuses: dict[str, ResponseStatus] = {}  # of every member
    levels: dict[str, list[int]] = {}  # 255 for a candidate that the member did not name
    advised: list[str] | None = None  # by the guide, if the epoch uses one
    bridged: dict[int, "Trace"] = {}  # what each earlier epoch's rule was given
    cohort: int = 0  # the place of the question's among the epoch's `cohorts`
    unweighed: list[str] = []  # the end of a long list, which the nodes did not see, and is kept


class Answer(Struct, omit_defaults=True):
    """The reply to POST /v1/answers: the set, its epoch, and which nodes were not counted."""

    answer_id: str
    epoch: int
    coverage: float
    exact: bool
    answers: list[KeptCandidate]
    missing: list[str]
    muted: list[str]
    trace: Trace | None = None
    not_excluded: list[NotExcluded] = field(default_factory=_always_sent)
    liars_tolerated: int | None = None  # the epoch's budget
    # Its words are unlike the calibration's. That changes nothing in the set.
    unusual: bool = field(default_factory=_always_sent_false)
    # It was drawn at random, and the hubs want its diagnosis confirmed.
    sampled: bool = field(default_factory=_always_sent_false)
    # Only if asked to be brief. Nothing in these is ruled out, though not all of it is listed.
    whole_strata: tuple[str, ...] = ()
    whole_catalogue: bool = False
    guided: bool = False  # a guide chose the set
    shortlist_coverage: float | None = None  # of those that are `shortlisted`, taken alone
    reading: list[Finding] = field(default_factory=_always_sent)  # what the nodes were given
    unread: list[str] = []  # parts of the question that were left out of that
    bridged: bool = False  # the epoch has just changed, so it also holds the earlier sets
    suspended: tuple[str, ...] = ()  # members that stayed dark, and were not asked
    service: str = field(default_factory=_always_sent_default)

    def holds(self, candidate: str) -> bool:
        """Whether the set has a candidate with this text or id, or is the whole catalogue."""
        return self.whole_catalogue or any(candidate in (e.text, e.id) for e in self.answers)


class Leads(Struct, kw_only=True):
    """The reply to POST /v1/answers in place of `not_proven`, if that has `accept_unproven`."""

    answer_id: str
    epoch: int
    leads: list[Candidate]  # the best supported first. They rule nothing out.
    unproven: str  # why no coverage is claimed
    missing: list[str]
    muted: list[str]
    unusual: bool = False  # these are as in an `Answer`
    sampled: bool = False
    trace: Trace | None = None
    reading: list[Finding] = []
    unread: list[str] = []
    suspended: tuple[str, ...] = ()
    service: str = DEFAULT_SERVICE

    def holds(self, candidate: str) -> bool:
        """Whether a lead has this text or id."""
        return any(candidate in (each.text, each.id) for each in self.leads)


AnswerOrLeads = Answer | Leads  # to a question with `accept_unproven`


class ConditionReasons(Struct):
    """The findings of the question's reading, in its order, that many hospitals agree on."""

    text: str
    id: str | None
    speak_for: list[str]
    speak_against: list[str]


class Reasons(Struct):
    """The reply to POST /v1/reasons, which takes an `AskRequest`. It carries no guarantee."""

    answer_id: str  # of the whole question, which was asked again
    epoch: int
    conditions: list[ConditionReasons]  # the first 100 of that answer's set
    unweighed: list[str]  # the findings without which the question got no answer


class ChecksRequest(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """POST /v1/checks. Send the first set again each time, with all that was learnt since."""

    conditions: Annotated[list[CandidateText], Meta(max_length=MAX_CANDIDATES)]  # in its order
    reading: list[Finding] = []  # that answer's, so that none of it is suggested or weighed twice
    learned: Annotated[list[Finding], Meta(max_length=MAX_LEARNED)] = []  # present or absent

    def __post_init__(self) -> None:
        if self.learned:
            whole_question("", self.learned)
        if sum(len(each.words) + 1 for each in self.reading) > 2 * MAX_QUESTION_CHARACTERS:
            raise ValueError("`reading` is longer than any answer's")


class Check(Struct):
    """A finding to look for. Each list has up to three of the set. Absence points the other way."""

    finding: str
    speaks_for: list[str]  # if it is present
    speaks_against: list[str]


class Checks(Struct):
    """The reply to POST /v1/checks. It is advice, and carries no guarantee."""

    epoch: int  # whose cases it rests on
    order: list[str]  # the very same conditions, by what was learnt
    checks: list[Check]  # the most telling first
    unweighed: list[str]  # what was learnt and changed nothing, as for lack of cases

    def reordered(self, answer: Answer) -> Answer:
        """The same set and promise. What must not be missed stays first, and precautions last."""
        places = {text: at for at, text in enumerate(self.order)}

        def place(each: KeptCandidate) -> tuple[int, int]:
            part = 0 if each.must_not_miss else 1 + each.precaution
            return part, places.get(each.text, len(self.order))

        return replace(answer, answers=sorted(answer.answers, key=place))


class ConfirmationRequest(_Answers, forbid_unknown_fields=True):
    """POST /v1/confirmations. Hubs keep no question's text, so the caller sends it again."""

    answer_id: Annotated[str, Meta(max_length=200)]
    question: QuestionText = ""  # exactly as it was asked
    answer: CandidateText = ""  # needed. With a catalogue, it is a condition's id or text.
    findings: Findings | None = None  # exactly as they were given
    phenopacket: Phenopacket | None = None  # likewise


class Confirmed(Struct):
    """The reply to POST /v1/confirmations, once it is on a majority of hub disks."""

    answer_id: str
    answer: Candidate  # as the hub understood it
    covered: bool  # whether the set held it
    sampled: bool  # only then does it count, and is the question kept
    set_is_gone: bool = False  # it was corrected after its summary had gone, so counts as a miss


class Held(Struct):
    """GET /v1/confirmations/{answer_id}: what the hubs hold, after every write that was saved."""

    answer_id: str
    answer: Candidate | None  # None: it was never confirmed, or is erased
    covered: bool
    erased: bool
    set_is_gone: bool = False


class LiveCoverage(Struct):
    """How often sets held the confirmed diagnosis, among the newest sampled answers."""

    share: float  # of those that were confirmed, which people may have picked
    low: float  # a 95% interval, whose ends take every unconfirmed answer as missed, and as covered
    high: float
    confirmed: int
    sampled: int
    repeats: int  # of the confirmed: their caller had just asked the same question


class LabelledQuestion(_Answers, omit_defaults=True):
    """A question with its confirmed answer, for calibration or evaluation."""

    question: QuestionText = ""
    answer: CandidateText = ""  # needed. With a catalogue, it is a condition's id or text.
    candidates: CandidateTexts | None = None  # None: the default list. A catalogue overrides it.
    group: str | None = None
    # Numbers the patients whose questions read alike, from 1. An export gives 0 to a possible copy.
    occurrence: int | None = None
    # Marks a case that was drawn from a note, and so proves no coverage. It is the case's length.
    fewest_words: Annotated[int, Meta(ge=0, le=MAX_QUESTION_CHARACTERS)] = 0
    # As an export gives it. The case is then that stored one, whatever its wording and answer.
    lasting_id: Annotated[str, Meta(pattern=CASE_ID_PATTERN)] | None = None
    given_by: Name | None = None  # the hospital
    # From `node cases` or `node index`. Its node scores no calibration if it has lost that list.
    draw_mark: Annotated[str, Meta(pattern=DRAW_PATTERN)] | None = None
    findings: Findings | None = None  # as in an `AskRequest`
    phenopacket: Phenopacket | None = None  # likewise. Its diagnosis stands in for `answer`.

    @property
    def is_drawn(self) -> bool:
        """Whether `node cases` made it. A typed case may have a `draw_mark` too."""
        return bool(self.fewest_words)

    @property
    def may_be_copy(self) -> bool:
        """Whether the hubs that exported it could not tell its patient from another."""
        return bool(self.lasting_id) and self.occurrence == 0


class StoredCase(Struct, omit_defaults=True):
    """One of GET /v1/epochs/N/cases. Its id outlasts new labels and editions."""

    id: str
    kind: Literal["file", "extra", "confirmed"]
    case: LabelledQuestion
    is_removed: bool = False  # by a later epoch, which a restore may have lost
    cohort: str = (
        ""  # its intake: the cases that first came together. It has no bearing on cutoffs.
    )
    teaches: bool = False  # the guide, and so sets none of its bars


class ConfirmedRequest(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """Which sampled answers join a calibration's questions."""

    since_ms: Annotated[int, Meta(ge=0, le=LAST_MS)] | None = None  # None: as stored, or else 0
    until_ms: Annotated[int, Meta(ge=0, le=LAST_MS)] = LAST_MS  # Unix time, and at most now
    # The most cases in all, counting every sampled answer. Those from files are dropped first.
    newest: Annotated[int, Meta(ge=1, le=MAX_CALIBRATION_QUESTIONS)] | None = None
    # The operator's word that a diagnosis arrives, or not, whatever the set said. Without it,
    # each unconfirmed answer lowers the rank by one.
    # In simulation, 100 unconfirmed of 2,500 left no rank. Off because little can check the word:
    # leaving out the 100 lowest scores gave 92.5% coverage. Turn it on for a source that never sees
    # the set, such as discharge codes. See journal/confirmations.md.
    arrive_regardless: bool = False


Evidence = Literal["notes", "reference"]


class CalibrationRequest(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """POST /v1/calibrations. It returns when the calibration ends; status shows its progress.

    A setting left out stays as in the newest epoch, or else as in the hub's configuration.
    """

    questions: (
        Annotated[list[LabelledQuestion], Meta(max_length=MAX_CALIBRATION_QUESTIONS)] | None
    ) = None  # None: the stored ones
    add: bool = False  # `questions` join the stored ones, and win where they repeat one
    remove: list[str] = []  # the ids of stored cases
    successors: dict[str, str] = {}  # of stored cases' answers in a new `catalogue`, by id or text
    # Each condition that a new `catalogue` adds, with the earlier ones that it is split from: none
    # if it is new. As a key `ANY_ORIGIN` is every other added one, and as a value any earlier one.
    origins: dict[str, list[str]] = {}
    # Says that all those which `origins` leaves out are new. Off because only a person can know.
    no_splits: bool = False
    # At most one of the next three. With none, the newest epoch's list or catalogue stays.
    default_candidates: CandidateTexts | None = None
    catalogue: Annotated[list[Condition], Meta(max_length=MAX_CONDITIONS)] | None = None
    own_lists: bool = False  # each question must bring its candidates
    evidence: Evidence | None = None  # what nodes search: patients' notes, or reference documents
    # Cases that set the floors of the catalogue's strata, and nothing else. None: the stored ones.
    extra_questions: (
        Annotated[list[LabelledQuestion], Meta(max_length=MAX_CALIBRATION_QUESTIONS)] | None
    ) = None
    # Calibrates on confirmed live questions too; the gain in set size was not measured. Off at
    # first because each unconfirmed answer costs a rank. Turn it on once over 95% of the sample is
    # confirmed, or with `arrive_regardless`. See journal/confirmations.md.
    confirmed: ConfirmedRequest | None = None  # None: the stored period, while its questions stay
    budget: Annotated[int, Meta(ge=0)] | None = None
    deadline_ms: DeadlineMs | None = None
    # The chance that gets a whole vote. Any less gets one in proportion. None: a ramp is chosen,
    # but a cap that was given for the stored questions stays while they do.
    cap: Annotated[float, Meta(ge=1 / 1024, le=1)] | None = None
    # The most questions a second. None: from 500 to 2,500, by the number of questions.
    rate_per_s: Annotated[float, Meta(ge=0.1, le=100_000)] | None = None
    # Accepts cases that name their diagnosis; the gain was not measured. Off because they make
    # calibration too easy: when all did, coverage of clean questions fell from 98.3% to 59.8%. Turn
    # it on only if live questions name theirs as often, as referrals may. See
    # journal/labelled-cases.md.
    allow_named_diagnoses: bool = False
    # Saves even if the smallest cutoff is zero; the gain was not measured. Off because every
    # candidate may then be kept: sets were 50 of 50 in journal/provisioning.md. Turn it on for a
    # test, or when a change, such as removing a case, matters more than useful sets.
    force: bool = False
    # Lets a guide choose the sets, if they are then clearly smaller: see docs/results.md. Off
    # because it is a pooled model, which the hospitals must agree to. Turn it on at the first
    # calibration if they do. See journal/shared-guide.md.
    guide: bool | None = None
    # Teaches another, and turns it on. It waits for later confirmed cases, unless `force` vouches
    # for new ones.
    new_guide: bool = False
    # False lets a guide's sets go without the floor, so that liars can choose who is missed. Waive
    # it only where the floor alone fills the sets. See journal/shared-guide.md.
    floor: bool | None = None
    trial: bool = False  # report, but save nothing
    # Skips the calibration if the members, fingerprints, cases and settings are as before; the
    # saving was not measured. Off so that a calibration that was asked for runs. Turn it on for
    # scheduled runs. No journal entry weighs it, though journal/confirmations.md mentions it.
    if_changed: bool = False
    # Removed members that the operator vouches will never run again. It lets a change of members
    # take effect with under 2A + 1 of the previous ones left. Off because P4 then rests on that
    # word, or on the hubs' disks. Turn it on if `member retire` asks. See journal/gone-for-good.md.
    written_off: Annotated[list[Name], Meta(max_length=MAX_MEMBERS)] = []
    # Alone: scores nothing, and serves that epoch's calibration again. 0 is the one before this.
    back_to: Annotated[int, Meta(ge=0, le=2**62)] | None = None
    # The findings by which cases and questions are read. None: the stored ones. Empty: none.
    vocabulary: Annotated[list[Term], Meta(max_length=MOST_TERMS)] | None = None


GuideUse = Literal["off", "unused", "used"]  # "unused": it is on, but there is none that helps


class NodeCalibration(Struct):
    """How one node did in a calibration."""

    name: str
    answered: float  # share of the questions answered in time
    usefulness: float  # mean support for the right answer, from 0 to 1
    muted: str | None  # why


class Outlook(Struct):
    """Estimated mean set sizes for a calibration on this many questions like the ones given."""

    questions: int
    usual_size: float
    size_under_attack: float | None  # once the liars are muted. None: too few questions for that.


class GuideReport(Struct):
    """A calibration's guide, with its main cohort's mean set sizes."""

    size: float  # of its advice alone
    stalled_without: float  # with an ordinary day's missing nodes
    attacked_without: float
    teaching_cases: int
    secret_cases: int  # those that the rank is for, since liars are taken not to have known them
    rank: int
    is_used: bool = False
    # With the floor. None if the guide is off, or its advice alone is too large.
    stalled: float | None = None
    attacked: float | None = None


class CalibrationReport(Struct, kw_only=True):
    """The reply to POST /v1/calibrations: how it ended, and what the epoch is like."""

    # "saved": on a majority of hubs, but too few nodes have pinned it yet.
    outcome: Literal["acknowledged", "saved", "trial", "unchanged"]
    epoch: int | None  # None after a trial
    questions: int = 0
    repeats: int = 0
    lacking: int = 0  # cases that were left out, since the catalogue lacks their answers
    rank: int = 0
    budget: int = 0
    cap: float = 1.0  # the least chance that gets a whole vote
    power: int = 1
    exact: bool = True
    smallest_cutoff: int = 0  # a whole vote is 1,024
    expected_set_size: float | None = None
    size_bound: float | None = None  # the mean size with the worst liars and missing nodes found
    outlook: list[Outlook] = []  # of a trial: for these questions, and for twice as many
    nodes: list[NodeCalibration] = []
    notes: list[str] = []
    guide: GuideReport | None = None  # if there is one, used or not
    deadline_ms: int = 0
    # These two are None unless every member was scored.
    needed_ms: int | None = None  # in which 95% of questions had replies from all but the budget
    capacity_per_s: float | None = None  # at which those scored the cases. They may manage more.
    cohorts: tuple[Cohort, ...] = ()  # `rank`, `cap` and `smallest_cutoff` are the first one's


class EpochSummary(Struct, kw_only=True):
    """A service's members and settings in an epoch, without its calibration."""

    number: int
    parent: int
    digest: str
    members: list[str]
    muted: list[str]
    budget: int
    alpha: float
    rank: int
    deadline_ms: int
    power: int
    rule: str = "spare-places"  # for missing nodes. Hubs now answer only by "whole-votes".
    questions: int  # those that set the cutoffs
    longest_list: int
    default_candidates: list[str]
    conditions: int = 0  # in the catalogue, which GET /v1/catalogue gives. 0: not an open epoch.
    catalogue_digest: str | None = None
    vocabulary_digest: str | None = None  # of the findings by which it reads questions
    cap: float = 1.0  # the least chance that gets a whole vote
    ramp: tuple[int, ...] = ()  # the vote for each level, of 1,024. Any further level gets none.
    size_bound: float | None = None  # as in a CalibrationReport. Only a hub's status has it.
    cohorts: tuple[Cohort, ...] = ()  # `rank`, the ramp and `discounted` are the first one's
    fewest_words: int = 0  # scored ones, of any cohort. A shorter typed question is `not_proven`.
    unproven: str | None = None  # why every question is `not_proven`, if it is
    evidence: Evidence = "notes"  # what the nodes search
    guide: GuideUse = "off"
    floor: float = 0.0  # with a guide: the coverage that the nodes' votes and `rank` are for
    discounted: tuple[str, ...] = ()  # members whose votes count only toward `not_excluded`
    steps: tuple[int, ...] = ()  # each member's own, in place of the ramp
    bridges: tuple[int, ...] = ()  # the earlier epochs whose sets it also serves
    suspended: tuple[str, ...] = ()  # members that are not asked, and use none of the budget
    reserve: float = 0.0  # of `alpha`, left unused in some epochs of release 0.7.0
    service: str = DEFAULT_SERVICE
    last_change: int = 0  # the number of the last epoch that changed this service


class LengthFloors(Struct):
    """Further cutoffs, for lists that are longer than the last band's and at most `longest`."""

    longest: int
    questions: list[
        int
    ]  # the columns of `support` that set them. With none, the band adds nothing.
    rank: int  # 0: the questions are too few, and rule nothing out
    cap: float
    ramp: tuple[int, ...] = ()


class EpochDetail(Struct):
    """GET /v1/epochs/{number}: all that is needed to recompute a set from a trace."""

    summary: EpochSummary
    support: list[list[int]]  # for the answer, as in a trace: members by cutoff questions
    bands: list[LengthFloors] = []  # shortest first. Only an epoch of 0.6.0 has any.
    levels: list[list[int]] = []  # like `support`. 254 where a member gave no reply.
    has_table: bool = True  # if one fits. Otherwise the sets come from planes.
    others: list["EpochDetail"] = []  # the same for each cohort after the first

    def of(self, trace: Trace) -> "EpochDetail":
        """That of the traced question's cohort. With a `rank` of 0, it rules nothing out."""
        return self.others[trace.cohort - 1] if trace.cohort and self.others else self


class NodeStatus(Struct, kw_only=True):
    """One node as a hub sees it now."""

    name: str
    connected: bool
    member: bool  # of the active epoch
    next_member: bool  # of the next calibration
    missing: str | None = None  # why it would not count on a question asked now
    muted: str | None = None  # why
    quarantined: bool = False
    confirmed: bool = False
    pinned: int = 0
    new_snapshot: bool = False  # it offers a fingerprint that the epoch does not name
    version: str | None = None
    certificate_expires_s: int | None = None  # Unix time
    snapshot_made_s: int | None = None  # Unix time, of the one in use, as the node says
    outdated_index: bool = False  # its newest has an old format, which scores worse
    holds_excluded: bool = False  # its newest may, and so takes no part in a calibration
    failed_in_a_row: int = 0  # recent questions with no scores, if that is why it is `missing`
    stopping: bool = False  # a place in the budget is kept for it, since it may stop at any moment
    suspended: bool = False  # it is then no `member`, until it returns


class ReplicaStatus(Struct):
    """Another hub as a hub sees it now."""

    name: str
    connected: bool
    version: str | None


class Progress(Struct):
    """How many of a running calibration's questions have been asked."""

    done: int
    total: int


class Status(Struct, kw_only=True):
    """GET /v1/status: one hub's view.

    The epoch, its table and the live coverage are those of the service in the path. With none, they
    are the first service's, and a node is missing or muted if it is so in any.
    """

    hub: str
    version: str
    voting: bool
    epoch: EpochSummary | None
    exact: bool | None
    table_checksum: str | None
    budget_in_use: int  # members that would give no reply now, muted ones too
    automatic_muting: bool
    certificate_expires_s: int
    calibrating: Progress | None
    replicas: list[ReplicaStatus]
    nodes: list[NodeStatus]
    alerts: list[str]
    disk_free_bytes: int | None = None  # under `data_dir`
    disk_days_left: float | None = None  # until the audit record's is full. None: it is not filling
    live_coverage: LiveCoverage | None = None  # None: no sampled answer is confirmed
    to_do: list[str] = []  # the steps that are left after an upgrade
    answering_only: bool = False  # such a hub never votes
    signing_key: str = ""  # the public half of the one that this replica uses
    answering_hubs: list[ReplicaStatus] = []  # at a replica: the answering-only hubs
    revocations: list[str] | None = None  # of certificates and keys, in hexadecimal
    stored_epoch: int | None = None  # the newest on its disk, which after a restore may not serve
    addresses_number: int = 0  # of the newest `hub move`, `add` or `remove` that it knows
    signed_addresses: str = ""  # the authority's statement of that, as JSON
    caller: str | None = None  # the name under which the hub knows whoever asked for this
    refusing: str | None = None  # why it would refuse a sound question now
    services: list[str] = []  # all of the active epoch's
    active_epoch: int = 0  # its number, even if it lacks the service in the path
    suspend_after_s: int | None = None  # for how long a member may be dark. None: for ever


SUSPEND_AFTER_S = range(10, 366 * 86_400)  # the times that an operator may set


class Done(Struct, omit_defaults=True):
    """The reply to an operator's action.

    PUT and DELETE  /v1/quarantines/{name}   (PUT takes ?force=true; without, 409 past the budget)
    PUT and DELETE  /v1/mutes/{name}
    PUT and DELETE  /v1/automatic-muting
    PUT and DELETE  /v1/automatic-suspension   (PUT takes ?after_s=)
    PUT and DELETE  /v1/members/{name}
    PUT             /v1/revocations/{serial}   (a certificate's serial number, in hexadecimal)
    DELETE          /v1/tokens/{name}
    DELETE          /v1/services/{service}
    PUT and DELETE  /v1/issuers/{name}
    PUT and DELETE  /v1/issuers/{name}/bars?person=PERSON
    DELETE          /v1/confirmations/{answer_id}
    """

    message: str
    remark: str | None = None  # why it may not be in force everywhere. None: it is acknowledged.

    @classmethod
    def of(cls, outcome: str, remark: str | None) -> "Done":
        """Any remark also ends the message, for callers that only show that."""
        return cls(f"{outcome}; {remark}" if remark else outcome, remark)


class Revision(Struct):
    """POST /v1/order-revisions and /v1/confirmation-revisions. A write names it as ?revision=N."""

    revision: int


class ShownRequest(Struct, forbid_unknown_fields=True):
    """POST /v1/shown-cases. No guide that is taught later will rely on these cases."""

    questions: list[QuestionText]


class Resumption(Struct, forbid_unknown_fields=True):
    """POST /v1/resumptions, with a token that the authority has signed."""

    clearance: Annotated[str, Meta(max_length=400)] | None = None  # see authority_word.py


class StopRequest(Struct, forbid_unknown_fields=True):
    """POST /v1/stops. It replaces this token's earlier request with the same id."""

    id: Name
    nodes: Annotated[list[Name], Meta(max_length=1_000)]


class PruningRequest(Struct, forbid_unknown_fields=True):
    """POST /v1/prunings."""

    keep: Annotated[int, Meta(ge=1, le=1_000_000)]  # calibrations, counting the one in use


class TokenRequest(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """POST /v1/tokens."""

    name: Name
    role: Role = "ask"
    rate_per_s: Rate = 1_000
    expires_in_s: Annotated[int, Meta(ge=1, le=100 * 365 * 86_400)] | None = None  # None: never
    # The only ones that it may ask. They need not exist yet. None: every service.
    services: Annotated[tuple[ServiceName, ...], Meta(min_length=1, max_length=64)] | None = None

    def __post_init__(self) -> None:
        if self.services and self.role != "ask":
            raise ValueError("only a token with the role `ask` can be limited to some services")


class TokenInfo(Struct, omit_defaults=True):
    """GET /v1/tokens lists these. `token` is shown only once, when it is issued."""

    name: str
    role: Role
    rate_per_s: float
    token: str | None = None
    expires_s: int | None = None  # Unix time
    remark: str | None = None  # as in `Done`, when it is issued
    services: tuple[str, ...] | None = None  # None: it may ask every service


class Issuer(Struct, frozen=True, forbid_unknown_fields=True):
    """PUT /v1/issuers/{name}: a hospital's OpenID Connect provider, whose tokens may ask."""

    url: SecureUrl  # exactly as in its tokens' `iss`
    audience: ShortText
    name_claim: ShortText = "sub"
    required: dict[ShortText, ShortText] = {}  # each claim must be this value, or list it
    page_client_id: ShortText | None = None  # None: the page does not offer this issuer
    keys_url: SecureUrl | None = None  # None: from its discovery document, on its own host
    authority: Annotated[str, Meta(max_length=32_768)] | None = None  # PEM. None: the system's
    rate_per_s: Rate = 1_000  # for all its clinicians together
    clinician_rate_per_s: Rate = 10


class IssuerInfo(Struct):
    """GET /v1/issuers lists these."""

    name: str
    issuer: Issuer
    barred: list[str]
    problem: str | None  # why this hub's last fetch of its keys failed


def is_person(name: str) -> bool:
    """Whether a clinician's name can stand in a line of the audit record or a log."""
    return 0 < len(name) <= 255 and name.isprintable() and name == name.strip()


def tidied(question: str) -> str:
    """A file's question as it is sent. Its spaces and line endings depend on who reads the file."""
    return question.replace("\r\n", "\n").replace("\r", "\n").strip()


def account_of(caller: str) -> str:
    """Whose share a caller uses: `north/` for `north/PERSON`, and `ehr` for `ehr:PERSON`."""
    name, slash, _ = caller.partition(":")[0].partition("/")
    return name + slash


class Advice(Struct):
    """What a guide said of one question, as indices into its list or the catalogue."""

    kept: list[int]  # a model's has the likeliest first
    strata: dict[str, list[int]] = {}  # what it can't rule out, for each stratum that has a bar


class BridgedInput(Struct):
    """What an earlier epoch's rule was given, beside the replies to the bridge itself."""

    epoch: int
    replies: dict[str, bytes]  # of the members that were asked again, on their earlier scorers
    advice: Advice | None = None
    cohort: int = 0  # as in a trace
    candidates: list[str] = []  # the question's, if only the bridge has a catalogue
    question_id: int = 0  # of the second asking, as in an entry


class AuditEntry(Struct):
    """GET /v1/answers/{id}, on a hub that holds its replies. POST /v1/explanations takes it."""

    answer_id: str
    time_ms: int
    caller: str
    epoch: int
    epoch_digest: str
    question_hash: str
    candidates: list[str]  # empty in an open epoch
    # By member: a little-endian uint16 index and a level for each name. Before 0.5.0, support.
    replies: list[bytes | None]
    kept: list[int]  # indices into `candidates` or the catalogue, in the order served
    listed: list[int] | None = None  # in an open epoch, the indices that the caller's list let by
    not_excluded: int = 0  # how many there were, before that filter
    # Indices of members with no reply. Only an epoch of spare places told them from the others.
    unfinished: list[int] = []
    quarantined: list[int] = []
    advice: Advice | None = None  # if the epoch uses a guide, which can't read a hash
    unproven: bool = False  # `kept` were leads. With no `replies`, it was refused as `not_proven`.
    bridged: list[BridgedInput] = []
    cohort: int = 0  # as in a trace
    question_id: int = 0  # the number by which the nodes' own records know it
    unweighed: list[str] = []  # the end of a long list, which was served after `kept`

    @property
    def service(self) -> str:
        """That which gave the answer."""
        return service_of(self.answer_id)


_ANSWER_ID = re.compile(r".{1,128}-([0-9a-f]{1,12})-[0-9a-f]{1,32}")


def time_of_answer(answer_id: str) -> int:
    """The Unix time in milliseconds that an answer's id holds, or 0 if it is no such id."""
    parts = _ANSWER_ID.fullmatch(answer_id)
    return int(parts[1], 16) if parts else 0


def service_of(answer_id: str) -> str:
    """An answer's id begins with its service and a `~`, unless that is the default one.

    So every record that has the id has the service too: entries, summaries, draws and diagnoses.
    """
    return answer_id.rpartition("~")[0] or DEFAULT_SERVICE


def hub_of(answer_id: str) -> str:
    """The hub that gave the answer."""
    return answer_id.rpartition("~")[2].rsplit("-", 2)[0]


def path_in(service: str | None, path: str) -> str:
    """Such as /v1/services/NAME/answers for /v1/answers."""
    return f"/v1/services/{service}{path.removeprefix('/v1')}" if service else path


class AuditSummary(Struct):
    """Who asked, when, and what came back. Every replica keeps it for `audit.keep_days`."""

    answer_id: str
    time_ms: int
    caller: str
    epoch: int
    question_hash: str
    answers: list[Candidate]  # in the order served, with the catalogue's ids
    not_excluded: list[Candidate] | None  # None: the hub that answered kept only their number
    sampled: bool = False
    diagnosis: Candidate | None = None  # as confirmed
    unproven: bool = False  # `answers` were only leads, or it was refused as `not_proven`
    service: str = DEFAULT_SERVICE
    ids_unknown: bool = False  # `answers` are from a list, whose ids were not kept


class AuditQuery(Struct, forbid_unknown_fields=True):
    """The query string of GET /v1/audit. Times are Unix milliseconds."""

    caller: str | None = None
    since_ms: Annotated[int, Meta(ge=0, le=LAST_MS)] = 0
    until_ms: Annotated[int, Meta(ge=0, le=LAST_MS)] = LAST_MS  # itself left out


class AuditPage(Struct):
    """GET /v1/audit: the oldest summaries that fit the query, of every hub's answers."""

    answers: list[AuditSummary]
    next_ms: int | None  # the `since_ms` of the next page, even if this one is empty
    unread_hubs: dict[str, str] = {}  # by URL: why answers that only it holds are left out
    stale_diagnoses: bool = False  # with no majority, a diagnosis may be outdated, erased or absent


class Dropped(Struct):
    """A candidate that is not in the set. Both figures are in votes, of 1,024 each."""

    text: str
    support: int  # the sum over the nodes that counted
    shortfall: int  # what the group that came nearest to its cutoff lacked


class Explanation(Struct):
    """The reply to POST /v1/explanations: a past set computed again, and its supporters."""

    entry: AuditEntry
    matches: bool | None  # whether this replica computes the recorded set
    answers: list[KeptCandidate]
    supporters: dict[str, dict[str, int]]  # candidate, then node: its support, if it is named
    missing: list[str]
    muted: list[str]
    not_excluded: list[NotExcluded] = []
    liars_tolerated: int | None = None
    # Nearest first. In an open epoch, only those that a node named or the caller listed.
    dropped: list[Dropped] = []
    filtered: list[str] = []  # in the set, but not on the caller's list
    suspended: tuple[str, ...] = ()
    guided: bool = False
    bridged: bool = False
    # False for an epoch of an earlier release. `answers` is then the recorded set, `matches` is
    # None, and all else is by today's rule.
    is_recomputed: bool = True
