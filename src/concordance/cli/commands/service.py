"""`concordance service`."""

from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import JsonOption, ProfileOption, group
from concordance.cli.terminal import say_json, say_orders, say_table
from concordance.wire.promises import as_promised

if TYPE_CHECKING:
    from concordance.wire.api import EpochSummary

service_app = group("service", "The kinds of question. `calibrate --service NAME` adds one.")


@service_app.command("list")
def list_services(as_json: JsonOption = False, profile: ProfileOption = None) -> None:
    """List the services that your token may ask."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        services = client.services()
    if as_json:
        return say_json({"services": services})
    heading = "Service", "Answers from", "Cases", "Coverage", "Deadline", "Muted", "Last change"
    return say_table([heading, *map(_row, services)])


@service_app.command()
def remove(
    name: Annotated[str, typer.Argument(help="The service to end.")],
    profile: ProfileOption = None,
) -> None:
    """End a service. Hubs keep its cases until `concordance prune`."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile) as client:
        say_orders([client.remove_service(name)])


def _row(service: "EpochSummary") -> tuple[str, ...]:
    lists = f"lists of up to {service.longest_list:,}"
    return (
        service.service,
        f"{service.conditions:,} conditions" if service.conditions else lists,
        f"{service.questions:,}",
        "not proven" if service.unproven else as_promised(1 - service.alpha),
        f"{service.deadline_ms} ms",
        str(len(service.muted)),
        f"epoch {service.last_change}",
    )
