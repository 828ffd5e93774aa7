"""`concordance node init`, `node index` and `node cases`, which decide whom a node indexes."""

import calendar
import time
from dataclasses import replace
from datetime import date, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer
from typer import Option

from concordance.cli.app import HeaderOption, node_app
from concordance.cli.terminal import say, warn

if TYPE_CHECKING:
    from concordance.files.documents import ReadOptions
    from concordance.files.exclusions import Exclusions
    from concordance.files.plain import Columns
    from concordance.node.config import NodeConfig
    from concordance.wire.catalogue import Catalogue

_FARTHEST_BEHIND_UTC_S = 12 * 3600  # a note's day may be that of any zone
_OPENING_S = 1800.0  # a plug-in may embed every note

Config = Annotated[Path, typer.Argument(help="The node's configuration file.")]
_SOURCES = (
    "JSON Lines, CSV or Parquet files, FHIR or OMOP exports, folders of .txt files, "
    "or - for standard input."
)
Sources = Annotated[list[Path], typer.Argument(help=_SOURCES)]
IdColumn = Annotated[str, Option(help="The column or JSON key of a note's id.")]
TextColumn = Annotated[str, Option(help="That of its text.")]
PatientColumn = Annotated[str | None, Option(help="That of its patient.", show_default="patient")]
DiagnosesColumn = Annotated[
    str | None, Option(help="That of its coded diagnoses.", show_default="diagnoses")
]
# Either value reads a file whose quotes would otherwise stop the run, as 10 of 10,000 well-quoted
# notes did. Unset because stray quotes can merge two patients' rows. Set it when the run stops and
# you know how the file was written. See journal/exports.md.
Quotes = Annotated[
    bool | None,
    Option(help="Whether double quotes in CSV and TSV enclose cells, or are ordinary text."),
]
# Lets a run go on past notes with no patient, without weakening the privacy floor; the gain was not
# measured. Off because a wrong patient column would then drop notes instead of stopping the run.
# Turn it on when only a few lack a patient. See journal/exports.md.
SkipWithoutPatient = Annotated[
    bool, Option("--skip-without-patient", help="Leave out notes that name no patient.")
]
ExcludePatients = Annotated[
    list[Path] | None, Option(help="A file of patients to leave out, one id on each line.")
]
ExcludeNotes = Annotated[
    list[Path] | None, Option(help="A file of notes to leave out, one id on each line.")
]
Exclude = Annotated[
    list[Path] | None, Option(help="A file of both kinds of id. None may name one of each.")
]
Reference = Annotated[
    list[Path] | None,
    Option(
        metavar="PATH",
        help="Documents that are about no patient, such as guidelines. No floor guards them.",
    ),
]
# Lets confirmed cases of those days join a calibration. Off because not all notes have dates.
# Give it when the export leaves out the newest notes. See journal/indexed-patients.md.
LagDays = Annotated[
    int, Option(min=0, max=3_650, help="State that the sources have no note of the last N days.")
]
# Works while the hubs are down, or before there are any. Off because a restored node could then
# draw or index excluded patients. Give it for a node that was never restored. See
# journal/exclusions-file.md.
Offline = Annotated[
    bool, Option("--offline", help="Go on though too few replicas confirm the exclusions.")
]
CasesCatalogue = Annotated[
    Path | None, Option(metavar="FILE", help="The consortium's, which gives codes their names.")
]
Count = Annotated[
    int | None, Option(min=1, help="Patients to draw. Default: 200, or a fifth if fewer.")
]
Words = Annotated[
    int, Option(min=1, help="Words to keep of each case. Hubs refuse shorter questions.")
]
USUAL_WORDS = 32


@node_app.command()
def init(
    config: Config,
    exclude_patients: ExcludePatients = None,
    exclude_notes: ExcludeNotes = None,
    exclude: Exclude = None,
) -> None:
    """Make the file of ids that this node excludes. Run it by hand: once, and after a lost disk."""
    from concordance.files.settings import read_settings
    from concordance.node import snapshots
    from concordance.node.config import NodeConfig
    from concordance.node.exclusions_file import ExclusionsFile
    from concordance.node.witnesses import witnessed

    settings = read_settings(config, NodeConfig)
    kept = ExclusionsFile.of(settings)
    in_kit = ExclusionsFile.of(msgspec.structs.replace(settings, exclusions=None))
    with snapshots.locked(kept.data_dir):
        kept.take_over(in_kit)
    with witnessed(settings, warn, needs_majority=False), snapshots.locked(kept.data_dir):
        if not any(lists := (exclude_patients, exclude_notes, exclude)):
            kept.require_current()
        kept.write(exclusions := kept.found().plus(listed_ids(*lists)), is_everyone=any(lists))
    say(f"The node excludes {exclusions.named:,} ids, which it keeps in {kept.path.name}.")


