"""The node's end of its links: it pins activations, and turns admitted questions into jobs."""

import logging
import math
import secrets
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from functools import partial
from itertools import repeat
from operator import attrgetter

import msgspec
from msgspec.structs import astuple, replace

from concordance.node.catalogues import Catalogues
from concordance.node.config import BUILT_IN_SCORER
from concordance.node.job import Job
from concordance.node.pin import Pin
from concordance.node.record.entries import DECLINED, Asked, Named, Sent
from concordance.node.record.recorder import Recorder
from concordance.node.removals import KeptRemovals
from concordance.node.scorer import OpenScorer, Request
from concordance.node.versions import ScorerVersions
from concordance.wire.activation import verify
from concordance.wire.addresses import AddressBook
from concordance.wire.channel import TICK_S, WITH_HUB, Channel
from concordance.wire.consortium import Consortium
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    CALIBRATION,
    MAX_PAIRED_HUBS,
    Announcement,
    Callers,
    Capacity,
    CataloguePiece,
    CataloguesWanted,
    Decline,
    DeclineReason,
    Intake,
    LoadReport,
    NumberedTexts,
    OrdersPin,
    Preparation,
    Probe,
    Question,
    Questions,
    Reply,
    Standing,
    ToNode,
    Withdrawal,
)
from concordance.wire.numbering import unpack

log = logging.getLogger(__name__)

_CLOCK_WINDOW_MS = 2_000
_BACKLOG_SHARE = 1 / 8  # of the deadline, spent on the way here

# (scorer, deadline_s, left_s): whether a batch could be scored in time
Consider = Callable[[OpenScorer, float, float], tuple[bool, Capacity | None]]

_id_of = attrgetter("id")
_decode_questions = msgspec.msgpack.Decoder(list[Question]).decode


class HubClock:
    """Tells how long a question has queued on its way here, without synchronised clocks.

    The quickest recent delivery stands for no queueing. Only recent ones count, as clocks drift.
    """

    def __init__(self) -> None:
        self._window = -2
        self._least_ms = self._earlier_least_ms = (
            math.inf
        )  # lags, in that window and the one before

    def queued_ms(self, sent_ms: int, now_ms: float) -> float:
        """How much longer this message took than the quickest recent one."""
        window, lag_ms = sent_ms // _CLOCK_WINDOW_MS, now_ms - sent_ms
        if window not in (self._window, self._window - 1):
            self._earlier_least_ms = self._least_ms if window == self._window + 1 else math.inf
            self._window, self._least_ms = window, lag_ms
        elif lag_ms < self._least_ms:
            self._least_ms = lag_ms
        return lag_ms - min(self._earlier_least_ms, self._least_ms)


