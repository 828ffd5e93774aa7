"""`hub backup` and `hub restore`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import hub_app
from concordance.cli.signals import interrupt_on_signals
from concordance.cli.terminal import say, warn

if TYPE_CHECKING:
    from concordance.epoch.store import Store
    from concordance.hub.audit.store import SummaryStore
    from concordance.hub.config import HubConfig
    from concordance.hub.consensus.backup import Backup
    from concordance.wire.addresses import AddressBook

Config = Annotated[Path, typer.Argument(help="The hub's TOML configuration file.")]
File = Annotated[Path, typer.Argument(help="The backup, a ZIP file.")]
NewFile = Annotated[  # a Path would drop the slash
    str, typer.Argument(help="A new ZIP file, or a folder in which to make one, such as backups/.")
]


@hub_app.command("backup")
def back_up_hub(config: Config, file: NewFile) -> None:
    """Copy a replica's epochs, orders, confirmations and summaries to a new file. It may run on."""
    from concordance.hub.consensus.backup import back_up, named_place, new_file
    from concordance.hub.consensus.lag_note import second_look, why_behind

    settings, store, summaries = _open(config)
    place = named_place(file)
    is_in_folder, target = place.is_dir(), new_file(place)
    interrupt_on_signals()  # so that the draft is deleted
    book = _book(settings)
    is_only_replica = settings.is_replica and len(book.consortium.hubs) == 1
    ask_again = second_look(store, is_only_replica=is_only_replica)
    behind = why_behind(store, is_only_replica=is_only_replica, others_answer=bool(book.answering))
    backup = back_up(store, target, summaries, behind, ask_again, is_in_folder=is_in_folder)
    _report("Backed up", backup, f" to {target}")


@hub_app.command("restore")
def restore_hub(config: Config, file: File) -> None:
    """Merge a backup into this stopped replica's disk. Its epoch never goes backwards."""
    from concordance.hub.audit.segments import RESTORING
    from concordance.hub.consensus.backup import restore

    settings, store, summaries = _open(config)
    has_peers = settings.is_replica and len(_book(settings).consortium.hubs) > 1

    def on_ready() -> None:
        if summaries and (summaries.segments.folder / RESTORING).exists():
            say("You may start the hub now. Leave this running, to copy the older summaries.")

    backup, epoch = restore(store, file, summaries, has_peers=has_peers, on_ready=on_ready)
    _report("Restored", backup, ".")
    say(f"This replica is at epoch {epoch}, and catches up when it starts.")
    if has_peers:
        say("If the others were calibrated afresh on empty disks, it takes their epochs instead.")
    say("If a majority of disks was lost, the nodes bring back later orders. Then calibrate.")


def _report(verb: str, backup: "Backup", end: str) -> None:
    for gap in backup.gaps:
        warn(f"warning: {gap}")
    rest = f"{backup.orders:,} standing orders and {backup.answers:,} answers' summaries"
    epochs = f"the epochs up to {backup.epoch}" if backup.epoch else "no epochs"
    say(f"{verb} {epochs}, {rest}{end}")


def _book(settings: "HubConfig") -> "AddressBook":
    from concordance.wire.addresses import AddressBook

    return AddressBook(settings.consortium, settings.tls.authority, settings.data_dir)


def _open(config: Path) -> "tuple[HubConfig, Store, SummaryStore | None]":
    from concordance.epoch.store import Store
    from concordance.files.settings import read_settings
    from concordance.hub.audit.store import SummaryStore
    from concordance.hub.config import HubConfig

    settings = read_settings(config, HubConfig)
    summaries = SummaryStore(settings.audit.folder, settings.data_dir) if settings.audit else None
    return settings, Store(settings.data_dir, settings.consortium.id), summaries
