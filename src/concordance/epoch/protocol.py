"""The majority protocol of one replica, with no sockets, disks or clocks.

It is single-register Paxos with the ballot as the epoch's number. There is one exchange: a replica
sends its whole state in a `VoteRequest`, to every replica and itself. The receiver merges it, and
sends back a `VoteReply` with its own state and its votes on the asker's. A majority of votes shows,
in turn:

    reserved   the asker alone may write under this number, and knows every record saved below it
    written    the record is saved
    stored     the activation is settled, so nodes may see it

The caller has one duty: `state` must be on disk before either message is sent. Since only votes
on the asker's own state are counted, the asker's disk holds whatever was voted for. A voter that
loses its disk therefore gets it back, because after any start it votes only once *all* the others
have replied with the same state as its own. It isn't enough that each has replied once: a slow
recovery could then hear from each holder of a record just when that one's disk was empty.
"""

from collections.abc import Sequence

import msgspec

from concordance.epoch.state import Entry, Promise, State, activated, entry_of, merge
from concordance.wire.activation import Activation


class Votes(msgspec.Struct, frozen=True, array_like=True):
    """The numbers in the asker's state that the voter backs, or 0."""

    reserved: int = 0
    written: int = 0
    stored: int = 0
    fenced: int = 0


class VoteRequest(msgspec.Struct, frozen=True, tag="ask"):
    """A replica's whole state, sent for votes."""

    run: str
    state: State


class VoteReply(msgspec.Struct, frozen=True, tag="reply"):
    """The voter's whole state, and its votes on the asker's."""

    run: str  # the asker's, so that a reply from before its restart counts for nothing
    state: State
    votes: Votes


class Replica:
    """One replica's state, and the votes that it has collected since it started."""

    def __init__(self, name: str, replicas: Sequence[str], run: str, state: State) -> None:
        """`run` must differ from that of every other start of every replica."""
        self.run = run
        self.state = state
        self.saved = entry_of(state.stored)  # the highest record known to be on a majority
        self._others = frozenset(replicas) - {name}
        self.unheard = self._others  # those that recovery still waits for
        self._majority = len(replicas) // 2 + 1
        self._votes = dict.fromkeys(replicas, Votes())

    @property
    def voting(self) -> bool:
        """Whether every other replica has shown the same state since this one started."""
        return not self.unheard

    @property
    def announcement(self) -> tuple[Activation | None, bool]:
        """What nodes may see, and whether this replica vouches that it holds nothing higher."""
        nothing_higher = entry_of(self.state.stored) == entry_of(self.state.settled)
        return self.state.settled, self.voting and nothing_higher

    @property
    def reserving(self) -> bool:
        """Whether the highest number is ours and still unused."""
        promise = self.state.promise
        return promise.holder == self.run and promise.number > self.state.written.number

    @property
    def reserved(self) -> int:
        """The number under which to `write` a child of `state.written`, or 0."""
        number = self.state.promise.number
        backers = sum(votes.reserved == number for votes in self._votes.values())
        return number if self.reserving and backers >= self._majority else 0

    @property
    def fence_is_durable(self) -> bool:
        """Whether a majority has stored the highest number that is known to be fenced."""
        backers = sum(votes.fenced == self.state.fenced for votes in self._votes.values())
        return backers >= self._majority

    def reserve(self) -> None:
        """Start on a new number. One that is still ours is kept, so that waiting burns none."""
        if not self.reserving:
            self._merge(State(Promise(self.state.promise.number + 1, self.run)))

    def write(self, entry: Entry) -> None:
        """Puts a record under the reserved number. It is saved once a majority votes for it."""
        if entry.number != self.reserved:
            raise ValueError(f"epoch {entry.number} is not reserved")
        self._merge(State(written=entry))

    def activate(self, activation: Activation) -> None:
        """Stores the saved record's activation. It is settled once a majority holds it."""
        if entry_of(activation) != self.saved:
            raise ValueError(f"epoch {activation.number} is not known to be saved")
        self._merge(State(stored=activation))

    def hint(self, activation: Activation) -> None:
        """Take an activation that a node showed. No node sees one before it is settled."""
        self._merge(msgspec.structs.replace(activated(activation), settled=activation))

    def restore(self, state: State) -> None:
        """Takes a backup's state. Call it only before this replica has voted."""
        self.unheard = self._others
        self._merge(state)

    def pass_over(self, number: int) -> None:
        """Makes this number and all below it nobody's, since lost disks may have used them."""
        self._merge(State(Promise(number)))

    def note_fenced(self, number: int) -> None:
        """Records that enough members of the earlier epochs have pinned this one."""
        self._merge(State(fenced=number))

    def ask(self) -> VoteRequest:
        """The request to send to every replica, once `state` is on disk."""
        return VoteRequest(self.run, self.state)

    def reply(self, ask: VoteRequest, has_record: bool) -> VoteReply:
        """Answer a request that was received. `has_record`: its written epoch is on our disk."""
        if not self.voting:
            return VoteReply(ask.run, self.state, Votes())
        ours, theirs = self.state, ask.state
        still_highest = ours.written == theirs.written and (
            ours.promise.number == theirs.written.number
        )
        votes = Votes(
            reserved=theirs.promise.number if ours.promise == theirs.promise else 0,
            written=theirs.written.number if still_highest and has_record else 0,
            stored=entry_of(theirs.stored).number,
            fenced=theirs.fenced,
        )
        return VoteReply(ask.run, ours, votes)

    def receive(self, sender: str, message: VoteRequest | VoteReply) -> None:
        """Merges the sender's state, and counts its votes if they answer this run."""
        self._merge(message.state)
        if isinstance(message, VoteReply) and message.run == self.run:
            if merge(message.state, self.state) == message.state:
                self.unheard -= {sender}
            self._count(sender, message.votes)

    def _count(self, sender: str, new: Votes) -> None:
        old = self._votes[sender]
        self._votes[sender] = Votes(
            max(old.reserved, new.reserved),
            max(old.written, new.written),
            max(old.stored, new.stored),
            max(old.fenced, new.fenced),
        )
        written, stored = self.state.written, self.state.stored
        if sum(v.written == written.number for v in self._votes.values()) >= self._majority:
            self.saved = max(self.saved, written)
        if (
            stored
            and sum(v.stored == stored.number for v in self._votes.values()) >= self._majority
        ):
            self._merge(State(settled=stored))

    def _merge(self, other: State) -> None:
        before, self.state = self.state, merge(self.state, other)
        if self.state != before and not self.voting:
            self.unheard = self._others
        self.saved = max(self.saved, entry_of(self.state.stored))