@node_app.command()
def index(
    config: Config,
    sources: Annotated[list[Path] | None, typer.Argument(help=_SOURCES)] = None,
    reference: Reference = None,
    exclude_patients: ExcludePatients = None,
    exclude_notes: ExcludeNotes = None,
    exclude: Exclude = None,
    # Off by default: see `forget_exclusions` in node/snapshots.py.
    forget_exclusions: Annotated[
        bool, Option("--forget-exclusions", help="Drop the ids that earlier lists gave.")
    ] = False,
    id_column: IdColumn = "id",
    text_column: TextColumn = "text",
    patient_column: PatientColumn = None,
    diagnoses_column: DiagnosesColumn = None,
    quotes: Quotes = None,
    skip_without_patient: SkipWithoutPatient = False,
    lag_days: LagDays = 0,
    # Where notes had HPO's synonyms, it cut sets from 17 to 7. Off because it reads only 1.6 MB a
    # second. Give the service's files if it has a vocabulary. See journal/vocabulary.md.
    vocabulary: Annotated[
        list[Path] | None,
        Option(metavar="FILE", help="As for `calibrate`. The notes' synonyms get their names too."),
    ] = None,
    # Off by default: see `allow_shrink` in node/snapshots.py.
    allow_shrink: Annotated[
        bool,
        Option(
            "--allow-shrink",
            help="Accept under half of the last snapshot's documents, patients or coded documents.",
        ),
    ] = False,
    offline: Offline = False,
) -> None:
    """Index all of the hospital's documents as a new snapshot. The node may keep running."""
    from rich.console import Console

    from concordance.files.omissions import Omissions
    from concordance.files.plain import Columns
    from concordance.files.settings import read_settings
    from concordance.files.vocabularies import read_vocabulary
    from concordance.node import running, snapshots
    from concordance.node.config import NodeConfig
    from concordance.node.exclusions_file import ExclusionsFile
    from concordance.node.search.manifest import read_manifest
    from concordance.node.witnesses import witnessed
    from concordance.reading.vocabulary import Vocabulary, compiled

    if not (sources or reference):
        raise typer.BadParameter("name the sources of notes, or give --reference")
    settings = read_settings(config, NodeConfig)
    columns = Columns(id_column, text_column, patient_column, diagnoses_column)
    options = read_options(settings, columns, quotes, skip_without_patient)
    options, until_s = lagging(options, lag_days)
    exclusions = listed_ids(exclude_patients, exclude_notes, exclude)
    terms, omissions = read_vocabulary(vocabulary or ()), Omissions()
    try:
        with (
            witnessed(settings, warn, needs_majority=not offline),
            Console(stderr=True).status("Reading") as status,
        ):

            def await_opened(snapshot: Path) -> None:
                status.update("Waiting for the node to open it")
                running.await_opened(settings.data_dir, snapshot, _OPENING_S)

            snapshot = snapshots.build(
                settings.data_dir,
                _paths(sources or []),
                exclusions,
                lambda count: status.update(f"{count:,} documents read"),
                reference=_paths(reference or []),
                vocabulary=Vocabulary(compiled(terms)),
                options=options,
                omissions=omissions,
                tell=say,
                kept=ExclusionsFile.of(settings),
                forget_exclusions=forget_exclusions,
                allow_shrink=allow_shrink,
                notes_until_s=until_s,
                await_opened=await_opened,
            )
    finally:  # what was left out often explains a failure
        for line in omissions.lines():
            say(line)
    manifest = read_manifest(snapshot)
    say(
        f"Snapshot {snapshot.name} holds {manifest.documents:,} documents. "
        "It serves from the next calibration."
    )
    if manifest.without_patient:
        say(f"{manifest.without_patient:,} name no patient, so each counts as its own.")


