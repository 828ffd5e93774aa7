"""What hubs and nodes say to each other. A frame holds a MessagePack list of these messages.

The first frame each way is a `Hello`, which every release can read. A later release may add fields
with defaults at the end of a message without raising `PROTOCOL`: older peers skip them.
"""

import hashlib
from typing import Annotated, Literal

from msgspec import Meta, Raw, Struct

from concordance.wire.activation import Activation

PROTOCOL = 1
MAX_NODE_FRAME_BYTES = 64 << 10
MAX_HUB_FRAME_BYTES = 4 << 20
_MOST_IN_A_BLOCK, _BLOCK_BYTES = 512, 60 << 10
MAX_REMOVALS_BYTES = 32 << 10
MAX_REMOVAL_PAGES = 2_048
MAX_FINGERPRINTS = 16
MAX_PREPARATIONS = 16
MAX_TREES = MAX_GAPS = 16
MAX_GAP_MS = 80_000  # a node's mark, a flush that hangs, and errors of its clock
MAX_AGO_MS = 1 << 40
MAX_RUNS = 1_024
DEPOSITS_PAGE_BYTES = 48 << 10
CATALOGUE_PIECE_BYTES = 256 << 10
TABLE_PIECE_BYTES, MAX_TABLE_BYTES = 48 << 10, 32 << 20
HIGHEST_VERSION = 1 << 62  # of an order
# Questions whose replies make no answer need no fence. Calibration questions carry this in place
# of an epoch, and a replay of epoch n's calibration carries -n.
CALIBRATION = 0

Fingerprint = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
Digest = Annotated[bytes, Meta(min_length=32, max_length=32)]
PageName = Annotated[bytes, Meta(min_length=8, max_length=8)]
# By replica, the highest view that has left it out. Compared as bytes: see hub/ledger/pins.py.
SealedNotes = Annotated[dict[str, Annotated[bytes, Meta(max_length=32)]], Meta(max_length=256)]


def name_of_page(page: bytes) -> bytes:
    """Names a full page of removals."""
    return hashlib.sha256(page).digest()[:8]


class Hello(Struct, omit_defaults=True):
    """The first frame on a link: the sender's protocol, and its release."""

    protocol: int
    version: Annotated[str, Meta(pattern=r"\A[0-9A-Za-z.+!-]{1,40}\Z")]
    addresses: str = ""  # to a hub, the sender's signed `Addresses` as JSON, if it has any

    @property
    def is_compatible(self) -> bool:
        """Whether this release can talk to the sender."""
        return self.protocol == PROTOCOL and not self.is_too_old

    @property
    def is_too_old(self) -> bool:
        """Releases before 0.6.0 upgrade through it."""
        return self.version.startswith(("0.1.", "0.2.", "0.3.", "0.4.", "0.5."))


class Message(Struct, array_like=True, gc=False):
    """The base of all that follows the hello. Each kind is an array that starts with its tag."""


class Heartbeat(Message, tag=0):
    """Sent by the side that accepted the link, and echoed by the side that dialled."""


class Announcement(Message, tag=1):
    """Hub to node, before any question: its highest activation."""

    activation: Activation | None
    vouches: bool  # whether this counts towards the node's confirmation
    fingerprint: str  # the one that this activation's epoch names for the node, if known
    orders_mark: bytes = b""  # names the standing orders that it knows to be saved
    orders_probe: int = 0  # for an `OrdersPin` to echo.
    addresses: str = ""  # once a hub has moved, the signed `Addresses` as JSON
    removals: bytes = b""  # the newest page, if it has changed: see hub/ledger/witnesses.py
    full_pages: tuple[bytes, ...] = ()  # of removals, which the node lacks
    wanted_page: bytes = b""  # the name of one that the hub lacks
    unused: bool = False  # fields go by position, so its place must stay
    exclusion_marks: tuple[int, ...] = ()  # see hub/nodes/exclusion_marks.py
    kept_fingerprint: str = ""  # an earlier scorer to keep, so that the hubs can go back to it
    is_quarantined: bool = False  # this node is, which its `doctor` should say
    objections: tuple[str, ...] = ()  # likewise: other reasons why its scores don't count
    erased_s: tuple[int, ...] = ()  # new to this link: see node/record/erasing.py
    now_s: int = 0  # with those, the hub's own Unix time
    name_keys: tuple[bytes, ...] = ()  # in a link's first: see sealed_names.py
    dropped_pages: tuple[bytes, ...] = ()  # the names of those that `full_pages` replace
    clearances: tuple[str, ...] = ()  # all that there are: see authority_word.py
    name_tree: bytes = b""  # the one whose keys this process uses
    notes: SealedNotes = {}


