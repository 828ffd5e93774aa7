"""What is still in the way of a question, after some of a cluster's processes were started."""

from collections.abc import Collection, Iterator, Mapping

from concordance.hub.nodes.links import UNCHECKED, UNPREPARED
from concordance.wire.api import NodeStatus, Status

_PASSING = UNCHECKED, UNPREPARED  # reasons to be missing that a node gets over by itself


def unmet(
    statuses: Mapping[str, Status], hubs: Collection[str], nodes: Collection[str]
) -> Iterator[str]:
    """Why the started hubs and nodes are not ready. `statuses` holds the hubs that replied."""
    for hub in hubs:
        if hub not in statuses:
            yield f"{hub} does not reply"
        elif not (statuses[hub].voting or statuses[hub].answering_only):
            yield f"{hub} does not vote: it has not heard from every other hub"
    if not statuses:
        yield "no hub replies"
    for hub, status in statuses.items():
        connected = {node.name for node in status.nodes if node.connected}
        yield from (f"{name} is not connected to {hub}" for name in nodes if name not in connected)


def unsettled(statuses: Mapping[str, Status], hub_count: int) -> bool:
    """Whether the connected processes are still catching up, which they do by themselves."""
    can_confirm = 2 * sum(status.voting for status in statuses.values()) > hub_count
    return any(
        _catching_up(node, status, can_confirm)
        for status in statuses.values()
        for node in status.nodes
        if node.connected
    )


def _catching_up(node: NodeStatus, status: Status, can_confirm: bool) -> bool:
    served = status.epoch.number if status.epoch else 0
    is_unconfirmed = can_confirm and not node.confirmed
    return node.missing in _PASSING or node.pinned != served or is_unconfirmed
