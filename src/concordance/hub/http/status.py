"""One hub's view of the consortium, with a reason for everything that is amiss."""

import shutil
import time

from cryptography import x509

from concordance.hub import disk, faults
from concordance.hub.briefly import glance
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.http.parts import Parts
from concordance.hub.http.upgrading import steps_after_upgrade
from concordance.hub.muting.terms import reason
from concordance.hub.nodes.outcome import Panel
from concordance.reading.questions import READER
from concordance.version import __version__
from concordance.wire.api import DEFAULT_SERVICE, NodeStatus, ReplicaStatus, Status
from concordance.wire.tls import EXPIRY_WARNING_DAYS

_LOW_DISK_BYTES = 2 << 30  # the audit record stops at half of this


def status_of(hub: Parts, service: str = "") -> Status:
    """This hub's view as of now, of one service or of all. It asks no other process."""
    epochs = [each for name, each in hub.epochs.served.items() if service in ("", name)]
    epoch = epochs[0] if epochs else None
    own = hub.services[epoch.record.service if epoch else DEFAULT_SERVICE]
    roster = hub.orders.roster(hub.config.members)
    names = {*roster, *hub.links.by_name, *(epoch.panel.names if epoch else ())}
    nodes = [_node_in_any(hub, epochs, name, name in roster) for name in sorted(names)]
    certificate = x509.load_pem_x509_certificate(hub.credentials.certificate_pem)
    lacks_record = hub.confirmations.problem or (hub.audit and hub.audit.exchange.unrecovered)
    takes_orders = hub.currency.voting and hub.currency.can_write and not disk.stalled()
    status = Status(
        hub=hub.config.name,
        version=__version__,
        voting=hub.epochs.voting and takes_orders and not lacks_record,
        epoch=epoch.summary if epoch else None,
        exact=epoch.rule.exact if epoch else None,
        table_checksum=epoch.rule.checksum if epoch else None,
        budget_in_use=sum(node.member and node.missing is not None for node in nodes),
        automatic_muting=own.muting.automatic,
        certificate_expires_s=int(certificate.not_valid_after_utc.timestamp()),
        calibrating=next(
            filter(None, (e.progress for e in hub.services.calibrators.values())), None
        ),
        replicas=[_replica(hub, entry.name) for entry in hub.addresses.consortium.hubs],
        nodes=nodes,
        alerts=[],
        refusing=_refusing(hub, service),
        disk_free_bytes=_free_bytes(hub),
        disk_days_left=hub.audit.forecast.days_left if hub.audit else None,
        live_coverage=own.live_watch.coverage(epoch)[0] if epoch else None,
        answering_only=not hub.peers.is_replica,
        signing_key=hub.signing_key,
        answering_hubs=[_replica(hub, name) for name in hub.peers.answering],
        revocations=sorted(hub.orders.of("revocation")),
        stored_epoch=hub.epochs.newest_stored,
        addresses_number=hub.addresses.number,
        signed_addresses=hub.addresses.encoded,
        services=list(hub.epochs.served),
        suspend_after_s=hub.suspending.after_s,
        active_epoch=hub.epochs.active.record.number if hub.epochs.active else 0,
    )
    left = (epoch.unaskable_share, epoch.record.reader) if epoch else (0, READER)
    status.to_do = steps_after_upgrade(status, *left)
    if epoch and (objection := hub.epochs.objection_to(epoch)):
        status.to_do.insert(0, f"Here, {objection}.")
    has_grown = hub.peers.is_replica and hub.peers.names and len(hub.config.consortium.hubs) == 1
    if has_grown and glance(hub.addresses.is_kit_bare):
        status.to_do.append(
            f"Copy the authority's addresses.json into the kit on the host of {status.hub}. "
            "Otherwise, if it loses its disk, it may take itself for the only replica."
        )
    raised = [
        (
            kind,
            detail and (detail if name == DEFAULT_SERVICE else f"in the service {name}, {detail}"),
        )
        for name in hub.services.names
        if service in ("", name)
        for kind, detail in alerts_in(hub, name).items()
    ]
    raised += alerts_of(hub, status).items()
    status.alerts = [f"{kind}: {detail}" for kind, detail in raised if detail]
    return status


def _refusing(hub: Parts, service: str) -> str | None:
    """The first obstacle of that service, or of any."""
    names = hub.services.names
    for name in [service] if service in names else names:
        if obstacle := hub.services[name].readiness.obstacle():
            return obstacle if name in (service, names[0]) else f"in the service {name}, {obstacle}"
    return None