class Question(Struct, array_like=True, gc=False):
    """One question of a batch. In an open epoch it has no candidates."""

    id: int
    text: str  # for plug-ins and the node's record: what was typed, and any findings in words
    candidates: list[str] | bytes  # bytes: numbers in the link's last `NumberedTexts`
    share: int = 0  # the same for a while for one caller's at one hub, and 0 unless it is live
    caller: bytes = b""  # see sealed_names.py
    findings: bytes = b""  # as reading/questions.py packs them


class Questions(Message, tag=2):
    """Hub to node. `questions` is a list of `Question`, encoded once for all the nodes."""

    epoch: int
    # Empty: the newest. If `findings` are to be scored, a space and their `PACKING` follow, so
    # that a node which would score the text instead knows no such scorer, and declines.
    fingerprint: str
    sent_ms: int  # on the hub's monotonic clock
    deadline_ms: int
    questions: Raw
    # In an open epoch, the catalogue's digest. The questions then have no candidates.
    catalogue: bytes = b""
    report: int = 0  # the number for a `LoadReport` to carry, or 0 for none
    reach: int = 0  # replies name only levels under this
    takes_blocks: bool = False  # the ids are in a row, so `Replies` will do
    unused: bool = False  # fields go by position, so its place must stay
    sent_s: int = 0  # the hub's Unix time, by which an erasure will name them


class NumberedTexts(Message, tag=18):
    """Hub to node, in place of the last: see numbering.py."""

    texts: list[str]


class Callers(Message, tag=70):
    """Hub to node: who asked some questions that are now settled."""

    ids: dict[str, list[int]]  # by token or issuer


class KeysWanted(Message, tag=75):
    """Node to hub: the trees of its earlier processes. See node/record/refilling.py."""

    trees: Annotated[
        tuple[Annotated[bytes, Meta(min_length=8, max_length=8)], ...], Meta(max_length=MAX_TREES)
    ]


class Keys(Message, tag=76):
    """Hub to node: the roots of those trees."""

    keys: tuple[bytes, ...]


class RefillWanted(Message, tag=77):
    """Node to hub: a stretch of time that its record may lack."""

    gap: int  # its number
    ago_ms: Annotated[int, Meta(ge=0, le=MAX_AGO_MS)]  # when it began
    length_ms: Annotated[int, Meta(ge=0, le=MAX_GAP_MS)]
    # Runs of ids whose lines it has, in order: each one's first, and the id after its last.
    has: Annotated[tuple[int, ...], Meta(max_length=2 * MAX_RUNS)] = ()


class SentLine(Struct, array_like=True, gc=False):
    """A node's reply, as an audit entry has it."""

    after_s: float  # the gap began
    hub: str
    id: int
    epoch: int
    caller: str  # as in `Callers`
    candidates: list[str]
    reply: bytes
    names: list[str]  # of what it supports, in its order


class Refill(Message, tag=78):
    """Hub to node: one of its replies in that gap, or None after the last."""

    gap: int
    line: SentLine | None


class Deposit(Message, tag=79):
    """Hub to node: part of a sealed batch of its audit record. See hub/audit/deposits.py."""

    number: int
    data: bytes
    is_last: bool


class Deposited(Message, tag=80):
    """Node to hub: that batch is on my disk."""

    number: int
    is_tight: bool  # half of its room is used


