"""`concordance node log`, `counts`, `pause` and `resume`: a hospital's hold on what leaves it."""

from hashlib import sha256
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import HeaderOption, node_app
from concordance.cli.commands.audit import moment_ms
from concordance.cli.commands.index import Config
from concordance.cli.terminal import say, say_json, warn
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.node.record.reading import Line
    from concordance.node.showing_counts import Count

_CONDITIONS_SHOWN = 3
_EVENTS = {
    "started": "the node started",
    "stopped": "the node stopped",
    "killed": "the node had not stopped in order; hubs refill any lost lines of answers",
    "paused": "the hospital paused the node",
    "resumed": "the hospital resumed the node",
    "gap": "{:,} questions before now are left out, since the record could not be written",
}


@node_app.command()
def log(
    config: Config,
    since: Annotated[
        str | None, typer.Option(metavar="DATE", help="The start, such as 2027-01-31T14:30 (UTC).")
    ] = None,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print JSON Lines, with all that was sent.")
    ] = False,
) -> None:
    """List what this node was asked, for which caller and hub, and what it sent."""
    from concordance.node.record.reading import lines_of

    since_s = moment_ms(since, "--since", day_ends=False) / 1000 if since else 0
    questions = 0
    for line in lines_of(_data_dir(config), since_s, lambda text: warn(f"warning: {text}")):
        questions += line.kind not in (*_EVENTS, "counts")
        if as_json:
            say_json(line)
        else:
            say(f"{line.time:%Y-%m-%dT%H:%M:%SZ}  {_described(line)}")
    if not as_json:
        say(f"{questions:,} question{'' if questions == 1 else 's'}")


@node_app.command()
def counts(
    config: Config,
    catalogue: Annotated[Path, typer.Argument(help="The consortium's catalogue.")],
    header: HeaderOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON Lines.")] = False,
) -> None:
    """List every count that the newest snapshot would give for the shared model. It sends none."""
    from concordance.files.catalogue import read_catalogue
    from concordance.files.settings import read_settings
    from concordance.node import snapshots
    from concordance.node.config import NodeConfig
    from concordance.node.giving import table_to_give
    from concordance.node.showing_counts import counts_in
    from concordance.shared_model.table import decode_table
    from concordance.wire.catalogue import Catalogue

    settings = read_settings(config, NodeConfig)
    if not (found := snapshots.listed(settings.data_dir)):
        raise ConcordanceError("there is no snapshot; run `concordance node index`")
    conditions = Catalogue(read_catalogue(catalogue, header=header)).conditions
    table = table_to_give(settings, found[-1], conditions)
    for count in counts_in(decode_table(table, len(conditions)), conditions, found[-1]):
        if as_json:
            say_json(count)
        else:
            say(_counted(count))
    ending = (
        f"These are the counts of snapshot {found[-1].name}, SHA-256 {sha256(table).hexdigest()}."
    )
    if not settings.gives_counts:
        ending += " None leaves unless node.toml has `gives_counts = true`."
    (warn if as_json else say)(ending)


@node_app.command()
def pause(config: Config) -> None:
    """Take no questions until `node resume`, even after a restart. Hubs show why."""
    from concordance.node import pausing

    if pausing.pause(_data_dir(config)):
        say("The node is paused, and sends no scores until `concordance node resume`.")
    else:
        say("The node is not running. It will start paused.")


@node_app.command()
def resume(config: Config) -> None:
    """End a pause."""
    from concordance.node import pausing

    say("The pause is over." if pausing.resume(_data_dir(config)) else "The node was not paused.")


def _data_dir(config: Path) -> Path:
    from concordance.files.settings import read_settings
    from concordance.node.config import NodeConfig

    return read_settings(config, NodeConfig).data_dir


def _counted(count: "Count") -> str:
    if count.filler:
        return f"(ignored as a filler)  {count.filler}"
    if count.of is None:
        return f"{count.condition}  about {count.count:,} patients"
    what = "no " * count.denied + (count.phrase or f"... {count.word} ...")
    return f"{count.condition or '(all notes)'}  {what}  about {count.count:,} of {count.of:,}"


def _described(line: "Line") -> str:
    if line.kind in _EVENTS:
        return _EVENTS[line.kind].format(line.lost)
    if line.kind == "counts":
        return (
            f"{line.hub}  was given the counts of snapshot {line.snapshot}, SHA-256 {line.sha256}"
        )
    who = line.caller or ("(caller not named)" if line.kind == "question" else f"({line.kind})")
    asked = "(refilled from a hub)" if line.refilled else f"{line.characters:,} characters"
    asked = asked if line.text is None else repr(line.text)
    sent = f"{line.outcome}, so sent no scores"
    if line.support is not None:
        best = islice(line.support.items(), _CONDITIONS_SHOWN)
        listed = "; ".join(f"{name} {support:.3f}" for name, support in best)
        sent = f"sent {len(line.support)} scores" + (f", led by {listed}" if listed else "")
    return f"{line.hub}  {who}  {asked}  {sent}"
