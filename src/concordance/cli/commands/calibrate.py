"""`concordance calibrate`."""

from collections import Counter
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from concordance.cli.app import (
    HeaderOption,
    JsonOption,
    NamedDiagnosesOption,
    ProfileOption,
    ServiceOption,
    app,
)
from concordance.cli.commands.audit import moment_ms
from concordance.cli.terminal import progress, say, say_json, say_table, warn
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.cli.held_out import HeldOut
    from concordance.client.blocking import Client
    from concordance.wire.api import CalibrationReport, CalibrationRequest
    from concordance.wire.catalogue import Catalogue

_HEADLINES = {
    "acknowledged": "Epoch {} is saved and active.",
    "saved": "Epoch {} is saved on a majority of hubs, but not yet active.",
    "unchanged": "No member or fingerprint has changed: epoch {} stays.",
    "trial": "This was a trial: nothing was saved.",
}


@app.command()
def calibrate(
    files: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[FILE]...",
            help="Labelled questions, JSON Lines or CSV. Default: the stored ones.",
        ),
    ] = None,
    # Checks the epoch in the same run. Off because the calibration then has a third fewer cases.
    # Give it unless you have other cases for `evaluate`. See journal/one-command.md.
    hold_out: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="Write a third of the cases here, and evaluate the epoch on them."
        ),
    ] = None,
    report: Annotated[
        Path | None, typer.Option(metavar="FILE", help="With --hold-out: an HTML page of that.")
    ] = None,
    add: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="More labelled questions, to join the stored ones."),
    ] = None,
    # For the switches that are off by default, here and below, see CalibrationRequest and
    # ConfirmedRequest in wire/api.py.
    force: Annotated[
        bool,
        typer.Option(
            "--force",
            help="Save despite a zero cutoff, a short deadline, a worse --if-changed or unchanged "
            "extra cases. With --new-guide, vouch that no node has met these patients.",
        ),
    ] = False,
    trial: Annotated[bool, typer.Option("--trial", help="Report, but save nothing.")] = False,
    if_changed: Annotated[
        bool, typer.Option("--if-changed", help="Only if a member or its scores have changed.")
    ] = False,
    budget: Annotated[int | None, typer.Option(help="Nodes that may lie or be missing.")] = None,
    cap: Annotated[
        float | None,
        typer.Option(
            metavar="SHARE",
            min=1 / 1024,
            max=1,
            help="The chance that gets a whole vote; 1: no cap. Default: a ramp is chosen.",
        ),
    ] = None,
    deadline_ms: Annotated[int | None, typer.Option(help="How long a hub waits for nodes.")] = None,
    candidates: Annotated[
        Path | None, typer.Option(metavar="FILE", help="A default list, one on each line.")
    ] = None,
    catalogue: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="All the conditions. Questions then need no list."),
    ] = None,
    successors: Annotated[
        Path | None,
        typer.Option(
            "--map", metavar="FILE", help="With --catalogue: the cases' old and new answers."
        ),
    ] = None,
    origins: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="With --catalogue: where each added condition is from."),
    ] = None,
    no_splits: Annotated[
        bool,
        typer.Option(
            "--no-splits",
            help="With --catalogue: state that the other added conditions are all new.",
        ),
    ] = False,
    own_lists: Annotated[
        bool, typer.Option("--own-lists", help="Drop the stored catalogue or default list.")
    ] = False,
    vocabulary: Annotated[
        list[Path] | None,
        typer.Option(
            metavar="FILE",
            help="Findings with their codes and synonyms: OBO, FHIR or CSV. Repeat it for more.",
        ),
    ] = None,
    no_vocabulary: Annotated[
        bool, typer.Option("--no-vocabulary", help="Drop the stored vocabulary.")
    ] = False,
    evidence: Annotated[
        Literal["notes", "reference"] | None,
        typer.Option(help="What nodes search: patients' notes, or reference documents."),
    ] = None,
    extra: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="More cases, which count only for the strata."),
    ] = None,
    confirmed: Annotated[
        bool, typer.Option("--confirmed", help="Take the sampled, confirmed answers too.")
    ] = False,
    since: Annotated[
        str | None,
        typer.Option(metavar="DATE", help="With --confirmed: leave out answers before this day."),
    ] = None,
    until: Annotated[
        str | None,
        typer.Option(metavar="DATE", help="With --confirmed: leave out answers after this day."),
    ] = None,
    newest: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="With --confirmed: drop all but the newest N cases."),
    ] = None,
    arrive_regardless: Annotated[
        bool,
        typer.Option(
            "--diagnoses-arrive-regardless",
            help="With --confirmed: state that diagnoses arrive whatever the set said.",
        ),
    ] = False,
    guide: Annotated[
        bool | None,
        typer.Option(
            "--guide/--no-guide",
            help="Let a model of the hospitals' counts choose the sets, if they are then smaller.",
        ),
    ] = None,
    new_guide: Annotated[
        bool,
        typer.Option("--new-guide", help="Teach another, to serve once later cases prove it."),
    ] = False,
    floor: Annotated[
        bool | None,
        typer.Option(
            "--floor/--no-floor",
            help="Whether a guide's sets also hold the nodes' own at a lower coverage.",
        ),
    ] = None,
    rate: Annotated[float | None, typer.Option(help="The most questions a second.")] = None,
    allow_named_diagnoses: NamedDiagnosesOption = False,
    as_json: JsonOption = False,
    service: ServiceOption = None,
    profile: ProfileOption = None,
    header: HeaderOption = None,
) -> None:
    """Have every node score labelled questions, and save the result as a new epoch.

    A setting that is left out stays as in the newest epoch.
    """
    from concordance.client.blocking import Client
    from concordance.files.catalogue import read_catalogue
    from concordance.files.questions import (
        read_candidates,
        read_origins,
        read_questions,
        read_successors,
    )
    from concordance.files.vocabularies import read_vocabulary
    from concordance.wire.api import LAST_MS, CalibrationRequest, ConfirmedRequest

    if files and add:
        raise ConcordanceError("FILE replaces the stored questions and --add keeps them; give one")
    if vocabulary and no_vocabulary:
        raise ConcordanceError("give --vocabulary or --no-vocabulary, but not both")
    if hold_out and not files:
        raise ConcordanceError("--hold-out takes its cases from FILE, so name one")
    if report and not hold_out:
        raise ConcordanceError("--report is of the held-out cases, so it needs --hold-out")
    named = [each.resolve() for each in (*(files or ()), hold_out) if each]
    counts = Counter(named)
    for each in named:
        if counts[each] > 1 or counts.keys() & each.parents:
            raise ConcordanceError(f"{each} is named twice, or is in a folder that is named too")
    if not confirmed and (since or until or newest or arrive_regardless):
        raise ConcordanceError("that option is for confirmed cases, so it needs --confirmed")
    period = ConfirmedRequest(
        moment_ms(since, "--since", day_ends=False) if since else None,
        moment_ms(until, "--until", day_ends=True) if until else LAST_MS,
        newest,
        arrive_regardless,
    )
    request = CalibrationRequest(
        add=add is not None,
        default_candidates=read_candidates(candidates, header=header) if candidates else None,
        catalogue=read_catalogue(catalogue, header=header) if catalogue else None,
        successors=read_successors(successors) if successors else {},
        origins=read_origins(origins) if origins else {},
        no_splits=no_splits,
        own_lists=own_lists,
        vocabulary=read_vocabulary(vocabulary or ()) if vocabulary or no_vocabulary else None,
        evidence=evidence,
        confirmed=period if confirmed else None,
        budget=budget,
        cap=cap,
        deadline_ms=deadline_ms,
        rate_per_s=rate,
        allow_named_diagnoses=allow_named_diagnoses,
        force=force,
        guide=guide,
        new_guide=new_guide,
        floor=floor,
        trial=trial,
        if_changed=if_changed,
    )
    repeats = 0
    read = partial(read_questions, keeps_lacking=True, as_written=True, keeps_doubtful=True)
    with Client.from_profile(profile, service) as client:
        if extra:
            _, conditions = _answers(request, client)
            request.extra_questions = read(extra, None, conditions).questions
        if files := [add] if add else files:
            answers = _answers(request, client)
            labelled = [read(each, *answers) for each in files]
            request.questions = [case for each in labelled for case in each.questions]
            repeats = sum(each.repeats for each in labelled)
        held = _hold_out(request, hold_out, report) if hold_out else None
        run_calibration(client, request, profile, repeats, as_json=as_json)
        if held and not trial:
            held.evaluate(
                client, profile, allow_named_diagnoses=allow_named_diagnoses, as_json=as_json
            )