class Holding(Message, tag=81):
    """Node to hub: I hold deposits, and have not said so since you last found none."""


class Collect(Message, tag=82):
    """Hub to node: send a page of this file of deposits, or of the oldest if it is 0."""

    file: int
    offset: int


class Collected(Message, tag=83):
    """Node to hub: a full page, unless it is the file's last. File 0 means that it has none."""

    file: int
    data: Annotated[bytes, Meta(max_length=DEPOSITS_PAGE_BYTES)]


class Release(Message, tag=84):
    """Hub to node: delete this file, since two hubs have its deposits."""

    file: int


AboutDeposits = Deposit | Collect | Release
ToRecords = AboutDeposits | Keys | Refill
FromRecords = KeysWanted | RefillWanted | Deposited | Holding | Collected


class Preparation(Struct, frozen=True, array_like=True):
    """One of a node's scorers, and a catalogue for it to score."""

    fingerprint: Fingerprint
    catalogue: Digest


class SnapshotFacts(Struct, frozen=True, array_like=True):
    """What a node says of the snapshot behind one fingerprint."""

    fingerprint: Fingerprint
    made_s: Annotated[int, Meta(ge=0, le=1 << 35)]  # Unix time
    is_outdated: bool  # whether the built-in scorer would do better on a new index
    is_barred: bool = False  # from calibrations, since it may hold excluded notes
    notes_until_s: Annotated[int, Meta(ge=0, le=1 << 35)] = 0  # no note is newer. 0: `made_s`.
    exclusions_mark: Annotated[int, Meta(ge=0, le=1 << 62)] = 0  # see node/exclusions_file.py
    is_all: bool = True  # that the scorer knows of patients. A plug-in may have other records.


# Why a hospital has its node take no questions: it is paused, or its record must be kept and can't.
Withdrawal = Literal["", "paused", "unrecorded"]


class Standing(Message, tag=3):
    """Node to hub, at the start and after each change."""

    activation: Activation | None
    confirmed: bool
    # What it can serve, oldest first.
    fingerprints: Annotated[tuple[Fingerprint, ...], Meta(max_length=MAX_FINGERPRINTS)]
    # The catalogues that it is ready to score.
    prepared: Annotated[tuple[Preparation, ...], Meta(max_length=MAX_PREPARATIONS)] = ()
    unused_1: bool = True  # fields go by position, so its place must stay
    snapshots: Annotated[tuple[SnapshotFacts, ...], Meta(max_length=MAX_FINGERPRINTS)] = ()
    unused_2: bool = True  # likewise
    runs_plugin: bool = True  # only then may its scorer queue.
    process: Annotated[bytes, Meta(max_length=16)] = b""  # drawn at each start
    is_preparing: bool = False  # it is at work on a catalogue, and has not yet failed at it
    unused_3: Annotated[tuple[str, ...], Meta(max_length=8)] = ()
    keeps_record: bool = True  # as all do. A hub of 0.6.0 asks.
    withdrawn: Withdrawal = ""
    clock_s: Annotated[int, Meta(ge=0, le=1 << 35)] = 0  # Unix time as it was sent, if it says
    gives_counts: bool = False  # only then may it be sent a `TablePull`


class Reply(Message, tag=4):
    """A node's levels for one question (merge/levels.py), and whether its pin was confirmed."""

    id: int
    confirmed: bool
    support: bytes


class Replies(Message, tag=23):
    """As a `Reply` to each of some questions in a row."""

    id: int  # the first one's
    confirmed: bool
    supports: Annotated[list[bytes], Meta(min_length=1, max_length=_MOST_IN_A_BLOCK)]


def blocks_of(first_id: int, confirmed: bool, supports: list[bytes]) -> list[Replies]:
    """These replies, in blocks that each fit in a frame."""
    count = len(supports)
    if count == 1 or (count <= _MOST_IN_A_BLOCK and sum(map(len, supports)) <= _BLOCK_BYTES):
        return [Replies(first_id, confirmed, supports)]
    half = count // 2
    rest = blocks_of(first_id + half, confirmed, supports[half:])
    return blocks_of(first_id, confirmed, supports[:half]) + rest


