"""Joins a hub's parts, and runs its process."""

import asyncio
import gc
import logging
import sys
from collections.abc import Callable, Collection, Mapping
from functools import partial

from concordance.durable import make_folder
from concordance.errors import ConcordanceError
from concordance.hub import disk
from concordance.hub.answering.answerer import Answerer
from concordance.hub.answering.helpers import Helpers, most_helpers
from concordance.hub.answering.list_lengths import ListLengths
from concordance.hub.answering.live_watch import LiveWatch
from concordance.hub.answering.readiness import Readiness
from concordance.hub.audit.catching_up import CatchingUp
from concordance.hub.audit.old_entries import summarise_old_entries
from concordance.hub.audit.record import Audit
from concordance.hub.briefly import glance, log_that_cannot_hang
from concordance.hub.calibration.calibrator import Calibrator
from concordance.hub.calibration.promoting import Promoter
from concordance.hub.calibration.returning import take_back_members
from concordance.hub.cases.spot_checks import SpotChecks
from concordance.hub.config import HubConfig
from concordance.hub.consensus.lag_note import keep_note
from concordance.hub.consensus.peers import Peers
from concordance.hub.consensus.replication import Replication
from concordance.hub.consensus.viewing import Viewing, witnesses_for
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.older_cases import disown_older_cases
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.epochs.table_files import TableFiles
from concordance.hub.epochs.tables import Tables
from concordance.hub.faults import Duty, keep_going
from concordance.hub.guide.pulling import Puller
from concordance.hub.guide.shown import ShownCases
from concordance.hub.http.parts import Parts
from concordance.hub.http.routes import Routes
from concordance.hub.http.server import Server, is_loopback
from concordance.hub.http.tls import HttpsCertificate
from concordance.hub.keys import digest_of_secret, public_half, read_secret, read_signing_key
from concordance.hub.ledger.addresses import is_of_former_hub, ordered_addresses
from concordance.hub.ledger.callers.access import Access
from concordance.hub.ledger.callers.tokens import Tokens
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.currency import Currency
from concordance.hub.ledger.following import Following, Strangers, handed_on
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.incarnation import Incarnations
from concordance.hub.ledger.order_pages import OrderPages
from concordance.hub.ledger.pins import OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.listening import LinkListener
from concordance.hub.members.suspending import Suspending
from concordance.hub.muting.driver import Muting
from concordance.hub.muting.outages import Outages
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.nodes.enrolling import Enrolling
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.name_keys import NameKeys
from concordance.hub.nodes.page_bearers import PageBearers
from concordance.hub.nodes.replay_file import Replays, keep_replays, read_replays
from concordance.hub.services import Service, Services
from concordance.merge.workers import usable_cores
from concordance.wire import tickets
from concordance.wire.addresses import AddressBook
from concordance.wire.channel import Handler
from concordance.wire.dialling import keep_linked
from concordance.wire.frames import Violation
from concordance.wire.pump import Pump
from concordance.wire.tls import Credentials, Identity, Introduction

log = logging.getLogger(__name__)

# Each TLS read and write gives up the GIL, and a question takes 80 of them. At the default of
# 5 ms, one busy thread would make the event loop wait that long for each.
_SWITCH_INTERVAL_S = 0.00005
# More than a busy hub's questions in flight hold, so that the collector doesn't keep walking them.
_OBJECTS_PER_COLLECTION = 100_000
_CERTIFICATE_POLL_S = 1.0


