"""Whether an epoch's cases prove coverage for a question, and what a caller gets if they don't."""

from collections.abc import Sequence

from concordance.epoch.shapes import shape_of
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Answer, Candidate, Leads
from concordance.wire.cohorts import place_of

_UNREAD = (
    "most of the question could not be read, and too few labelled cases are like that. Reword any "
    'negation in another language, such as "sin rash", and any unclear sign, such as "Ø fever"'
)
_NOTHING_SCORED = "nothing in the question can be scored. Give some of the patient's own findings"
_KINDS_OF_KNOWN = "", " in its present findings", " to tell patients apart"
_FORMS = {
    "text": "typed questions",
    "findings": "findings that are given in this way",
    "codes": "bare codes that are given in this way",
}


def lack_of_proof(epoch: PreparedEpoch, question: str, listed: Sequence[str] = ()) -> str | None:
    """In words for the caller. It rests on no node's reply, so liars have no say in it."""
    if epoch.summary.unproven:
        return epoch.summary.unproven
    cohorts = epoch.summary.cohorts
    shape = shape_of(question, listed, cohorts[0].reader)
    if (place := place_of(shape, cohorts)) is not None:
        return _unpaid(epoch, place)
    if not shape.length:
        return _NOTHING_SCORED
    if not (alike := [each for each in cohorts if each.form == shape.form]):
        if shape.form == "unread":
            return _UNREAD
        form = _FORMS[shape.form]
        return f"the guarantee does not hold for {form}, since the labelled cases have another form"
    length = f"{shape.length} {alike[0].unit}"
    if shape.length < (fewest := min(each.shortest for each in alike)):
        return (
            f"the question is too short: it has {length}, and the guarantee holds only from "
            f"{fewest}, since the labelled cases stand for none shorter. Give more findings"
        )
    lists = f" and a list of {shape.listed} or more" if listed else ""
    return f"too few of the labelled cases have about {length}{lists} for the guarantee to hold"


def lack_of_known_words(epoch: PreparedEpoch, question: str, place: int) -> str | None:
    """For a question in that cohort. A bridge ignores this, since earlier releases gave a set."""
    if not (has := epoch.rule.known.lacking(question, place)):
        return None
    fewest = epoch.rule.known.fewest[place]
    for kind, count, least in zip(_KINDS_OF_KNOWN, has, fewest, strict=True):
        if count < least:
            return (
                f"the question tells too little: it has {count} words that the labelled cases use"
                f"{kind}, and the guarantee holds only from {least}. Give more findings, in the "
                "cases' own words or codes"
            )
    return _NOTHING_SCORED


def _unpaid(epoch: PreparedEpoch, place: int) -> str | None:
    """Why the cohort proves nothing for now. One that only can't pay for a muting gives sets."""
    summary = epoch.summary
    if not (summary.reserve or summary.suspended) or epoch.rule.at(place).rank:
        return None
    if summary.reserve:
        return "until the next calibration, this epoch's reserve proves only its main cohort"
    return (
        "too few of the labelled cases are like this question for the guarantee to hold while "
        f"{len(summary.suspended)} hospitals are suspended"
    )


class NotProven(HubRefusal):
    """It is on record as an answer is, so that its diagnosis can be confirmed."""

    def __init__(self, why: str, epoch: int, answer_id: str) -> None:
        super().__init__("not_proven", why, epoch=epoch)
        self.problem.answer_id = answer_id


def as_leads(answer: Answer, why: str) -> Leads:
    """The same candidates, with nothing that a program could take for a set or a promise."""
    return Leads(
        answer_id=answer.answer_id,
        epoch=answer.epoch,
        leads=[Candidate(each.text, each.id) for each in answer.answers],
        unproven=why,
        missing=answer.missing,
        muted=answer.muted,
        unusual=answer.unusual,
        sampled=answer.sampled,
        trace=answer.trace,
        reading=answer.reading,
        unread=answer.unread,
        suspended=answer.suspended,
        service=answer.service,
    )
