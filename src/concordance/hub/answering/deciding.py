"""The work on a question that needs only its epoch, before the nodes are asked and after.

Nothing here changes anything, or reads a clock. So any process may do it, or two: see helpers.py.
"""

from collections.abc import Callable, Sequence

import msgspec
from msgspec import Struct

from concordance.epoch.rule import Kept
from concordance.hub.answering.bridging import widened
from concordance.hub.answering.brief import Listing
from concordance.hub.answering.candidates import (
    Choices,
    UnknownCondition,
    choices_in,
    describe_kept,
    encode_not_excluded,
)
from concordance.hub.answering.details import with_details
from concordance.hub.answering.long_lists import as_kept, within_proof
from concordance.hub.answering.proof import lack_of_known_words
from concordance.hub.audit.blocks import stored_form
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import refuse_identifiers
from concordance.reading.questions import Read
from concordance.wire.api import Advice, Answer, BridgedInput, Candidate, Trace

_ASKED = "the question or its list"
_UNNAMED = b'{"answer_id":"'

_encode = msgspec.json.Encoder().encode
answer_in = msgspec.json.Decoder(Answer).decode


def as_sampled(answer: bytes) -> bytes:
    """Within a string, those quotation marks would be escaped."""
    return answer.replace(b'"sampled":false', b'"sampled":true', 1)


class Examined(Struct, array_like=True, tag=0, gc=False):
    """What an epoch makes of a question."""

    choices: Choices
    lack_of_proof: str | None
    is_unusual: bool
    reworded: str  # the question, as the epoch's vocabulary puts it
    read: Read


class Examining(Struct, array_like=True, tag=0, gc=False):
    """Checks a question against an epoch. No node sees one that is refused here."""

    text: str
    candidates: list[str | Candidate] | None
    is_rehearsal: bool  # which is made of names that the nodes have

    def do(self, epoch: PreparedEpoch) -> Examined:
        """It may raise `HubRefusal`, or `UnknownCondition`."""
        text = self.text
        try:
            choices = choices_in(epoch, self.candidates)
        except UnknownCondition as unknown:  # whose refusal would repeat the name
            refuse_identifiers(_ASKED, text, [unknown.name])
            raise
        if not self.is_rehearsal:
            refuse_identifiers(_ASKED, text, choices.unnumbered)
        text = epoch.vocabulary.reworded(text)
        read = epoch.panel.reading_of(text)
        choices, lack_of_proof = within_proof(epoch, text, self.candidates, choices, self.text)
        if cohort := epoch.rule.place_for(text, choices.asked):
            choices = choices._replace(cohort=cohort)
        lack_of_proof = lack_of_proof or lack_of_known_words(epoch, text, cohort)
        is_unusual = epoch.familiar is not None and epoch.familiar.is_unusual(text)
        return Examined(choices, lack_of_proof, is_unusual, text, read)


class Concluded(Struct, array_like=True, tag=1, gc=False):
    """A set, as the caller, the audit record and muting each need it."""

    draft: bytes  # the `Answer` in JSON, with no id
    listed: int  # how many `answers` it has
    kept: list[int]
    not_excluded: msgspec.Raw  # as a summary stores them, since they may be thousands
    not_excluded_count: int
    advice: Advice | None
    own: Kept  # the set of the epoch's own rule

    def as_json(self, answer_id: str) -> bytes:
        """An id has nothing that JSON would escape."""
        return b"".join((_UNNAMED, answer_id.encode(), memoryview(self.draft)[len(_UNNAMED) :]))


class Concluding(Struct, array_like=True, tag=1, gc=False):
    """Applies the rule to the replies that count."""

    examined: Examined
    replies: tuple[bytes | None, ...]
    bridged: Sequence[BridgedInput]
    brief: bool
    details: bool
    service: str

    def do(
        self, epoch: PreparedEpoch, trace: Callable[[Advice | None], Trace] | None = None
    ) -> Concluded:
        """With a `trace`, that gives the answer's."""
        choices, read, replies = self.examined.choices, self.examined.read, self.replies
        rule, catalogue = epoch.rule.at(choices.cohort), epoch.calibration.catalogue
        findings = read.findings if epoch.panel.readers else None
        advice = rule.advice(self.examined.reworded, choices.asked, findings)
        own = decision = rule.decision(replies, epoch.panel.choices(choices.asked), advice)
        not_excluded = rule.not_excluded(replies, decision.kept, advice)
        if self.bridged:
            both = decision, not_excluded
            decision, not_excluded = widened(epoch, both, replies, choices.asked, self.bridged)
        listing = Listing(decision, not_excluded)
        if self.brief and choices.is_whole_catalogue and catalogue:
            listing = listing.in_brief(catalogue)
        answer = Answer(
            "",
            epoch.record.number,
            round(1 - epoch.record.alpha, 12),
            decision.exact,
            describe_kept(epoch, choices, listing.decision),
            epoch.missing(replies) if None in replies else [],
            epoch.summary.muted,
            trace(advice) if trace else None,
            encode_not_excluded(epoch, choices, listing.not_excluded),  # type: ignore[arg-type]
            epoch.record.budget,
            self.examined.is_unusual,
            whole_strata=listing.whole_strata,
            whole_catalogue=listing.whole_catalogue,
            guided=advice is not None,
            reading=epoch.vocabulary.annotated(read.findings),
            unread=[*read.unread],
            bridged=bool(self.bridged),
            suspended=epoch.summary.suspended,
            service=self.service,
        )
        if self.details:
            answer = with_details(answer, epoch, choices, decision, replies)
        if choices.unweighed:
            answer.answers += as_kept(choices.unweighed, are_shortlisted=self.details)
            answer.exact = False
        stored = stored_form([at for at, _ in not_excluded], choices.asked, choices.named)
        return Concluded(
            _encode(answer),
            len(answer.answers),
            [at for at, _ in decision.kept],
            msgspec.Raw(msgspec.msgpack.encode(stored)),
            len(not_excluded),
            advice,
            own.kept,
        )
