"""What helps a person to read a set: its shorter list, its groups, and what must not be missed."""

from msgspec.structs import replace

from concordance.hub.answering.candidates import Choices, describe_kept
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.merge.rule import Decision
from concordance.merge.votes import Replies
from concordance.wire.api import Answer


def with_details(
    answer: Answer, epoch: PreparedEpoch, choices: Choices, decision: Decision, replies: Replies
) -> Answer:
    """An answer that doesn't list its whole set gets no shorter list."""
    rule = epoch.rule.at(choices.cohort)
    short = [] if answer.whole_catalogue else rule.shortlisted(replies, decision.kept)
    marked = {each.text for each in describe_kept(epoch, choices, decision._replace(kept=short))}
    answers = [
        replace(
            each,
            shortlisted=each.text in marked,
            group=epoch.groups.get(each.text),
            must_not_miss=each.text in epoch.must_not_miss,
        )
        for each in answer.answers
    ]
    answers.sort(key=lambda each: not each.must_not_miss)
    coverage = None if answer.whole_catalogue else rule.shortlist_coverage
    return replace(answer, answers=answers, shortlist_coverage=coverage)
