"""`concordance revert`."""

from typing import Annotated

import typer

from concordance.cli.app import JsonOption, ProfileOption, ServiceOption, app


@app.command()
def revert(
    epoch: Annotated[
        int | None,
        typer.Argument(min=1, help="Default: the last one before the newest calibration."),
    ] = None,
    as_json: JsonOption = False,
    service: ServiceOption = None,
    profile: ProfileOption = None,
) -> None:
    """Serve an earlier epoch's calibration again, as a new epoch."""
    from concordance.cli.commands.calibrate import run_calibration
    from concordance.client.blocking import Client
    from concordance.wire.api import CalibrationRequest

    with Client.from_profile(profile, service) as client:
        run_calibration(client, CalibrationRequest(back_to=epoch or 0), profile, as_json=as_json)
