"""`hub run` and `node run`."""

import os
import signal
from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import hub_app, node_app

Config = Annotated[Path, typer.Argument(help="The TOML configuration file.")]
LogJson = Annotated[bool, typer.Option("--log-json", help="Log one JSON object on each line.")]


@hub_app.command("run")
def run_hub(config: Config, log_json: LogJson = False) -> None:
    """Run a hub replica until SIGTERM or Ctrl-C."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # or a calibration would take every core
    _begin(log_json)
    from msgspec.structs import replace

    from concordance.files.settings import read_settings
    from concordance.hub.app import run
    from concordance.hub.config import HubConfig
    from concordance.wire.service import run_service

    # Certificates follow a link that is switched to a new folder. Data must not.
    live = read_settings(config, HubConfig, keeps_links=True)
    renewed = {name: getattr(live, name) for name in ("tls", "http_certificate", "http_key")}
    settings = replace(read_settings(config, HubConfig), **renewed)
    if settings.spans_to:
        from concordance.wire.spans import start_tracing

        start_tracing("concordance-hub", settings.spans_to)
    run_service(lambda stopping: run(settings, stopping))


@node_app.command("run")
def run_node(config: Config, log_json: LogJson = False) -> None:
    """Run a hospital's node until SIGTERM or Ctrl-C."""
    _begin(log_json)
    from concordance.files.settings import read_settings
    from concordance.node.config import NodeConfig
    from concordance.node.process import Node
    from concordance.wire.service import prepare_process, run_service

    prepare_process()
    run_service(Node(read_settings(config, NodeConfig)).run)


def _begin(log_json: bool) -> None:
    # A container's first process never gets a signal for which it has no handler.
    signal.signal(signal.SIGTERM, lambda number, _: os._exit(128 + number))
    from concordance.wire.service import LOG_FORMAT, start_logging

    if log_json:
        os.environ[LOG_FORMAT] = "json"
    start_logging()
