"""`hub run` and `node run`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import hub_app, node_app

Config = Annotated[Path, typer.Argument(help="The TOML configuration file.")]


@hub_app.command("run")
def run_hub(config: Config) -> None:
    """Run a hub replica until SIGTERM or Ctrl-C."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or a calibration would take every core
    from concordance.files.settings import read_settings
    from concordance.hub.app import run
    from concordance.hub.config import HubConfig
    from concordance.wire.service import run_service, start_logging

    start_logging()
    settings = read_settings(config, HubConfig)
    run_service(lambda stopping: run(settings, stopping))


@node_app.command("run")
def run_node(config: Config) -> None:
    """Run a hospital's node until SIGTERM or Ctrl-C."""
    from concordance.files.settings import read_settings
    from concordance.node.config import NodeConfig
    from concordance.node.process import Node
    from concordance.wire.service import run_service, start_logging

    start_logging()
    run_service(Node(read_settings(config, NodeConfig)).run)
