"""How `concordance ask` prints a set, and its reasons."""

from concordance.cli.terminal import say, say_table
from concordance.wire.api import Answer, KeptCandidate, Leads, Reasons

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
    """A line for each condition, or for related ones together, with the strongest first."""
    is_shorter = 0 < sum(each.shortlisted for each in answer.answers) < len(answer.answers)
    lines: dict[object, list[KeptCandidate]] = {}
    for at, each in enumerate(answer.answers):
        lines.setdefault((each.group or at, each.precaution), []).append(each)

    def words(kinds: list[KeptCandidate]) -> str:
        names = "; ".join(each.text + " *" * (is_shorter and each.shortlisted) for each in kinds)
        return f"{kinds[0].group}, {len(kinds)} kinds: {names}" if kinds[1:] else names

    rows = [(assured(kinds[0]), words(kinds)) for kinds in lines.values()]
    say_table([("Assured support", "Candidate"), *rows])
    if is_shorter and (coverage := answer.shortlist_coverage):
        say(f"* The shorter list. Such lists hold the right answer on at least {coverage:.0%}.")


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
