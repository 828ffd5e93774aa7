"""The hub's end of the nodes' links: who is there, what each has pinned, and who may count."""

import asyncio
import logging
import math
import secrets
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakKeyDictionary

from concordance.epoch import fence
from concordance.epoch.record import Membership
from concordance.epoch.state import Entry, entry_of
from concordance.hub.ledger.pins import IN_DOUBT, OrderPins
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.nodes.catalogues import CatalogueSupply
from concordance.hub.nodes.exclusion_marks import ExclusionMarks, Marks
from concordance.hub.nodes.name_keys import NameKeys
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.stops import Stops
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.wire.activation import Activation, is_of_ended_key, verify
from concordance.wire.bucket import Bucket
from concordance.wire.catalogue import Catalogue
from concordance.wire.channel import WITH_NODE, Board, Channel
from concordance.wire.consortium import Consortium, SigningKey, is_signed
from concordance.wire.frames import Violation
from concordance.wire.messages import (
    MAX_REMOVALS_BYTES,
    Announcement,
    CataloguePull,
    CataloguesWanted,
    FromNode,
    Keys,
    KeysWanted,
    NumberedTexts,
    OrdersPin,
    Preparation,
    Replies,
    Reply,
    SnapshotFacts,
    Standing,
)
from concordance.wire.meter import Meters
from concordance.wire.numbering import Numbering
from concordance.wire.tls import Identity

log = logging.getLogger(__name__)

STALLED = "its heartbeats have stopped"
UNCHECKED = "its replay check has not finished"
SILENT = "it gave no scores when calibration questions were replayed"
UNPREPARED = "it is still preparing the catalogue"
_WITHDRAWN = {
    "paused": "its hospital has paused it",
    "unrecorded": "its hospital requires a record of each question, and it can't write that",
}
REVOKED = "showed a revoked certificate"
_SECOND_COPY = "has a second copy running, which is turned away: stop one of them"
# A node that has lost its link dials again before the hub knows. Two copies would do so for ever.
_TAKEOVERS, _TAKEOVER_EVERY_S = 3, 600.0
_COPY_REMEMBERED_S = 60.0
_MOST_UNOPENED = 2  # links of one peer that have yet to say hello: its node's, and `doctor`'s
_ORDERS_S = 0.5
# An order raises the mark several times at every hub, and each node stores and echoes each that it
# is told of. Only the mark that goes with a probe is waited for, so any other may wait for more.
_MARKS_GATHER_S, _TIMERS_EARLY_S = 0.25, 0.002
_RETURN_S = 0.7  # a little longer than a node waits between attempts to dial

_CLOCKS_AGREE_S = 5  # less may be only the delay of a node's message


@dataclass(eq=False)
class Link:
    """One connection of a node, and what the node has shown over it."""

    channel: Channel
    activation: Activation | None = None  # verified
    confirmed: bool = False
    fingerprints: tuple[str, ...] = ()
    numbering: bytes = b""  # the digest of the one that it was last sent
    snapshots: tuple[SnapshotFacts, ...] = ()  # oldest first
    prepared: frozenset[tuple[str, bytes]] = frozenset()  # fingerprints, with catalogues' digests
    is_preparing: bool = False  # as it says
    withdrawn: str = ""  # likewise
    gives_counts: bool = False  # likewise
    wanted: tuple[Preparation, ...] = ()  # as it was last told
    objections: tuple[str, ...] = ()  # likewise
    erased_s: frozenset[int] = frozenset()  # likewise
    clock_offset_s: float = math.inf  # its Unix time less this hub's monotonic time, if it says
    # Names the node's process. If the node doesn't, each link may be another's.
    process: bytes = field(default_factory=lambda: secrets.token_bytes(16))
    keeps_pin: bool = True  # on its disk
    runs_plugin: bool = True  # or has yet to say
    # By replay key: why the node failed the replay check, or None if it passed.
    verdicts: dict[bytes, str | None] = field(default_factory=dict)

    @property
    def pinned(self) -> int:
        """The number of the epoch that the node says it has pinned, or 0."""
        return self.activation.number if self.activation else 0

    @property
    def newest(self) -> str:
        """The fingerprint of the node's newest scorer, or empty if it offers none."""
        return self.fingerprints[-1] if self.fingerprints else ""

    def explain(self, numbering: Numbering) -> None:
        """Tells the node which candidates these numbers stand for, unless it knows."""
        if self.numbering != numbering.digest:
            self.numbering = numbering.digest
            self.channel.send(NumberedTexts(numbering.texts))


