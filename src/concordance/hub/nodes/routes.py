"""How a panel's batches reach its nodes. It is worked out again only when the links change."""

from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

from concordance.hub.nodes.links import Link
from concordance.hub.nodes.outcome import Panel
from concordance.wire.pump import Pump


class Route(NamedTuple):
    """Each pair has first the nodes that are asked for no load report, and then the others."""

    links: Mapping[str, Link]  # as `NodeLinks.present` gave them
    names: Collection[str]  # in the order of the writes
    pumped: tuple[list[Any], ...]  # a pair, each as `Pump.ask` takes them
    on_the_loop: list[tuple[Link, str, bool]]  # with its scorer, and whether it is to report


def route_to(panel: Panel, links: Mapping[str, Link], names: Collection[str], pump: Pump) -> Route:
    """For these of the panel's members."""
    route = Route(links, names, ([], []), [])
    for name in names:
        link, seat = links[name], panel.seats[name]
        scorer, has_report = panel.scorer_at(seat), link.runs_plugin and name not in panel.muted
        if addressee := pump.addressee(link.channel, seat, scorer):
            route.pumped[has_report].append(addressee)
        else:
            route.on_the_loop.append((link, scorer, has_report))
    return route