def _hold_out(request: "CalibrationRequest", path: Path, report: Path | None) -> "HeldOut":
    """Takes them out of the request."""
    from concordance.cli.held_out import HeldOut
    from concordance.measure.holding_out import divide

    request.questions, cases = divide(request.questions or [])
    (held := HeldOut(cases, path, report)).check()
    warn(f"Calibrating on {len(request.questions):,} cases, and holding out {len(cases):,}.")
    return held


def run_calibration(
    client: "Client",
    request: "CalibrationRequest",
    profile: Path | None,
    repeats: int = 0,
    *,
    as_json: bool = False,
) -> None:
    """Shows its progress, and then its report. `repeats` were left out of the request."""
    from concordance.cli import removed_cases

    keeps_stored = request.questions is None or request.add
    back = removed_cases.brought_back(client, profile) if keeps_stored else []
    request.remove = list(dict.fromkeys([*request.remove, *back]))
    with removed_cases.noting(client, profile, request) as gone, progress("Calibrating") as show:
        report = client.calibrate(request, lambda now: show(now.done, now.total))
    report.repeats += repeats
    if back:
        report.notes.append(f"{len(back):,} removed cases had been restored, and were left out")
    if as_json:
        say_json(report)
    else:
        _say_report(report)
    if report.epoch and not request.trial:
        removed_cases.remember(profile, gone, report.epoch, client.profile.service)
        if request.questions or request.extra_questions:
            removed_cases.forget_given(client, profile, report.epoch)
    if report.outcome == "saved":
        raise ConcordanceError(
            f"epoch {report.epoch} is saved, but too few nodes have pinned it yet; see `status`"
        )