class Hub:
    """Every part of a hub. Each is built from parts above it here, and calls only those."""

    def __init__(self, config: HubConfig) -> None:
        secret = read_secret(config)
        make_folder(config.data_dir, 0o700)
        addresses = AddressBook(config.consortium, config.tls.authority, config.data_dir)
        orders = StandingOrders(config.data_dir)
        addresses.follow(ordered_addresses(orders))  # as after a restore
        addresses.follow(handed_on())
        consortium = addresses.consortium
        if config.is_replica and not consortium.has_replica(config.name):
            if any(each.name == config.name for each in addresses.former):
                raise ConcordanceError(f"{config.name} was removed for good; delete its folder")
            consortium = config.consortium  # the statement is from before this one was added
        credentials = Credentials(config.tls, tickets.signers(consortium, addresses.former))
        https_certificate = HttpsCertificate(*config.https_files)
        signing_key = read_signing_key(config, addresses)
        pages = OrderPages(orders, secret, consortium, config.name, signing_key)
        pins = OrderPins(orders, secret, pages)
        tokens = Tokens(config.tokens, orders, pins.removed_cases, addresses.authority)
        peers = Peers(config.name, consortium, config.audit is not None, digest_of_secret(secret))
        name_keys = NameKeys(secret, config.name, config.data_dir)
        links = NodeLinks(consortium, orders, pins, name_keys)
        pump = Pump(cores=usable_cores())
        fanout = Fanout(links, pump)
        links.meters.is_idle = fanout.is_idle
        saved = read_replays(config.data_dir)
        links.marks.heard.update(saved.exclusion_marks)
        links.marks.tell = peers.tell_marks
        peers.marks, peers.on_marks = links.marks.heard, links.hear_marks
        drift = DriftCheck(links, fanout, saved.caught, saved.cleared, saved.passed)
        drift.tell = peers.tell_of_replays
        peers.on_replays, peers.of_replays = drift.hear, drift.findings
        replication = Replication(consortium, signing_key, config.data_dir, peers, orders)

        def follow_replicas() -> None:
            present, former = addresses.consortium, addresses.former
            links.addresses = addresses.encoded
            if addresses.statement and present.has_replica(config.name) == config.is_replica:
                peers.follow(present, addresses.number)
                replication.follow(former)
                for part in links, pages:
                    part.follow(present, former)
                if addresses.statement.replicas:
                    credentials.trust(tickets.signers(present, former))

        def must_restart(is_from_peer: bool) -> bool:
            """One whose key has ended then stops, and says why."""
            replicas = {hub.name for hub in addresses.consortium.hubs}
            is_ended = public_half(signing_key) in {e.key for e in addresses.former if e.is_ended}
            has_joined = viewing.views.kept.terms.view and currency.voting and peers.names
            has_guessed = is_from_peer and replicas != {*peers.replicas} and not has_joined
            return config.is_replica and config.name in replicas and (is_ended or has_guessed)

        following = Following(orders, addresses, peers.admit, follow_replicas, must_restart)
        credentials.introduction = Introduction(lambda: addresses.encoded, following.hear)
        links.stops.read(config.data_dir)
        tables = Tables(drift, TableFiles(config.data_dir, secret))
        epochs = Epochs(replication, links, tables, config.bridge_s)
        links.meters.has_honest = partial(_has_honest, epochs)
        incarnations = Incarnations(orders, pins, replication, config.members)
        currency = Currency(orders, pins, peers, epochs, incarnations)
        confirmations = ConfirmationStore(config.data_dir, peers, pins.removed_cases, orders)
        confirmations.sample.ahead_ms = lambda: links.ahead_ms(
            epochs.active.panel.names if epochs.active else ()
        )
        viewing = Viewing(
            config.data_dir,
            peers,
            pins,
            (replication, currency.keeper, confirmations.keeper),
            lambda: witnesses_for(epochs.settled_record, links.stored(0)),
            lambda: orders.written_off,
            addresses.can_write_kit,
        )
        currency.wait_for_view = lambda wait_s: viewing.has_wanted_setup(
            wait_s, witnesses_for(epochs.settled_record, pins.linked)
        )
        audit = None
        if config.audit:
            audit = Audit(
                config.audit, secret, config.data_dir, peers, links, epochs, confirmations
            )
        catching_up = CatchingUp(peers, replication, epochs, currency, confirmations, audit)
        outages = Outages(epochs, links, peers)
        suspending = Suspending(epochs, links, outages, orders)
        shown = ShownCases(config.data_dir, secret, peers)
        puller = Puller(links, config.data_dir)
        giving = Giving(orders, tokens, currency)

        def service(own: ServiceEpochs, calibrators: Mapping[str, Calibrator]) -> Service:
            shared = links, fanout, confirmations, shown, puller, giving
            calibrator = Calibrator(config, orders, own, *shared, calibrators)
            return Service(
                own,
                calibrator,
                Promoter(own, links, peers, confirmations, calibrator),
                Muting(own, outages, orders, config.automatic_muting),
                Readiness(currency, epochs, audit, links, answerer, own.service),
                LiveWatch(confirmations.sample if audit else None, own.service),
                ListLengths(),
            )

        services = Services(epochs, service)
        helpers = Helpers(most_helpers() if config.helpers is None else config.helpers)
        answerer = Answerer(config.name, epochs, links, fanout, audit, [services.observe], helpers)
        spot_checks = None
        if checks := config.spot_checks:
            spot_checks = SpotChecks(checks, ServiceEpochs(epochs, checks.service), answerer, shown)
        enrolling = None
        if signing_key:
            enrolling = Enrolling(config, signing_key, orders, giving, links)
        listener = LinkListener(
            config.link_listen,
            credentials,
            links.admit,
            partial(_route, orders, links, peers, pins, enrolling, Strangers(), PageBearers(pages)),
            pump,
        )
        self.parts = Parts(
            config=config,
            credentials=credentials,
            addresses=addresses,
            following=following,
            https_certificate=https_certificate,
            orders=orders,
            tokens=tokens,
            access=Access(tokens, currency),
            currency=currency,
            giving=giving,
            peers=peers,
            viewing=viewing,
            signing_key=public_half(signing_key),
            links=links,
            epochs=epochs,
            audit=audit,
            confirmations=confirmations,
            catching_up=catching_up,
            answerer=answerer,
            helpers=helpers,
            spot_checks=spot_checks,
            shown=shown,
            services=services,
            suspending=suspending,
        )
        routes, is_plain = Routes(self.parts), is_loopback(config.http_listen)
        self.server = Server(
            config.http_listen, None if is_plain else https_certificate, routes.respond, routes
        )
        self._audit = audit
        stores = replication, orders, confirmations, audit.summaries if audit else None
        returning = partial(take_back_members, epochs, links, peers, services.calibrators)
        contained: dict[str, Duty | None] = {
            "telling nodes of orders": links.run,
            "telling nodes of erasures": partial(
                confirmations.follow_erased_times, links.say_erased
            ),
            "saving announced stops": partial(links.stops.keep_written, config.data_dir),
            "renewing sign-on keys": tokens.sign_on.run,
            "replaying cases": drift.run,
            "following the services": services.run,
            "watching for outages": outages.run,
            "watching for dark members": suspending.run,
            "taking back members": returning if config.automatic_rescoring else None,
            "looking for older cases": partial(disown_older_cases, epochs),
            "following hubs' addresses": following.run,
            "shutting out revoked hubs": partial(_shut_out_revoked, orders, links, peers),
            "loading certificates": partial(_follow_certificates, credentials, https_certificate),
            "keeping helpers": helpers.run,
            "collecting deposits": audit.collector.run if audit else None,
            "tending the audit record": audit.tend if audit else None,
            "refilling nodes' records": audit.refills.run if audit else None,
            "asking spot checks": spot_checks.run if spot_checks else None,
            "signing a certificate": enrolling.run if enrolling else None,
            "dialling replicas": partial(
                peers.for_each,
                partial(_dial, addresses=addresses, credentials=credentials, peers=peers),
            ),
        }
        # The rest keep what is stored or agreed, or hold a socket. Their failure ends the hub.
        self._duties: list[Duty] = [
            partial(
                disk.watch,
                config.data_dir,
                peers.tell_stalled,
                lambda: replication.disk_error or not currency.can_write,
            ),
            pump.run,
            listener.run,
            *(partial(keep_going, work, duty) for work, duty in contained.items() if duty),
            epochs.run,
            tables.run,
            currency.run,
            viewing.run,
            confirmations.run,
            shown.run,
            partial(
                keep_replays,
                config.data_dir,
                saved,
                lambda: Replays(
                    dict(drift.caught),
                    dict(drift.cleared),
                    dict(links.marks.heard),
                    dict(drift.passed),
                ),
                lambda saved: links.marks.note_saved(saved.exclusion_marks),
            ),
            partial(
                keep_note,
                config.data_dir,
                orders,
                catching_up.lag,
                catching_up.to_disk,
                lambda: any(each.is_rolled_back() for each in stores if each is not None),
            ),
            *([audit.run] if audit else []),
            *([partial(summarise_old_entries, audit.summaries, epochs)] if audit else []),
        ]

    async def run(self, stopping: asyncio.Event, on_stop: Callable[[], object] = tuple) -> None:
        """Serves and runs every part's duty until `stopping`, then saves the audit record."""
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(duty()) for duty in self._duties]
            try:
                await self.server.serve_until(stopping)
            finally:  # also when a duty has crashed
                on_stop()
                if self._audit is not None:
                    await self._audit.close()
                await self.parts.confirmations.close()
            self.parts.links.give_away_name_key()
            for task in tasks:
                task.cancel()