@node_app.command()
def cases(
    config: Config,
    sources: Sources,
    out: Annotated[Path, Option(metavar="FILE", help="The new file, in JSON Lines.")],
    catalogue: CasesCatalogue = None,
    count: Count = None,
    words: Words = USUAL_WORDS,
    id_column: IdColumn = "id",
    text_column: TextColumn = "text",
    patient_column: PatientColumn = None,
    diagnoses_column: DiagnosesColumn = None,
    quotes: Quotes = None,
    skip_without_patient: SkipWithoutPatient = False,
    header: HeaderOption = None,
    offline: Offline = False,
) -> None:
    """Draw labelled cases from coded visits, for review, and exclude their patients."""
    from concordance.files.plain import Columns
    from concordance.files.settings import read_settings
    from concordance.node.config import NodeConfig

    settings = read_settings(config, NodeConfig)
    columns = Columns(id_column, text_column, patient_column, diagnoses_column)
    options = read_options(settings, columns, quotes, skip_without_patient)
    conditions = conditions_in(catalogue, header)
    draw(settings, sources, out, options, conditions, count, words, listed=None, offline=offline)
    say(
        "The node remembers these patients as excluded. Its index still holds them until "
        "`concordance node index` runs again, and until then it takes no part in a calibration."
    )


def conditions_in(catalogue: Path | None, header: bool | None) -> "Catalogue | None":
    """The catalogue for a draw, if one is named."""
    from concordance.files.catalogue import read_catalogue
    from concordance.wire.catalogue import Catalogue

    return Catalogue(read_catalogue(catalogue, header=header)) if catalogue else None


def draw(
    settings: "NodeConfig",
    sources: list[Path],
    out: Path,
    options: "ReadOptions",
    conditions: "Catalogue | None",
    count: int | None,
    words: int,
    *,
    listed: "Exclusions | None",
    offline: bool,
) -> None:
    """Writes the cases, of nobody who is excluded or `listed`, and says what to do with them."""
    from concordance.node.exclusions_file import ExclusionsFile
    from concordance.node.first_cases import write_cases
    from concordance.node.witnesses import witnessed

    kept, paths = ExclusionsFile.of(settings), _paths(sources)
    with witnessed(settings, warn, needs_majority=not offline):
        terms = conditions, count, say, words, kept, settings.name, listed
        write_cases(settings.data_dir, paths, out, options, *terms)
    say(
        "These cases will leave the hospital: the hubs store them, and every hospital sees their "
        "text. Read each one first, and take out whatever could identify a patient."
    )
    say(
        f"These cases can't stand for questions of under {words} words, so hubs that calibrate on "
        "them refuse those. Set --words to the fewest that people will type."
    )


def listed_ids(*files: list[Path] | None) -> "Exclusions":
    """The lists of patients, of notes and of either."""
    from concordance.files.exclusions import Exclusions, read_exclusions

    kinds: tuple[Literal["patients", "notes", "either"], ...] = "patients", "notes", "either"
    exclusions = Exclusions()
    for kind, paths in zip(kinds, files, strict=True):
        for path in paths or ():
            if not (found := read_exclusions(path, kind)).ids:
                say(f"{path} lists no ids to exclude.")
            exclusions = exclusions.plus(found)
    return exclusions


def read_options(
    settings: "NodeConfig", columns: "Columns", quotes: bool | None, skips: bool
) -> "ReadOptions":
    """The node's settings, with what the command's options say of these sources."""
    options = replace(settings.reading, columns=columns, quoted=quotes)
    return replace(options, without_patient="skip") if skips else options


def lagging(options: "ReadOptions", lag_days: int) -> "tuple[ReadOptions, int]":
    """With the last day that a note may have, and the Unix time of its end. With no lag, 0."""
    if not lag_days:
        return options, 0
    until_s = int(time.time()) - 86_400 * lag_days
    last = max(date(*zone(until_s)[:3]) for zone in (time.gmtime, time.localtime))
    midnight = (last + timedelta(1)).timetuple()  # since a note of any hour of that day passes
    until_s = int(min(calendar.timegm(midnight) + _FARTHEST_BEHIND_UTC_S, time.time()))
    return replace(options, last_day=last), until_s


def _paths(sources: list[Path]) -> list[Path]:
    from concordance.files.streams import STANDARD_INPUT

    return [STANDARD_INPUT if str(source) == "-" else source for source in sources]
