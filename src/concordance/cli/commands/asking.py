"""`concordance ask` and `concordance explain`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import (
    FindingsOption,
    HeaderOption,
    JsonOption,
    PhenopacketOption,
    ProfileOption,
    ServiceOption,
    UnprovenOption,
    app,
    with_findings,
)
from concordance.cli.terminal import say, say_json, say_table
from concordance.errors import ConcordanceError
from concordance.wire.promises import as_promised

if TYPE_CHECKING:
    from concordance.client.errors import NotProven
    from concordance.wire.api import (
        Answer,
        AnswerOrLeads,
        AuditEntry,
        AuditSummary,
        Explanation,
        Leads,
    )

_SUPPORTERS_SHOWN = 6
_DROPPED_SHOWN = 50
_LEADS_SHOWN = 20


@app.command()
def ask(
    question: Annotated[str | None, typer.Argument()] = None,
    finding: FindingsOption = None,
    phenopacket: PhenopacketOption = None,
    file: Annotated[
        Path | None,
        typer.Option(metavar="QUESTIONS", help="Ask all of these, and print a line of JSON each."),
    ] = None,
    candidate: Annotated[
        list[str] | None,
        typer.Option("--candidate", "-c", help="Repeat it. In an open epoch it only filters."),
    ] = None,
    candidates: Annotated[
        Path | None, typer.Option(metavar="FILE", help="More candidates, one on each line.")
    ] = None,
    why: Annotated[
        bool, typer.Option("--why", help="Also say which findings speak for and against each.")
    ] = False,
    check_next: Annotated[
        bool, typer.Option("--next", help="Also say what to check next, to tell them apart.")
    ] = False,
    # Off by default: see `brief` in wire/api.py. Text is always brief.
    brief: Annotated[
        bool, typer.Option("--brief", help="In JSON too, name a whole stratum and don't list it.")
    ] = False,
    accept_unproven: UnprovenOption = False,
    as_json: JsonOption = False,
    service: ServiceOption = None,
    profile: ProfileOption = None,
    header: HeaderOption = None,
) -> None:
    """Ask one question, and print the set of candidates that may be its answer."""
    from msgspec import to_builtins

    from concordance.cli.asking_a_file import ask_file
    from concordance.cli.showing_a_set import (
        say_checks,
        say_not_excluded,
        say_reading,
        say_reasons,
        say_set,
    )
    from concordance.client.blocking import Client
    from concordance.client.errors import NotProven
    from concordance.files.questions import read_candidates
    from concordance.wire.api import Leads
    from concordance.wire.calls import new_question_id

    question = with_findings(question, finding, phenopacket)
    if question is None and file is None:
        raise typer.BadParameter("Missing argument QUESTION, or else --finding or --file")
    if file and (why or check_next or question is not None):
        raise typer.BadParameter("--file takes neither a question nor --why or --next")
    listed = (candidate or []) + (read_candidates(candidates, header=header) if candidates else [])
    if file:
        return ask_file(
            file, listed, profile, service, brief=brief, accept_unproven=accept_unproven
        )
    with Client.from_profile(profile, service) as client:
        brief |= not as_json
        asked = question or "", listed or None
        id = new_question_id()

        def get_set() -> "AnswerOrLeads":
            try:
                return client.ask(
                    *asked,
                    details=True,
                    brief=brief,
                    question_id=id,
                    accept_unproven=accept_unproven,
                )
            except NotProven as refusal:
                raise ConcordanceError(_about(refusal)) from None

        answer = get_set()
        reasons = client.reasons(*asked) if why and not isinstance(answer, Leads) else None
        while reasons and reasons.epoch != answer.epoch:  # each turn takes another new epoch
            if answer.epoch < reasons.epoch:
                answer = get_set()
            else:
                reasons = client.reasons(*asked)
        checks = client.checks(answer) if check_next and not isinstance(answer, Leads) else None
    if as_json:
        extras = ({"reasons": reasons} if why else {}) | ({"checks": checks} if check_next else {})
        return say_json(to_builtins(answer) | extras if extras else answer)
    say_reading(answer)
    if isinstance(answer, Leads):
        return _say_leads(answer)
    if answer.unusual:
        say("This question is unlike the calibration's, so its set may mean little.")
    if answer.whole_catalogue:
        say("Nothing is ruled out: the set is the whole catalogue. Any with real support follow.")
    if answer.answers:
        say_set(answer)
    elif not answer.whole_catalogue:
        say("The set is empty: no candidate has enough support. This is not a refusal.")
    say_not_excluded(answer.not_excluded)
    for stratum in answer.whole_strata:
        say(f"No condition of the stratum {stratum!r} is ruled out; --json lists them.")
    if reasons:
        say_reasons(reasons)
    if checks:
        say()
        say_checks(checks)
    say()
    promised = as_promised(answer.coverage)
    say(f"Sets hold the right answer on at least {promised} of questions like the")
    say("calibration's, if it is among the candidates or in the catalogue.")
    first = "likeliest by the guide" if answer.guided else "best supported"
    say(f"The {first} come first. The order carries no guarantee.")
    _say_id(answer)
    _say_uncounted(answer)
    return None


def _say_id(answer: "AnswerOrLeads") -> None:
    say(f"Epoch {answer.epoch}, answer {answer.answer_id}")
    if answer.sampled:
        say("This answer was sampled. Once the diagnosis is known, run `concordance confirm`.")


def _say_leads(found: "Leads") -> None:
    say(f"These are only leads, and rule nothing out: {found.unproven}.")
    for each in found.leads[:_LEADS_SHOWN]:
        say(f"  {each.text}")
    if (rest := len(found.leads) - _LEADS_SHOWN) > 0:
        say(f"  and {rest:,} more, which --json lists")
    _say_id(found)


def _about(refusal: "NotProven") -> str:
    words = f"{refusal}. --accept-unproven gives leads, which claim nothing"
    if refusal.problem.sampled:
        step = f"run `concordance confirm {refusal.problem.answer_id}`"
        words += f". This question was sampled: once the diagnosis is known, {step}"
    return words


@app.command()
def explain(
    answer_id: Annotated[str, typer.Argument(metavar="ID")],
    candidate: Annotated[
        list[str] | None,
        typer.Option(
            "--candidate", "-c", help="Show only candidates with this text in their name."
        ),
    ] = None,
    as_json: JsonOption = False,
    profile: ProfileOption = None,
) -> None:
    """Recompute a past answer from the audit record, and say why candidates were dropped."""
    from concordance.cli.showing_a_set import say_not_excluded
    from concordance.client.blocking import Client
    from concordance.client.errors import NotFound, Unreachable

    with Client.from_profile(profile) as client:
        try:
            explanation = client.explain(answer_id)
        except (NotFound, Unreachable) as failure:
            if (summary := client.audit_summary(answer_id)) is None:
                raise
            _say_summary(summary, str(failure), as_json)
            return
    entry = explanation.entry
    if as_json:
        say_json(explanation)
    else:
        _say_who_asked(entry)
        verdict = "equals" if explanation.matches else "DIFFERS FROM"
        if explanation.is_recomputed:
            say(f"Epoch {entry.epoch}. The recomputed set {verdict} the recorded one.")
        else:
            say(f"Epoch {entry.epoch} had an earlier release's rule.")
            say("The recorded set is shown, and is not computed again.")
        _say_uncounted(explanation)
        say()
        _say_support(explanation, candidate or [])
        say_not_excluded(explanation.not_excluded)
    if explanation.matches is False:
        raise ConcordanceError(f"the recomputed set of {answer_id} differs from the recorded one")


def _say_who_asked(answer: "AuditEntry | AuditSummary") -> None:
    time = datetime.fromtimestamp(answer.time_ms / 1000, UTC)
    say(f"Answer {answer.answer_id}, given to {answer.caller} at {time:%Y-%m-%d %H:%M:%S} UTC")
    if answer.unproven:
        say("No coverage was claimed: the caller got only leads, or the refusal `not_proven`.")


def _say_summary(summary: "AuditSummary", cause: str, as_json: bool) -> None:
    if as_json:
        came_back = {"answers": summary.answers, "not_excluded": summary.not_excluded}
        say_json({"entry": summary, "matches": None, **came_back, "not_recomputed": cause})
        return
    _say_who_asked(summary)
    say(f"Epoch {summary.epoch}. The set can't be recomputed ({cause}).")
    say("The recorded set is:" if summary.answers else "The recorded set is empty.")
    for each in summary.answers:
        say(f"  {each.text}")
    if summary.not_excluded:
        say(f"Not ruled out: {len(summary.not_excluded):,} conditions; --json lists them.")


def _say_support(explanation: "Explanation", wanted: list[str]) -> None:
    from concordance.cli.showing_a_set import assured
    from concordance.wire.catalogue import fold

    outcomes = [(each.text, f"kept, assured {assured(each)}") for each in explanation.answers]
    outcomes += [(text, "kept, but not on the caller's list") for text in explanation.filtered]
    most = None if wanted else len(outcomes) + _DROPPED_SHOWN
    outcomes += [
        (each.text, f"dropped: has {each.support:,}, short by {each.shortfall:,}")
        for each in explanation.dropped
    ]
    rows = [
        (text, outcome, _strongest(explanation.supporters.get(text, {})) or "nobody")
        for text, outcome in outcomes
        if not wanted or any(fold(part) in fold(text) for part in wanted)
    ]
    say_table([("Candidate", "Outcome", "Support as sent, of 1024 a node"), *rows[:most]])
    if most and len(rows) > most:
        say(f"{len(rows) - most:,} more fell further short. --candidate or --json shows them.")
    if not explanation.entry.candidates:
        say("No node gave any support to the catalogue's other conditions.")
    say()
    say("A dropped candidate has the sum of the counted nodes' votes, of 1,024 each. It is")
    say("short by what the group of nodes that came nearest lacked, to reach that group's cutoff.")
    if explanation.guided:
        say("This epoch uses a guide, which advised none of the dropped ones.")


def _strongest(support: dict[str, int]) -> str:
    ranked = sorted(support, key=lambda node: -support[node])
    shown = ", ".join(f"{node} {support[node]}" for node in ranked[:_SUPPORTERS_SHOWN])
    rest = len(ranked) - _SUPPORTERS_SHOWN
    return f"{shown} and {rest} more" if rest > 0 else shown


def _say_uncounted(answer: "Answer | Explanation") -> None:
    for label, names in (
        ("Missing", answer.missing),
        ("Muted", answer.muted),
        ("Suspended", answer.suspended),
    ):
        if names:
            say(f"{label}: {', '.join(names)}")
    if any(kept.precaution for kept in answer.answers):
        cause = "the missing nodes might have supported"
        cause += " it, or the guide advised" if answer.guided else ""
        cause += " it, or an epoch that has just ended keeps" if answer.bridged else ""
        say(f"A precaution is kept only because {cause} it.")