def _answers(
    request: "CalibrationRequest", client: "Client"
) -> "tuple[list[str] | None, Catalogue | None]":
    """The default list or the catalogue in which a case must find its answer, if a hub tells."""
    from concordance.wire.catalogue import Catalogue

    if request.catalogue is not None:
        return [], Catalogue(request.catalogue)
    if request.default_candidates or request.own_lists:
        return request.default_candidates or [], None
    status = client.status()
    if not (status.epoch or status.services) and status.stored_epoch:  # as after a restore
        return None, None
    epoch = client.summary()
    if epoch and epoch.conditions:
        return [], Catalogue(client.catalogue())
    return epoch.default_candidates if epoch else [], None


def _size(size: float | None) -> str:
    return "too few to mute them" if size is None else f"about {size:.1f}"


def _say_report(report: "CalibrationReport") -> None:
    say(_HEADLINES[report.outcome].format(report.epoch))
    if report.outcome == "unchanged":
        for note in report.notes:
            say(note)
        return
    size, bound = report.expected_set_size, report.size_bound
    say_table(
        [
            ("Questions", f"{report.questions:,}"),
            ("Rule", f"budget {report.budget}, rank {report.rank}, cap {report.cap:.3g}"),
            ("Smallest cutoff", f"{report.smallest_cutoff:,}"),
            ("Expected set size", "unknown" if size is None else f"{size:.1f}"),
            (
                "Under the worst attack",
                "unknown" if bound is None else f"up to about {bound:.1f} on average",
            ),
        ]
    )
    if report.needed_ms is not None and report.capacity_per_s is not None:
        say(
            f"95% of questions need at most {report.needed_ms:,} ms of the deadline's "
            f"{report.deadline_ms:,}. The nodes sustained {report.capacity_per_s:,.1f} a second."
        )
    if report.outlook:
        estimates = [
            (f"{each.questions:,}", *map(_size, (each.usual_size, each.size_under_attack)))
            for each in report.outlook
        ]
        say()
        say_table([("With questions", "Usual size", "With the liars muted"), *estimates])
        say()
    if report.repeats:
        say(f"Copies of a case count once: {report.repeats:,} left out.")
    if not report.exact:
        say("At this size, sets may be larger than the exact rule's.")
    for note in report.notes:
        say(note)
    rows = [
        (node.name, f"{node.answered:.0%}", f"{node.usefulness:.3f}", node.muted or "")
        for node in report.nodes
        if report.outcome == "trial" or node.muted or node.answered < 0.95
    ]
    if rows:
        say()
        say_table([("Node", "In time", "Usefulness", "Muted"), *rows])