DeclineReason = Literal["failed", "changed", "other_epoch", "busy"]  # "busy": only with a share


class Decline(Message, tag=5):
    """Node to hub, in place of scores. With `other_epoch`, a `Standing` has shown the pin."""

    id: int
    reason: DeclineReason


class Consensus(Message, tag=6):
    """Hub to hub: a step of the majority protocol."""

    payload: bytes
    keeps_audit: bool = False  # only such a hub may be sent the next two messages
    echoes_audit: bool = False  # only a hub of 0.6.0 reads it, and needs it to be true
    secret_digest: bytes = b""  # see hub/keys.py


class DiskStalled(Message, tag=50):
    """Hub to hub: each second while its disk is, and once when that ends."""

    is_so: bool


class Unreached(Message, tag=60):
    """Replica to replica: the members that I can't ask now."""

    names: tuple[str, ...]


class Finished(Message, tag=94):
    """Only a hub of 0.6.0 sends it, and it is ignored."""

    epoch: int


class Shown(Message, tag=90):
    """Hub to hub: part of my record of shown cases, or else its checksum."""

    showings: bytes = b""
    unsaved: bytes = b"\x80"  # an empty map. Only a hub of 0.6.0 reads it.
    checksum: bytes = b""  # send all of yours if it differs
    piece: bytes = b""  # of the unsaved guide
    offset: int = 0  # of the piece
    total: int = 0  # of the guide's bytes
    round: int = 0  # say when you have `saved` it
    saved: int = 0  # all that you sent before that round is on my disk, and you have all of mine


class Catch(Struct, frozen=True):
    """A member's failure of the replay check. See hub/nodes/catches.py."""

    run_length: int  # of the replays that it must then get right
    row: bytes = b""  # empty in one that version 0.5.0 stored
    time_ms: int = 0  # Unix time, or past that of the row's last catch
    cases: tuple[bytes, ...] = ()  # that it failed
    settled: dict[bytes, int] = {}  # rows, each with the Unix time in ms


class Catches(Message, tag=91):
    """Hub to hub: some members' catches."""

    caught: dict[str, tuple[Catch, ...]]


class Pass(Struct, frozen=True, order=True):
    """A node's process gave this row, or has repeated it. See hub/nodes/passes.py."""

    number: int  # past that of the member's last
    row: bytes
    process: bytes


class Passes(Message, tag=92):
    """Hub to hub: one member's passes."""

    name: str
    passes: tuple[Pass, ...]


class Swept(Message, tag=93):
    """Hub to hub: a new process's replies to replays, to save you asking."""

    name: str
    row: bytes
    process: bytes
    replies: dict[int, bytes]  # by the case's place among those that can be replayed


class MarksHeard(Message, tag=97):
    """Replica to replica: some nodes' marks. See hub/nodes/exclusion_marks.py."""

    marks: dict[str, list[int]]


class AuditHeld(Message, tag=24):
    """Hub to hub: the blocks of audit summaries on my disk. Send any that follow them."""

    counts: dict[int, int]  # by volume
    today: int  # in days of Unix time
    keep_days: int
    # See hub/audit/exchange.py.
    unsaved: dict[int, int] = {}  # the counts of the volumes that go further in memory
    first_day: int = 0  # it wants no older volumes
    round: int = 0  # the sender's latest
    heard: int = 0  # the receiver's latest round, since which the sender has packed all that it had
    pages: int = 0  # sent on this link so far
    pages_heard: int = 0  # the receiver's, which the sender has saved or given up
    reads_segments: bool = False
    segments: list[str] = []  # the names of some that the receiver lacks
    is_restoring: bool = False  # so it will soon have older ones
    broken: dict[int, int] = {}  # where its blocks end, in each volume that has lost some
    # See hub/audit/retention.py.
    paced_day: int = 0
    oldest_day: int = 0  # of which it holds anything
    unarchived_day: int | None = None  # the first of which it holds more than some archive may
    archives: list[dict[int, list[tuple[int, int]]]] = []  # the old blocks in each of its own
    reads_ids: bool = False  # in a segment, which takes format 2


