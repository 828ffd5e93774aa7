"""The node's end of its links: it pins activations, and admits questions by them."""

import asyncio
import dataclasses
import logging
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from concordance.node.catalogues import Catalogues
from concordance.node.config import BUILT_IN_SCORER
from concordance.node.deposits import DepositBox
from concordance.node.giving import NO_TABLE, Giver
from concordance.node.intake import Consider, HubClock, Intake, Terms
from concordance.node.job import Job
from concordance.node.memory import Memory
from concordance.node.pin import Pin
from concordance.node.record.entries import Named
from concordance.node.record.recorder import Recorder
from concordance.node.scorer import OpenScorer
from concordance.node.versions import ScorerVersions
from concordance.reading.questions import OF_REFERENCE, PACKING
from concordance.wire.activation import Activation, is_of_ended_key, verify
from concordance.wire.addresses import AddressBook
from concordance.wire.channel import TICK_S, WITH_HUB, Channel
from concordance.wire.consortium import Consortium, SigningKey
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    CALIBRATION,
    AboutDeposits,
    Announcement,
    Callers,
    CataloguePiece,
    CataloguesWanted,
    Keys,
    NumberedTexts,
    OrdersPin,
    Preparation,
    Questions,
    Refill,
    Standing,
    TablePull,
    ToNode,
    Withdrawal,
)

log = logging.getLogger(__name__)

# After so long a silence, as when the node was frozen, a link's next questions may be as old. No
# erasure would find them by their time, so their text is not kept.
_SILENT_S, _BACKLOG_S = 30.0, 5.0
_CLOCK_STEP_S = 2.0  # hubs date cases by the clock in a standing, so they are told when it is set
# A link waits this long for a new epoch to reach the disk. The node then goes on, and is one of
# those with an old disk until the write ends.
_DISK_S = 0.2


@dataclass(slots=True)
class _Link:
    """What one hub has said on one connection."""

    digest: bytes | None = None  # of the activation that the hub last announced
    orders_probe: int = 0  # from that announcement
    addresses: str = ""  # from that announcement too
    is_quarantined: bool = False  # likewise, of this node
    objections: tuple[str, ...] = ()  # likewise
    orders_shown: OrdersPin | None = None  # the last that this node sent
    announcements_shown: int = 0  # how many it had taken by then. Only they change what it shows.
    texts: list[str] = field(default_factory=list)  # the candidates that it has numbered
    heard_s: float = field(default_factory=time.time)
    undated_until_s: float = 0.0  # on the monotonic clock
    clock: HubClock = field(default_factory=HubClock)
    held: list[ToNode] = field(default_factory=list)  # from a new activation on, for the disk
    terms: Terms | None = None  # for batches of this kind:
    kind: tuple[int, str, bytes, int] | None = None


