"""All that a run did and saw. The checker reads this and nothing else.

Times are seconds on the recording machine's monotonic clock, which no fault touches.
"""

import gzip
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from concordance.errors import ConcordanceError
from concordance.wire.api import (
    Answer,
    EpochDetail,
    EpochSummary,
    KeptCandidate,
    LabelledQuestion,
    NotExcluded,
)
from concordance.wire.catalogue import Catalogue, Condition

ANSWERED = "answered"
PLAIN = "plain"  # the caller that uses HTTP alone, with no retry and no `min_epoch`

Cut = tuple[str, str]  # what the first process sends does not reach the second
FaultKind = Literal["kill", "pause", "partition", "one-way", "wipe", "rollback", "clock"]
# What liars do with the questions that they choose. See tricks.py.
Trick = Literal["dawdle", "squat", "forge", "vanish", "refuse", "busy", "pose"]
WITHHOLDING = ("vanish", "refuse", "busy", "pose")  # these send no scores, and the others late ones
# What an honest node does with a question: its scorer fails, or it never hears of it.
Silence = Literal["fail", "drop"]


class Script(Struct, frozen=True):
    """What one node does with some questions."""

    act: Trick | Silence | None = None
    questions: frozenset[str] = frozenset()


class Evidence(Struct, frozen=True, array_like=True):
    """What a run knows of a question from the nodes' true scores."""

    best_informed: tuple[str, ...] = ()  # honest nodes, by their support for its answer
    is_chosen: bool = False  # by the liars, for their tricks


class Played(Struct):
    """These liars played the trick for the whole of this time."""

    trick: Trick
    names: tuple[str, ...]
    started_s: float
    ended_s: float


class Fault(Struct, frozen=True, omit_defaults=True):
    """What to do to the cluster, and to which processes or links."""

    kind: FaultKind | Literal["fail", "hang", "break"]  # the last two, of a simulated disk
    names: tuple[str, ...] = ()
    cuts: tuple[Cut, ...] = ()  # of a partition, in place of names
    shift_s: int = 0  # of a clock
    loses_pin: bool = False  # of a kill: each node comes back as if from a disk with no pin
    count: int = 0  # of the best-informed nodes that fail on each question, in place of names


class Injection(Struct):
    """The fault certainly held from `held_s` to `mended_s`, and may have from start to end."""

    fault: Fault
    started_s: float
    held_s: float
    mended_s: float | None = None
    ended_s: float | None = None  # when every process was whole again


class Call(Struct, omit_defaults=True):
    """One asking of a question: when it was due, where it went and what came back."""

    caller: str  # PLAIN, or one instance of the client library
    question: int  # an index into `History.questions`
    due_s: float
    sent_s: float
    hub: str | None = None  # that a plain call went to, or that answered
    returned_s: float | None = None
    code: str = "lost"  # ANSWERED, a refusal's code, "unreachable", "malformed" or "lost"
    answer: Answer | None = None  # with no trace, its `not_excluded` has only the right answer


class Calibrated(Struct):
    """One attempt to calibrate, and how it ended."""

    hub: str
    started_s: float
    returned_s: float
    outcome: str  # the report's, or the error's code
    epoch: int | None
    detail: str = ""
    service: str | None = None  # as the request named it


class Ordered(Struct):
    """A standing order that the run gave."""

    kind: Literal["revocation", "quarantine"]
    name: str  # of the token or the node
    acknowledged_s: float | None = None
    lifted_s: float | None = None  # when the lift was sent


class TokenUse(Struct, array_like=True):
    """One question that was asked with a token that the run revokes."""

    name: str
    hub: str
    sent_s: float
    status: int


class Sighting(Struct):
    """What one replica showed of an epoch, in its status or when asked for the record."""

    hub: str
    epoch: int
    digest: str
    table_checksum: str | None = None
    support_digest: str | None = None


class Recomputed(Struct):
    """The set that one replica works out from an answer's recorded replies."""

    answer_id: str
    hub: str
    answers: list[KeptCandidate] | None  # None if it could not
    not_excluded: list[NotExcluded] = []


class Calm(Struct):
    """From when all faults were undone until the next began. Service must return in it."""

    started_s: float
    ended_s: float
    obstacle: str | None = None  # what had still not recovered when the run gave up waiting


class History(Struct, kw_only=True):
    """Every call, fault, calibration and order of a run, appended as each happens."""

    format_version: Literal[1, 2] = 2  # format 2 only adds fields
    hubs: list[str]
    answering: list[str] = []  # those of the hubs that only answer
    lies: dict[str, str] = {}
    questions: list[LabelledQuestion] = []
    catalogue: list[Condition] = []  # of the first epoch, if it is open
    editions: list[list[Condition]] = []  # any other that an epoch may have
    calls: list[Call] = []
    injections: list[Injection] = []
    calibrations: list[Calibrated] = []
    calms: list[Calm] = []
    epochs: dict[int, EpochDetail] = {}  # as first seen
    sightings: list[Sighting] = []
    kept: dict[str, list[int]] = {}  # the epochs that each replica could still show at the end
    recomputed: list[Recomputed] = []
    evidence: list[Evidence] = []  # for each question, in a run that tests P6
    tricks: list[Played] = []
    orders: list[Ordered] = []
    token_uses: list[TokenUse] = []
    bridge_s: float = 0  # as the hubs were configured

    def trick_during(self, call: Call) -> Played | None:
        """The trick that liars were playing when the call was sent, if any."""
        return next((t for t in self.tricks if t.started_s < call.sent_s < t.ended_s), None)

    def catalogue_of(self, epoch: EpochSummary) -> Catalogue | None:
        """The edition that the epoch names, or else the first."""
        for edition in map(Catalogue, self.editions):
            if edition.digest.hex() == epoch.catalogue_digest:
                return edition
        return Catalogue(self.catalogue) if self.catalogue else None

    def answers(self) -> list[tuple[Call, Answer]]:
        """The calls that got a set, each with its answer."""
        return [(call, call.answer) for call in self.calls if call.answer]

    def saved_epochs(self) -> list[int]:
        """Those that a calibration reported, or that an answer was given in."""
        reported = {each.epoch for each in self.calibrations if each.epoch}
        return sorted(reported | {answer.epoch for _, answer in self.answers()})


def save(history: History, path: Path) -> None:
    """Writes the history as gzipped JSON."""
    path.write_bytes(gzip.compress(msgspec.json.encode(history), 1))


def load(path: Path) -> History:
    """Reads a saved history of either format."""
    try:
        return msgspec.json.decode(gzip.decompress(path.read_bytes()), type=History)
    except (gzip.BadGzipFile, EOFError, msgspec.DecodeError) as error:
        raise ConcordanceError(f"{path} is not a history in format 1 or 2: {error}") from None
