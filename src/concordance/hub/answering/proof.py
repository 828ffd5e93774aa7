"""Whether an epoch's cases prove coverage for a question, and what a caller gets if they don't."""

from concordance.files.copies import word_count
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.reading.findings import findings_given
from concordance.wire.api import Answer, Candidate, Leads


def lack_of_proof(epoch: PreparedEpoch, question: str) -> str | None:
    """In words for the caller. It rests on no node's reply, so liars have no say in it."""
    if epoch.summary.unproven:
        return epoch.summary.unproven
    if (is_data := bool(findings_given(question))) != epoch.cases_are_data:
        form = "findings that are given as data" if is_data else "typed questions"
        return f"the guarantee does not hold for {form}, since the labelled cases have another form"
    fewest = epoch.summary.fewest_words
    if fewest and (words := word_count(question)) < fewest:
        return (
            f"the question is too short: it has {words} words, and the guarantee holds only from "
            f"{fewest}, since the labelled cases stand for none shorter. Give more findings"
        )
    return None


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
        wording=answer.wording,
        trace=answer.trace,
        reading=answer.reading,
        unread=answer.unread,
    )