class HubLinks:
    """Handles every link to a hub. Each question that passes the fence goes to `handle`."""

    terms = WITH_HUB

    def __init__(
        self,
        consortium: Consortium,
        addresses: AddressBook,
        versions: ScorerVersions,
        consider: Consider,
        handle: Callable[[Job], None],
        memory: Memory | None = None,
        recorder: Recorder | None = None,
        deposits: DepositBox | None = None,
        giver: Giver | None = None,  # if the hospital gives counts
        former: tuple[SigningKey, ...] = (),
    ) -> None:
        self._consortium, self._former = consortium, former
        self._addresses = addresses
        self._versions = versions
        self.intake = Intake(consider, handle, recorder)
        self._process = secrets.token_bytes(16)
        self._is_leaving = False
        self._withdrawn: Withdrawal = ""
        self._recorder = recorder
        self._keeps_text = recorder is not None and recorder.config.keep_text
        self._memory = memory or Memory(consortium.id)
        self._catalogues = Catalogues(versions.find, self._tell_standing)
        pinned = self._memory.pinned
        self._pin = Pin(len(self._consortium.hubs), pinned.activation, pinned.mark)
        self._may_pin = self._pin.number  # the highest epoch for which the disk was waited for
        self._doubters: set[str] = set()  # replicas that vouch for less than a pin of an ended key
        self._links: dict[Channel, _Link] = {}
        self._announcements = 0  # from all hubs
        self._deposits, self._giver = deposits, giver
        self._look_s = 0.0  # when to look again at the clock
        self._clock_offset_s = time.time() - time.monotonic()

    @property
    def linked(self) -> set[str]:
        """The names of the hubs that have a link now."""
        return {channel.peer.name for channel in list(self._links)}

    @property
    def is_quarantined(self) -> bool:
        """Whether any hub says so."""
        return any(link.is_quarantined for link in self._links.values())

    @property
    def objections(self) -> list[str]:
        """Why any hub says that this node's scores don't count."""
        return sorted({each for link in self._links.values() for each in link.objections})

    @property
    def hubs(self) -> list[str]:
        """The names of all the hubs that this node knows of."""
        return list(self._addresses.hubs)

    def opened(self, channel: Channel) -> None:
        """Starts to follow a link, and tells the hub where this node stands."""
        log.info("linked to %s, version %s", channel.peer.name, channel.version)
        self._links[channel] = _Link()
        self._send_standing(channel)
        if self._deposits:
            self._deposits.opened(channel)

    def received(self, channel: Channel, batch: list[ToNode]) -> None:
        """Acts on a hub's messages in order, and then sends all that they caused."""
        link, now_s = self._links[channel], time.monotonic()
        if self._keeps_text:
            before_s, link.heard_s = link.heard_s, time.time()
            if link.heard_s - before_s > _SILENT_S:
                link.undated_until_s = now_s + _BACKLOG_S
        if link.announcements_shown != self._announcements:
            self._show_orders(channel)
        if link.held:
            link.held, batch = link.held + batch, []
        for at, message in enumerate(batch):
            if type(message) is Questions:
                kind = message.epoch, message.fingerprint, message.catalogue, message.reach
                if link.terms is None or kind != link.kind:
                    link.terms = self._terms_for(channel, message)
                    # A snapshot may be barred from calibrations at any moment, with no notice.
                    link.kind = kind if message.epoch and message.fingerprint else None
                terms = link.terms
                if now_s < link.undated_until_s:
                    terms = dataclasses.replace(terms, keeps_text=False)
                self.intake.take(terms, message)
                continue
            if type(message) is Callers:
                self._note_callers(Named(time.time(), channel.peer.name, message.ids))
                continue
            if self._deposits and isinstance(message, AboutDeposits):
                self._deposits.take(channel, message)
                continue
            if self._recorder and isinstance(message, Keys | Refill):
                self._recorder.refilling.take(channel, message)
                continue
            self._look_s = now_s
            self._forget_terms()
            if type(message) is NumberedTexts:
                self._links[channel].texts = message.texts
            elif type(message) is Announcement:
                self._follow_addresses(link, message.addresses)
                if self._is_cleared(message.clearances) or self._is_forged(channel, message):
                    return
                if self._waits_for_disk(message.activation):
                    link.held = batch[at:]
                    break
                self._take_announcement(channel, message)
                self._show_orders(channel, self._memory.full_pages.get(message.wanted_page, b""))
            elif type(message) is CataloguesWanted:
                self._catalogues.want(channel, message.preparations)
            elif type(message) is CataloguePiece:
                self._catalogues.take_piece(channel, message)
            elif type(message) is TablePull:
                if self._giver:
                    self._giver.take(channel, message, self._scorer_to_count)
                else:
                    channel.send(NO_TABLE)
        if now_s >= self._look_s:
            self._look_s = now_s + TICK_S
            self._tell_clock()
        channel.flush()

    def closed(self, channel: Channel) -> None:
        """Forgets a link that has ended."""
        self._links.pop(channel, None)
        self.intake.habits.forget()
        self._catalogues.lose(channel)
        if self._giver:
            self._giver.closed(channel)
        if self._deposits:
            self._deposits.closed(channel)
        if self._recorder:
            self._recorder.refilling.closed(channel)

    def versions_changed(self) -> None:
        """Prepares any new scorer for the wanted catalogues, and tells the hubs."""
        self._catalogues.reconcile()
        self._tell_standing()

    def leave(self) -> None:
        """Offers no scorer from now on, so that hubs stop asking, and wait for it no longer."""
        self._is_leaving = True
        self._tell_standing()

    def withdraw(self, why: Withdrawal) -> None:
        """Like `leave`, until it is called with no reason."""
        if why != self._withdrawn:
            self._withdrawn = why
            self._tell_standing()

    def close_all(self, reason: str) -> None:
        """Closes every link. The node dials each hub again."""
        for channel in list(self._links):
            channel.close(reason)

    def standing(self) -> Standing:
        """What this node has pinned, and the scorers and catalogues that it can serve."""
        versions = self._versions
        scorers = filter(None, map(versions.find, versions.fingerprints))
        return Standing(
            self._pin.activation,
            self._pin.confirmed,
            () if self._is_leaving or self._withdrawn else versions.fingerprints,
            self._catalogues.prepared,
            snapshots=versions.snapshots,
            runs_plugin=any(each.config.factory != BUILT_IN_SCORER for each in scorers),
            process=self._process,
            is_preparing=self._catalogues.is_preparing,
            withdrawn=self._withdrawn,
            gives_counts=self._giver is not None,
        )

    def _note_callers(self, named: Named) -> None:
        if (named.ids or named.keys) and self._recorder:
            self._recorder.note(named)

    def _forget_terms(self) -> None:
        """All that they rest on changes only by a hub's message, or else shows in the standing."""
        self.intake.habits.forget()
        for link in self._links.values():
            link.terms = None

    def _tell_standing(self) -> None:
        self._forget_terms()
        for channel in self._links:
            self._send_standing(channel)

    def _send_standing(self, channel: Channel) -> None:
        channel.send(replace(self.standing(), clock_s=int(time.time())))

    def _tell_clock(self) -> None:
        offset_s = time.time() - time.monotonic()
        if abs(offset_s - self._clock_offset_s) > _CLOCK_STEP_S:
            self._clock_offset_s = offset_s
            self._tell_standing()

    def _show_orders(self, channel: Channel, page: bytes = b"") -> None:
        """A hub that has missed a standing order learns so before it gets any reply."""
        link = self._links[channel]
        link.announcements_shown = self._announcements
        if link.orders_probe:
            pin = self._memory.show(self._pin.show_orders(link.orders_probe))
            if page or pin != link.orders_shown:
                removals = page if link.orders_shown else self._memory.sealed
                channel.send(replace(pin, removals=removals))
                link.orders_shown = pin

    def _is_cleared(self, clearances: tuple[str, ...]) -> bool:
        """Obeys any that is new. It then closes every link, on which a pin only ever rises."""
        if not (new := [each for each in clearances if each not in self._memory.pinned.clearances]):
            return False
        if not all(self._addresses.authority.text_of("clearance", each) for each in new):
            raise Violation("sent a clearance that this consortium's authority did not sign")
        log.warning("forgetting the hubs' orders, as told")
        self._memory.clear(new)
        self._memory.store(self._stored)
        self._pin = Pin(len(self._consortium.hubs), self._pin.activation)
        self.close_all("was told to forget the hubs' orders")
        return True

    def _follow_addresses(self, link: _Link, addresses: str) -> None:
        if addresses not in ("", link.addresses):
            link.addresses = addresses
            self._addresses.take(addresses)
            self._consortium, self._former = self._addresses.consortium, self._addresses.former
            self._pin.follow({hub.name for hub in self._consortium.hubs})

    def _is_forged(self, channel: Channel, told: Announcement) -> bool:
        """Deals with activations of ended keys. True if it has closed the links.

        One that is announced counts only if it is pinned. One that is pinned gives way to the same
        under a sound key, or once a majority have vouched for another.
        """
        if not (former := self._former):
            return False
        own = self._pin.activation
        is_same = bool(own and told.activation and own.digest == told.activation.digest)
        if is_of_ended_key(told.activation, former):
            told.activation, told.vouches = own if is_same else None, told.vouches and is_same
        elif is_of_ended_key(own, former) and told.activation and own:
            if not verify(told.activation, self._consortium, former):
                return False
            if is_same:
                self._pin.activation = told.activation
                self._memory.replace_pin(told.activation)
                self._tell_standing()
            elif told.vouches and told.activation.number <= own.number:
                self._doubters.add(channel.peer.name)
        replicas = [hub.name for hub in self._consortium.hubs]
        if 2 * len(self._doubters.intersection(replicas)) <= len(replicas):
            return False
        if is_forged := is_of_ended_key(self._pin.activation, former):
            self._memory.replace_pin(None)
            self._pin, self._may_pin = Pin(len(replicas), None, self._memory.pinned.mark), 0
            self.close_all("dropped a pin that a stolen key had signed")
        self._doubters.clear()
        return is_forged

    def _waits_for_disk(self, activation: Activation | None) -> bool:
        """An activation is stored before it is pinned, since any reply in its epoch echoes it."""
        if activation == self._pin.activation:
            return False
        if activation and not verify(activation, self._consortium, self._former):
            raise Violation("announced an activation that this consortium did not sign")
        if activation is None or activation.number <= self._may_pin:
            return False
        self._memory.take_pin(activation)
        if self._memory.is_pin_stored:
            return False
        self._memory.store(self._stored)
        asyncio.get_running_loop().call_later(_DISK_S, self._go_on, activation.number)
        return True

    def _stored(self) -> None:
        if self._memory.is_pin_stored and (activation := self._memory.pinned.activation):
            self._go_on(activation.number)
        for channel in self._links:
            self._show_orders(channel)

    def _go_on(self, number: int) -> None:
        self._may_pin = max(self._may_pin, number)
        for channel, link in list(self._links.items()):
            held, link.held = link.held, []
            try:
                if held and channel.close_reason is None:
                    self.received(channel, held)
            except Violation as violation:
                channel.close(str(violation))

    def _take_announcement(self, channel: Channel, announcement: Announcement) -> None:
        activation = announcement.activation
        self._announcements += 1
        before = self.standing()
        name = channel.peer.name
        self._note_callers(Named(time.time(), name, {}, announcement.name_keys))
        vouches = announcement.vouches and self._consortium.has_replica(name)
        self._pin.take(name, activation, vouches, announcement.orders_mark)
        self._memory.take_pin(activation, announcement.orders_mark)
        if self._consortium.has_replica(name):
            pages = announcement.full_pages, announcement.dropped_pages
            self._memory.take_pages(announcement.removals, *pages)
            self._memory.take_notes(announcement.notes)
        if self._pin.confirmed:
            self._memory.note_confirmed()
        self._memory.store(self._stored)
        if announcement.exclusion_marks and self._consortium.has_replica(name):
            self._versions.hear_marks(announcement.exclusion_marks)
        if self._recorder:  # which may have text from an earlier setting
            self._recorder.eraser.hear(announcement.erased_s, announcement.now_s)
            self._recorder.refilling.hear(channel, announcement.name_tree)
        self._links[channel].orders_probe = announcement.orders_probe
        self._links[channel].is_quarantined = announcement.is_quarantined
        self._links[channel].objections = announcement.objections
        self._links[channel].digest = activation.digest if activation else None
        if self._agrees(channel) or self._pin.activation is None:
            named = announcement.fingerprint if activation else "", announcement.kept_fingerprint
            self._versions.mark_in_use(*named, self._pin.number, self._pin.confirmed)
        if self.standing() != before:
            log.info("pinned epoch %d, confirmed: %s", self._pin.number, self._pin.confirmed)
            self._tell_standing()

    def _agrees(self, channel: Channel) -> bool:
        pinned = self._pin.activation
        return pinned is not None and pinned.digest == self._links[channel].digest

    def _scorer_for(self, epoch: int, fingerprint: str, catalogue: bytes) -> OpenScorer | None:
        scorer = self._versions.find(fingerprint, to_calibrate=epoch == CALIBRATION)
        if scorer is None:
            return None
        preparation = Preparation(scorer.fingerprint, catalogue) if catalogue else None
        if epoch != CALIBRATION and abs(epoch) == self._pin.number:
            self._catalogues.mark_in_use(preparation, self._pin.number)
        return self._catalogues.scorer_for(preparation) if preparation else scorer

    def _scorer_to_count(self, preparation: Preparation) -> OpenScorer | None:
        if self._is_leaving or self._withdrawn:
            return None
        return self._scorer_for(CALIBRATION, preparation.fingerprint, preparation.catalogue)

    def _terms_for(self, channel: Channel, batch: Questions) -> Terms:
        fingerprint, _, packing = batch.fingerprint.partition(" ")
        link = self._links[channel]
        is_live, scorer = batch.epoch > CALIBRATION, None
        is_serving = not (self._is_leaving or self._withdrawn)
        if packing in ("", PACKING) and is_serving:
            scorer = self._scorer_for(batch.epoch, fingerprint, batch.catalogue)
        elif packing == PACKING + OF_REFERENCE and is_serving and not batch.catalogue:
            scorer = self._scorer_for(batch.epoch, fingerprint, b"")
            scorer = scorer and scorer.reference
        is_fenced = is_live and not (batch.epoch == self._pin.number and self._agrees(channel))
        terms = Terms(
            channel,
            channel.peer.name,
            link.clock,
            link.texts,
            scorer.reaching(batch.reach) if scorer and not is_fenced else None,
            "other_epoch" if is_fenced else "changed",
            self._pin.confirmed,
            has_findings=bool(packing),
        )
        return self.intake.completed(terms, is_live)
