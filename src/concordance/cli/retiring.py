"""What `member retire` checks before it changes anything."""

from collections.abc import Set

from concordance.epoch.fence import proves_current
from concordance.errors import ConcordanceError
from concordance.wire.api import Status


def check_retirement(
    status: Status, names: Set[str], budget: int | None, *, switched_off: bool
) -> list[str]:
    """Refuses one that could not bring answers back. Returns those that are not yet removed."""
    if (epoch := status.epoch) is None:
        if not status.stored_epoch:
            raise ConcordanceError("there is no epoch yet, so use `concordance member remove`")
        return sorted(names)  # a change is waiting, and the hub knows no more than that
    roster = {node.name for node in status.nodes if node.next_member}
    if unknown := sorted(names - roster - set(epoch.members)):
        raise ConcordanceError(f"{unknown[0]} is not a member; nothing was changed")
    budget, left = epoch.budget if budget is None else budget, len(roster - names)
    if not left:
        raise ConcordanceError("no member would be left; nothing was changed")
    if not 0 <= 3 * budget < left:
        raise ConcordanceError(
            f"the {left} hospitals that are left allow a budget from 0 to {(left - 1) // 3}, not "
            f"{budget}; give --budget. Nothing was changed"
        )
    reached = sum(node.member and node.connected for node in status.nodes)
    if not (switched_off or proves_current(reached, epoch.budget)):
        raise ConcordanceError(
            f"only {reached} members are connected, and it takes {2 * epoch.budget + 1} to stop a "
            "hub that starts from an old disk among the others. Make sure that their nodes will "
            "never run again, and then add --switched-off. Nothing was changed"
        )
    return sorted(names & roster)
