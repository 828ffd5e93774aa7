"""`hub backup` and `hub restore`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import hub_app
from concordance.cli.terminal import say, warn

if TYPE_CHECKING:
    from concordance.epoch.store import Store

Config = Annotated[Path, typer.Argument(help="The hub's TOML configuration file.")]
File = Annotated[Path, typer.Argument(help="The backup, a ZIP file.")]


@hub_app.command("backup")
def back_up_hub(config: Config, file: File) -> None:
    """Copy this replica's epochs and standing orders into one file. The hub may be running."""
    from concordance.hub.consensus.backup import back_up

    backup = back_up(_store(config), file)
    for name in backup.damaged:
        warn(f"warning: {name} is damaged, and was left out")
    say(f"Backed up the epochs up to {backup.epoch} to {file}")


@hub_app.command("restore")
def restore_hub(config: Config, file: File) -> None:
    """Merge a backup into this stopped replica's disk. Its epoch never goes backwards."""
    from concordance.hub.consensus.backup import restore

    restored = restore(_store(config), file)
    say(
        f"Restored the epochs up to {restored.backup_epoch}. "
        f"This replica is at epoch {restored.epoch}, and catches up when it starts."
    )
    if restored.epoch == restored.backup_epoch:
        say("If later epochs were lost, check the tokens and quarantines, and then calibrate.")


def _store(config: Path) -> "Store":
    from concordance.epoch.store import Store
    from concordance.files.settings import read_settings
    from concordance.hub.config import HubConfig

    settings = read_settings(config, HubConfig)
    return Store(settings.data_dir, settings.consortium.id)