class AuditBlock(Struct, frozen=True, array_like=True, gc=False):
    """Some answers' summaries. See hub/audit/blocks.py."""

    volume: int
    number: int
    second: int  # of Unix time, in which the answers were given
    data: bytes


class AuditBlocks(Message, tag=25):
    """Hub to hub, in reply to `AuditHeld`."""

    blocks: list[AuditBlock]
    page: int = 0  # its number on this link


class SegmentWanted(Message, tag=110):
    """Hub to hub: send a piece of a segment that you offered. See hub/audit/fetching.py."""

    name: str
    offset: Annotated[int, Meta(ge=0, le=1 << 40)]


class SegmentPiece(Message, tag=111):
    """Hub to hub, in reply to `SegmentWanted`."""

    name: str
    offset: int
    data: bytes


class JournalCopy(Message, tag=51):
    """Hub to hub: part of a batch of summaries. See hub/audit/copies.py."""

    number: int
    data: bytes
    is_last: bool


class JournalSynced(Message, tag=52):
    """Hub to hub: my journal has the batch that you gave this number."""

    number: int


class JournalState(Message, tag=53):
    """Hub to hub, whenever it changes."""

    indexed: int = 0  # two stores have each of my batches up to this number
    takes_copies: bool = True  # my journal works


class Order(Struct, frozen=True, array_like=True):
    """A standing order. Of two for the same key, the higher version wins."""

    version: Annotated[int, Meta(ge=0, le=HIGHEST_VERSION)]
    value: str | None  # None: withdrawn


class OrdersReport(Struct, frozen=True, array_like=True):
    """Where a replica stands with its orders. See hub/ledger/exchange.py."""

    round: int  # the sender's latest
    heard: int  # the receiver's latest round that the sender has seen
    pages: int  # sent on this link so far
    pages_heard: int
    complete: bool  # whether the pages so far hold every order that the sender has
    voting: bool
    summary: bytes  # of the orders on the sender's disk
    mark: bytes  # on its disk
    sent: int = 0  # a place in the sender's log, before which the receiver now has everything
    stored: int = 0  # the receiver's last such place, up to which all is on the sender's disk
    view: str = ""  # see epoch/quorum.py
    may_vote: bool = True  # in that view


class Orders(Message, tag=7):
    """Hub to hub: a page of standing orders."""

    entries: dict[str, Order]
    report: OrdersReport
    parts: dict[int, int] | None = None  # in a link's first: see hub/ledger/parts.py


class Confirmations(Orders, tag=26):
    """Hub to hub: likewise, for sampled answers and confirmed diagnoses."""


class LedgerVotes(Message, tag=40):
    """Replica to replica: a step of a ledger. See hub/ledger/core.py."""

    ledger: str  # the name of the message that carries its map
    payload: bytes
    is_voting: bool


class ViewReport(Message, tag=41):
    """Replica to replica, first on a link and whenever it changes. See hub/consensus/viewing.py."""

    payload: bytes


class OrdersPin(Message, tag=12):
    """Node to hub, ahead of its next replies whenever any of this has changed."""

    mark: Annotated[bytes, Meta(max_length=128)]  # the highest that any hub has announced
    probe: int  # this hub's latest
    epoch: int  # the pinned one
    confirmed: bool
    # In a link's first, the highest that any hub has announced. Later, a page that was wanted.
    removals: Annotated[bytes, Meta(max_length=MAX_REMOVALS_BYTES)] = b""
    kept_pages: Annotated[tuple[PageName, ...], Meta(max_length=MAX_REMOVAL_PAGES)] = ()
    is_stored: bool = True  # all that it was given is on its disk
    notes: SealedNotes = {}  # the highest that it was given
    remembers: bool = False  # it was confirmed once, and has had its disk since