def alerts_in(hub: Parts, name: str) -> dict[str, str | None]:
    """Every kind of alert that one service has, with its description if it is raised."""
    service, epoch = hub.services[name], hub.epochs.served.get(name)
    checked = hub.config.spot_checks and hub.config.spot_checks.service
    checks, watch = hub.spot_checks if checked == name else None, service.live_watch
    misses = {
        "spot checks miss too often: too many nodes may lie": checks and checks.coverage_low,
        "sets miss confirmed diagnoses too often: questions may have changed, callers' lists may "
        "lack them, or too many nodes lie": epoch and watch.coverage(epoch)[1],
    }
    raised = {
        "coverage_low": "; ".join(detail for detail, is_so in misses.items() if is_so),
        "coverage_in_doubt": epoch
        and watch.is_in_doubt(epoch)
        and "too many of the confirmed diagnoses were missed; confirm the other sampled answers",
        "not_proven": service.promoter.alert,
        "questions_unusual": epoch
        and watch.are_questions_unusual(epoch)
        and "many live questions are worded unlike the labelled ones, so sets may miss too often",
        "spot_checks_unusable": checks and checks.problem,
        "lists_longer": epoch and service.list_lengths.excess(epoch),
        "sets_large": epoch and hub.answerer.set_sizes[name].excess(epoch.record),
        "calibration_held_back": service.calibrator.held_back,
        "muting": service.muting.problem,
    }
    return {kind: detail if isinstance(detail, str) else None for kind, detail in raised.items()}


def alerts_of(hub: Parts, status: Status) -> dict[str, str | None]:
    """Likewise, those of the whole hub."""
    epoch, audit = hub.epochs.active, hub.audit
    soon_s = time.time() + EXPIRY_WARNING_DAYS * 86_400
    expiring = [name for name, expires_s in expiries_of(hub, status).items() if expires_s < soon_s]
    lagging = *hub.catching_up.lags(), hub.epochs.tables.problem
    free_bytes = status.disk_free_bytes or 0
    raised = {
        "budget_spent": epoch and _budget_spent(hub, status, epoch.record.budget),
        "suspension": _suspension(hub, status),
        "no_majority": _no_majority(hub),
        "replica_unreachable": _unreachable(hub, status.replicas),
        "answering_hub_unreachable": _unreachable(hub, status.answering_hubs),
        "replication": "; ".join(dict.fromkeys(filter(None, lagging))),
        "second_copy": (copied := ", ".join(hub.links.copied))
        and f"a second copy of {copied} is running, and is turned away",
        "internal_error": faults.alert(),
        "certificate_expiring": expiring
        and f"within {EXPIRY_WARNING_DAYS} days for {', '.join(expiring)}",
        "disk_stalled": (cause := disk.stalled()) and f"{status.hub} does not vote, since {cause}",
        "disk_slow": (write_s := disk.slowness.excess_s(time.monotonic()))
        and f"a write takes {status.hub} {1000 * write_s:.0f} ms",
        "links_slow": epoch and _slow_links(hub, status.hub, epoch.panel),
        "disk_low": f"{status.hub} has {free_bytes / 2**30:.1f} GiB free"
        if status.disk_free_bytes is not None and free_bytes < _LOW_DISK_BYTES
        else audit and audit.forecast.alert,
        "audit": audit and audit.alert,
    }
    return {kind: detail if isinstance(detail, str) else None for kind, detail in raised.items()}


def _budget_spent(hub: Parts, status: Status, budget: int) -> str | None:
    missing = status.budget_in_use
    count = "1 node is" if missing == 1 else f"{missing} nodes are"
    if missing > budget and status.refusing:
        names = [node.name for node in status.nodes if node.member and node.missing]
        return f"{count} missing, so questions are refused. {hub.links.advice_on(names, budget)}"
    if missing >= budget > 0:
        return f"{count} missing, and one more means refusals"
    return None


def _suspension(hub: Parts, status: Status) -> str:
    names = ", ".join(node.name for node in status.nodes if node.suspended)
    return hub.suspending.problem or (names and f"hubs go on without {names}, so sets are larger")


