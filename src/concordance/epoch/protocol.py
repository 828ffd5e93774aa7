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

Where nodes can witness who was left out, replicas vote in *views* instead: see views.py. A vote
then counts only in its view, all the members must give theirs, and loading a view is a recovery.
"""

from collections.abc import Sequence

import msgspec

from concordance.epoch.quorum import Awaited, Quorum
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
    view: str = ""


class VoteReply(msgspec.Struct, frozen=True, tag="reply"):
    """The voter's whole state, and its votes on the asker's."""

    run: str  # the asker's, so that a reply from before its restart counts for nothing
    state: State
    votes: Votes
    view: str = ""  # the voter's


class Replica:
    """One replica's state, and the votes that it has collected since it started."""

    def __init__(self, name: str, replicas: Sequence[str], run: str, state: State) -> None:
        """`run` must differ from that of every other start of every replica."""
        self.run = run
        self.state = state
        self.saved = entry_of(state.stored)  # the highest record known to be on a majority
        self.quorum = Quorum.of_any_majority(replicas)
        self._name = name
        self.unheard = self._others  # those that recovery still waits for
        self._forget_votes()

    @property
    def _others(self) -> frozenset[str]:
        return self.quorum.replicas - {self._name}

    @property
    def voting(self) -> bool:
        """Whether it has loaded a view, or every other has shown the same state since its start."""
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

    @property
    def awaited(self) -> Awaited:
        """The members that hold up a step which a majority has voted for."""
        state, stored = self.state, entry_of(self.state.stored)
        steps = Votes(
            state.promise.number if self.reserving else 0,
            state.written.number if self.saved < state.written else 0,
            stored.number if stored != entry_of(state.settled) else 0,
            state.fenced,
        )
        found = Awaited()
        for step, number in msgspec.structs.asdict(steps).items():
            backers = {name for name, each in self._votes.items() if getattr(each, step) == number}
            late = self.quorum.awaited(backers | {self._name}) - {self._name} if number else ()
            found.update((name, (step, number)) for name in late)
        return found

    def enter(self, quorum: Quorum) -> None:
        """Goes by this quorum from now on."""
        before, self.quorum = self.quorum, quorum
        if quorum.view != before.view:
            self._forget_votes()
        if quorum.is_loaded:
            self.unheard = frozenset()
        elif self.unheard and quorum != before:
            self.unheard = self._others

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
        return VoteRequest(self.run, self.state, self.quorum.view)

    def reply(self, ask: VoteRequest, has_record: bool) -> VoteReply:
        """Answer a request that was received. `has_record`: its written epoch is on our disk."""
        view = self.quorum.view
        if not (self.voting and self.quorum.may_vote and ask.view == view):
            return VoteReply(ask.run, self.state, Votes(), view)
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
        return VoteReply(ask.run, ours, votes, view)

    def receive(self, sender: str, message: VoteRequest | VoteReply) -> None:
        """Merges the sender's state, and counts its votes if they answer this run."""
        self._merge(message.state)
        is_in_view = message.view == self.quorum.view
        if is_in_view:
            self.uncopied -= {sender}
        if isinstance(message, VoteReply) and message.run == self.run:
            if self.quorum.is_open and merge(message.state, self.state) == message.state:
                self.unheard -= {sender}
            if is_in_view and sender in self._votes:
                self._count(sender, message.votes)

    def _forget_votes(self) -> None:
        self.uncopied = self.quorum.members - {self._name}  # whose states it lacks, of this view
        self._majority = self.quorum.needed
        self._votes = dict.fromkeys(sorted(self.quorum.electorate), Votes())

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