class CataloguesWanted(Message, tag=8):
    """Hub to node, in place of its last such message."""

    preparations: tuple[Preparation, ...]


class CataloguePull(Message, tag=9):
    """Node to a hub that wants this catalogue: send the piece that begins at `offset`."""

    catalogue: Digest
    offset: Annotated[int, Meta(ge=0)]
    size: Annotated[int, Meta(ge=1, le=CATALOGUE_PIECE_BYTES)] = CATALOGUE_PIECE_BYTES


class CataloguePiece(Message, tag=10):
    """Hub to node: part of `Catalogue.encoded`. A total of 0 means that it is no longer wanted."""

    catalogue: Digest
    offset: int
    total: int
    data: bytes


class TablePull(Message, tag=30):
    """Hub to a node that has prepared this: send its table of counts, from `offset` on."""

    preparation: Preparation
    offset: Annotated[int, Meta(ge=0)]


class TablePiece(Message, tag=31):
    """Node to hub, once for each pull, when the table is made. A total of 0 means it gives none."""

    offset: int
    total: Annotated[int, Meta(ge=0, le=MAX_TABLE_BYTES)]
    data: Annotated[bytes, Meta(max_length=TABLE_PIECE_BYTES)]  # full, unless it is the last


class Capacity(Struct, frozen=True, array_like=True, gc=False):
    """How busy a node's scorer is, and how fast."""

    held: Annotated[int, Meta(ge=0, le=1 << 30)]  # questions, just before the report's batch
    at_once: Annotated[int, Meta(ge=1, le=1 << 30)]  # that it can be scoring
    call_us: Annotated[int, Meta(ge=1, le=1 << 40)]  # how long one call usually takes
    has_idle_call: bool = False  # so the batch need not wait for one to end

    @property
    def rate_per_s(self) -> float:
        """How many questions a second the scorer can finish."""
        return self.at_once * 1e6 / self.call_us

    def time_for_s(self, questions: int) -> float:
        """How long it would take to finish so many more. They can't join a call that has begun."""
        ahead = max(self.held + questions - self.at_once, 0)
        return (
            ahead / self.rate_per_s
            + (1 if self.has_idle_call or not self.held else 2) * self.call_us / 1e6
        )

    def finishes_by(self, time_s: float, queueing_share: float) -> float:
        """How many it could finish in time, if they queue for this share of the time to spare."""
        spare_s = max(time_s - self.call_us / 1e6, 0)
        return self.at_once + queueing_share * spare_s * self.rate_per_s


# A node declines a batch for an epoch or a scorer that it lacks, and an expired one was past its
# deadline when it came.
Intake = Literal["taken", "declined", "expired"]


class LoadReport(Message, tag=16):
    """Node to hub, before it queues a batch that asks for one. Hubs ask only plug-ins' nodes."""

    number: int
    intake: Intake = "taken"
    capacity: Capacity | None = None  # None: its scorer is too quick to queue, or yet to be timed
    is_busy: bool = False  # it will fail the batch, since it could not finish it in time


AboutQuestions = Questions | NumberedTexts | Callers
AboutCatalogues = CataloguesWanted | CataloguePiece | TablePull
ToNode = Heartbeat | Announcement | AboutQuestions | AboutCatalogues | ToRecords
Response = Reply | Replies | Decline | LoadReport
FromNode = Heartbeat | Standing | Response | CataloguePull | TablePiece | OrdersPin | FromRecords
Journalling = JournalCopy | JournalSynced | JournalState
AboutSegments = SegmentWanted | SegmentPiece
AboutDisks = DiskStalled | AuditHeld | AuditBlocks | Journalling | AboutSegments
AboutReplays = Catches | Passes | Swept
BetweenHubs = (
    Heartbeat
    | Consensus
    | Orders
    | Confirmations
    | LedgerVotes
    | ViewReport
    | AboutDisks
    | Unreached
    | Finished
    | Shown
    | AboutReplays
    | MarksHeard
)