class NodeLinks:
    """The only writer of link state. Others read it, and wait on `changes`."""

    terms = WITH_NODE

    def __init__(
        self,
        consortium: Consortium,
        orders: StandingOrders,
        pins: OrderPins,
        name_keys: NameKeys | None = None,
    ) -> None:
        self._consortium = consortium
        self._former: tuple[SigningKey, ...] = ()
        self._orders = orders
        self.pins = pins
        self.addresses = ""  # the newest statement, for the nodes. Notify the orders of a change.
        self.marks = ExclusionMarks()
        self._revoked = (0, 0), set[str]()  # for `_revoked_numbers`
        self._endings: dict[str, str] = {}
        self._copies_s: dict[str, float] = {}  # when a node's second copy last dialled
        self._log_limit = Bucket(rate_per_s=2, burst=500)
        self._announced: tuple[Activation | None, bool] = None, False
        self._named_fingerprints: Mapping[str, str] = {}
        self.kept_fingerprints: Mapping[str, str] = {}  # for the next `announce`
        self.mutings: Mapping[str, str] = {}  # likewise: each muted node's cause
        self._erased_s = frozenset[int]()
        self.name_keys = name_keys or NameKeys()
        self.stops = Stops()
        self._catalogues = CatalogueSupply()
        self._pulls: deque[tuple[Channel, CataloguePull]] = deque()
        # By a node's name, or an applicant's key, so that an old ticket costs its node nothing.
        self.meters = Meters()
        self._unopened = defaultdict[str, list[Channel]](list)
        self._takeovers = defaultdict[str, Bucket](
            lambda: Bucket(1 / _TAKEOVER_EVERY_S, _TAKEOVERS)
        )
        self._fit = WeakKeyDictionary[Panel, tuple[object, dict[str, Link]]]()
        self._last_opened_s = 0.0
        self._fewest = 0  # the fewest links since the last `wait_for_returning`
        self.board = Board()
        self.by_name: dict[str, Link] = {}
        self.shown: Activation | None = None  # the highest that any node has shown
        self.changes = Changes()
        pins.echoed.follow(self.changes)  # a node that leaves will echo nothing
        self.on_messages: Callable[[str, list[FromNode]], None] = lambda name, messages: None
        self.errands: list[Callable[[str, list[FromNode]], None]] = []  # they hear the same
        # By kind of message. They hear any node, a quarantined one too.
        self.listeners: dict[type, Callable[[Channel, Any], None]] = {KeysWanted: self._give_keys}
        self.on_lost: Callable[[str], None] = lambda name: None

    @property
    def quarantined(self) -> frozenset[str]:
        """The nodes that an operator has cut off."""
        return self._orders.quarantined

    @property
    def copied(self) -> list[str]:
        """The nodes of which a second copy keeps dialling."""
        since_s = time.monotonic() - _COPY_REMEMBERED_S
        return sorted(name for name, last_s in self._copies_s.items() if last_s > since_s)

    @property
    def bans(self) -> object:
        """Changes whenever orders do that say which nodes may count."""
        revocations = len(self._orders.of("revocation")), len(self._orders.of("revoked-before"))
        return self._orders.quarantined, revocations

    async def run(self) -> None:
        """Obey the standing orders, and tell the nodes where they stand, until cancelled."""
        pins, orders, could_ask = self.pins, self._orders, False
        told: object = None
        known: object = None
        checked: object = None  # every node's pin is news, and few of those bring an order
        last_mark, due_s = b"", None
        while True:
            before, knew, now_s = told, known, time.monotonic()
            may_vouch, mark, probe = pins.announcement
            told = may_vouch, probe, pins.notes, self.quarantined, self.addresses
            if mark != last_mark:
                last_mark, due_s = mark, due_s or now_s + _MARKS_GATHER_S
                for name in self.by_name:  # whom another hub may tell sooner
                    self.meters[name].expect_news()
            # Most changes are only steps of the replicas' exchange, which nothing here rests on.
            replicas = self._consortium, self._former, pins.is_replica_away()
            known = len(orders.log), orders.mark, pins.news, pins.may_ask, replicas
            if checked != (checked := (len(orders.log), self._former)):
                for link in list(self.by_name.values()):
                    if self._is_revoked(link.channel.peer):
                        link.channel.close(REVOKED)
            if known != knew:
                self.changes.notify()
            if told != before or (due_s is not None and due_s <= now_s + _TIMERS_EARLY_S):
                due_s = None
                self._announce_to_all()
            if pins.may_ask and not could_ask:  # the links are of use only from now
                could_ask, self._last_opened_s = True, time.monotonic()
            await orders.changes.next(due_s and due_s - now_s)

    def follow(self, consortium: Consortium, former: tuple[SigningKey, ...]) -> None:
        """Takes the replicas' keys."""
        self._consortium, self._former = consortium, former
        self._orders.changes.notify()

    def present(self, panel: Panel) -> Mapping[str, Link]:
        """The nodes that a question would go to now. The rest are missing from the start.

        It gives the same object until anything changes.
        """
        state = self.changes.count, self.quarantined, self.pins.may_ask, self.board.changes
        if (known := self._fit.get(panel)) is None or known[0] != state:
            terms = panel.replay_key, panel.catalogue_digest
            members = zip(panel.names, panel.fingerprints, strict=True)
            fit = [name for name, own in members if not self._unfitness(name, own, *terms)]
            links = ((name, self.by_name[name]) for name in fit if name not in panel.suspended)
            known = self._fit[panel] = state, {name: e for name, e in links if e.channel.responsive}
        return known[1]

    def pinned(self, number: int) -> set[str]:
        """The linked nodes that have pinned at least this epoch."""
        return {name for name, link in self.by_name.items() if link.pinned >= number}

    def stored(self, number: int) -> set[str]:
        """The linked nodes that have at least this epoch's pin on disk, as none of 0.6.0 has."""
        keepers = (name for name, link in self.by_name.items() if link.keeps_pin)
        return {name for name in keepers if self.pins.has_stored(name, number)}

    def confirmed(self, number: int) -> set[str]:
        """The linked nodes that are confirmed, and have pinned just this epoch."""
        return {n for n, link in self.by_name.items() if link.confirmed and link.pinned == number}

    def standing_in(self, members: Membership) -> set[str]:
        """As `OrderPins.standing_in`."""
        return self.pins.standing_in(members)

    def attest(self, entry: Entry, members: Membership) -> bool:
        """Whether all but the budget have pinned just this record, and can have forgotten none."""
        sound = self.confirmed(entry.number) | self.standing_in(members)
        pins = {name: entry_of(self.by_name[name].activation) for name in sound & {*self.by_name}}
        return fence.closed(members, {name for name in pins if pins[name] == entry})

    async def wait_for_orders(self) -> None:
        """Refuse, after a short wait, if nodes have shown orders that this hub lacks."""
        if self.pins.is_behind and not await self.changes.until(
            lambda: not self.pins.is_behind, _ORDERS_S
        ):
            detail = "nodes have seen standing orders that this hub lacks; see `status`"
            raise HubRefusal("epoch_not_ready", detail)

    async def wait_for_returning(self, panel: Panel) -> None:
        """After this hub has lost its nodes, let them dial in before asking.

        Otherwise the first answers would have many whole votes. Up to A nodes
        can't cause this wait, since it needs fewer than K - A links.
        """
        if self._fewest < panel.quorum <= len(self.by_name):
            left_s = self._last_opened_s + _RETURN_S - time.monotonic()
            wanted = panel.size - panel.dispensable
            await self.changes.until(lambda: len(self.present(panel)) >= wanted, left_s)
            self._fewest = len(self.by_name)

    def absence(
        self, name: str, fingerprint: str, replay_key: bytes | None, catalogue: bytes = b""
    ) -> str | None:
        """Why the node can't be asked now, or None. `replay_key` names a check it must pass."""
        link, may_ask = self.by_name.get(name), self.pins.may_ask and name not in self.quarantined
        if may_ask and link and not link.channel.responsive:
            return STALLED
        return self._unfitness(name, fingerprint, replay_key, catalogue)

    def absence_from(self, panel: Panel, name: str) -> str | None:
        """`absence` by the panel's terms, though with no suspension."""
        fingerprint = panel.fingerprints[panel.seats[name]] if name in panel.seats else ""
        return self.absence(name, fingerprint, panel.replay_key, panel.catalogue_digest)

    def _unfitness(
        self, name: str, fingerprint: str, replay_key: bytes | None, catalogue: bytes
    ) -> str | None:
        """`present` remembers this, so whatever changes a link's part in it must `notify`."""
        link = self.by_name.get(name)
        if name in self.quarantined:
            return "an operator has quarantined it"
        if not self.pins.may_ask:
            return "this hub doesn't know yet that its standing orders are current"
        if link is None:
            ending = self._endings.get(name)
            return f"it is not connected: it {ending}" if ending else "it has not connected"
        if self.pins.is_in_doubt(name):
            return IN_DOUBT
        if not link.fingerprints:
            return _WITHDRAWN.get(link.withdrawn, "it offers no snapshot")
        if fingerprint and fingerprint not in link.fingerprints:
            return (
                "its fingerprint has changed since calibration: another corpus, scorer or setting"
            )
        if catalogue and (fingerprint or link.newest, catalogue) not in link.prepared:
            return UNPREPARED
        return None if replay_key is None else link.verdicts.get(replay_key, UNCHECKED)

    def advice_on(self, missing: Collection[str], budget: int) -> str:
        """What to do about these nodes, which are more than the budget."""
        doubted = [name for name in missing if self.pins.is_in_doubt(name)]
        if doubted and len(missing) - len(doubted) <= budget:
            return f"Each of {', '.join(doubted)} is running, but {IN_DOUBT}"
        absent = [name for name in missing if name not in self.by_name]
        if len(absent) > budget:
            return "If they are gone for good, run `concordance member retire`"
        linked = len(missing) - len(absent)
        return f"{linked} of them are connected, and `concordance status` says why each is missing"

    def check_revocation(self, peer: Identity) -> None:
        """Raises `Violation` if the peer's certificate is revoked, and notes why for status."""
        if self._is_revoked(peer):
            self._endings[peer.name] = REVOKED
            raise Violation(REVOKED)

    def is_only_bearer(self, peer: Identity) -> bool:
        """Whether all that is wrong with it may be that this hub has lost the orders that know it.

        Any node that is linked has brought those back.
        """
        is_asked = peer.role == "node" and not (peer.is_applying or self.by_name)
        return is_asked and self._may_be_forged(peer) and not self._is_ended(peer)

    def announce(
        self, activation: Activation | None, vouches: bool, fingerprints: Mapping[str, str]
    ) -> None:
        """Tell every node, now and on linking. `fingerprints` are those that the epoch names."""
        self._announced, self._named_fingerprints = (activation, vouches), fingerprints
        self._announce_to_all()

    def say_erased(self, times_s: frozenset[int]) -> None:
        """Tells every node, now and on linking, when the erased answers were given."""
        self._erased_s = times_s
        self._announce_to_all()

    def give_away_name_key(self) -> None:
        """Lets nodes name the last callers. Call it only once no reply can count any more."""
        for link in list(self.by_name.values()):
            self._announce_to(link.channel, (self.name_keys.root,))
            link.channel.flush()

    def hear_marks(self, marks: dict[str, list[int]]) -> None:
        """Takes another replica's, and shows each node any that are new here."""
        for name, own in marks.items():
            if self.marks.add(name, own) and name in self.by_name:
                self._announce_to(self.by_name[name].channel)

    def require_marks(self, marks: Marks) -> None:
        """Call it before a calibration's first question, with the marks that its cases rest on."""
        for name in self.marks.require(marks) & self.by_name.keys():
            self._announce_to(self.by_name[name].channel)

    def want_catalogue(
        self, key: object, catalogue: Catalogue, fingerprints: Mapping[str, str]
    ) -> None:
        """Have each named node prepare the catalogue, until `forget_catalogue` gets the key."""
        self._catalogues.want(key, catalogue, fingerprints)
        for link in self.by_name.values():
            self._tell_wanted(link)

    def forget_catalogue(self, key: object) -> None:
        """Withdraws the wish for a catalogue, and tells the nodes."""
        self._catalogues.forget(key)
        for link in self.by_name.values():
            self._tell_wanted(link)

    def record_verdict(self, link: Link, replay_key: bytes, verdict: str | None) -> None:
        """Keeps the drift check's result for a link: why it failed, or None if it passed."""
        if link.verdicts.get(replay_key, "") != verdict:  # each change has every link looked at
            link.verdicts[replay_key] = verdict
            self._tell_objections(link)
            self.changes.notify()

    def forget_verdicts(self, replay_key: bytes) -> None:
        """Drops every link's drift result for a calibration that is no longer used."""
        for link in self.by_name.values():
            link.verdicts.pop(replay_key, None)
            self._tell_objections(link)
        self.changes.notify()

    def admit(self, channel: Channel) -> None:
        """Every link that dials in passes here before a byte is read, whatever it is for."""
        if is_bearer := self.is_only_bearer(peer := channel.peer):
            self._endings[peer.name] = REVOKED
        else:
            self.check_revocation(peer)
        if peer.role == "hub":
            return
        is_member = peer.role == "node" and not (peer.is_applying or is_bearer)
        account = peer.name if is_member else f"key {peer.key}"
        self.meters[account].check_overhead(time.monotonic())
        channel.meter, channel.board = self.meters[account], self.board
        waiting = [e for e in self._unopened[account] if not (e.version or e.close_reason)]
        if len(waiting) >= _MOST_UNOPENED:
            waiting.pop(0).close("dialled again before its hello")
        self._unopened[account] = [*waiting, channel]

    def opened(self, channel: Channel) -> None:
        """Seats a node in place of any older link of its own, and tells it what to pin."""
        name = channel.peer.name
        self.check_revocation(channel.peer)  # again: it may have held back its hello
        is_alive = name in self.by_name and self.by_name[name].channel.responsive
        if is_alive and not self._takeovers[name].take(time.monotonic()):
            self._copies_s[name] = time.monotonic()
            raise Violation(_SECOND_COPY)
        self.meters[name].open_link(time.monotonic())
        if name in self.by_name:
            self.by_name[name].channel.close("connected a second time")
            self.on_lost(name)
            self.pins.forget(name)
        self.by_name[name] = Link(channel, keeps_pin=not channel.runs_0_6)
        self.changes.notify()
        self._last_opened_s = time.monotonic()
        self._log(name, f"connected, version {channel.version}")
        self._announce_to(channel, self.name_keys.spent())

    def received(self, channel: Channel, batch: list[FromNode]) -> None:
        """Acts on a node's messages. A quarantined node's replies are dropped."""
        if channel.close_reason is not None:
            return
        name = channel.peer.name
        for message in batch:
            if type(message) is Replies or type(message) is Reply:  # as nearly all are
                continue
            if type(message) is Standing:
                self._take_standing(self.by_name[name], message)
            elif type(message) is OrdersPin:
                if self.pins.take(name, message):
                    self._announce_to(channel)
            elif type(message) is CataloguePull:
                if not self._pulls:
                    asyncio.get_running_loop().call_soon(self._serve_pull)
                self._pulls.append((channel, message))
            elif listen := self.listeners.get(type(message)):
                listen(channel, message)
        if name not in self.unheeded():
            self.on_messages(name, batch)
            for hear in self.errands:
                hear(name, batch)

    def unheeded(self) -> frozenset[str]:
        """The nodes whose responses are dropped."""
        return self.quarantined.union(self.pins.doubted())

    def closed(self, channel: Channel) -> None:
        """Notes why the link ended, and forgets the node unless a newer link has replaced it."""
        name = channel.peer.name
        if not channel.close_reason == self._endings.get(name) == _SECOND_COPY:
            self._log(name, str(channel.close_reason))
        self._endings[name] = str(channel.close_reason)
        if name in self.by_name and self.by_name[name].channel is channel:
            del self.by_name[name]
            self.on_lost(name)
            self.pins.forget(name)
            self._fewest = min(self._fewest, len(self.by_name))
            self.changes.notify()

    def _give_keys(self, channel: Channel, wanted: KeysWanted) -> None:
        channel.send(Keys(self.name_keys.earlier(wanted.trees)))

    def _serve_pull(self) -> None:
        """Pieces are large, so only one leaves in each turn of the loop."""
        channel, pull = self._pulls.popleft()
        if self._pulls:
            asyncio.get_running_loop().call_soon(self._serve_pull)
        if channel.close_reason is None:
            try:
                channel.send_now(self._catalogues.piece(channel.peer.name, pull, time.monotonic()))
            except Violation as violation:
                channel.close(str(violation))

    def _tell_wanted(self, link: Link) -> None:
        wanted = self._catalogues.wanted_of(link.channel.peer.name, link.newest)
        if wanted != link.wanted:
            link.wanted = wanted
            link.channel.send(CataloguesWanted(wanted))

    def _objections_to(self, link: Link) -> tuple[str, ...]:
        """A node that is only slow or busy has none."""
        found = {each for each in link.verdicts.values() if each} - {UNCHECKED, SILENT}
        if cause := self.mutings.get(link.channel.peer.name):
            found.add(f"it is muted ({cause})")
        return tuple(sorted(found))

    def _tell_objections(self, link: Link) -> None:
        if link.channel.close_reason is None and self._objections_to(link) != link.objections:
            self._announce_to(link.channel)

    def _announce_to_all(self) -> None:
        for name, link in self.by_name.items():
            if link.channel.close_reason is None:
                self.meters[name].expect_news()
                self._announce_to(link.channel)

    def _announce_to(self, channel: Channel, name_keys: tuple[bytes, ...] = ()) -> None:
        fingerprint = self._named_fingerprints.get(channel.peer.name, "")
        activation, vouches = self._announced
        may_vouch, mark, probe, pages = self.pins.announcement_to(channel.peer.name)
        if pages.wanted_page:
            channel.allow(1, MAX_REMOVALS_BYTES, 0)
        orders = mark, probe, self.addresses, *pages[:3]
        told = Announcement(activation, vouches and may_vouch, fingerprint, *orders)
        told.dropped_pages, told.notes = pages.dropped, self.pins.notes
        told.clearances = tuple(filter(None, self._orders.of("clearance").values()))
        told.name_keys, told.name_tree = name_keys, self.name_keys.tree
        told.kept_fingerprint = self.kept_fingerprints.get(channel.peer.name, "")
        told.exclusion_marks = self.marks.of(channel.peer.name)
        told.is_quarantined = channel.peer.name in self.quarantined
        if link := self.by_name.get(channel.peer.name):
            told.objections = link.objections = self._objections_to(link)
            if link.erased_s is not self._erased_s and (new := self._erased_s - link.erased_s):
                told.erased_s, told.now_s = tuple(new), int(time.time())
            link.erased_s = self._erased_s
        channel.send(told)

    def ahead_ms(self, names: Iterable[str]) -> int:
        """By how much this hub's clock is ahead of most of these nodes', which date their notes."""
        linked = map(self.by_name.get, names)
        offsets_s = sorted(link.clock_offset_s if link else math.inf for link in linked)
        ahead_s = time.time() - time.monotonic() - [*offsets_s, math.inf][len(offsets_s) // 2]
        return int(1000 * ahead_s) if ahead_s > _CLOCKS_AGREE_S else 0

    def _take_standing(self, link: Link, standing: Standing) -> None:
        activation = standing.activation
        is_new = activation is not None and entry_of(activation) != entry_of(link.activation)
        if activation and is_new and not is_of_ended_key(activation, self._former):
            if activation.number <= link.pinned:
                raise Violation("took back its pin")
            if not verify(activation, self._consortium, self._former):
                raise Violation("showed an activation that this consortium did not sign")
            link.activation = activation
            if self.shown is None or activation.number > self.shown.number:
                self.shown = activation
        link.confirmed, link.fingerprints = standing.confirmed, standing.fingerprints
        link.snapshots, link.process = standing.snapshots, standing.process or link.process
        self.stops.processes[link.channel.peer.name] = link.process
        link.prepared = frozenset((each.fingerprint, each.catalogue) for each in standing.prepared)
        link.is_preparing, link.runs_plugin = standing.is_preparing, standing.runs_plugin
        link.clock_offset_s = (standing.clock_s or math.inf) - time.monotonic()
        link.withdrawn, link.gives_counts = standing.withdrawn, standing.gives_counts
        for newest in standing.snapshots[-1:]:
            self.marks.hear(link.channel.peer.name, newest.exclusions_mark)
        self._tell_wanted(link)
        self.changes.notify()

    def _is_outdated(self, peer: Identity) -> bool:
        """Whether its certificate is from before its member was revoked, or took up a renewal.

        It may still apply for that renewal again, which takes the new key.
        """
        if peer.key is not None and not peer.is_applying:
            renewal = self._orders.of("outlived").get(f"{peer.name}/{peer.valid_from_s}") or "/0"
            key, _, expires_s = renewal.partition("/")
            if peer.expires_s < int(expires_s) and f"{peer.key:x}" != key:
                return True
        for each in self._orders.of("revoked-before"):
            name, _, before_s = each.partition("/")
            if name == peer.name and peer.valid_from_s < int(before_s):
                return True
        return False

    def _may_be_forged(self, peer: Identity) -> bool:
        """Whether an ended key signed it, and the replicas had no record of it before that."""
        ended = [each for each in self._former if each.is_ended]
        known = self._orders.of("outlived").get(f"{peer.name}/{peer.valid_from_s}")
        if not (ended and peer.by_replica) or known == f"{peer.key:x}/{peer.expires_s}":
            return False
        line = self._orders.of("signed-key").get(f"{peer.name}/{peer.key:x}")
        is_recorded = line == f"{peer.invitation}/{peer.valid_from_s}"
        return not is_recorded and is_signed(*peer.by_replica, ended)

    def _is_revoked(self, peer: Identity) -> bool:
        return self._is_ended(peer) or (peer.role != "hub" and self._may_be_forged(peer))

    def _is_ended(self, peer: Identity) -> bool:
        if peer.role != "hub" and self._is_outdated(peer):
            return True
        revoked = self._revoked_numbers()
        numbers = peer.serial, peer.key, peer.invitation
        return any(f"{number:x}" in revoked for number in numbers if number is not None)

    def _revoked_numbers(self) -> set[str]:
        """A revoked key takes along those that it was renewed to. Both kinds of order only grow."""
        revoked, spent = self._orders.of("revocation"), self._orders.of("spent-ticket")
        if (counts := (len(revoked), len(spent))) != self._revoked[0]:
            self._revoked = counts, (numbers := set(revoked))
            for number in revoked:
                while digest := spent.get(number):
                    if (number := digest.replace("-", "").lstrip("0")) in numbers:
                        break
                    numbers.add(number)
        return self._revoked[1]

    def _log(self, name: str, event: str) -> None:
        if self._log_limit.take(time.monotonic()):
            log.info("%s %s", name, event)
