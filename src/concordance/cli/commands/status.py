"""`concordance status`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING

from concordance.cli.app import JsonOption, ProfileOption, ServiceOption, app
from concordance.cli.terminal import say, say_json, say_table
from concordance.wire.promises import as_promised

if TYPE_CHECKING:
    from concordance.wire.api import NodeStatus, Status


@app.command()
def status(
    as_json: JsonOption = False, service: ServiceOption = None, profile: ProfileOption = None
) -> None:
    """Show the epoch, every hub and node, and why any node is missing or muted."""
    import msgspec

    from concordance.cli.stopping import room
    from concordance.client.blocking import Client
    from concordance.client.hubs import successes

    with Client.from_profile(profile, service) as client:
        outcomes = client.statuses(service=client.profile.service)
    views = successes(outcomes)
    _note_forgotten_revocations(list(views.values()), profile)
    best = max(views.values(), key=_worth)
    if as_json:
        hubs = [
            {"url": url, "status": views[url]} if url in views else {"url": url, "error": str(each)}
            for url, each in outcomes.items()
        ]
        return say_json({**msgspec.structs.asdict(best), "hubs": hubs})
    _say_epoch(best)
    if best.epoch:
        say(f"Nodes that may stop now, as for an upgrade: {max(room(views.values()), 0)}")
    say()
    rows = [_hub_row(url, view, _number(best)) for url, view in views.items()]
    say_table([("Hub", "URL", "Version", "Epoch", "State", "Nodes", "Certificate", "Disk"), *rows])
    for view in views.values():
        if view.refusing:
            say(f"{view.hub} is not answering: {view.refusing}")
    for url in sorted(outcomes.keys() - views.keys()):
        say(f"No status from {url}: {str(outcomes[url]).removeprefix(f'{url}: ')}")
    say()
    nodes = [_node_row(node, best.epoch is not None) for node in best.nodes]
    say_table(
        [("Node", "Version", "Certificate", "Snapshot", f"State, as {best.hub} sees it"), *nodes]
    )
    for step in max(views.values(), key=lambda view: (_number(view), len(view.to_do))).to_do:
        say(f"TO DO: {step}")
    for alert in dict.fromkeys(alert for view in views.values() for alert in view.alerts):
        say(f"ALERT: {alert}")
    return None


def _note_forgotten_revocations(views: "list[Status]", profile: Path | None) -> None:
    """If the profile lies in the operator's folder, checks the hubs against its ledger."""
    from concordance.client.profile import profile_path
    from concordance.provision.authority import Authority
    from concordance.provision.revoking import forgotten, returned_hubs

    if Authority.is_in(folder := profile_path(profile).resolve().parent):
        for name in forgotten(Authority(folder), views):
            for view in views:
                view.alerts.append(
                    f"revocation_lost: the hubs accept a revoked key of {name}; run "
                    f"`concordance member revoke {name} --again --consortium {folder}`"
                )
        for name in returned_hubs(Authority(folder), views):
            for view in views:
                view.alerts.append(
                    f"revocation_lost: the replicas accept the removed hub {name}; run "
                    f"`concordance hub remove {folder} {name}`"
                )


def _number(view: "Status") -> int:
    return view.epoch.number if view.epoch else view.active_epoch


def _worth(view: "Status") -> tuple[int, ...]:
    """Only a hub that gets questions can see a scorer fail."""
    failing = sum(node.failed_in_a_row > 0 for node in view.nodes)
    return _number(view), view.voting, failing, -view.budget_in_use