@dataclass
class _Link:
    """What one hub has said on one connection."""

    digest: bytes | None = None  # of the activation that the hub last announced
    orders_probe: int = 0  # from that announcement
    addresses: str = ""  # from that announcement too
    is_paired: bool = False  # likewise
    orders_shown: OrdersPin | None = None  # the last that this node sent
    announcements_shown: int = 0  # how many it had taken by then. Only they change what it shows.
    texts: list[str] = field(default_factory=list)  # the candidates that it has numbered
    clock: HubClock = field(default_factory=HubClock)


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
        removals: KeptRemovals | None = None,
        recorder: Recorder | None = None,
    ) -> None:
        self._consortium = consortium
        self._addresses = addresses
        self._versions = versions
        self._consider = consider
        self._handle = handle
        self._process = secrets.token_bytes(16)
        self._is_leaving = False
        self._withdrawn: Withdrawal = ""
        self._recorder = recorder
        self._removals = removals or KeptRemovals()
        self._catalogues = Catalogues(versions.find, self._tell_standing)
        self._pin = Pin(len(consortium.hubs))
        self._links: dict[Channel, _Link] = {}
        self._announcements = 0  # from all hubs
        self._paired_hubs: tuple[str, ...] = ()
        self._look_s = 0.0  # when to look again at which hubs are paired
        # Gives replies to the first few questions of a batch. The others become jobs.
        self.score_at_once: Callable[[OpenScorer, list[Request]], list[bytes]] = lambda *_: []
        self.has_room_for: Callable[[OpenScorer, Hashable], bool] = lambda *_: False
        self.taken = self.declined = 0  # questions

    @property
    def linked(self) -> set[str]:
        """The names of the hubs that have a link now."""
        return {channel.peer.name for channel in list(self._links)}

    @property
    def hubs(self) -> list[str]:
        """The names of all the hubs that this node knows of."""
        return list(self._addresses.hubs)

    def opened(self, channel: Channel) -> None:
        """Starts to follow a link, and tells the hub where this node stands."""
        log.info("linked to %s, version %s", channel.peer.name, channel.version)
        self._links[channel] = _Link()
        channel.send(self.standing())

    def received(self, channel: Channel, batch: list[ToNode]) -> None:
        """Acts on a hub's messages in order, and then sends all that they caused."""
        link, now_s = self._links[channel], time.monotonic()
        if link.announcements_shown != self._announcements:
            self._show_orders(channel)
        for message in batch:
            if type(message) is Questions:
                self._take_questions(channel, link, message)
                continue
            if type(message) is Callers and self._recorder:
                self._recorder.note(Named(time.time(), channel.peer.name, message.ids))
                continue
            self._look_s = now_s
            if type(message) is Probe:
                channel.send(LoadReport(message.number))
            elif type(message) is NumberedTexts:
                self._links[channel].texts = message.texts
            elif type(message) is Announcement:
                self._take_announcement(channel, message)
                self._show_orders(channel, self._removals.full_pages.get(message.wanted_page, b""))
            elif type(message) is CataloguesWanted:
                self._catalogues.want(channel, message.preparations)
            elif type(message) is CataloguePiece:
                self._catalogues.take_piece(channel, message)
        if now_s >= self._look_s:
            self._look_s = now_s + TICK_S
            self._tell_paired()
        channel.flush()

    def closed(self, channel: Channel) -> None:
        """Forgets a link that has ended."""
        self._links.pop(channel, None)
        self._catalogues.lose(channel)
        self._tell_paired()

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
            paired_hubs=self._paired_hubs,
            keeps_record=self._recorder is not None,
            withdrawn=self._withdrawn,
        )

    def _tell_standing(self) -> None:
        for channel in self._links:
            channel.send(self.standing())

    def _tell_paired(self) -> None:
        """Messages bring a look several times a second, so a hub that goes quiet is dropped."""
        heard = [c.peer.name for c, link in self._links.items() if link.is_paired and c.responsive]
        if (paired := tuple(heard[:MAX_PAIRED_HUBS])) != self._paired_hubs:
            self._paired_hubs = paired
            self._tell_standing()

    def _show_orders(self, channel: Channel, page: bytes = b"") -> None:
        """A hub that has missed a standing order learns so before it gets any reply."""
        link = self._links[channel]
        link.announcements_shown = self._announcements
        if link.orders_probe:
            pin = self._pin.show_orders(link.orders_probe)
            pin.kept_pages = self._removals.names
            if page or pin != link.orders_shown:
                removals = page if link.orders_shown else self._removals.sealed
                channel.send(replace(pin, removals=removals))
                link.orders_shown = pin

    def _take_announcement(self, channel: Channel, announcement: Announcement) -> None:
        activation = announcement.activation
        if activation is not None and not verify(activation, self._consortium):
            raise Violation("announced an activation that this consortium did not sign")
        if announcement.addresses not in ("", self._links[channel].addresses):
            self._links[channel].addresses = announcement.addresses
            self._addresses.take(announcement.addresses)
        self._announcements += 1
        before = self.standing()
        name = channel.peer.name
        vouches = announcement.vouches and self._consortium.has_replica(name)
        self._pin.take(name, activation, vouches, announcement.orders_mark)
        has_removals = announcement.removals or announcement.full_pages
        if has_removals and self._consortium.has_replica(name):
            self._removals.take(announcement.removals, announcement.full_pages)
        if announcement.exclusion_marks and self._consortium.has_replica(name):
            self._versions.hear_marks(announcement.exclusion_marks)
        self._links[channel].orders_probe = announcement.orders_probe
        self._links[channel].is_paired = announcement.is_paired
        self._links[channel].digest = activation.digest if activation else None
        if announcement.fingerprint and self._agrees(channel):
            self._versions.mark_in_use(announcement.fingerprint, announcement.kept_fingerprint)
        if self.standing() != before:
            log.info("pinned epoch %d, confirmed: %s", self._pin.number, self._pin.confirmed)
            self._tell_standing()

    def _agrees(self, channel: Channel) -> bool:
        pinned = self._pin.activation
        return pinned is not None and pinned.digest == self._links[channel].digest

    def _scorer_for(self, batch: Questions) -> OpenScorer | None:
        scorer = self._versions.find(batch.fingerprint, to_calibrate=batch.epoch == CALIBRATION)
        if scorer is None or self._is_leaving or self._withdrawn:
            return None
        preparation = Preparation(scorer.fingerprint, batch.catalogue) if batch.catalogue else None
        if batch.epoch != CALIBRATION and abs(batch.epoch) == self._pin.number:
            self._catalogues.mark_in_use(preparation)
        return self._catalogues.scorer_for(preparation) if preparation else scorer

    def _take_questions(self, channel: Channel, link: _Link, batch: Questions) -> None:
        """Any load report leaves first, so that the hub can shed load before replies are late."""
        now_s = time.monotonic()
        queued_ms = link.clock.queued_ms(batch.sent_ms, now_s * 1000)
        left_s, is_live = (batch.deadline_ms - queued_ms) / 1000, batch.epoch > CALIBRATION
        scorer = self._scorer_for(batch)
        fenced = is_live and not (batch.epoch == self._pin.number and self._agrees(channel))
        intake: Intake = "declined" if left_s > 0 else "expired"
        has_time, capacity = False, None
        if scorer is not None and not fenced and left_s > 0:
            has_time, capacity = self._consider(scorer, batch.deadline_ms / 1000, left_s)
            has_time |= not is_live  # a calibration sets its pace by how late the replies are
            intake = "taken"
        questions, hub = _decode_questions(batch.questions), channel.peer.name
        shares = set[int]()  # that a full scorer still has room for
        if scorer and capacity and not has_time:
            shares = {each.share for each in questions} - {0}
            shares = {each for each in shares if self.has_room_for(scorer, (hub, each))}
        if batch.report:
            is_busy = bool(capacity) and not (has_time or shares)
            channel.send_now(LoadReport(batch.report, intake, capacity, is_busy))
        sent: list[Sent] = [None] * len(questions)
        if (recorder := self._recorder) and questions:
            names = recorder.names(
                scorer.catalogue.texts if scorer and scorer.catalogue else link.texts
            )
            ids, texts, lists, _ = zip(*map(astuple, questions), strict=True)
            # A labelled case's text is never kept, since the operator may have to erase it.
            kept = texts if is_live and recorder.config.keep_text else [*map(len, texts)]
            whence = time.time(), hub, batch.epoch, batch.reach, names.number
            recorder.note_unfinished(Asked(*whence, ids, kept, lists, sent), names, now_s + left_s)
        if left_s <= 0:
            return
        if scorer is None or not (has_time or shares):
            reason: DeclineReason = "other_epoch" if fenced else "failed" if scorer else "changed"
            self.declined += len(questions)
            sent[:] = [DECLINED] * len(questions)
            for question in questions:
                channel.send(Decline(question.id, reason))
            return
        self.taken += len(questions)
        scorer, confirmed = scorer.reaching(batch.reach), self._pin.confirmed
        is_backlog = is_live and queued_ms > _BACKLOG_SHARE * batch.deadline_ms
        requests: list[Request] = []
        for each in questions:
            if isinstance(listed := each.candidates, bytes):
                listed = unpack(listed, link.texts)
            requests.append((each.text, listed))
        if ready := [] if is_backlog else self.score_at_once(scorer, requests):
            channel.send_now(*map(Reply, map(_id_of, questions), repeat(confirmed), ready))
            sent[: len(ready)] = ready
        for at in range(len(ready), len(questions)):
            terms = batch.epoch, confirmed, scorer, *requests[at], now_s + left_s
            job = Job(channel, questions[at].id, *terms, is_backlog=is_backlog)
            job.note, job.share = partial(sent.__setitem__, at), (hub, questions[at].share)
            if has_time or questions[at].share in shares:
                self._handle(job)
            else:
                self.taken, self.declined = self.taken - 1, self.declined + 1
                job.decline("busy")
