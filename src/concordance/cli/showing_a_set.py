"""How `concordance ask` prints a set, and its reasons."""

from concordance.cli.terminal import say, say_table
from concordance.wire.api import Answer, KeptCandidate, Leads, NotExcluded, Reasons
from concordance.wire.sections import line_in_words, sections_of, sections_outside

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
    for text in answer.unread:
        say(f"Not read: {text}")
    say()


def say_set(answer: Answer) -> None:
    """A line for each condition, or for related ones together, in the page's order."""
    is_shorter = 0 < sum(each.shortlisted for each in answer.answers) < len(answer.answers)

    def name(each: KeptCandidate) -> str:
        star = " *" * (is_shorter and each.shortlisted)
        return each.text + star + " (must not be missed)" * each.must_not_miss

    lines = [line for section in sections_of(answer.answers).values() for line in section]
    rows = [(assured(line[0]), line_in_words(line, name)) for line in lines]
    say_table([("Assured support", "Candidate"), *rows])
    if is_shorter and (coverage := answer.shortlist_coverage):
        say(f"* The shorter list. Such lists hold the right answer on at least {coverage:.0%}.")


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


def assured(kept: KeptCandidate) -> str:
    """Its assured support, which reads as zero only if it is."""
    share = "<0.001" if 0 < kept.assured_support < 0.001 else f"{kept.assured_support:.3f}"
    return share + (", precaution" if kept.precaution else "")
