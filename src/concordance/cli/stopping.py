"""Whether nodes may be stopped now, as in a rolling upgrade, with no question refused."""

import secrets
from collections.abc import Collection, Set

from concordance.client.blocking import Client
from concordance.client.hubs import successes
from concordance.epoch.fence import to_spare
from concordance.merge.limits import slack_of
from concordance.wire.api import Status

_TOLD = "was told in the last ten minutes that it may stop, and has not restarted yet"
_UNCONFIRMED = "has not heard from a majority of hubs since it started, so bring those back"


def would_refuse(view: Status, newest: int) -> bool:
    """As the hub says, unless it has yet to hear that it is behind."""
    return bool(view.refusing) or (view.epoch.number if view.epoch else 0) < newest


def room(views: Collection[Status], names: Set[str] = frozenset(), spare: int | None = None) -> int:
    """How many could stop beside these, at every hub that answers. It is negative if they can't.

    It keeps `spare` places of the budget for nodes that stall: by default, an ordinary day's.
    """
    return _room(views, _stopping(views) | names, spare)


def _room(views: Collection[Status], without: Set[str], spare: int | None) -> int:
    newest = max(view.epoch.number if view.epoch else 0 for view in views)
    return min(
        (
            _to_spare(view, epoch.budget, without)
            - (slack_of(epoch.budget) if spare is None else spare)
            for view in views
            if (epoch := view.epoch) and not would_refuse(view, newest)
        ),
        default=-1,
    )


def _stopping(views: Collection[Status]) -> Set[str]:
    return {node.name for view in views for node in view.nodes if node.stopping and node.connected}


def _to_spare(view: Status, budget: int, without: Set[str]) -> int:
    members = [node for node in view.nodes if node.member]
    left = [node for node in members if not node.missing and node.name not in without]
    return to_spare(len(left), sum(node.confirmed for node in left), len(members), budget)


def obstacle(views: Collection[Status], names: Set[str], spare: int | None) -> str | None:
    """Why these nodes must not stop yet, if so."""
    if (left := room(views, names, spare)) >= 0:
        return None
    if _room(views, frozenset(), 0) < 0:
        causes = (f"  {view.hub}: {view.refusing}" for view in views if view.refusing)
        return "\n".join(["no hub is answering; see `concordance status`", *causes])
    missing = {e.name: e.missing for view in views for e in view.nodes if e.member and e.missing}
    restarted = {e.name for view in views for e in view.nodes if e.member and not e.confirmed}
    held = {each for view in views for each in view.alerts if "calibration_held_back" in each}
    return "\n".join(
        [
            f"that is {-left} too many for the budget, less the places kept for stalls (--spare)",
            *(f"  {name} is missing: {why}" for name, why in sorted(missing.items())),
            *(f"  {name} {_UNCONFIRMED}" for name in sorted(restarted - missing.keys())),
            *(f"  {name} {_TOLD}" for name in sorted(_stopping(views) - names)),
            *(f"  {each}" for each in sorted(held)),
        ]
    )


def take_places(client: Client, names: Set[str], spare: int | None) -> str | None:
    """As `obstacle`. If there is none, hubs count these nodes as stopping from now on."""
    views = successes(client.statuses()).values()
    running = {each.name for view in views for each in view.replicas if each.connected}
    unreached = running - {view.hub for view in views}
    if unreached and 2 * len(unreached) >= len(running):  # the next to ask could miss this yes
        return (
            f"no place can be kept at {', '.join(sorted(unreached))}; use a profile that reaches "
            "the replicas themselves, with no load balancer"
        )
    id, is_taken = secrets.token_hex(8), False
    try:
        why = obstacle(successes(client.announce_stops(id, sorted(names))).values(), names, spare)
        is_taken = why is None
    finally:
        if not is_taken:
            client.announce_stops(id, [])
    return why