def _say_epoch(view: "Status") -> None:
    epoch = view.epoch
    if epoch is None and view.services:
        say(f"No service has that name. Epoch {view.active_epoch} has {', '.join(view.services)}.")
        return
    if epoch is None:
        say("No epoch is active. If none was ever made, run `concordance calibrate FILE`.")
        return
    rule = epoch.rule.replace("-", " ") + ("" if view.exact else ", not exact")
    coverage = "not proven" if epoch.unproven else as_promised(1 - epoch.alpha)
    say(
        f"Epoch {epoch.number}: {len(epoch.members)} members, {len(epoch.muted)} muted, "
        f"coverage {coverage}, deadline {epoch.deadline_ms} ms, {rule}"
    )
    if others := [each for each in view.services if each != epoch.service]:
        say(f"This is the service {epoch.service}. --service shows {', '.join(others)}")
    if epoch.bridges:
        earlier = ", ".join(map(str, epoch.bridges))
        say(f"A bridge: for now its sets also hold those of epoch {earlier}")
    if epoch.suspended:
        say(f"Suspended until they are back: {', '.join(epoch.suspended)}")
    if epoch.reserve:
        say("An earlier release gave it a reserve, so sets are larger until you run `calibrate`")
    if epoch.conditions:
        say(f"Open, with a catalogue of {epoch.conditions:,} conditions: questions need no list")
    if epoch.vocabulary_digest:
        say(f"Questions are read through the vocabulary {epoch.vocabulary_digest[:12]}")
    if epoch.guide != "off":
        floor = f"a floor of {as_promised(epoch.floor)}" if epoch.floor else "no floor"
        used = f"A guide chooses the sets, with {floor}"
        say(used if epoch.guide == "used" else "The guide is on, but unused")
    if epoch.discounted:
        say(f"Discounted, as their votes held the cutoffs down: {', '.join(epoch.discounted)}")
    over = ": questions are refused" if view.refusing else ""
    say(f"Budget in use: {view.budget_in_use} of {epoch.budget}{over}")
    if epoch.size_bound is not None:
        bound = f"{epoch.size_bound:.1f} candidates on average"
        say(f"Liars and missing nodes can swell sets to {bound}")
    if live := view.live_coverage:
        say(
            f"Live coverage is from {live.low:.1%} to {live.high:.1%}, allowing for unconfirmed "
            f"answers. Of {live.sampled:,} sampled, {live.confirmed:,} are confirmed, and "
            f"{live.share:.1%} of those were covered"
            + (f" ({live.repeats:,} repeat a question)" if live.repeats else "")
        )
    say(f"Automatic muting is {'on' if view.automatic_muting else 'off'}")
    if view.suspend_after_s:
        say(f"Members may be suspended after {view.suspend_after_s:,} s in the dark")


def _hub_row(url: str, view: "Status", newest: int) -> tuple[str, ...]:
    from concordance.cli.stopping import would_refuse

    state = "voting" if view.voting else "answering only" if view.answering_only else "recovering"
    if any(alert.startswith("disk_stalled") for alert in view.alerts):
        state = "disk stalled"
    if would_refuse(view, newest):
        state += ", not answering"
    if view.calibrating:
        state += f", calibrating {view.calibrating.done:,} of {view.calibrating.total:,}"
    if apart := [hub.name for hub in view.replicas + view.answering_hubs if not hub.connected]:
        state += f", no link to {', '.join(apart)}"
    connected = f"{sum(node.connected for node in view.nodes)} of {len(view.nodes)}"
    expiry = _expiry(view.certificate_expires_s)
    disk = "-" if view.disk_free_bytes is None else f"{view.disk_free_bytes / 2**30:,.1f} GiB free"
    if view.disk_days_left is not None:
        disk += f", for {view.disk_days_left:,.0f} days"
    return view.hub, url, view.version, str(_number(view) or "-"), state, connected, expiry, disk


def _node_row(node: "NodeStatus", calibrated: bool) -> tuple[str, ...]:
    idle = "connected" if node.connected else "not connected"
    is_seated = node.member or node.suspended
    states = [
        (node.suspended, "suspended"),
        (not (node.member or node.suspended), idle),
        (node.missing, f"missing: {node.missing}"),
        (node.muted, f"muted: {node.muted}"),
        (node.quarantined and not node.missing, "quarantined"),
        (node.holds_excluded, "takes no part in a calibration until `node index` runs there"),
        (node.new_snapshot and calibrated, "has a new snapshot for the next calibration"),
        (calibrated and node.next_member and not is_seated, "joins at the next calibration"),
        (is_seated and not node.next_member, "leaves at the next calibration"),
    ]
    state = "; ".join(text for holds, text in states if holds) or "ok"
    expiry, age = _expiry(node.certificate_expires_s), _age(node.snapshot_made_s)
    return node.name, node.version or "-", expiry, age, state


def _age(made_s: int | None) -> str:
    if made_s is None:
        return "-"
    days = max(int(time.time() - made_s) // 86_400, 0)
    return {0: "under a day old", 1: "1 day old"}.get(days, f"{days:,} days old")


def _expiry(expires_s: int | None) -> str:
    from datetime import UTC, datetime

    return f"until {datetime.fromtimestamp(expires_s, UTC):%Y-%m-%d}" if expires_s else "-"
