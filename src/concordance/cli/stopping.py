"""Whether nodes may be stopped now, as in a rolling upgrade, with no question refused."""

from collections.abc import Collection, Set

from concordance.merge.limits import slack_of
from concordance.wire.api import Status


def would_refuse(view: Status, newest: int) -> bool:
    """A restarted hub may vote before it has its table, or before enough nodes have linked."""
    if view.epoch is None:
        return bool(newest or view.stored_epoch)
    return view.epoch.number < newest or view.budget_in_use > view.epoch.budget


def room(views: Collection[Status], names: Set[str] = frozenset(), spare: int | None = None) -> int:
    """How many could stop beside these, at every hub that answers. It is negative if they can't.

    It keeps `spare` places of the budget for nodes that stall: by default, an ordinary day's.
    """
    newest = max(view.epoch.number if view.epoch else 0 for view in views)
    return min(
        (
            epoch.budget
            - (slack_of(epoch.budget) if spare is None else spare)
            - sum(bool(node.missing or node.name in names) for node in view.nodes if node.member)
            for view in views
            if (epoch := view.epoch) and not would_refuse(view, newest)
        ),
        default=-1,
    )


def obstacle(views: Collection[Status], names: Set[str], spare: int | None) -> str | None:
    """Why these nodes must not stop yet, if so."""
    if (left := room(views, names, spare)) >= 0:
        return None
    if room(views, spare=0) < 0:
        return "no hub is answering; see `concordance status`"
    missing = {e.name: e.missing for view in views for e in view.nodes if e.member and e.missing}
    held = {each for view in views for each in view.alerts if "calibration_held_back" in each}
    return "\n".join(
        [
            f"that is {-left} too many for the budget, less the places kept for stalls (--spare)",
            *(f"  {name} is missing: {why}" for name, why in sorted(missing.items())),
            *(f"  {each}" for each in sorted(held)),
        ]
    )