def _no_majority(hub: Parts) -> str | None:
    away, voters = hub.peers.away(), len(hub.currency.voters()) + hub.currency.voting
    if not away or (voters >= hub.peers.majority and not hub.viewing.is_stuck):
        return None
    return (
        "too few replicas vote, so only questions and orders that take trust away go on. For other "
        f"writes, start {', '.join(away)}, if need be from its kit on a new machine with an empty "
        "disk"
    )


def _slow_links(hub: Parts, name: str, panel: Panel) -> str:
    usual_s = hub.answerer.usual_waits_s(panel.service)
    waits_s = {node: each for node, each in usual_s.items() if each > panel.deadline_s / 2}
    if hub.audit and (copy_s := hub.audit.disks.copies.slowness.excess_s(time.monotonic())):
        waits_s["another hub's disk"] = copy_s
    listed = ", ".join(f"{1000 * each:.0f} ms for {other}" for other, each in waits_s.items())
    return listed and f"{name} waits {listed}"


def _unreachable(hub: Parts, others: list[ReplicaStatus]) -> str:
    reasons = hub.peers.turned_away
    away = (each.name for each in others if not each.connected)
    return ", ".join(f"{name} ({reasons[name]})" if name in reasons else name for name in away)


def expiries_of(hub: Parts, status: Status) -> dict[str, int]:
    """When each certificate that this hub knows of expires, by its holder's name."""
    expiries = {n.name: n.certificate_expires_s for n in status.nodes if n.certificate_expires_s}
    expiries[status.hub] = status.certificate_expires_s
    if hub.config.http_certificate:
        expiries[f"{status.hub} (http_certificate)"] = hub.https_certificate.expires_s
    return expiries


def _free_bytes(hub: Parts) -> int | None:
    try:
        return glance(lambda: shutil.disk_usage(hub.config.data_dir).free)
    except OSError:  # status must work on a failing disk too
        return None


def _node_in_any(
    hub: Parts, epochs: list[PreparedEpoch], name: str, next_member: bool
) -> NodeStatus:
    node = _node(hub, epochs[0] if epochs else None, name, next_member)
    for epoch in epochs[1:]:
        other, where = (
            _node(hub, epoch, name, next_member),
            f"in the service {epoch.record.service}",
        )
        node.missing = node.missing or (other.missing and f"{where}, {other.missing}")
        node.muted = node.muted or (other.muted and f"{where}, {other.muted}")
    return node


def _node(hub: Parts, epoch: PreparedEpoch | None, name: str, next_member: bool) -> NodeStatus:
    seat = epoch.panel.seats.get(name) if epoch else None
    fingerprint, replay_key, catalogue, muted = "", None, b"", None
    if epoch is not None and seat is not None:
        fingerprint, replay_key = epoch.panel.fingerprints[seat], epoch.panel.replay_key
        catalogue = epoch.panel.catalogue_digest
        muted = next((reason(mute) for mute in epoch.record.muted if mute.name == name), None)
    link = hub.links.by_name.get(name)
    is_suspended = epoch is not None and name in epoch.panel.suspended
    node = NodeStatus(
        name=name,
        connected=link is not None,
        member=seat is not None and not is_suspended,
        suspended=is_suspended,
        next_member=next_member,
        missing=hub.links.absence(name, fingerprint, replay_key, catalogue),
        muted=muted,
        quarantined=name in hub.links.quarantined,
        stopping=hub.links.stops.is_stopping(name, time.monotonic()),
    )
    if link and epoch and not node.missing:
        readiness = hub.services[epoch.record.service].readiness
        failure = readiness.failure_of(link, epoch.record.number)
        node.failed_in_a_row, node.missing = failure or (0, None)
    if link is not None:
        node.confirmed, node.pinned = link.confirmed, link.pinned
        node.new_snapshot = bool(fingerprint) and link.newest not in ("", fingerprint)
        node.version = link.channel.version
        node.certificate_expires_s = link.channel.peer.expires_s
        if link.snapshots:
            made_s = {each.fingerprint: each.made_s for each in link.snapshots}
            node.snapshot_made_s = made_s.get(fingerprint or link.snapshots[-1].fingerprint)
            node.outdated_index = link.snapshots[-1].is_outdated
            node.holds_excluded = link.snapshots[-1].is_barred
    return node


def _replica(hub: Parts, name: str) -> ReplicaStatus:
    if name == hub.config.name:
        return ReplicaStatus(name, True, __version__)
    channel = hub.peers.channels.get(name)
    return ReplicaStatus(name, hub.peers.is_connected(name), channel.version if channel else None)
