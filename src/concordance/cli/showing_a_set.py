"""How `concordance ask` prints a set, and its reasons."""

from concordance.cli.terminal import say, say_table
from concordance.wire.api import Answer, Checks, KeptCandidate, Leads, NotExcluded, Reasons
from concordance.wire.promises import as_promised
from concordance.wire.sections import line_in_words, sections_of, sections_outside

_GRAVE = " (must not be missed)"
_READ_AS = {
    "present": "present",
    "past": "past",
    "absent": "absent",
    "relative": "a relative's, and not counted",
    "sought": "only sought, and not counted",
}


def say_reading(answer: Answer | Leads) -> None:
    """What the hospitals were given, with the findings of each mark together."""
    by_mark: dict[str, list[str]] = {}
    for each in answer.reading:
        by_mark.setdefault("past" if each.past else each.mark, []).append(each.words)
    for mark, label in _READ_AS.items():
        if mark in by_mark:
            say(f"Read as {label}: {'; '.join(by_mark[mark])}")
    for each in answer.reading:
        if not each.understood:
            doubt = f", which may mean {' or '.join(each.may_mean)}" if each.may_mean else ""
            say(f"Not understood: {each.words}{doubt}")
    for text in answer.unread:
        say(f"Not read: {text}")
    say()


def say_set(answer: Answer) -> None:
    """A line for each condition, or for related ones together, in the page's order."""
    is_shorter = 0 < sum(each.shortlisted for each in answer.answers) < len(answer.answers)

    def name(each: KeptCandidate) -> str:
        star = " *" * (is_shorter and each.shortlisted)
        return each.text + star + _GRAVE * each.must_not_miss

    lines = [line for section in sections_of(answer.answers).values() for line in section]
    rows = [(assured(line[0]), line_in_words(line, name)) for line in lines]
    say_table([("Assured support", "Candidate"), *rows])
    if is_shorter and (coverage := answer.shortlist_coverage):
        promised = as_promised(coverage)
        say(f"* The shorter list. Such lists hold the right answer on at least {promised}.")


def say_not_excluded(conditions: list[NotExcluded]) -> None:
    """Names only those that must not be missed, or have support."""
    marked, backed, rest = sections_outside(conditions)
    for label, some in ("must not be missed", marked), ("some hospital supports them", backed):
        if some:
            say(f"Not ruled out, and {label}: {'; '.join(each.text for each in some)}")
    if count := len(rest):
        say(f"Not ruled out, though without real support: {count:,} conditions; --json lists them.")


def say_reasons(reasons: Reasons) -> None:
    """Only the conditions that have any."""
    say()
    with_reasons = [each for each in reasons.conditions if each.speak_for or each.speak_against]
    for each in with_reasons:
        say(each.text)
        for label, findings in (("for", each.speak_for), ("against", each.speak_against)):
            if findings:
                say(f"  {label}: {'; '.join(findings)}")
    if rest := len(reasons.conditions) - len(with_reasons):
        say(f"Candidates with no reason that enough hospitals agree on: {rest}")
    if reasons.unweighed:
        say(f"Not weighed: {'; '.join(reasons.unweighed)}")


def say_checks(found: Checks) -> None:
    """Each finding, and which way it points."""
    if not found.checks:
        return say("Nothing to check next: too few labelled cases have these conditions.")
    say("To tell these apart, check next. This is advice, with no guarantee.")
    for each in found.checks:
        say(f"  {each.finding}")
        for label, names in (("for", each.speaks_for), ("against", each.speaks_against)):
            if names:
                say(f"    if present, {label}: {'; '.join(names)}")
    return None


def say_reordered(answer: Answer) -> None:
    """With no support, since that is of the first question."""
    say(f"The same set as answer {answer.answer_id}, reordered. Any of these may be the answer.")
    for each in answer.answers:
        say(f"  {each.text}{_GRAVE * each.must_not_miss}{' (precaution)' * each.precaution}")
    if answer.whole_catalogue:
        say("Nothing else in the catalogue is ruled out either.")
    say_not_excluded(answer.not_excluded)


def assured(kept: KeptCandidate) -> str:
    """Its assured support, which reads as zero only if it is."""
    share = "<0.001" if 0 < kept.assured_support < 0.001 else f"{kept.assured_support:.3f}"
    return share + (", precaution" if kept.precaution else "")