async def run(config: HubConfig, stopping: asyncio.Event) -> None:
    """Builds a hub from its configuration, and runs it as this process's only job."""
    with disk.ended_by_signals():
        hub = Hub(config)
    gc.freeze()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    log.info(
        "%s takes links on %s, HTTP on %s", config.name, config.link_listen, config.http_listen
    )
    with log_that_cannot_hang():
        await hub.run(stopping, disk.exit_if_stalled)
        log.info("stopped")


async def _dial(peer: str, addresses: AddressBook, credentials: Credentials, peers: Peers) -> None:
    """An answering-only hub dials every replica. Of two replicas, the lower name dials first.

    The higher one dials too if no link comes, since the lower may have lost word of its move.
    """
    is_first = peers.own_name < peer or not peers.is_replica
    has_dialled_in = None if is_first else lambda: peer in peers.channels
    await keep_linked(peer, addresses.hubs, credentials, peers, None, has_dialled_in)


def _has_honest(epochs: Epochs, names: Collection[str]) -> bool:
    """With no epoch, there are no answers for the members' other work to hold up."""
    epoch = epochs.active
    return epoch is None or len(epoch.panel.seats.keys() & names) > epoch.panel.budget


def _route(
    orders: StandingOrders,
    links: NodeLinks,
    peers: Peers,
    pins: OrderPins,
    enrolling: Enrolling | None,
    strangers: Strangers,
    bearers: PageBearers,
    peer: Identity,
) -> Handler:
    """Any node that the authority signed may link. Only an epoch's members are asked."""
    if peer.is_applying:
        if enrolling and peer.role in ("node", tickets.ROLE):
            return enrolling
        raise Violation("applied for a certificate that this hub can't sign")
    if peer.role == "node":
        if links.is_only_bearer(peer):
            return bearers
        if enrolling:
            enrolling.note_shown(peer)
        return links
    if is_of_former_hub(orders, peer):
        raise Violation("showed the certificate of an earlier hub of that name")
    # Until its orders are current, a replica may list an answering-only hub that was removed.
    is_listed = peer.name in peers.answering and pins.may_ask and not pins.is_behind
    if peer.role == "hub":
        return peers if peer.name in peers.names or is_listed else strangers
    raise Violation("is neither a node nor a hub that links to this one")


async def _shut_out_revoked(orders: StandingOrders, links: NodeLinks, peers: Peers) -> None:
    """Also on the links that this hub dials, and before their hello is taken."""
    peers.check = links.check_revocation
    while True:
        for channel in list(peers.channels.values()):
            try:
                links.check_revocation(channel.peer)
            except Violation as violation:
                channel.close(str(violation))
        await orders.changes.next()


async def _follow_certificates(credentials: Credentials, https: HttpsCertificate) -> None:
    while True:
        await asyncio.sleep(_CERTIFICATE_POLL_S)
        glance(credentials.refresh)
        glance(https.refresh)
