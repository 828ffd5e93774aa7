"""`concordance cases`, for the labelled cases that hubs store."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import JsonOption, ProfileOption, ServiceOption, group
from concordance.cli.commands.calibrate import run_calibration
from concordance.cli.terminal import say, say_json, say_table
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.client.blocking import Client
    from concordance.wire.api import Status, StoredCase

cases_app = group("cases", "List, export and remove the stored labelled cases.")

_LINKS_S = 3.0

EpochOption = Annotated[int | None, typer.Option(min=1, help="Default: the active epoch.")]


@cases_app.command("list")
def list_cases(
    epoch: EpochOption = None,
    as_json: JsonOption = False,
    service: ServiceOption = None,
    profile: ProfileOption = None,
) -> None:
    """Show each stored case, with the id that `cases remove` takes."""
    with _reading(epoch, profile, service) as (client, number):
        cases = client.cases(number)
    if as_json:
        return say_json({"cases": cases})
    rows = [
        (e.id, e.kind, e.case.given_by or "", e.cohort, e.case.answer, e.case.question)
        for e in cases
    ]
    return say_table([("Id", "Kind", "Given by", "Intake", "Answer", "Question"), *rows])


@cases_app.command()
def export(
    out: Annotated[Path, typer.Option(metavar="FILE", help="The new file, in JSON Lines.")],
    extra: Annotated[
        bool, typer.Option("--extra", help="Write the strata's extra cases instead.")
    ] = False,
    epoch: EpochOption = None,
    service: ServiceOption = None,
    profile: ProfileOption = None,
) -> None:
    """Write the cases that came from files, in a form that `calibrate` reads."""
    import msgspec

    from concordance.durable import write_durably
    from concordance.files.questions import check_new_file

    check_new_file(out)
    with _reading(epoch, profile, service, witnessed=not epoch) as (client, number):
        cases = client.cases(number)
        is_earlier = epoch and epoch < (client.status().stored_epoch or 0)  # it is given as it was
        back = set() if is_earlier else _brought_back(client, cases, profile)
    of_kind = [each for each in cases if each.kind == ("extra" if extra else "file")]
    wanted = [each.case for each in of_kind if each.id not in back]
    write_durably(out, msgspec.json.Encoder().encode_lines(wanted), private=True)
    say(f"Wrote {len(wanted):,} of the {len(cases):,} stored cases to {out}")
    if left_out := len(of_kind) - len(wanted):
        say(f"{left_out:,} removed cases had been restored, and were left out")
    if not extra and any(each.kind == "extra" for each in cases):
        say("--extra writes the extra cases.")
    if any(each.kind == "confirmed" for each in cases):
        say("Confirmed cases stay on the hubs, where `calibrate --confirmed` finds them.")


@cases_app.command()
def remove(
    ids: Annotated[list[str], typer.Argument(help="As `cases list` shows them.")],
    # Off by default: see CalibrationRequest in wire/api.py.
    force: Annotated[
        bool, typer.Option("--force", help="Save even if every candidate would always be kept.")
    ] = False,
    service: ServiceOption = None,
    profile: ProfileOption = None,
) -> None:
    """Calibrate again without these cases."""
    from concordance.client.blocking import Client
    from concordance.wire.api import CalibrationRequest

    with Client.from_profile(profile, service) as client:
        run_calibration(client, CalibrationRequest(remove=ids, force=force), profile)


@contextmanager
def _reading(
    epoch: int | None, profile: Path | None, service: str | None, *, witnessed: bool = False
) -> "Iterator[tuple[Client, int]]":
    """A client, and the epoch to read. Replicas alone are asked if any replies.

    An answering-only hub may hold the epochs from before a fresh start, under the same numbers.
    """
    from msgspec.structs import replace

    from concordance.client.blocking import Client
    from concordance.client.hubs import successes

    with Client.from_profile(profile, service) as client:
        views = successes(client.statuses())
    views = {url: each for url, each in views.items() if not each.answering_only} or views
    hubs, number = list(views), epoch or _newest_epoch(list(views.values()))
    if witnessed:
        with Client(replace(client.profile, hubs=hubs)) as client:
            hubs = _hubs_with_witnesses(client, number)
    with Client(replace(client.profile, hubs=hubs)) as client:
        yield client, number


def _hubs_with_witnesses(client: "Client", number: int) -> list[str]:
    """After a restore, only the lists of a hub's own nodes may tell it which cases were removed."""
    from concordance.client.hubs import successes

    epoch, deadline_s = client.epoch(number).summary, time.monotonic() + _LINKS_S
    while True:
        views = successes(client.statuses()).items()
        linked = {url: {node.name for node in view.nodes if node.connected} for url, view in views}
        if hubs := [url for url in linked if len(set(epoch.members) - linked[url]) <= epoch.budget]:
            return hubs
        if time.monotonic() > deadline_s:
            raise ConcordanceError(
                "too few nodes are linked to show whether a restore brought removed cases back; "
                f"wait for them, or --epoch {number} takes it anyway"
            )
        time.sleep(0.2)


def _brought_back(client: "Client", cases: "list[StoredCase]", profile: Path | None) -> set[str]:
    """The ids of the removed cases among the newest epoch's."""
    from concordance.cli import removed_cases

    noted = removed_cases.brought_back(client, profile)
    return {each.id for each in cases if each.is_removed}.union(noted)


def _newest_epoch(views: "list[Status]") -> int:
    """A hub that is cut off still shows its old epoch, so every hub's view is needed."""
    newest = max(each.epoch.number if each.epoch else each.stored_epoch or 0 for each in views)
    if not newest:
        raise ConcordanceError("no epoch is active; run `concordance calibrate`")
    if not any(2 * sum(e.connected for e in view.replicas) > len(view.replicas) for view in views):
        raise ConcordanceError(
            f"no hub reaches a majority, so epoch {newest} may be outdated; "
            f"--epoch {newest} takes it anyway"
        )
    return newest
